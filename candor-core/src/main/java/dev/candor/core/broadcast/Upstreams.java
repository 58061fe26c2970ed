package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.Lane;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The nodes to which an edge subscribes, and its acknowledgements to them. */
final class Upstreams {
  /** A replica that does not lead is renewed in one round of this many. */
  private static final int IDLE_RENEWAL_PERIOD = 3;

  final AggregatorSelector aggregators;
  private final EdgeContext context;
  private final ShardReceivers receivers;
  private final Relay relay;
  private final Map<Address, Upstream> upstreams = new LinkedHashMap<>();
  private final List<Upstream> dueUpstreams = new ArrayList<>();
  private boolean isUpdateDue;
  private int roundCount;
  private long messageCount;

  Upstreams(EdgeContext context, ShardReceivers receivers, Relay relay) {
    this.context = context;
    this.relay = relay;
    this.receivers = receivers;
    aggregators = new AggregatorSelector(context, this::requestUpdate);
  }

  @Nullable Upstream find(@Nullable Address address) {
    return address == null ? null : upstreams.get(address);
  }

  /** Returns the upstream with the latest stamp of {@code shard}, if that stamp is fresh. */
  @Nullable Address findFreshest(int shard, long nowNanos) {
    Upstream freshest = null;
    for (Upstream upstream : upstreams.values()) {
      if (freshest == null || upstream.stampsNanos[shard] > freshest.stampsNanos[shard]) {
        freshest = upstream;
      }
    }
    return freshest != null && Stamps.isFresh(freshest.stampsNanos[shard], nowNanos)
        ? freshest.address
        : null;
  }

  /** Reports that a stripe has changed its sources. */
  void requestUpdate() {
    isUpdateDue = true;
  }

  /** Subscribes and unsubscribes as the stripes have requested. */
  void updateSubscriptions(List<Stripe> stripes, long nowNanos) {
    if (!isUpdateDue) {
      return;
    }
    isUpdateDue = false;
    long highestTick = context.findHighestTick();
    Map<Address, BitSet> shardsByAddress = new HashMap<>();
    for (int shard = 0; shard < receivers.size(); shard++) {
      for (Address address : stripes.get(shard % stripes.size()).listSources(shard)) {
        shardsByAddress.computeIfAbsent(address, _ -> new BitSet()).set(shard);
        upstreams.computeIfAbsent(
            address, _ -> new Upstream(address, receivers.size(), dueUpstreams::add, nowNanos));
      }
    }
    for (Upstream upstream : upstreams.values()) {
      BitSet previousShards = upstream.shards;
      upstream.shards = shardsByAddress.getOrDefault(upstream.address, new BitSet());
      BitSet previousLiveShards = upstream.liveShards;
      upstream.liveShards = new BitSet();
      upstream.shards.stream()
          .filter(shard -> !stripes.get(shard % stripes.size()).isStandby(upstream.address, shard))
          .filter(shard -> !aggregators.isStandby(upstream.address, shard))
          .forEach(upstream.liveShards::set);
      if (previousShards.isEmpty()) {
        sendPingAndSeenPosition(upstream, highestTick, nowNanos);
      }
      if (!upstream.shards.equals(previousShards)
          || !upstream.liveShards.equals(previousLiveShards)) {
        sendSubscribe(upstream, previousLiveShards, stripes, nowNanos);
      }
    }
    upstreams.values().removeIf(upstream -> upstream.shards.isEmpty());
  }

  private void sendPingAndSeenPosition(Upstream upstream, long highestTick, long nowNanos) {
    context.clocks().requestSample(upstream.address, nowNanos);
    int shard = upstream.shards.nextSetBit(0);
    if (context.topology().origins().get(shard).contains(upstream.address)) {
      context
          .network()
          .send(
              upstream.address,
              new BroadcastMessage.SeenPosition(
                  shard, context.sink().getSeenPosition(shard), highestTick));
      if (aggregators.isStandby(upstream.address, shard)) {
        context.sendProbe(upstream.address, 0, Lane.DATAGRAM, nowNanos);
      }
    }
  }

  void renewSubscriptions(List<Stripe> stripes, long nowNanos) {
    long highestTick = context.findHighestTick();
    int turn = roundCount++;
    for (Upstream upstream : upstreams.values()) {
      if (!isIdleReplica(upstream, nowNanos) || turn % IDLE_RENEWAL_PERIOD == 0) {
        sendPingAndSeenPosition(upstream, highestTick, nowNanos);
        sendSubscribe(upstream, upstream.liveShards, stripes, nowNanos);
      }
      turn++;
    }
    aggregators.renewSubscriptions(stripes, nowNanos);
  }

  /** Returns whether {@code upstream} is an origin that sends nothing while its shard advances. */
  private boolean isIdleReplica(Upstream upstream, long nowNanos) {
    int shard = upstream.shards.nextSetBit(0);
    return nowNanos - upstream.activeNanos > Relay.EXPIRY_NANOS
        && nowNanos - receivers.advancedNanos[shard] < context.settings().silenceNanos()
        && context.topology().origins().get(shard).contains(upstream.address);
  }

  void sendDueAcknowledgements(List<Stripe> stripes, long nowNanos) {
    for (Upstream upstream : dueUpstreams) {
      if (upstream.isAcknowledgementDue) {
        sendSubscribe(upstream, upstream.liveShards, stripes, nowNanos);
      }
    }
    dueUpstreams.clear();
  }

  /** Sends the cursors. A shard that has become live requests its gap, unless it is long. */
  private void sendSubscribe(
      Upstream upstream, BitSet previousLiveShards, List<Stripe> stripes, long nowNanos) {
    boolean isReserve = false;
    boolean isUnserved = false;
    List<Cursor> cursors = new ArrayList<>();
    for (int shard : upstream.shards.stream().toArray()) {
      boolean isLive = upstream.liveShards.get(shard);
      Cursor cursor = receivers.get(shard).createCursor(upstream, !isLive);
      Stripe stripe = stripes.get(shard % stripes.size());
      boolean requestsGap =
          isLive && !context.isFarBehind(shard, nowNanos) && !previousLiveShards.get(shard);
      cursors.add(
          requestsGap ? new Cursor(shard, cursor.epoch(), cursor.tick(), cursor.tick()) : cursor);
      isUnserved |= stripe.selector.isUnserved(shard, nowNanos);
      isReserve |=
          stripe.selector.isActingReserve()
              && context.topology().origins().get(shard).contains(upstream.address);
    }
    context
        .network()
        .send(
            upstream.address,
            upstream.createSubscribe(
                messageCount++,
                isReserve,
                isUnserved,
                (int) TimeUnit.NANOSECONDS.toMillis(getIntervalNanos(upstream)),
                cursors));
  }

  /** Returns the least time between pushes to request from {@code upstream}. */
  private long getIntervalNanos(Upstream upstream) {
    int shard = upstream.shards.nextSetBit(0);
    if (shard >= 0 && context.topology().origins().get(shard).contains(upstream.address)) {
      return upstream.liveShards.get(shard) ? aggregators.getDirectIntervalNanos(shard) : 0;
    }
    // No edge gets fewer pushes than it has requested because a relay above it is late.
    return Math.min(
        context.pushInterval().getNanos(),
        relay.findIntervalNanos(
            subscriber ->
                !subscriber.peer.address().equals(upstream.address)
                    && subscriber.hasAnyShard(upstream.shards)));
  }
}
