package dev.candor.core.status;

import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * The leases of one edge at one moment.
 *
 * @param lapsedShards the shards without a live lease, in ascending order
 * @param leaseAgeMicros the highest provable age of any shard's stream
 * @param lagMillis how far the lowest applied tick is behind the highest received tick
 */
public record EdgeSample(
    String name,
    Address address,
    Phase phase,
    int memberCount,
    List<Integer> lapsedShards,
    long leaseAgeMicros,
    long lagMillis) {
  /** Two thirds of the lease, as in the alert CandorLeaseAgeHigh. */
  public static final long HIGH_LEASE_AGE_MICROS = 2 * Stamps.LEASE_NANOS / 3_000;

  /** A starting edge is expected to lack leases, so it sorts last. */
  public static final Comparator<EdgeSample> WORST_FIRST =
      Comparator.comparing((EdgeSample edge) -> edge.phase == Phase.STARTING)
          .thenComparingInt(edge -> -edge.lapsedShards.size())
          .thenComparingLong(edge -> -edge.leaseAgeMicros);

  /** Whether the edge is expected to have its leases, and to stay. */
  public enum Phase {
    STARTING,
    RUNNING,
    DRAINING
  }

  /** Reads the leases of {@code state}. Thread-safe. */
  static EdgeSample create(
      Peer self, Phase phase, int memberCount, CausalState state, long nowNanos) {
    List<Integer> lapsedShards = new ArrayList<>();
    long ageNanos = 0;
    long highestTick = 0;
    long lowestTick = Long.MAX_VALUE;
    for (int shard = 0; shard < state.getShardCount(); shard++) {
      ShardStream stream = state.getStream(shard);
      ageNanos = Math.max(ageNanos, stream.getLeaseAgeNanos(nowNanos));
      if (stream.isLeaseLive(nowNanos)) {
        long receivedTick = stream.getReceivedTick();
        long appliedTick = stream.getPublishedAppliedTick();
        highestTick = Math.max(highestTick, receivedTick);
        lowestTick =
            Math.min(
                lowestTick, appliedTick == 0 ? receivedTick : Math.min(receivedTick, appliedTick));
      } else {
        lapsedShards.add(shard);
      }
    }
    return new EdgeSample(
        self.name(),
        self.address(),
        phase,
        memberCount,
        lapsedShards,
        ageNanos / 1_000,
        Math.max(0, highestTick - lowestTick));
  }

  public boolean refusesReads() {
    return phase != Phase.STARTING && !lapsedShards.isEmpty();
  }

  /** Returns whether every lease is live, but one is close to lapsing. */
  public boolean hasHighLeaseAge() {
    return lapsedShards.isEmpty() && leaseAgeMicros > HIGH_LEASE_AGE_MICROS;
  }

  static EdgeSample decode(WireReader reader) {
    return new EdgeSample(
        reader.readString(),
        Address.decode(reader),
        reader.readEnum(Phase.values()),
        reader.readVarInt(Integer.MAX_VALUE),
        BitSet.valueOf(reader.readBytes()).stream().boxed().toList(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  void encode(WireWriter writer) {
    writer.writeString(name);
    address.encode(writer);
    writer.writeEnum(phase);
    writer.writeVarLong(memberCount);
    BitSet shards = new BitSet();
    lapsedShards.forEach(shards::set);
    writer.writeBytes(shards.toByteArray());
    writer.writeVarLong(leaseAgeMicros);
    writer.writeVarLong(lagMillis);
  }
}
