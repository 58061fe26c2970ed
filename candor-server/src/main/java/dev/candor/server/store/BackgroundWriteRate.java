package dev.candor.server.store;

import java.util.concurrent.TimeUnit;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Limits the rate of flushes and compactions, because a commit's sync waits behind their bursts
 * (journal/origin-write-path.md). The limit rises with the backlog, so it slows no bulk load.
 * Thread-safe.
 */
final class BackgroundWriteRate implements AutoCloseable {
  static final long MIN_BYTES_PER_SECOND = 16 << 20;

  /** The number of memtables that starts a flush, and of flushed files that starts a compaction. */
  static final int MERGE_COUNT = 8;

  private static final int MAX_DOUBLING_COUNT = 10;
  private static final long REFILL_MICROS = 10_000;
  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The limit allows for the pending compactions in this time. */
  private static final long COMPACTION_SECONDS = 60;

  /** The limit allows for a rewrite of the whole store in this time. */
  private static final long REWRITE_SECONDS = 1_800;

  final RateLimiter limiter = new RateLimiter(MIN_BYTES_PER_SECOND, REFILL_MICROS);

  private long updateNanos = System.nanoTime();
  private boolean isDisabled;

  static long computeBytesPerSecond(long mergeBacklog, long pendingBytes, long storeBytes) {
    long baseRate =
        MIN_BYTES_PER_SECOND + pendingBytes / COMPACTION_SECONDS + storeBytes / REWRITE_SECONDS;
    return baseRate << Math.clamp(mergeBacklog - MERGE_COUNT, 0, MAX_DOUBLING_COUNT);
  }

  /** Must precede each write to {@code database}. */
  synchronized void updateLimit(RocksDB database) throws RocksDBException {
    long nowNanos = System.nanoTime();
    if (isDisabled || nowNanos - updateNanos < UPDATE_INTERVAL_NANOS) {
      return;
    }
    updateNanos = nowNanos;
    limiter.setBytesPerSecond(
        computeBytesPerSecond(
            Math.max(
                database.getLongProperty("rocksdb.num-immutable-mem-table"),
                Long.parseLong(database.getProperty("rocksdb.num-files-at-level0"))),
            database.getLongProperty("rocksdb.estimate-pending-compaction-bytes"),
            database.getLongProperty("rocksdb.live-sst-files-size")));
  }

  /** Lets a running flush finish at once, before the store closes. */
  synchronized void disableLimit() {
    isDisabled = true;
    limiter.setBytesPerSecond(MIN_BYTES_PER_SECOND << MAX_DOUBLING_COUNT);
  }

  @Override
  public void close() {
    limiter.close();
  }
}
