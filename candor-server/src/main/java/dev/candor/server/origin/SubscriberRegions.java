package dev.candor.server.origin;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Counts the regions whose gateways reach this replica. Confined to the mesh thread. */
final class SubscriberRegions {
  /** A gateway renews its subscription to a follower at least every 1.5 s. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final Map<String, Long> renewalNanosByRegion = new HashMap<>();

  void recordSubscription(String region, long nowNanos) {
    renewalNanosByRegion.put(region, nowNanos);
  }

  int countRegions(long nowNanos) {
    renewalNanosByRegion.values().removeIf(renewalNanos -> nowNanos - renewalNanos > EXPIRY_NANOS);
    return renewalNanosByRegion.size();
  }
}
