package dev.candor.core.fill.log;

import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the rate that a receiver grants to its log. It backs off to below the delivered rate when
 * a queue stands on the path or the loss is heavy, and ignores light random loss. Delay in the
 * receiver is no reason: a request costs it more than the pushes that it replaces.
 *
 * <p>A decrease is an experiment. If it does not shorten the round trip, the path has become longer
 * and the former rate returns. So does the rate that a passing fault has pushed far below what the
 * path carried before. A nearly idle log cannot cause congestion, and learns nothing from it.
 */
public final class RateController {
  static final int INITIAL_BYTES_PER_SECOND = 8 << 20;
  private static final int MAX_BYTES_PER_SECOND = 128 << 20;
  private static final long MAX_QUEUEING_NANOS = Report.INTERVAL_NANOS;

  /** A longer round trip that lasts for one to two such periods counts as a new path. */
  private static final long BASE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final double HEAVY_LOSS_RATIO = 0.2;
  private static final int MIN_HEAVY_LOSS_COUNT = 8;
  private static final double DECREASE_FACTOR = 0.8;

  /** The increase grows with each interval without congestion, to a doubling after this many. */
  private static final int DOUBLING_INTERVAL_COUNT = 32;

  /** A queue would drain within this many intervals at a rate below the delivered one. */
  private static final int DRAIN_INTERVAL_COUNT = 2;

  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;

  /** The granted and the delivered rate of the last interval without congestion. */
  private double clearBytesPerSecond = INITIAL_BYTES_PER_SECOND;

  private double clearDeliveredBytesPerSecond;

  /** The round trip at the last decrease, if that limited the log; otherwise -1. */
  private long limitedRoundTripNanos = -1;

  /** The intervals since that decrease, all with about the same round trip. */
  private int unchangedIntervalCount;

  private long clearIntervalCount = DOUBLING_INTERVAL_COUNT;
  private long baseNanos = Long.MAX_VALUE;
  private long previousBaseNanos = Long.MAX_VALUE;
  private long basePeriodStartNanos = Stamps.NONE;
  private long intervalStartNanos = Stamps.NONE;
  private long intervalMinNanos = Long.MAX_VALUE;
  private long intervalMaxLocalNanos;
  private int sampleCount;
  private long startSentCount;
  private long receivedCount;
  private long receivedBytes;

  public int getBytesPerSecond() {
    return (int) bytesPerSecond;
  }

  public void recordSegment(LogMessage.Segment segment) {
    receivedCount++;
    receivedBytes += segment.payload().length;
  }

  /**
   * Records the round trip of a report, at whose answer {@code sentCount} segments had been sent.
   * The receiver itself may have caused {@code localDelayNanos} of it.
   */
  public void recordRoundTrip(
      long roundTripNanos,
      long localDelayNanos,
      long sentCount,
      int minBytesPerSecond,
      long nowNanos) {
    if (nowNanos - basePeriodStartNanos > BASE_PERIOD_NANOS) {
      basePeriodStartNanos = nowNanos;
      previousBaseNanos = baseNanos;
      baseNanos = Long.MAX_VALUE;
    }
    if (intervalStartNanos == Stamps.NONE) {
      intervalStartNanos = nowNanos - roundTripNanos;
    }
    baseNanos = Math.min(baseNanos, roundTripNanos);
    intervalMinNanos = Math.min(intervalMinNanos, roundTripNanos - localDelayNanos);
    intervalMaxLocalNanos = Math.max(intervalMaxLocalNanos, localDelayNanos);
    long pathNanos = Math.min(baseNanos, previousBaseNanos);
    long elapsedNanos = nowNanos - intervalStartNanos;
    // A few late samples are pauses of either node, not a standing queue, however short the path
    // is.
    if (++sampleCount < 2
        || elapsedNanos < Math.max(pathNanos + Report.INTERVAL_NANOS, Report.SILENCE_NANOS)) {
      return;
    }
    long expectedCount = sentCount - startSentCount;
    // A receiver with a backlog overflows its own socket. A lower rate would add requests to that.
    boolean hasHeavyLoss =
        intervalMaxLocalNanos <= MAX_QUEUEING_NANOS
            && expectedCount - receivedCount
                > Math.max(MIN_HEAVY_LOSS_COUNT, HEAVY_LOSS_RATIO * (double) expectedCount);
    double deliveredBytesPerSecond = 1e9 * (double) receivedBytes / (double) elapsedNanos;
    double sentBytesPerSecond =
        deliveredBytesPerSecond * Math.max(1, (double) expectedCount / Math.max(1, receivedCount));
    if (!hasHeavyLoss && intervalMinNanos - pathNanos <= MAX_QUEUEING_NANOS) {
      increaseRate(deliveredBytesPerSecond);
    } else if (!hasHeavyLoss && isRoundTripUnchanged()) {
      awaitDrain();
    } else if (2 * sentBytesPerSecond > minBytesPerSecond) {
      decreaseRate(hasHeavyLoss, deliveredBytesPerSecond, minBytesPerSecond);
    }
    bytesPerSecond = Math.clamp(bytesPerSecond, minBytesPerSecond, MAX_BYTES_PER_SECOND);
    intervalStartNanos = nowNanos;
    intervalMinNanos = Long.MAX_VALUE;
    startSentCount = sentCount;
    intervalMaxLocalNanos = 0;
    sampleCount = 0;
    receivedCount = 0;
    receivedBytes = 0;
  }

