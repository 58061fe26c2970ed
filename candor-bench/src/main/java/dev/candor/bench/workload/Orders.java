package dev.candor.bench.workload;

import dev.candor.checker.Promise;
import java.util.random.RandomGenerator;

/**
 * The schedule of keys that are created at a constant rate, deleted after a fixed lifetime and
 * never used again. Orders are numbered from 0.
 */
record Orders(double ratePerSecond, long lifetimeNanos, long startNanos) {
  /** A deleted order is read for this much longer, which tests the freshness of its 404. */
  private static final long READ_TAIL_NANOS = 2 * Promise.FRESHNESS_NANOS;

  String getKey(long number) {
    return "/bench/orders/" + startNanos / 1_000_000 + "/" + number;
  }

  /** Returns a negative index, which no workload key has, for sampling and recency. */
  static int getKeyIndex(long number) {
    return (int) ~(number & Integer.MAX_VALUE);
  }

  long getCreateNanos(long number) {
    return startNanos + (long) (number * 1e9 / ratePerSecond);
  }

  long getDeleteNanos(long number) {
    return getCreateNanos(number) + lifetimeNanos;
  }

  /** Returns the highest number of orders that are read at one time. */
  int getReadableCount() {
    return (int) Math.ceil((lifetimeNanos + READ_TAIL_NANOS) / 1e9 * ratePerSecond);
  }

  /** Draws uniformly from the orders that are live or just deleted at {@code timeNanos}. */
  long sampleNumber(long timeNanos, RandomGenerator random) {
    long createdCount = (long) ((timeNanos - startNanos) / 1e9 * ratePerSecond) + 1;
    return random.nextLong(Math.max(0, createdCount - getReadableCount()), createdCount);
  }
}
