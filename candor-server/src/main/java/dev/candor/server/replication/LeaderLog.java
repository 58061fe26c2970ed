package dev.candor.server.replication;

import dev.candor.core.origin.KeyIndex;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.CommitLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The commits of one term. A commit is durable before this replica's store has it, so the store
 * takes it while its writes are answered and the next commit is built and replicated.
 *
 * <p>Ratis reports a commit after three more thread wake-ups, and never before the leader's own
 * sync. A small commit is therefore answered by the appender that finds it on a majority, and then
 * stored by the commit thread (journal/origin-write-path.md).
 */
final class LeaderLog implements CommitLog {
  /** Storing a larger commit would delay the next one, so Ratis's thread does it. */
  private static final int MAX_SMALL_COMMIT_BYTES = 64 << 10;

  private record Commit(Mutations mutations, CompletableFuture<Boolean> applied) {}

  private final RaftReplica replica;
  private final RaftTransport transport;
  private final ShardStateMachine stateMachine;
  private final long term;
  private volatile Commit lastCommit =
      new Commit(new Mutations(), CompletableFuture.completedFuture(true));

  LeaderLog(
      RaftReplica replica, RaftTransport transport, ShardStateMachine stateMachine, long term) {
    this.replica = replica;
    this.transport = transport;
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
    StoreSnapshot base = stateMachine.getStore().openSnapshot();
    return checkTerm(new PendingSnapshot.Overlay(openAfter(commit), base, commit.mutations));
  }

  @Override
  public boolean append(Mutations mutations) throws InterruptedException {
    List<CommitFragment> fragments = CommitFragment.split(term, mutations);
    for (CommitFragment fragment : fragments) {
      Proposal proposal = new Proposal(fragment);
      if (!replicateProposal(proposal, proposal.committed)) {
        return false;
      } else if (fragments.size() == 1) {
        lastCommit = new Commit(mutations, proposal.applied);
      } else {
        // Reads would otherwise wait for a very large commit.
        proposal.applied.join();
      }
    }
    return replica.getLeadingTerm() == term;
  }

  @Override
  public void tryAppend(Mutations mutations, Consumer<StoreSnapshot> onDurable)
      throws InterruptedException {
    if (mutations.getCount() == 0 || mutations.getEncoded().remaining() > MAX_SMALL_COMMIT_BYTES) {
      CommitLog.super.tryAppend(mutations, onDurable);
      return;
    }
    Proposal proposal = new Proposal(CommitFragment.split(term, mutations).getFirst());
    Commit previous = lastCommit;
    Commit commit = new Commit(mutations, proposal.applied);
    StoreSnapshot snapshot = new PendingSnapshot(openAfter(commit));
    CompletableFuture<Boolean> result =
        proposal.committed.whenComplete(
            (isCommitted, _) -> {
              if (isCommitted) {
                lastCommit = commit;
                onDurable.accept(snapshot);
              } else {
                snapshot.close();
              }
            });
    transport.watchProposal(proposal);
    try {
      var _ = replicateProposal(proposal, result);
    } finally {
      proposal.committed.complete(false);
      if (result.join()) {
        previous.applied.join();
        stateMachine.applyProposal(proposal);
      }
    }
  }

  private boolean replicateProposal(Proposal proposal, Future<Boolean> result)
      throws InterruptedException {
    if (replica.getLeadingTerm() == term && replica.replicate(proposal, result)) {
      return true;
    }
    if (replica.getLeadingTerm() == term) {
      throw new LeadershipException("the leader of term " + term + " rejected a commit");
    }
    return false;
  }

  @Override
  public @Nullable KeyIndex takeKeyIndex() {
    return stateMachine.getStandbyIndex().takeIndex();
  }

  /** Opens a snapshot now, or on the applying thread before that takes another entry. */
  private CompletableFuture<StoreSnapshot> openAfter(Commit commit) {
    return commit.applied.thenApply(_ -> stateMachine.getStore().openSnapshot());
  }

  private StoreSnapshot checkTerm(StoreSnapshot snapshot) {
    if (stateMachine.getDivision().getInfo().getCurrentTerm() != term) {
      snapshot.close();
      throw new LeadershipException("the store may hold commits of a term after " + term);
    }
    return snapshot;
  }
}
