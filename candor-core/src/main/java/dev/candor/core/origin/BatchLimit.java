package dev.candor.core.origin;

import java.util.concurrent.TimeUnit;

/**
 * The bytes of batches that one commit may take. Commits are serial, so a storm needs larger ones
 * where even a small commit is slow. Elsewhere they would only delay single writes
 * (journal/storm-at-an-origin.md).
 */
final class BatchLimit {
  static final long MIN_BYTES = 384 << 10;
  static final long MAX_BYTES = 4 * MIN_BYTES;

  /** The limit is {@link #MIN_BYTES} at this latency, and proportional to a higher one. */
  private static final long BASE_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Bounds a sample, so that one stall does not raise the limit for long. */
  private static final long MAX_SAMPLE_NANOS = 10 * BASE_LATENCY_NANOS;

  private static final long SMALL_COMMIT_BYTES = 64 << 10;
  private static final int SMOOTHING_COMMIT_COUNT = 16;

  /** The moving average of the duration of a small commit. */
  private long latencyNanos;

  long getLimitBytes() {
    return Math.clamp(MIN_BYTES * latencyNanos / BASE_LATENCY_NANOS, MIN_BYTES, MAX_BYTES);
  }

  /** The duration of a large commit is only an upper bound of the latency. */
  void recordCommit(long byteCount, long durationNanos) {
    long sampleNanos =
        Math.min(durationNanos, byteCount < SMALL_COMMIT_BYTES ? MAX_SAMPLE_NANOS : latencyNanos);
    latencyNanos += (sampleNanos - latencyNanos) / SMOOTHING_COMMIT_COUNT;
  }
}
