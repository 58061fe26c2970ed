package dev.candor.client;

import java.util.concurrent.TimeUnit;

/** Estimates a shard's tick from its answers. It never reads the wall clock. Thread-safe. */
final class TickEstimate {
  /** A shard's clock may be 8.3% slow, which puts an estimate of this age 5 s ahead. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private long offsetTicks;
  private long expiryNanos = System.nanoTime();

  /** Takes a tick that the shard had reached before {@code nowNanos}. */
  synchronized void recordTick(long tick, long nowNanos) {
    recordCommit(tick, nowNanos, nowNanos);
  }

  /** Takes the tick of a write that was sent at {@code sentNanos}, and answered by now. */
  synchronized void recordCommit(long tick, long sentNanos, long nowNanos) {
    offsetTicks =
        Math.clamp(
            offsetTicks,
            tick - TimeUnit.NANOSECONDS.toMillis(nowNanos),
            tick - TimeUnit.NANOSECONDS.toMillis(sentNanos));
    expiryNanos = nowNanos + MAX_AGE_NANOS;
  }

  /** Returns whether a recent answer supports {@link #getTick}. */
  synchronized boolean isConfirmed(long nowNanos) {
    return nowNanos - expiryNanos < 0;
  }

  /** Returns whether {@link #getTick} is within {@link TickRange#MAX_EXTRAPOLATED_TICKS}. */
  synchronized boolean canExtrapolateTo(long timeNanos) {
    return timeNanos - (expiryNanos - MAX_AGE_NANOS)
        <= TimeUnit.MILLISECONDS.toNanos(TickRange.MAX_EXTRAPOLATED_TICKS);
  }

  synchronized long getTick(long timeNanos) {
    return offsetTicks + TimeUnit.NANOSECONDS.toMillis(timeNanos);
  }
}
