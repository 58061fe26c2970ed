package dev.candor.server.replication;

import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftPeer;

/**
 * Translates the {@link ShardMembers} for Ratis, whose peers are the replica indexes and {@link
 * #LOCAL_INDEX}. Thread-safe.
 */
final class RaftVoters {
  /**
   * A peer that stores no entry, and whose vote this replica decides itself. As the only other
   * voter it stops every commit, and makes a single voter's election pass the {@link RecoveryGate}.
   */
  static final int LOCAL_INDEX = Replica.INDEX_COUNT;

  static final List<RaftPeer> ALL_PEERS =
      IntStream.rangeClosed(0, LOCAL_INDEX)
          .mapToObj(index -> RaftPeer.newBuilder().setId(ReplicaGroup.toPeerId(index)).build())
          .toList();

  private final ReplicaGroup group;
  private final List<RaftPeer> localVoters;
  private long lastTerm = -1;

  /** The version that Ratis was first given in {@link #lastTerm}. */
  private long firstVersion;

  private List<RaftPeer> voters = List.of();
  private long votersVersion = -1;

  RaftVoters(ReplicaGroup group) {
    this.group = group;
    localVoters = List.of(ALL_PEERS.get(group.ownIndex()), ALL_PEERS.get(LOCAL_INDEX));
  }

  /**
   * Returns the voters of a server in {@code term}. A leader commits nothing under a set of a later
   * term, because the acknowledgements that it holds may precede that term's election.
   */
  synchronized List<RaftPeer> listVoters(long term, boolean isLeader) {
    ShardMembers.View view = group.members().getView();
    ReplicaSet set = view.set();
    if (term > lastTerm) {
      lastTerm = term;
      firstVersion = set.version();
    }
    if (set.version() != votersVersion) {
      votersVersion = set.version();
      voters = set.listVoters().stream().map(voter -> ALL_PEERS.get(voter.index())).toList();
    }
    boolean isCounted = group.isMember(view) && view.quorum().isVoter();
    return isCounted && (isLeader ? set.term() <= term : voters.size() > 1) ? voters : localVoters;
  }

  /** Returns whether the voters with which the election of {@code term} began are the newest. */
  synchronized boolean isElectionCurrent(long term) {
    return term == lastTerm && firstVersion == group.members().getSet().version();
  }
}
