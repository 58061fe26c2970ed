package dev.candor.core.causal;

import dev.candor.core.delta.ClockOffset;
import dev.candor.core.delta.CommitTimes;
import dev.candor.core.lease.Stamps;
import java.util.concurrent.TimeUnit;

/**
 * What an edge knows of one database's clock (journal/bugs/clock-offset-inverts-commit-order.md).
 */
final class ClockEvidence {
  /** Synchronized origins differ by this much, so a smaller offset proves nothing of a database. */
  private static final long WALL_CLOCK_ERROR_MICROS = 2_000;

  /** Outlasts the read that found the contradiction. */
  private static final long CONTRADICTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private ClockOffset offset = ClockOffset.ZERO;

  /** The clock has reached this instant, and had not passed it at the stamp. 0 if unknown. */
  private long instant;

  private long stampNanos = Stamps.NONE;
  private long contradictedNanos = Stamps.NONE;

  void addTimes(CommitTimes times, long deltaStampNanos) {
    if (times.openInstant() != 0) {
      offset = times.clockOffset();
      instant = times.openInstant();
      stampNanos = Math.max(stampNanos, deltaStampNanos);
    }
  }

  /**
   * Records that declared dependencies contradict the instants of a set of shards with this one.
   */
  void recordContradiction(long nowNanos) {
    contradictedNanos = nowNanos;
  }

  /**
   * Returns whether there is evidence that this clock is ahead of {@code other}, or recently was. A
   * clock that has stepped is ahead of itself.
   */
  boolean isAheadOf(ClockEvidence other, long nowNanos) {
    if (instant == 0 || other.instant == 0) {
      return false;
    }
    long reportedLeadMicros = offset.getExcessMicros(other.offset);
    // A reported lead that the stamps exclude is an error of an origin's wall clock.
    return other.getMaxLeadMicros(this, nowNanos) < 0
        || (reportedLeadMicros > WALL_CLOCK_ERROR_MICROS
            && (equals(other) || reportedLeadMicros <= getMaxLeadMicros(other, nowNanos)))
        || nowNanos - Math.min(contradictedNanos, other.contradictedNanos) < CONTRADICTION_NANOS;
  }

  /** Returns an upper bound of this clock minus {@code other} that depends on no wall clock. */
  private long getMaxLeadMicros(ClockEvidence other, long nowNanos) {
    long ageMicros = (nowNanos - stampNanos) / 1_000;
    long driftMicros = ageMicros / 5;
    // One instant covers the rounding, and one a fence that completed while the delta was sealed.
    return (instant + 2 - other.instant) * CommitTimes.INSTANT_MICROS + ageMicros + driftMicros;
  }
}
