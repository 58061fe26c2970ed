package dev.candor.core.replication;

import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one replica must hear from the others under one version of its {@link ReplicaSet}.
 *
 * @param votingPeerIds the IDs of the other voters
 * @param learningPeerIds the IDs of the other learners
 * @param isVoter whether this replica counts itself
 */
public record Quorum(
    long version, Set<Integer> votingPeerIds, Set<Integer> learningPeerIds, boolean isVoter) {
  /** Returns the view of {@code self}, which is null for an origin that is no member. */
  public static Quorum create(ReplicaSet set, @Nullable Replica self) {
    Map<Boolean, Set<Integer>> peerIds =
        set.replicas().stream()
            .filter(replica -> !replica.isSameMember(self))
            .collect(
                Collectors.partitioningBy(
                    Replica::isVoter,
                    Collectors.mapping(Replica::id, Collectors.toUnmodifiableSet())));
    return new Quorum(
        set.version(),
        Objects.requireNonNull(peerIds.get(true)),
        Objects.requireNonNull(peerIds.get(false)),
        self != null && self.isVoter());
  }

  public int getVoterCount() {
    return votingPeerIds.size() + (isVoter ? 1 : 0);
  }

  public int getMajority() {
    return getVoterCount() / 2 + 1;
  }

  /** Returns how many other voters form a majority with this replica. */
  public int getRequiredPeerCount() {
    return getMajority() - (isVoter ? 1 : 0);
  }

  public boolean isOnlyVoter() {
    return votingPeerIds.isEmpty();
  }

  /**
   * Returns whether {@code peerIds} meet every majority that this replica was part of, under this
   * version or the next. One of two voters can have formed one with a promoted learner alone.
   */
  public boolean hasAllWitnesses(Set<Integer> peerIds) {
    return peerIds.containsAll(votingPeerIds)
        && (!isVoter || getVoterCount() != 2 || peerIds.containsAll(learningPeerIds));
  }
}
