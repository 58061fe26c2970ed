package dev.candor.server.transport;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.node.Address;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.config.ClusterId;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a hello that says which cluster its sender belongs to.
 *
 * @param hasNewStore whether the sender is an origin that has never been confirmed
 * @param shard the shard whose replicas include the sender's address, or -1
 * @param originHashes the lowest hashes of the entries of the sender's list of origins. Two lists
 *     that differ in a few replaced addresses have some of them in common
 */
record ClusterClaim(
    String clusterId,
    boolean hasNewStore,
    long placementFingerprint,
    int shard,
    List<Integer> originHashes) {
  private static final int HASH_COUNT = 8;

  /** Returns the claim of a node that knows only its settings. */
  static ClusterClaim create(ClusterId clusterId, Topology topology, Address address) {
    int ownShard = -1;
    List<Integer> hashes = new ArrayList<>();
    for (int shard = 0; shard < topology.shardCount(); shard++) {
      for (Address origin : topology.origins().get(shard)) {
        hashes.add(Hashing.komihash5_0().hashCharsToInt(shard + " " + origin));
        ownShard = origin.equals(address) ? shard : ownShard;
      }
    }
    return new ClusterClaim(
        clusterId.text(), false, 0, ownShard, hashes.stream().sorted().limit(HASH_COUNT).toList());
  }

  static ClusterClaim decode(WireReader reader) {
    return new ClusterClaim(
        reader.readString(),
        reader.readBoolean(),
        reader.readLong(),
        reader.readVarInt(Topology.MAX_SHARD_COUNT) - 1,
        reader.readList(WireReader::readInt));
  }

  void encode(WireWriter writer) {
    writer.writeString(clusterId);
    writer.writeBoolean(hasNewStore);
    writer.writeLong(placementFingerprint);
    writer.writeVarLong(shard + 1L);
    writer.writeList(originHashes, (hash, output) -> output.writeInt(hash));
  }
}
