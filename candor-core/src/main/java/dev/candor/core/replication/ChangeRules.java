package dev.candor.core.replication;

import dev.candor.core.node.Address;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.ReplicaSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which changes of a {@link ReplicaSet} a leader may propose, and when one voter may lead
 * alone.
 */
public final class ChangeRules {
  private ChangeRules() {}

  /** Returns why {@code origin} cannot become a learner, or null. */
  public static @Nullable String findAdditionProblem(
      ReplicaSet set, Replica origin, ReplicaDirectory directory) {
    for (ReplicaSet other : directory.listSets()) {
      for (Replica replica : (other.shard() == set.shard() ? set : other).replicas()) {
        if (replica.address().equals(origin.address())
            || replica.getReplicationAddress().equals(origin.getReplicationAddress())) {
          return "replica %d of shard %d already has the mesh address %s and the replication port %d"
              .formatted(replica.id(), other.shard(), replica.address(), replica.replicationPort());
        }
      }
    }
    return set.replicas().size() < ReplicaSet.MAX_REPLICA_COUNT
        ? null
        : "shard %d has %d replicas, which is the limit; remove one first"
            .formatted(set.shard(), set.replicas().size());
  }

  /** Returns why the removal of {@code member} would stop the shard, or null. */
  public static @Nullable String findRemovalProblem(
      ReplicaSet set, Replica member, Predicate<Replica> isCurrent) {
    if (set.listVoters().stream().allMatch(member::isSameMember)) {
      return "replica %d is the only voter of shard %d; add another one first"
          .formatted(member.id(), set.shard());
    }
    ReplicaSet next = set.removeReplica(member, 0);
    return hasCurrentMajority(next, isCurrent)
        ? null
        : "without replica %d, no majority of shard %d would be current; start or remove the replicas %s first"
            .formatted(
                member.id(),
                set.shard(),
                next.listVoters().stream().filter(isCurrent.negate()).map(Replica::id).toList());
  }

  /**
   * Returns what shows that the shard may have gained voters since {@code set}, whose only voter
   * would then lead beside them; otherwise null.
   *
   * @param highestVersion the highest version that another node has named. A learner can apply one
   *     version before its leader does, and a new voter takes two
   * @param configured the list in the settings
   */
  public static @Nullable String findLaterVoters(
      ReplicaSet set, long highestVersion, List<Address> configured) {
    if (highestVersion > set.version() + 1) {
      return "another node knows version %d of the replicas, and this directory has version %d"
          .formatted(highestVersion, set.version());
    }
    return configured.stream()
        .filter(address -> set.findByAddress(address) == null && !set.wasRemoved(address))
        .findFirst()
        .map(
            address ->
                "'shards' lists %s, which this directory has never had as a replica"
                    .formatted(address))
        .orElse(null);
  }

  /** Returns whether a majority of the voters could acknowledge a commit without catching up. */
  public static boolean hasCurrentMajority(ReplicaSet set, Predicate<Replica> isCurrent) {
    List<Replica> voters = set.listVoters();
    return voters.stream().filter(isCurrent).count() > voters.size() / 2;
  }
}
