package dev.candor.core.origin;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Slows batches while most gateways lag, so that a storm which the edges cannot follow delays its
 * writer instead of lapsing every lease (journal/storm-back-pressure.md). A gateway lags if its
 * lease is much older than its own recent minimum, which is about its round trip.
 */
final class BatchThrottle {
  private static final long THROTTLED_BYTES_PER_SECOND = 1 << 20;
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_LAG_MILLIS = 150;
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_REPORT_COUNT = 512;

  /** A minimum rises by 1 ms a second, so a path that has become longer ends up as the norm. */
  private static final long MINIMUM_GROWTH_DIVISOR = 1_000;

  private record Report(long ageNanos, long minAgeNanos, long receivedNanos) {}

  private final Map<Address, Report> reports = new HashMap<>();
  private final long maxLagNanos;
  private long nextBatchNanos = Stamps.NONE;

  BatchThrottle(int tickMillis) {
    maxLagNanos = TimeUnit.MILLISECONDS.toNanos(MAX_LAG_MILLIS + tickMillis);
  }

  void recordLeaseAge(Address gateway, int ageMillis, long nowNanos) {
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

  boolean admitsBatch(long nowNanos) {
    return nowNanos >= nextBatchNanos || !isMajorityLagging(nowNanos);
  }

  void recordBatch(long byteCount, long nowNanos) {
    long pauseNanos = TimeUnit.SECONDS.toNanos(byteCount) / THROTTLED_BYTES_PER_SECOND;
    // The credit lets small batches share a commit.
    long startNanos = Math.max(nextBatchNanos, nowNanos - maxLagNanos);
    nextBatchNanos = Math.min(startNanos + pauseNanos, nowNanos + MAX_PAUSE_NANOS);
  }

  private boolean isMajorityLagging(long nowNanos) {
    removeExpiredReports(nowNanos);
    long laggingCount =
        reports.values().stream()
            .filter(report -> report.ageNanos - report.minAgeNanos > maxLagNanos)
            .count();
    return 2 * laggingCount > reports.size();
  }

  private void removeExpiredReports(long nowNanos) {
    reports.values().removeIf(report -> nowNanos - report.receivedNanos > REPORT_LIFETIME_NANOS);
  }
}
