package dev.candor.core.broadcast;

import dev.candor.core.node.Address;
import java.util.List;

/**
 * An edge's position in the overlay, and its counters since it started.
 *
 * @param subscriberCount the edges that this one relays to
 * @param detourCount the shards that this gateway receives through another region
 * @param aggregatedShardCount the shards that this gateway receives through aggregators alone
 * @param failoverCount the times that this edge began to follow a peer or the origins because they
 *     were ahead
 * @param duplicateCount received deltas that contained nothing new
 * @param unsupportedCount received deltas that need a later release, and stop their shard here
 * @param retainedBytes the estimated heap of logs and reorder buffers
 * @param pushIntervalMillis the least time between pushes that this edge requests for itself
 */
public record BroadcastStatus(
    List<Stripe> stripes,
    int subscriberCount,
    int detourCount,
    int aggregatedShardCount,
    long failoverCount,
    long repairRequestCount,
    long duplicateCount,
    long unsupportedCount,
    long retainedBytes,
    long pushIntervalMillis) {

  /**
   * One tree.
   *
   * @param depth the hops from a gateway
   * @param upstreams the edges of this region that this one subscribes to
   */
  public record Stripe(int index, boolean isGateway, int depth, List<Address> upstreams) {}
}
