package dev.candor.server.store;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a log has grown enough to flush the write buffer and purge the log. A flush costs as
 * much CPU time as several storms' commits, so it is due early, and waits for the end of a storm
 * while the log is within its limits. Thread-safe.
 */
public final class FlushSchedule {
  /** Bounds the replay at a restart. */
  public static final long MAX_BYTES = 48 << 20;

  /**
   * A commit of this size indicates a storm, which ends {@link #STORM_GAP_NANOS} after the last.
   */
  static final int STORM_COMMIT_BYTES = 64 << 10;

  static final long STORM_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Leaves room for 12 MiB, which is a storm of 60,000 keys. */
  private static final double DUE_BYTES = 0.75 * MAX_BYTES;

  private final long maxCommitCount;

  /** Intervals are random, so that neither a shard's replicas nor a host's flush together. */
  private double intervalFraction = ThreadLocalRandom.current().nextDouble(0.25, 0.95);

  private long commitCount;
  private long byteCount;
  private long stormEndNanos;

  public FlushSchedule(long maxCommitCount, long nowNanos) {
    this.maxCommitCount = maxCommitCount;
    stormEndNanos = nowNanos;
  }

  public synchronized void recordCommit(long commitBytes, long nowNanos) {
    commitCount++;
    byteCount += commitBytes;
    if (commitBytes >= STORM_COMMIT_BYTES) {
      stormEndNanos = nowNanos + STORM_GAP_NANOS;
    }
  }

  public synchronized boolean isDue(long nowNanos) {
    if (nowNanos - stormEndNanos < 0) {
      return commitCount >= maxCommitCount || byteCount >= MAX_BYTES;
    }
    return commitCount >= intervalFraction * maxCommitCount
        || byteCount >= intervalFraction * DUE_BYTES;
  }

  /** Returns the size of the commits since {@link #beginInterval}. */
  public synchronized long getByteCount() {
    return byteCount;
  }

  public synchronized void beginInterval() {
    commitCount = 0;
    byteCount = 0;
    intervalFraction = ThreadLocalRandom.current().nextDouble(0.75, 0.95);
  }
}
