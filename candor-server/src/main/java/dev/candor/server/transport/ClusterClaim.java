package dev.candor.server.transport;

import dev.candor.core.node.Address;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.config.ClusterId;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of a hello that says which cluster its sender belongs to.
 *
 * @param hasNewStore whether the sender is an origin that has never been confirmed
 * @param shard the shard whose replicas include the sender's address, or -1
 * @param originHashes the lowest hashes of the origins in the sender's settings, and of the present
 *     and former ones that shards have announced. Two nodes of one cluster have some of them in
 *     common
 */
record ClusterClaim(
    String clusterId,
    boolean hasNewStore,
    long placementFingerprint,
    int shard,
    List<Integer> originHashes) {
  private static final int HASH_COUNT = 8;
  private static final int ANNOUNCED_HASH_COUNT = 56;

  /** Returns the claim of a node without a new store or placement rules. */
  static ClusterClaim create(ClusterId clusterId, Topology topology, Address address) {
    ReplicaDirectory directory = topology.replicas();
    int ownShard =
        directory.listConfiguredSets().stream()
            .filter(set -> set.findByAddress(address) != null)
            .mapToInt(ReplicaSet::shard)
            .findFirst()
            .orElse(-1);
    Stream<Integer> hashes =
        Stream.concat(
            streamHashes(directory.listConfiguredSets().stream()).sorted().limit(HASH_COUNT),
            streamAnnouncedHashes(directory).sorted().limit(ANNOUNCED_HASH_COUNT));
    return new ClusterClaim(clusterId.text(), false, 0, ownShard, hashes.distinct().toList());
  }

  /** Returns whether the sender has named an origin that {@code directory} knows or has known. */
  boolean sharesOrigin(ReplicaDirectory directory) {
    return Stream.concat(
            streamHashes(directory.listConfiguredSets().stream()), streamAnnouncedHashes(directory))
        .anyMatch(originHashes::contains);
  }

  private static Stream<Integer> streamAnnouncedHashes(ReplicaDirectory directory) {
    return streamHashes(
        directory.listAnnouncements().stream().map(ReplicaDirectory.Announcement::set));
  }

  private static Stream<Integer> streamHashes(Stream<ReplicaSet> sets) {
    return sets.flatMap(
        set ->
            Stream.concat(
                set.listAddresses().stream()
                    .map(address -> ReplicaSet.hashAddress(set.shard(), address)),
                set.formerHashes().stream()));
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
