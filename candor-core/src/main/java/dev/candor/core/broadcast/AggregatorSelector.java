package dev.candor.core.broadcast;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.repair.Cursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses whether a gateway receives each shard from an {@link Aggregator} or from the leader.
 *
 * <p>The gateway always subscribes to every replica, which carries its positions, clock samples and
 * requests for gaps. Once the aggregator has kept up for a trial, the leader's cursor becomes a
 * standby. While the aggregator is late, the leader sends rows again, but at a lower rate: the
 * gateway's own lateness looks the same, and must not multiply its packets. An aggregator that
 * stays late is exchanged for the plan's spare, and a late spare for the aggregator.
 */
final class AggregatorSelector {
  /**
   * Longer than a storm or a failover, in which an aggregator is late through no fault of its own.
   */
  private static final int MAX_LATE_TRIAL_COUNT = 8;

  private final EdgeContext context;
  private final Runnable changeListener;
  private final int shardCount;
  private final Map<Address, AggregatorLink> links = new LinkedHashMap<>();
  private final @Nullable AggregatorLink[] linksByShard;

  /** By shard, the leader whose cursor is a standby. */
  private final @Nullable Address[] standbyLeaders;

  /** By shard, when the aggregator was last missing or late. */
  private final long[] lateNanos;

  private final BitSet shardsOfSpares = new BitSet();

  /** A silent leader stays, so that the groups of the other shards do not move. */
  private final Map<Integer, Peer> leadersByShard = new HashMap<>();

  private AggregationPlan plan = new AggregationPlan(Map.of(), List.of());
  private long messageCount;
  private int aggregatedShardCount;

  AggregatorSelector(EdgeContext context, Runnable changeListener) {
    this.context = context;
    this.changeListener = changeListener;
    shardCount = context.topology().shardCount();
    linksByShard = new AggregatorLink[shardCount];
    standbyLeaders = new Address[shardCount];
    lateNanos = new long[shardCount];
  }

  @Nullable AggregatorLink findLink(Address aggregator) {
    return links.get(aggregator);
  }

  /** Returns whether an aggregator delivers what {@code origin} would send of {@code shard}. */
  boolean isStandby(Address origin, int shard) {
    return origin.equals(standbyLeaders[shard]);
  }

  /** Returns the least time between the direct pushes of {@code shard}. */
  long getDirectIntervalNanos(int shard) {
    return isEnabled() && !plan.isAlone(shard) ? 2 * context.settings().getHeartbeatNanos() : 0;
  }

  int countAggregatedShards() {
    return aggregatedShardCount;
  }

  /** Compares the aggregator with the leader's digest, which reveals a constant delay too. */
  void onLeaderDigest(int shard, long tick, long stampNanos, long nowNanos) {
    if (isBehind(shard, tick, stampNanos)) {
      lateNanos[shard] = nowNanos;
    }
  }

  /** Runs once per silence timeout, except after a stall of this edge. */
  void checkShards(List<Stripe> stripes, long nowNanos) {
    if (links.isEmpty() && aggregatedShardCount == 0) {
      return;
    }
    for (int shard = 0; shard < shardCount; shard++) {
      if (isBehind(
              shard, context.sink().getReceivedTick(shard), context.sink().getStampNanos(shard))
          || stripes.get(shard % stripes.size()).isDirectPathLate(shard, nowNanos)) {
        lateNanos[shard] = nowNanos;
      }
      Address leader = nowNanos - lateNanos[shard] >= Detour.TRIAL_NANOS ? findLeader(shard) : null;
      if (!Objects.equals(leader, standbyLeaders[shard])) {
        aggregatedShardCount += (leader == null ? 0 : 1) - (standbyLeaders[shard] == null ? 0 : 1);
        standbyLeaders[shard] = leader;
        changeListener.run();
      }
    }
  }

