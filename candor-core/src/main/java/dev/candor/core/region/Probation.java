package dev.candor.core.region;

import dev.candor.core.lease.Stamps;
import java.util.concurrent.TimeUnit;

/**
 * The time for which an edge that has failed gets no duty back. It doubles with each relapse,
 * because an edge without load can look healthy although its fault lasts.
 */
final class Probation {
  static final long MIN_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_NANOS = 32 * MIN_NANOS;

  /** A failure within this time after the end of a probation is a relapse. */
  private static final long RELAPSE_NANOS = 3 * MIN_NANOS;

  private long durationNanos = MIN_NANOS;
  private long startNanos = Stamps.NONE;

  boolean isActive(long nowNanos) {
    return nowNanos - startNanos < durationNanos;
  }

  /** Returns whether even the shortest probation would still be active. */
  boolean hasJustBegun(long nowNanos) {
    return nowNanos - startNanos < MIN_NANOS;
  }

  void recordFailure(long nowNanos) {
    if (!isActive(nowNanos)) {
      boolean isRelapse = nowNanos - startNanos < durationNanos + RELAPSE_NANOS;
      durationNanos = isRelapse ? Math.min(2 * durationNanos, MAX_NANOS) : MIN_NANOS;
    }
    restart(nowNanos);
  }

  /** Begins the probation again, without counting a relapse. */
  void restart(long nowNanos) {
    startNanos = nowNanos;
  }
}
