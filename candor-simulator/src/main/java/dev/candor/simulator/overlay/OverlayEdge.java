package dev.candor.simulator.overlay;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.broadcast.Disseminator;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.DeltaSink;
import dev.candor.core.causal.Invalidator;
import dev.candor.core.delta.Delta;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.lease.Stamps;
import dev.candor.core.membership.Membership;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireWriter;
import dev.candor.simulator.engine.Host;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * An edge without a cache: the real membership, dissemination and delta receiver. It throws if a
 * delta omits a key of a tick that it covers, or if a stamp claims more than is true.
 */
final class OverlayEdge implements StateMachine, Invalidator {
  final Host host;
  final Disseminator disseminator;
  final Membership membership;
  private final OverlayFleet fleet;
  private final PeerClocks clocks;
  private final DeltaSink sink;

  /** For each shard, the indexes of the seals whose keys were invalidated. */
  private final List<BitSet> invalidatedSeals;

  private final Set<List<Object>> fragmentedGaps = new HashSet<>();
  private long pushedGapCount;
  private long repairPushBytes;

  OverlayEdge(OverlayFleet fleet, Host host, Network network, Topology topology) {
    this.fleet = fleet;
    this.host = host;
    Peer self = host.getPeer();
    invalidatedSeals = Stream.generate(BitSet::new).limit(topology.shardCount()).toList();
    clocks = new PeerClocks(self, network);
    membership =
        new Membership(self, topology.seeds(), network, new SplittableRandom(self.bootId()));
    sink = new DeltaReceiver(new CausalState(topology.shardCount(), 0), this, 0);
    disseminator =
        new Disseminator(
            self,
            topology,
            network,
            clocks,
            membership.createTreeView(),
            sink,
            fleet.spec.settings());
  }

  /** Returns the age of the oldest lease. */
  long getLeaseAgeNanos() {
    return fleet.shards.stream()
        .mapToLong(shard -> getLeaseAgeNanos(shard.shard))
        .max()
        .orElseThrow();
  }

  long getLeaseAgeNanos(int shard) {
    return host.getLeaseClock().readNanos() - sink.getStampNanos(shard);
  }

  boolean holdsLease(int shard) {
    return Stamps.isFresh(sink.getStampNanos(shard), host.getLeaseClock().readNanos());
  }

  boolean hasMissedTicks() {
    return fleet.shards.stream().anyMatch(shard -> sink.getMissedTick(shard.shard) > 0);
  }

  boolean holdsEveryLease() {
    return getLeaseAgeNanos() < Stamps.LEASE_NANOS;
  }

  /** Returns how many repairs of over half a bit per key have arrived, duplicates included. */
  long getLongGapCount() {
    return pushedGapCount + fragmentedGaps.size();
  }

  /** Returns the bytes of all repairs that have arrived, without the probes and digests. */
  long getRepairPushBytes() {
    return repairPushBytes;
  }

  private void countRepair(Peer sender, Message message) {
    if (message.protocol() == Protocol.BROADCAST && message.trafficKind() == TrafficKind.REPAIR) {
      WireWriter writer = new WireWriter();
      message.encode(writer);
      repairPushBytes += writer.size();
    }
    int minBytes = fleet.spec.keysPerShard() / Byte.SIZE / 2;
    if (message instanceof BroadcastMessage.Push push && push.trafficKind() == TrafficKind.REPAIR) {
      pushedGapCount +=
          push.listRows().stream().filter(row -> row.getLargeKeySetBytes() >= minBytes).count();
    } else if (message instanceof BroadcastMessage.Fragment fragment
        && fragment.symbol().messageBytes() >= minBytes) {
      fragmentedGaps.add(List.of(sender, fragment.pushId()));
    }
  }

  void verifyStamps() {
    long offsetNanos = fleet.scheduler.getNowNanos() - host.getLeaseClock().readNanos();
    for (SyntheticShard shard : fleet.shards) {
      Map.Entry<Long, SyntheticShard.Seal> missing =
          shard.sealsByTick.higherEntry(sink.getReceivedTick(shard.shard));
      if (missing != null
          && sink.getStampNanos(shard.shard) + offsetNanos > missing.getValue().timeNanos) {
        throw new IllegalStateException(
            host.getName() + " has a stamp later than missing tick " + missing.getKey());
      }
    }
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    countRepair(sender, message);
    switch (message.protocol()) {
      case CLOCK -> clocks.onMessage(sender, message, nowNanos);
      case MEMBERSHIP -> membership.onMessage(sender, message, nowNanos);
      default -> disseminator.onMessage(sender, message, nowNanos);
    }
  }

  @Override
  public long poll(long nowNanos) {
    return Math.min(
        clocks.poll(nowNanos), Math.min(membership.poll(nowNanos), disseminator.poll(nowNanos)));
  }

  @Override
  public void invalidate(Delta delta) {
    SyntheticShard shard = fleet.shards.get(delta.shard());
    BitSet invalidated = invalidatedSeals.get(delta.shard());
    long delayNanos =
        fleet.spec.geography().getDelayNanos(shard.host.getRegionIndex(), host.getRegionIndex());
    for (SyntheticShard.Seal seal :
        shard.sealsByTick.subMap(delta.fromTick(), false, delta.toTick(), true).values()) {
      if (!delta.keyIds().contains(seal.sampleKeyId)) {
        throw new IllegalStateException(delta + " omits key ID " + seal.sampleKeyId);
      }
      if (!invalidated.get(seal.index) && fleet.isMeasured(host)) {
        seal.maxExcessNanos =
            Math.max(seal.maxExcessNanos, host.getCompletionNanos() - seal.timeNanos - delayNanos);
      }
      invalidated.set(seal.index);
    }
  }

  @Override
  public void dropShard(int shard) {
    throw new IllegalStateException("shard " + shard + " has only one incarnation");
  }
}
