package dev.candor.client;

import java.util.concurrent.TimeUnit;

/**
 * Estimates a shard's tick: from the wall clock, until the shard reports one. A wrong estimate
 * costs one refused attempt. Thread-safe.
 */
final class TickEstimate {
  private volatile long offsetTicks;

  TickEstimate() {
    recordTick(System.currentTimeMillis());
  }

  void recordTick(long tick) {
    offsetTicks = tick - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  long getTick(long timeNanos) {
    return offsetTicks + TimeUnit.NANOSECONDS.toMillis(timeNanos);
  }
}
