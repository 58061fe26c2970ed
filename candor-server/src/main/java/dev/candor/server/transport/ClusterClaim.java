package dev.candor.server.transport;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.node.Address;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a hello that says which cluster its sender belongs to.
 *
 * @param clusterId 0 until the sender has learned it
 * @param shard the shard whose replicas include the sender's address, or -1
 * @param originHashes the lowest hashes of the entries of the sender's list of origins. Two lists
 *     that differ in a few replaced addresses have some of them in common
 */
record ClusterClaim(
    long clusterId,
    Status status,
    long placementFingerprint,
    int shard,
    List<Integer> originHashes) {
  private static final int HASH_COUNT = 8;

  /** How far a receiver may rely on {@code clusterId}. */
  enum Status {
    NORMAL,
    /** The sender has just created the ID, because no origin's store had one. */
    CREATED,
    /** The sender may run on another cluster's store, so its ID is not adopted. */
    IN_CONFLICT,
    /** No majority of the sender's shard has shown the same history, so no edge adopts its ID. */
    WITHOUT_QUORUM
  }

  /** Returns the claim of a node that knows only its settings. */
  static ClusterClaim create(Topology topology, Address address) {
    int ownShard = -1;
    List<Integer> hashes = new ArrayList<>();
    for (int shard = 0; shard < topology.shardCount(); shard++) {
      for (Address origin : topology.origins().get(shard)) {
        hashes.add(Hashing.komihash5_0().hashCharsToInt(shard + " " + origin));
        ownShard = origin.equals(address) ? shard : ownShard;
      }
    }
    return new ClusterClaim(
        0, Status.NORMAL, 0, ownShard, hashes.stream().sorted().limit(HASH_COUNT).toList());
  }

  static ClusterClaim decode(WireReader reader) {
    return new ClusterClaim(
        reader.readLong(),
        reader.readEnum(Status.values()),
        reader.readLong(),
        reader.readVarInt(Topology.MAX_SHARD_COUNT) - 1,
        reader.readList(WireReader::readInt));
  }

  void encode(WireWriter writer) {
    writer.writeLong(clusterId);
    writer.writeEnum(status);
    writer.writeLong(placementFingerprint);
    writer.writeVarLong(shard + 1L);
    writer.writeList(originHashes, (hash, output) -> output.writeInt(hash));
  }
}