  private void increaseRate(double deliveredBytesPerSecond) {
    if (bytesPerSecond < DECREASE_FACTOR * DECREASE_FACTOR * clearDeliveredBytesPerSecond) {
      // If the path has become narrower, the next decrease ends near this interval's rate.
      bytesPerSecond = Math.max(bytesPerSecond, clearBytesPerSecond);
    }
    clearIntervalCount++;
    limitedRoundTripNanos = -1;
    clearBytesPerSecond = bytesPerSecond;
    clearDeliveredBytesPerSecond = deliveredBytesPerSecond;
    if (bytesPerSecond < Math.max(INITIAL_BYTES_PER_SECOND, 2 * deliveredBytesPerSecond)) {
      // A rate that the log does not use probes nothing, and returns to the initial one quickly.
      boolean isUnused =
          clearIntervalCount > DRAIN_INTERVAL_COUNT && bytesPerSecond > 2 * deliveredBytesPerSecond;
      bytesPerSecond *=
          isUnused ? 2 : 1 + Math.min(1, (double) clearIntervalCount / DOUBLING_INTERVAL_COUNT);
    }
  }

  private void decreaseRate(
      boolean hasHeavyLoss, double deliveredBytesPerSecond, int minBytesPerSecond) {
    // A log that sends far below its rate may not have caused the delay, so that at most halves it.
    // So does the first interval with loss, which may have been idle until a burst at its end.
    bytesPerSecond =
        Math.clamp(
            DECREASE_FACTOR * deliveredBytesPerSecond,
            hasHeavyLoss && clearIntervalCount == 0 ? 0 : bytesPerSecond / 2,
            bytesPerSecond);
    boolean isLimiting =
        bytesPerSecond <= Math.max(DECREASE_FACTOR * deliveredBytesPerSecond, minBytesPerSecond);
    limitedRoundTripNanos = isLimiting ? intervalMinNanos : -1;
    unchangedIntervalCount = 0;
    clearIntervalCount = 0;
  }

  private boolean isRoundTripUnchanged() {
    return limitedRoundTripNanos >= 0
        && Math.abs(intervalMinNanos - limitedRoundTripNanos) < MAX_QUEUEING_NANOS / 2;
  }

  /** Holds the rate, and takes a round trip that outlasts the drain for that of a new path. */
  private void awaitDrain() {
    if (++unchangedIntervalCount == DRAIN_INTERVAL_COUNT) {
      baseNanos = intervalMinNanos;
      previousBaseNanos = intervalMinNanos;
      bytesPerSecond = Math.max(bytesPerSecond, clearBytesPerSecond);
      limitedRoundTripNanos = -1;
    }
  }
}
