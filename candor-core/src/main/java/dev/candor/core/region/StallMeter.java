package dev.candor.core.region;

import dev.candor.core.fill.Report;
import java.util.concurrent.TimeUnit;

/**
 * Measures the share of the time in which this edge cannot start work promptly, by sampling the
 * delay of a periodic timer (journal/bugs/starved-owner-keeps-its-slot.md). CPU steal shows in it
 * also while the edge has no load, unlike in the answers to pings and reports.
 */
final class StallMeter {
  /** An edge is starved from this share on. */
  static final int STARVED_PERCENT = 40;

  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** One pause of any length counts as at most this many samples. */
  private static final int MAX_MISSED_COUNT = 3;

  private static final double SAMPLE_WEIGHT = 1.0 / 12;

  private final Probation probation = new Probation();
  private double percent;

  /** The highest share of the current probation. */
  private int peakPercent;

  /** Returns whether an edge with the share {@code percent} should leave its work to the other. */
  static boolean isStarvedBeside(int percent, int otherPercent) {
    return percent >= STARVED_PERCENT && percent > 2 * otherPercent;
  }

  /**
   * Records a timer with the period {@link Report#INTERVAL_NANOS} that ran {@code delayNanos} late.
   */
  void recordTimer(long delayNanos, boolean isOverloaded, long nowNanos) {
    long stalledCount = Math.ceilDiv(delayNanos - STALL_NANOS, Report.INTERVAL_NANOS);
    for (long index = 0; index < Math.min(stalledCount, MAX_MISSED_COUNT); index++) {
      addSample(true);
    }
    if (delayNanos % Report.INTERVAL_NANOS <= STALL_NANOS) {
      addSample(isOverloaded);
    }
    peakPercent = probation.isActive(nowNanos) ? peakPercent : 0;
    if (percent >= STARVED_PERCENT) {
      probation.recordFailure(nowNanos);
      peakPercent = Math.max(peakPercent, getPercent());
    }
  }

  /** Returns the share of about the last 0.6 s. */
  int getPercent() {
    return (int) percent;
  }

  /** Returns the share by which others judge this edge: the peak during a probation. */
  int getPeakPercent() {
    return Math.max(peakPercent, getPercent());
  }

  private void addSample(boolean isStalled) {
    percent += SAMPLE_WEIGHT * ((isStalled ? 100 : 0) - percent);
  }
}
