package dev.candor.core.origin.values;

import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;

/**
 * How late and how healthy one edge has recently been, from its reports. In an overloaded region
 * the edges stall in turns, so a single timely report says little about a candidate.
 */
final class Lateness {
  /** A peak of one lease, and a loss of health, are remembered for this long. */
  private static final long MEMORY_NANOS = 2 * Stamps.LEASE_NANOS;

  /** The base rises by the elapsed time divided by this, so that it follows a longer path. */
  private static final int BASE_DRIFT_DIVISOR = 64;

  private long baseRoundTripNanos = Stamps.LEASE_NANOS;
  private long peakNanos;
  private long sampleNanos;
  private long unhealthyNanos = Stamps.NONE;
  private int lowestHealth;

  Lateness(long nowNanos) {
    sampleNanos = nowNanos;
  }

  void recordCandidacy(Report.Candidacy candidacy, long nowNanos) {
    long roundTripNanos = Math.min(candidacy.roundTripNanos(), Stamps.LEASE_NANOS);
    // An edge reports 0 until its first report is answered.
    if (roundTripNanos > 0 || sampleNanos < nowNanos - Report.SILENCE_NANOS) {
      baseRoundTripNanos =
          Math.min(
              roundTripNanos, baseRoundTripNanos + (nowNanos - sampleNanos) / BASE_DRIFT_DIVISOR);
      peakNanos = Math.max(getPeakNanos(nowNanos), roundTripNanos - baseRoundTripNanos);
      sampleNanos = nowNanos;
    }
    if (candidacy.health() <= getLowestHealth(nowNanos)) {
      lowestHealth = candidacy.health();
      unhealthyNanos = nowNanos;
    }
  }

  /** Returns the highest recent excess of the round trip over its base. It decays linearly. */
  long getPeakNanos(long nowNanos) {
    return Math.max(0, peakNanos - (nowNanos - sampleNanos) / (MEMORY_NANOS / Stamps.LEASE_NANOS));
  }

  /** Returns the lowest health that was reported within {@link #MEMORY_NANOS}. */
  int getLowestHealth(long nowNanos) {
    return nowNanos - unhealthyNanos < MEMORY_NANOS ? lowestHealth : Report.Candidacy.FULL_HEALTH;
  }
}
