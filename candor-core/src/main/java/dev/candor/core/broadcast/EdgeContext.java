package dev.candor.core.broadcast;

import dev.candor.core.causal.DeltaSink;
import dev.candor.core.delta.Lineage;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Topology;
import dev.candor.core.repair.RepairMessage;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** What the receiving components of one edge share. */
record EdgeContext(
    Topology topology,
    Network network,
    PeerClocks clocks,
    DeltaSink sink,
    BroadcastSettings settings,
    PushInterval pushInterval) {

  /** The time that an upstream gets to deliver a long gap. A second copy would slow the heal. */
  static final long LONG_GAP_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Returns the silence timeout, which allows for the push interval that this edge requests. */
  long getSilenceNanos() {
    return settings.silenceNanos() + 2 * pushInterval.getNanos();
  }

  /** Returns the time between renewals, and between routine probes. */
  long getRenewNanos() {
    return settings.renewNanos() + 2 * pushInterval.getNanos();
  }

  /** Returns the time between two runs of the maintenance. */
  long getRoundNanos() {
    return Math.min(
        settings.silenceNanos() + pushInterval.getNanos() * 3 / 2, settings.renewNanos());
  }

  /** Returns by how much the push intervals of two relays above this edge can delay a delta. */
  long getPushDelayNanos() {
    return 2 * pushInterval.getNanos();
  }

  int getStripeCount() {
    return Math.min(settings.stripeCount(), topology.shardCount());
  }

  /** Returns the shards {@code stripe + n * stripeCount}. */
  List<Integer> listShards(int stripe, int stripeCount) {
    return IntStream.iterate(
            stripe, shard -> shard < topology.shardCount(), shard -> shard + stripeCount)
        .boxed()
        .toList();
  }

  /**
   * Returns whether {@code shard} has outlasted its subscription: the region fetches that gap once.
   */
  boolean isFarBehind(int shard, long nowNanos) {
    return nowNanos - sink.getStampNanos(shard) > Relay.EXPIRY_NANOS;
  }

  /** Returns the replica of {@code shard} that leads {@code epoch}. */
  Address getLeader(int shard, long epoch) {
    return topology.getOrigin(shard, Lineage.getReplicaIndex(epoch));
  }

  long findHighestTick() {
    long highestTick = 0;
    for (int shard = 0; shard < topology.shardCount(); shard++) {
      highestTick = Math.max(highestTick, sink.getReceivedTick(shard));
    }
    return highestTick;
  }

  void sendProbe(Address destination, int stripe, Lane lane, long nowNanos) {
    network.send(
        destination,
        new RepairMessage.Probe(
            lane, stripe, getStripeCount(), TimeUnit.NANOSECONDS.toMillis(nowNanos)));
  }

  /**
   * Reports the seen position at the addresses where a restore of the silent {@code shard} would
   * run. An origin there checks its store against it, and answers with its announcement.
   */
  void contactOtherAddresses(int shard) {
    for (Address contact : topology.replicas().listContacts(shard)) {
      if (!topology.origins().get(shard).contains(contact)) {
        network.send(
            contact,
            new BroadcastMessage.SeenPosition(
                shard, sink.getSeenPosition(shard), findHighestTick()));
      }
    }
  }

  void sendToOrigins(int shard, Message message) {
    topology.origins().get(shard).forEach(origin -> network.send(origin, message));
  }
}