  /** Follows the plan, and renews the subscriptions to the aggregators. */
  void renewSubscriptions(List<Stripe> stripes, long nowNanos) {
    if (!isEnabled() || (links.isEmpty() && stripes.stream().noneMatch(Stripe::isGateway))) {
      return;
    }
    updatePlan(nowNanos);
    links.values().forEach(link -> replaceIfLate(link, nowNanos));
    links.values().forEach(link -> link.upstream.shards = new BitSet());
    for (int shard = 0; shard < shardCount; shard++) {
      AggregatorLink link = selectLink(shard, stripes.get(shard % stripes.size()), nowNanos);
      if (link != null) {
        link.upstream.shards.set(shard);
      }
      if (link == null || !link.equals(linksByShard[shard])) {
        lateNanos[shard] = nowNanos;
      }
      linksByShard[shard] = link;
    }
    boolean isOnlyGateway = stripes.stream().allMatch(stripe -> stripe.findOtherGateway() == null);
    for (AggregatorLink link : links.values()) {
      List<Cursor> cursors =
          link.upstream.shards.stream()
              .mapToObj(shard -> new Cursor(shard, context.sink().getEpoch(shard), 0, 0))
              .toList();
      context.clocks().requestSample(link.upstream.address, nowNanos);
      context
          .network()
          .send(
              link.upstream.address,
              new BroadcastMessage.AggregatedSubscribe(
                  link.upstream.createSubscribe(messageCount++, false, false, 0, cursors),
                  isOnlyGateway || link.isLossy()));
    }
    links.values().removeIf(link -> link.upstream.shards.isEmpty());
  }

  private void replaceIfLate(AggregatorLink link, long nowNanos) {
    // One late leader is no reason, and the aggregator's own shard is never late.
    long punctualCount =
        link.upstream.shards.stream().filter(shard -> standbyLeaders[shard] != null).count();
    if (2 * punctualCount > link.upstream.shards.cardinality()) {
      link.punctualNanos = nowNanos;
    } else if (nowNanos - link.punctualNanos > MAX_LATE_TRIAL_COUNT * Detour.TRIAL_NANOS) {
      link.punctualNanos = nowNanos;
      shardsOfSpares.xor(link.upstream.shards);
    }
  }

  private boolean isEnabled() {
    return context.settings().usesAggregators(shardCount);
  }

  /** A leader that does not answer could repair no gap, so its shard needs a detour instead. */
  private @Nullable AggregatorLink selectLink(int shard, Stripe stripe, long nowNanos) {
    List<Address> aggregators = plan.listAggregators(shard);
    Address leader = findLeader(shard);
    int gatewayRank = stripe.findGatewayRank();
    if (gatewayRank < 0
        || aggregators.isEmpty()
        || leader == null
        || context.clocks().findResponder(leader, nowNanos) == null) {
      return null;
    }
    Address spare = shardsOfSpares.get(shard) ? plan.findSpare(shard) : null;
    return links.computeIfAbsent(
        spare != null ? spare : aggregators.get(gatewayRank % aggregators.size()),
        address -> new AggregatorLink(address, shardCount, nowNanos));
  }

  private void updatePlan(long nowNanos) {
    List<Peer> candidates = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      Address leader = findLeader(shard);
      for (Address replica : context.topology().origins().get(shard)) {
        Peer peer = context.clocks().findResponder(replica, nowNanos);
        if (peer != null) {
          candidates.add(peer);
          if (replica.equals(leader)) {
            leadersByShard.put(shard, peer);
          }
        }
      }
    }
    if (!plan.hasInputs(leadersByShard, candidates)) {
      plan = new AggregationPlan(Map.copyOf(leadersByShard), candidates);
    }
  }

  private @Nullable Address findLeader(int shard) {
    long epoch = context.sink().getEpoch(shard);
    return epoch == 0 ? null : context.getLeader(shard, epoch);
  }

  /**
   * Returns whether the aggregator is missing, or far behind {@code tick} or {@code stampNanos}.
   */
  private boolean isBehind(int shard, long tick, long stampNanos) {
    AggregatorLink link = linksByShard[shard];
    return link == null
        || tick - link.upstream.deliveredTicks[shard]
            > TimeUnit.NANOSECONDS.toMillis(context.settings().silenceNanos())
        || stampNanos - link.upstream.stampsNanos[shard] > context.settings().renewNanos();
  }
}
