package dev.candor.server.postgres;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reports the progress of one table's copy once per second. */
final class SnapshotProgress {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Consumer<String> listener;
  private final String tableName;
  private final long estimatedRowCount;
  private long reportNanos;
  private long rowCount;

  SnapshotProgress(Consumer<String> listener, String tableName, long estimatedRowCount) {
    this.listener = listener;
    this.tableName = tableName;
    this.estimatedRowCount = estimatedRowCount;
    reportProgress();
  }

  void countRow() {
    rowCount++;
    if (System.nanoTime() - reportNanos >= INTERVAL_NANOS) {
      reportProgress();
    }
  }

  void reportCompletion() {
    listener.accept(String.format(Locale.ROOT, "copied %s: %,d rows", tableName, rowCount));
  }

  private void reportProgress() {
    reportNanos = System.nanoTime();
    listener.accept(
        rowCount < estimatedRowCount
            ? String.format(
                Locale.ROOT,
                "copying %s: %,d of about %,d rows (%d%%)",
                tableName,
                rowCount,
                estimatedRowCount,
                100 * rowCount / estimatedRowCount)
            : String.format(Locale.ROOT, "copying %s: %,d rows", tableName, rowCount));
  }
}
