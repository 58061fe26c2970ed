package dev.candor.core.replication;

import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.ReplicaSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides which changes of a {@link ReplicaSet} a leader may propose. */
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

  /** Returns whether a majority of the voters could acknowledge a commit without catching up. */
  public static boolean hasCurrentMajority(ReplicaSet set, Predicate<Replica> isCurrent) {
    List<Replica> voters = set.listVoters();
    return voters.stream().filter(isCurrent).count() > voters.size() / 2;
  }
}
