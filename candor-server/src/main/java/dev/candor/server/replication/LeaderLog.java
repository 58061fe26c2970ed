package dev.candor.server.replication;

import dev.candor.core.origin.KeyIndex;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.CommitLog;
import org.jspecify.annotations.Nullable;

/** The commits of one term. */
final class LeaderLog implements CommitLog {
  private final RaftReplica replica;
  private final ShardStateMachine stateMachine;
  private final long term;

  LeaderLog(RaftReplica replica, ShardStateMachine stateMachine, long term) {
    this.replica = replica;
    this.stateMachine = stateMachine;
    this.term = term;
  }

  @Override
  public StoreSnapshot openSnapshot() {
    StoreSnapshot snapshot = replica.openSnapshot();
    if (stateMachine.getDivision().getInfo().getCurrentTerm() != term) {
      snapshot.close();
      throw new LeadershipException("the store may hold commits of a term after " + term);
    }
    return snapshot;
  }

  @Override
  public boolean append(Mutations mutations) throws InterruptedException {
    for (CommitFragment fragment : CommitFragment.split(term, mutations)) {
      if (replica.getLeadingTerm() != term) {
        return false;
      }
      if (!replica.replicate(new Proposal(fragment))) {
        if (replica.getLeadingTerm() == term) {
          throw new LeadershipException("the leader of term " + term + " rejected a commit");
        }
        return false;
      }
    }
    return replica.getLeadingTerm() == term;
  }

  @Override
  public boolean hasBacklog() {
    return stateMachine.getStore().isBacklogged();
  }

  @Override
  public @Nullable KeyIndex takeKeyIndex() {
    return stateMachine.getStandbyIndex().takeIndex();
  }
}
