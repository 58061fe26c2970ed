package dev.candor.core.region;

import dev.candor.core.cache.EntryStore;
import dev.candor.core.cache.SlotLogs;
import dev.candor.core.causal.CausalState;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.FillMessage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the slots of one edge share. */
record RegionContext(
    EdgeFills.Environment environment,
    CausalState state,
    EntryStore store,
    Assignment assignment,
    FailureDetector peers,
    StallMeter stalls,
    AnswerOutbox answers) {
  Peer self() {
    return environment.self();
  }

  SlotLogs logs() {
    return store.getLogs();
  }

  void send(Address address, FillMessage message) {
    environment.network().send(address, message);
  }

  /** Returns the replica that leads the latest epoch that this edge has seen of {@code shard}. */
  Address getLeader(int shard) {
    return environment
        .topology()
        .getOrigin(shard, state.getStream(shard).getSeenPosition().lineage().replicaIndex());
  }

  List<Address> listDetours(int shard) {
    return environment.detours().apply(shard).stream()
        .filter(hop -> !isOrigin(shard, hop))
        .toList();
  }

  /** A lease needs messages both ways, so the path of the stream also leads back to the leader. */
  Address getNextHop(int shard) {
    List<Address> hops = environment.detours().apply(shard);
    return hops.isEmpty() || isOrigin(shard, hops.getFirst()) ? getLeader(shard) : hops.getFirst();
  }

  private boolean isOrigin(int shard, Address address) {
    return environment.topology().origins().get(shard).contains(address);
  }

  /**
   * Returns the version in {@code fill}; null if its body was omitted and is not held, or its key
   * belongs to another shard.
   */
  ShardReader.@Nullable StoredVersion restoreVersion(Fill fill) {
    if (environment.topology().getShard(fill.key()) != fill.getVersion().shard()) {
      return null;
    }
    if (!fill.isBodyOmitted()) {
      return fill.stored();
    }
    ShardReader.StoredVersion held = store.loadVersion(fill.key(), fill.getVersion());
    return held == null ? null : fill.replaceValue(held.value());
  }

  /**
   * Returns the next multiple of {@code intervalNanos}, so that the slots' timers share wake-ups.
   */
  static long alignNanos(long timeNanos, long intervalNanos) {
    return (Math.floorDiv(timeNanos, intervalNanos) + 1) * intervalNanos;
  }
}
