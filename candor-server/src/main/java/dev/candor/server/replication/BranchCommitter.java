package dev.candor.server.replication;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.replication.BranchList;
import dev.candor.server.store.CommitLog;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a new leader's {@link BranchList} the first commit of its term, if the store lacks it.
 *
 * <p>A follower lists the leader's branches before it takes an entry. The commit that begins the
 * leader's epoch, and precedes all service, thus proves that a majority lists the new branch.
 *
 * <p>One thread calls this class.
 */
final class BranchCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(BranchCommitter.class);

  private final RaftReplica replica;
  private final ShardStateMachine stateMachine;
  private final BranchFile file;
  private final Runnable changeListener;
  private CompletableFuture<Boolean> commit = CompletableFuture.completedFuture(true);
  private BranchList plannedList = BranchList.EMPTY;
  private long plannedTerm;
  private long preparedTerm;

  BranchCommitter(
      RaftReplica replica,
      ShardStateMachine stateMachine,
      BranchFile file,
      Runnable changeListener) {
    this.replica = replica;
    this.stateMachine = stateMachine;
    this.file = file;
    this.changeListener = changeListener;
  }

  /** Returns the term that this replica leads if its list is committed and saved; otherwise 0. */
  long pollPreparedTerm() {
    long term = replica.getLeadingTerm();
    if (term == 0 || term == preparedTerm) {
      return term;
    }
    if (!commit.isDone()) {
      return 0;
    }
    if (term != plannedTerm) {
      // A repeated commit keeps its ID, because the first attempt may have been committed too.
      plannedTerm = term;
      long appliedIndex = stateMachine.getLastAppliedTermIndex().getIndex();
      plannedList = file.getList().continueIn(term, appliedIndex, new SecureRandom());
    }
    try (StoreSnapshot view = stateMachine.getStore().openSnapshot()) {
      if (plannedList.equals(BranchList.load(view)) && plannedList.equals(file.getList())) {
        preparedTerm = term;
        return term;
      }
    }
    Mutations mutations = new Mutations();
    mutations.put(StoreKeys.forBranchList(), plannedList.encode());
    CommitLog log = replica.createLog(term);
    commit =
        CompletableFuture.supplyAsync(() -> tryCommit(log, mutations), Thread::startVirtualThread);
    // A failed commit is repeated at the next regular poll.
    var _ =
        commit.thenAccept(
            isApplied -> {
              if (isApplied) {
                changeListener.run();
              }
            });
    return 0;
  }

  /** Returns true once this replica has applied {@code mutations}. */
  private static boolean tryCommit(CommitLog log, Mutations mutations) {
    try {
      if (!log.append(mutations)) {
        return false;
      }
      try (StoreSnapshot view = log.openSnapshot()) {
        return view.get(StoreKeys.forBranchList()) != null;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      LOGGER.warn("The branch list was not committed: {}", e.toString());
    }
    return false;
  }
}
