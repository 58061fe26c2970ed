package dev.candor.core.broadcast;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Topology;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An origin replica's relay of the shards that gateways request from it, as one push a tick. It has
 * no election: each gateway computes an {@link AggregationPlan}.
 *
 * <p>It validates nothing and requests no gap. Edges check each row against their own chains, and
 * ask the leaders for what is missing. Safety needs two things of it: that it translates each
 * stamp, and that the log, from which it merges rows, holds one epoch of each shard.
 */
final class Aggregator {
  private final Peer self;
  private final Topology topology;
  private final Network network;
  private final PeerClocks clocks;
  private final BroadcastSettings settings;
  private final Relay relay;
  private final Reassembler reassembler = new Reassembler();
  private final Map<Address, Upstream> upstreams = new HashMap<>();
  private final BitSet shards = new BitSet();

  /** By shard, the lineage of the rows in the log. */
  private final long[] incarnations;

  private final long[] epochs;
  private long messageCount;
  private long nextRenewalNanos = Stamps.NONE;

  Aggregator(
      Peer self,
      Topology topology,
      Network network,
      PeerClocks clocks,
      BroadcastSettings settings) {
    this.self = self;
    this.topology = topology;
    this.network = network;
    this.clocks = clocks;
    this.settings = settings;
    relay = new Relay(self, new EnvelopeNetwork(network), settings, 0, topology.shardCount());
    incarnations = new long[topology.shardCount()];
    epochs = new long[topology.shardCount()];
  }

  void onSubscribe(Peer gateway, BroadcastMessage.AggregatedSubscribe message, long nowNanos) {
    relay.onMessage(gateway, message.subscribe(), nowNanos);
    Subscriber subscriber = relay.findSubscriber(gateway.address());
    if (subscriber != null) {
      subscriber.channel.setRedundant(message.needsRedundancy());
      subscriber
          .streamShards()
          .filter(shard -> !shards.get(shard))
          .forEach(
              shard -> {
                shards.set(shard);
                renewShard(shard, true, nowNanos);
              });
    }
  }

  void onFragment(Peer origin, BroadcastMessage.Fragment fragment, long nowNanos) {
    if (upstreams.containsKey(origin.address())) {
      BroadcastMessage.Push push = reassembler.add(origin, fragment, nowNanos);
      if (push != null) {
        onPush(origin, push, nowNanos);
      }
    }
  }

  void onPush(Peer origin, BroadcastMessage.Push push, long nowNanos) {
    Upstream upstream = upstreams.get(origin.address());
    if (upstream == null) {
      return;
    }
    upstream.recordPush(origin, push, settings, nowNanos);
    for (BroadcastMessage.ShardChain entry : push.chains()) {
      if (upstream.shards.get(entry.shard())) {
        setChain(entry.shard(), entry.chain(), nowNanos);
      }
    }
    for (DeltaFrame remote : push.frames()) {
      for (DeltaRow row : Upstream.translateFrame(remote, origin, clocks, nowNanos).listRows()) {
        // A merge would drop a field of a later release that edges must not ignore.
        if (upstream.shards.get(row.shard()) && row.isSupported()) {
          appendRow(row, nowNanos);
        }
      }
    }
    relay.finishRows(nowNanos);
  }

  /** Takes a row that this replica has sealed. */
  void acceptOwnRow(DeltaRow row, @Nullable EpochChain chain, long nowNanos) {
    if (shards.get(row.shard()) && chain != null) {
      setChain(row.shard(), chain, nowNanos);
      appendRow(row, nowNanos);
    }
  }

  long poll(long nowNanos) {
    if (shards.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long deadlineNanos = relay.poll(nowNanos);
    if (nowNanos >= nextRenewalNanos) {
      nextRenewalNanos = nowNanos + settings.renewNanos();
      BitSet requestedShards = new BitSet();
      for (Subscriber subscriber : relay.getSubscribers()) {
        subscriber.streamShards().forEach(requestedShards::set);
      }
      shards.stream().forEach(shard -> renewShard(shard, requestedShards.get(shard), nowNanos));
      shards.and(requestedShards);
      reassembler.expireTransfers(nowNanos);
    }
    return Math.min(deadlineNanos, nextRenewalNanos);
  }

  /** Subscribes to every replica of {@code shard}, so that a new leader needs no round trip. */
  private void renewShard(int shard, boolean isRequested, long nowNanos) {
    for (Address replica : topology.origins().get(shard)) {
      if (replica.equals(self.address())) {
        continue;
      }
      Upstream upstream =
          upstreams.computeIfAbsent(
              replica, _ -> new Upstream(replica, topology.shardCount(), nowNanos));
      upstream.shards.set(shard, isRequested);
      List<Cursor> cursors = new ArrayList<>();
      if (isRequested) {
        clocks.requestSample(replica, nowNanos);
        // A tick of 0 makes a new leader load nothing from its store.
        cursors.add(new Cursor(shard, relay.feed.getEpoch(shard), 0, 0));
      }
      network.send(replica, upstream.createSubscribe(messageCount++, false, false, 0, cursors));
    }
    if (!isRequested) {
      relay.restartStream(shard, nowNanos);
    }
  }

  private void setChain(int shard, EpochChain chain, long nowNanos) {
    if (!chain.equals(relay.feed.getChain(shard))) {
      relay.restartStream(shard, nowNanos);
      relay.feed.setChain(shard, chain);
    }
  }

  private void appendRow(DeltaRow row, long nowNanos) {
    int shard = row.shard();
    if (row.incarnation() != incarnations[shard] || row.epoch() != epochs[shard]) {
      relay.restartStream(shard, nowNanos);
      incarnations[shard] = row.incarnation();
      epochs[shard] = row.epoch();
    }
    long headTick = relay.feed.log.getHeadTick(shard);
    if (row.toTick() > headTick || row.fromTick() == headTick) {
      relay.appendRow(row, /* isBundled= */ true, nowNanos);
    }
  }

  /** Marks the relay's pushes, since a gateway also subscribes to this replica's own shard. */
  private record EnvelopeNetwork(Network network) implements Network {
    @Override
    public void send(Address destination, Message message) {
      network.send(destination, new BroadcastMessage.AggregatedPush((BroadcastMessage) message));
    }

    @Override
    public boolean isWritable(Address destination, Lane lane) {
      return network.isWritable(destination, lane);
    }
  }
}
