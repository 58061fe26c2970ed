package dev.candor.server.postgres.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.copy.CopyOut;

class CopyReaderTest {
  private static final int SPOOL_COUNT = 4;
  private static final long DISK_BYTES = 40 << 20;
  private static final int LINE_BYTES = 64 << 10;

  private final AtomicLong freeBytes = new AtomicLong(DISK_BYTES);
  private final Phaser linePhaser = new Phaser(SPOOL_COUNT);

  @TempDir Path directory;

  @Test
  void concurrentSpoolsLeaveSpaceForTheStore() throws Exception {
    List<Future<?>> spools = new ArrayList<>();
    try (var executor = Executors.newFixedThreadPool(SPOOL_COUNT)) {
      while (spools.size() < SPOOL_COUNT) {
        spools.add(executor.submit(() -> assertThatIOException().isThrownBy(this::spoolLines)));
      }
    }
    for (Future<?> spool : spools) {
      spool.get();
    }
    assertThat(freeBytes.get()).isBetween(DISK_BYTES / 10, DISK_BYTES / 2);
  }

  /** Spools an endless COPY, whose lines alternate with those of the other spools. */
  private void spoolLines() throws Exception {
    var copy =
        (CopyOut)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CopyOut.class},
                (_, _, _) -> {
                  linePhaser.arriveAndAwaitAdvance();
                  return freeBytes.addAndGet(-LINE_BYTES) < 0 ? null : new byte[LINE_BYTES];
                });
    try (var reader = new CopyReader(copy, () -> {})) {
      reader.spoolLines(directory, freeBytes::get);
    } finally {
      linePhaser.arriveAndDeregister();
    }
  }
}
