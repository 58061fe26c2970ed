package dev.candor.core.node;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one shard. Consecutive versions differ in one replica, so their majorities
 * intersect (journal/replica-changes.md).
 *
 * @param version 0 for the list in the settings, 1 once a leader has used that list, and one more
 *     for each committed change
 * @param term the Raft term in which this version was proposed; 0 up to version 1
 * @param formerHashes {@link #hashAddress} of the most recently removed replicas
 */
public record ReplicaSet(
    int shard,
    long historyId,
    long version,
    long term,
    int nextId,
    List<Replica> replicas,
    List<Integer> formerHashes) {
  /** Five voters, and two that replace some of them. */
  public static final int MAX_REPLICA_COUNT = 7;

  private static final int MAX_FORMER_COUNT = 64;

  public ReplicaSet {
    replicas = List.copyOf(replicas);
    formerHashes = List.copyOf(formerHashes);
    if (replicas.stream().noneMatch(Replica::isVoter)
        || replicas.stream().map(Replica::index).distinct().count() < replicas.size()) {
      throw new IllegalArgumentException(
          "replicas must have a voter and distinct indexes, but are " + replicas);
    }
  }

  /** Returns version 0, in which {@code replicas} are voters with their indexes as IDs. */
  public static ReplicaSet fromSettings(int shard, List<Replica> replicas) {
    List<Replica> voters =
        IntStream.range(0, replicas.size())
            .mapToObj(id -> replicas.get(id).withRole(id, true))
            .toList();
    return new ReplicaSet(shard, 0, 0, 0, voters.size(), voters, List.of());
  }

  public static int hashAddress(int shard, Address address) {
    return Hashing.komihash5_0().hashCharsToInt(shard + " " + address);
  }

  public @Nullable Replica findByIndex(int index) {
    for (Replica replica : replicas) {
      if (replica.index() == index) {
        return replica;
      }
    }
    return null;
  }

  public @Nullable Replica findByAddress(Address address) {
    return replicas.stream()
        .filter(replica -> replica.address().equals(address))
        .findFirst()
        .orElse(null);
  }

  /** Returns the member with the endpoints of {@code origin}, or null. */
  public @Nullable Replica findByEndpoints(Replica origin) {
    for (Replica replica : replicas) {
      if (replica.hasEndpointsOf(origin)) {
        return replica;
      }
    }
    return null;
  }

  public List<Replica> listVoters() {
    return replicas.stream().filter(Replica::isVoter).toList();
  }

  public List<Address> listAddresses() {
    return replicas.stream().map(Replica::address).toList();
  }

  public boolean isVoter(int index) {
    Replica replica = findByIndex(index);
    return replica != null && replica.isVoter();
  }

  public boolean wasRemoved(Address address) {
    return formerHashes.contains(hashAddress(shard, address)) && findByAddress(address) == null;
  }

  /** Returns whether both sets have the same members in the same roles. */
  public boolean hasMembersOf(ReplicaSet other) {
    return replicas.size() == other.replicas.size()
        && replicas.stream()
            .allMatch(
                replica ->
                    replica.isSameMember(other.findByIndex(replica.index()))
                        && replica.isVoter() == other.isVoter(replica.index()));
  }

  public ReplicaSet withHistory(long newHistoryId, long newVersion) {
    return new ReplicaSet(shard, newHistoryId, newVersion, term, nextId, replicas, formerHashes);
  }

  /** Returns the next version, with a learner at the endpoints of {@code origin}. */
  public ReplicaSet addLearner(Replica origin, long leaderTerm) {
    int id =
        IntStream.range(nextId, nextId + Replica.INDEX_COUNT)
            .filter(candidate -> findByIndex(candidate % Replica.INDEX_COUNT) == null)
            .findFirst()
            .orElseThrow();
    List<Replica> extended =
        Stream.concat(replicas.stream(), Stream.of(origin.withRole(id, false))).toList();
    return new ReplicaSet(
        shard, historyId, version + 1, leaderTerm, id + 1, extended, formerHashes);
  }

  public ReplicaSet promoteLearner(Replica learner, long leaderTerm) {
    List<Replica> promoted =
        replicas.stream()
            .map(
                replica ->
                    replica.isSameMember(learner) ? replica.withRole(replica.id(), true) : replica)
            .toList();
    return new ReplicaSet(
        shard, historyId, version + 1, leaderTerm, nextId, promoted, formerHashes);
  }

  public ReplicaSet removeReplica(Replica removed, long leaderTerm) {
    List<Replica> remaining =
        replicas.stream().filter(replica -> !replica.isSameMember(removed)).toList();
    List<Integer> hashes =
        Stream.concat(Stream.of(hashAddress(shard, removed.address())), formerHashes.stream())
            .distinct()
            .limit(MAX_FORMER_COUNT)
            .toList();
    return new ReplicaSet(shard, historyId, version + 1, leaderTerm, nextId, remaining, hashes);
  }

  /** Reads a set, and throws a {@link MalformedMessageException} if it is invalid. */
  public static ReplicaSet decode(WireReader reader) {
    try {
      return new ReplicaSet(
          Topology.decodeShard(reader),
          reader.readLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarInt(Integer.MAX_VALUE),
          reader.readList(Replica::decode),
          reader.readList(WireReader::readInt));
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException("invalid replica set: " + e.getMessage(), e);
    }
  }

  public void encode(WireWriter writer) {
    writer.writeVarLong(shard);
    writer.writeLong(historyId);
    writer.writeVarLong(version);
    writer.writeVarLong(term);
    writer.writeVarLong(nextId);
    writer.writeList(replicas, Replica::encode);
    writer.writeList(formerHashes, (hash, output) -> output.writeInt(hash));
  }

  public byte[] toByteArray() {
    WireWriter writer = new WireWriter();
    encode(writer);
    return writer.toByteArray();
  }
}
