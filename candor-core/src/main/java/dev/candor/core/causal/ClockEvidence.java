package dev.candor.core.causal;

import dev.candor.core.delta.ClockOffset;
import dev.candor.core.delta.CommitTimes;
import dev.candor.core.lease.Stamps;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * What an edge knows of one database's clock (journal/bugs/clock-offset-inverts-commit-order.md).
 */
final class ClockEvidence {
  /** Synchronized origins differ by this much, so a smaller offset proves nothing of a database. */
  private static final long WALL_CLOCK_ERROR_MICROS = CommitTimes.CLOCK_ERROR_MICROS;

  /** The result of {@link #findSkewInstants} if instants prove nothing. */
  static final long UNBOUNDED_SKEW = Long.MAX_VALUE;

  /** A snapshot waits for the slower clock, and with a larger margin stamps are as fast. */
  private static final long MAX_SKEW_INSTANTS = 2;

  /** Outlasts the read that found the contradiction. */
  private static final long CONTRADICTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private ClockOffset offset = ClockOffset.ZERO;

  /** The clock has reached this instant, and had not passed it at the stamp. 0 if unknown. */
  private long instant;

  private long stampNanos = Stamps.NONE;
  private long contradictedNanos = Stamps.NONE;

  /** The receipt of the last report of a step. A new leader does not repeat it. */
  private long steppedNanos = Stamps.NONE;

  void addTimes(CommitTimes times, long deltaStampNanos, long nowNanos) {
    if (times.openInstant() != 0) {
      offset = times.clockOffset();
      instant = times.openInstant();
      stampNanos = Math.max(stampNanos, deltaStampNanos);
      steppedNanos =
          offset.getExcessMicros(offset) > WALL_CLOCK_ERROR_MICROS ? nowNanos : steppedNanos;
    }
  }

  /**
   * Records that declared dependencies contradict the instants of a set of shards with this one.
   */
  void recordContradiction(long nowNanos) {
    contradictedNanos = nowNanos;
  }

  /** Keeps the evidence from aging by {@code pauseNanos}, which may be a jump of the clock. */
  void excludePause(long pauseNanos) {
    contradictedNanos += pauseNanos;
    steppedNanos += pauseNanos;
  }

  /**
   * Returns by how many instants this clock and {@code other} may differ or recently did: 0 without
   * evidence of a difference. The measured offset counts in both directions, since it may be the
   * error of an origin's clock.
   */
  long findSkewInstants(ClockEvidence other, long nowNanos) {
    if (instant == 0 || other.instant == 0) {
      return 0;
    } else if (isUnreliableBeside(other, nowNanos) || other.isUnreliableBeside(this, nowNanos)) {
      return UNBOUNDED_SKEW;
    } else if (!isMeasuredAheadOf(other, nowNanos) && !other.isMeasuredAheadOf(this, nowNanos)) {
      return 0;
    }
    LongSummaryStatistics bounds =
        LongStream.of(
                offset.minMicros(),
                offset.maxMicros(),
                other.offset.minMicros(),
                other.offset.maxMicros())
            .summaryStatistics();
    long skewInstants =
        Math.ceilDiv(
            bounds.getMax() - bounds.getMin() + WALL_CLOCK_ERROR_MICROS,
            CommitTimes.INSTANT_MICROS);
    return skewInstants <= MAX_SKEW_INSTANTS ? skewInstants : UNBOUNDED_SKEW;
  }

  /** Returns whether this clock has stepped, or stamps or dependencies contradict its instants. */
  private boolean isUnreliableBeside(ClockEvidence other, long nowNanos) {
    return nowNanos - steppedNanos < CONTRADICTION_NANOS
        || other.getMaxLeadMicros(this, nowNanos) < 0
        || nowNanos - Math.min(contradictedNanos, other.contradictedNanos) < CONTRADICTION_NANOS;
  }

  private boolean isMeasuredAheadOf(ClockEvidence other, long nowNanos) {
    long reportedLeadMicros = offset.getExcessMicros(other.offset);
    // A reported lead that the stamps exclude is an error of an origin's wall clock.
    return reportedLeadMicros > WALL_CLOCK_ERROR_MICROS
        && reportedLeadMicros <= getMaxLeadMicros(other, nowNanos);
  }

  /** Returns an upper bound of this clock minus {@code other} that depends on no wall clock. */
  private long getMaxLeadMicros(ClockEvidence other, long nowNanos) {
    long ageMicros = (nowNanos - stampNanos) / 1_000;
    long driftMicros = ageMicros / 5;
    // One instant covers the rounding, and one a fence that completed while the delta was sealed.
    return (instant + 2 - other.instant) * CommitTimes.INSTANT_MICROS + ageMicros + driftMicros;
  }
}
