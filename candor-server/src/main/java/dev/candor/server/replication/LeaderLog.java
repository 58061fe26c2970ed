package dev.candor.server.replication;

import dev.candor.core.origin.KeyIndex;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.CommitLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The commits of one term. A commit is durable before this replica's store has it, so the store
 * takes it while its writes are answered and the next commit is built and replicated.
 */
final class LeaderLog implements CommitLog {
  private record Commit(Mutations mutations, CompletableFuture<Boolean> applied) {}

  private final RaftReplica replica;
  private final ShardStateMachine stateMachine;
  private final long term;
  private volatile Commit lastCommit =
      new Commit(new Mutations(), CompletableFuture.completedFuture(true));

  LeaderLog(RaftReplica replica, ShardStateMachine stateMachine, long term) {
    this.replica = replica;
    this.stateMachine = stateMachine;
    this.term = term;
  }

  @Override
  public StoreSnapshot openSnapshot() {
    return checkTerm(new PendingSnapshot(openAfter(lastCommit)));
  }

  @Override
  public StoreSnapshot openBuilderView() {
    Commit commit = lastCommit;
    if (commit.applied.isDone()) {
      return openSnapshot();
    }
    StoreSnapshot base = replica.openSnapshot();
    return checkTerm(new PendingSnapshot.Overlay(openAfter(commit), base, commit.mutations));
  }

  @Override
  public boolean append(Mutations mutations) throws InterruptedException {
    List<CommitFragment> fragments = CommitFragment.split(term, mutations);
    for (CommitFragment fragment : fragments) {
      if (replica.getLeadingTerm() != term) {
        return false;
      }
      Proposal proposal = new Proposal(fragment);
      if (replica.replicate(proposal)) {
        if (fragments.size() == 1) {
          lastCommit = new Commit(mutations, proposal.applied);
        } else {
          // Reads would otherwise wait for a very large commit.
          proposal.applied.join();
        }
      } else if (replica.getLeadingTerm() == term) {
        throw new LeadershipException("the leader of term " + term + " rejected a commit");
      } else {
        return false;
      }
    }
    return replica.getLeadingTerm() == term;
  }

  @Override
  public @Nullable KeyIndex takeKeyIndex() {
    return stateMachine.getStandbyIndex().takeIndex();
  }

  /** Opens a snapshot now, or on the applying thread before that takes another entry. */
  private CompletableFuture<StoreSnapshot> openAfter(Commit commit) {
    return commit.applied.thenApply(_ -> replica.openSnapshot());
  }

  private StoreSnapshot checkTerm(StoreSnapshot snapshot) {
    if (stateMachine.getDivision().getInfo().getCurrentTerm() != term) {
      snapshot.close();
      throw new LeadershipException("the store may hold commits of a term after " + term);
    }
    return snapshot;
  }
}
