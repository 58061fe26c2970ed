package dev.candor.core.origin;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate of batches, so that a storm which the edges cannot follow delays its writer
 * instead of lapsing leases or prolonging a heal (journal/storm-back-pressure.md).
 *
 * <p>The limit falls while most gateways lag, is minimal during a slow heal, and otherwise rises
 * until it ends. A gateway lags if its lease is much older than its own recent minimum, which is
 * about its round trip.
 */
final class BatchThrottle {
  private static final double MIN_BYTES_PER_SECOND = 128 << 10;
  private static final double MAX_LAGGING_BYTES_PER_SECOND = 1 << 20;
  private static final double UNLIMITED_BYTES_PER_SECOND = 8 << 20;

  /** The lag at which a limit is steady, as a fraction of the lag at which it begins. */
  private static final double TARGET_RELATIVE_LAG = 0.75;

  /** The factor by which a limit rises in a second without lag, and falls at twice the target. */
  private static final double MAX_CHANGE_PER_SECOND = 3;

  /** The time for which all heals of one period together may hold the limit at its minimum. */
  private static final long MAX_HEAL_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A region that healed slowly has no spare CPU time, and as a minority it lowers no limit. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** During that recovery, the limit needs at least 6 s to double. */
  private static final double RECOVERY_HEADROOM = 0.1;

  private static final long HEAL_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long HEAL_REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_LAG_MILLIS = 150;
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long ADJUSTMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_REPORT_COUNT = 512;

  /** A minimum rises by 1 ms a second, so a path that has become longer ends up as the norm. */
  private static final long MINIMUM_GROWTH_DIVISOR = 1_000;

  private record Report(long ageNanos, long minAgeNanos, long receivedNanos) {}

  private final Map<Address, Report> reports = new HashMap<>();
  private final long maxLagNanos;
  private double bytesPerSecond = UNLIMITED_BYTES_PER_SECOND;
  private long adjustedNanos = Stamps.NONE;
  private long periodStartNanos = Stamps.NONE;
  private long healBudgetNanos;
  private long healEndNanos = Stamps.NONE;
  private long nextBatchNanos = Stamps.NONE;

  BatchThrottle(int tickMillis) {
    maxLagNanos = TimeUnit.MILLISECONDS.toNanos(MAX_LAG_MILLIS + tickMillis);
  }

  void recordLeaseAge(Address gateway, int ageMillis, long nowNanos) {
    adjustLimit(nowNanos);
    long ageNanos = TimeUnit.MILLISECONDS.toNanos(ageMillis);
    // A gateway may already lag at its first report.
    long minAgeNanos = Math.min(ageNanos, Stamps.LEASE_NANOS / 2);
    Report previous = reports.remove(gateway);
    if (previous == null) {
      removeExpiredReports(nowNanos);
    } else {
      long growthNanos = (nowNanos - previous.receivedNanos) / MINIMUM_GROWTH_DIVISOR;
      minAgeNanos = Math.min(ageNanos, previous.minAgeNanos + growthNanos);
    }
    if (reports.size() < MAX_REPORT_COUNT) {
      reports.put(gateway, new Report(ageNanos, minAgeNanos, nowNanos));
    }
  }

  void recordSlowHeal(long nowNanos) {
    if (nowNanos - periodStartNanos > HEAL_PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      healBudgetNanos = MAX_HEAL_NANOS;
    }
    if (healBudgetNanos > 0) {
      long endNanos = nowNanos + HEAL_REPORT_LIFETIME_NANOS;
      healBudgetNanos -= endNanos - Math.max(healEndNanos, nowNanos);
      healEndNanos = endNanos;
    }
  }

  boolean admitsBatch(long nowNanos) {
    adjustLimit(nowNanos);
    return nowNanos >= nextBatchNanos;
  }

  void recordBatch(long byteCount, long nowNanos) {
    if (!isLimited()) {
      return;
    }
    long pauseNanos = (long) (TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond);
    // The credit lets small batches share a commit.
    long startNanos = Math.max(nextBatchNanos, nowNanos - maxLagNanos);
    nextBatchNanos = Math.min(startNanos + pauseNanos, nowNanos + MAX_PAUSE_NANOS);
  }

  private void adjustLimit(long nowNanos) {
    if (nowNanos - adjustedNanos < ADJUSTMENT_INTERVAL_NANOS) {
      return;
    }
    double elapsedSeconds = (nowNanos - adjustedNanos) / 1e9;
    adjustedNanos = nowNanos;
    double relativeLag = (double) computeMedianLagNanos(nowNanos) / maxLagNanos;
    if (nowNanos < healEndNanos) {
      bytesPerSecond = MIN_BYTES_PER_SECOND;
    } else if (relativeLag > 1 || isLimited()) {
      double maxHeadroom = nowNanos - healEndNanos < RECOVERY_NANOS ? RECOVERY_HEADROOM : 1;
      double headroom = Math.clamp(1 - relativeLag / TARGET_RELATIVE_LAG, -1, maxHeadroom);
      bytesPerSecond =
          Math.clamp(
              bytesPerSecond * StrictMath.pow(MAX_CHANGE_PER_SECOND, headroom * elapsedSeconds),
              MIN_BYTES_PER_SECOND,
              relativeLag > 1 ? MAX_LAGGING_BYTES_PER_SECOND : UNLIMITED_BYTES_PER_SECOND);
    }
  }

  private boolean isLimited() {
    return bytesPerSecond < UNLIMITED_BYTES_PER_SECOND;
  }

  /** Returns the highest lag that more than half of the gateways have. */
  private long computeMedianLagNanos(long nowNanos) {
    removeExpiredReports(nowNanos);
    long[] lagsNanos =
        reports.values().stream()
            .mapToLong(report -> report.ageNanos - report.minAgeNanos)
            .sorted()
            .toArray();
    return lagsNanos.length == 0 ? 0 : lagsNanos[(lagsNanos.length - 1) / 2];
  }

  private void removeExpiredReports(long nowNanos) {
    reports.values().removeIf(report -> nowNanos - report.receivedNanos > REPORT_LIFETIME_NANOS);
  }
}
