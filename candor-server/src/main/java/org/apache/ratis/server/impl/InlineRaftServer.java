package org.apache.ratis.server.impl;

import java.io.IOException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.InlineLogQueue;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.ForwardingExecutorService;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.PrivateMembers;
import org.apache.ratis.util.WorkerSignal;

/**
 * Runs the steps of an entry on the thread that waits for it, in place of one thread for each step
 * (journal/write-latency.md). A follower's receiver syncs and replies. A leader's submitter syncs,
 * raises the commit index and applies.
 *
 * <p>The steps are Ratis's own methods, under its own locks, so its rules for a commit are
 * unchanged. Its threads run whatever nobody waits for, and any step for which they are not idle.
 */
public final class InlineRaftServer implements RaftServerProtocol {
  /** The leadership may end without an answer from Ratis. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static final Method UPDATE_COMMIT =
      PrivateMembers.findMethod(LeaderStateImpl.class, "updateCommit");
  private static final Method APPLY_LOG =
      PrivateMembers.findMethod(StateMachineUpdater.class, "applyLog", CompletableFuture.class);
  private static final Method TAKE_SNAPSHOT =
      PrivateMembers.findMethod(
          StateMachineUpdater.class, "checkAndTakeSnapshot", CompletableFuture.class);
  private static final CompletableFuture<Void> COMPLETED = CompletableFuture.completedFuture(null);

  private final RaftServerImpl server;
  private final Object updater;
  private final InlineLogQueue logQueue = new InlineLogQueue();
  private final UpdaterSignal updaterSignal = new UpdaterSignal();

  /** Has a permit if the commit index may be able to rise, or the submitter's entry has ended. */
  private final Semaphore progress = new Semaphore(0);

  /** The thread inside {@link #commitEntry}, or null. */
  private volatile Thread submitter;

  /** Defers the submitter's signals until it has left Ratis's locks. */
  private final class UpdaterSignal extends WorkerSignal {
    private boolean isDeferring;
    private boolean hasDeferredSignal;
    private volatile RuntimeException inlineFailure;

    UpdaterSignal() {
      super("updater");
    }

    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The flags are the submitter's.
    public void signal() {
      if (Thread.currentThread().equals(submitter) && isDeferring) {
        hasDeferredSignal = true;
      } else {
        super.signal();
      }
    }

    /** Throws the failure of an inline step, after which the updater closes the server. */
    @Override
    public synchronized boolean await(long timeout, TimeUnit unit) throws InterruptedException {
      boolean wasSignaled = super.await(timeout, unit);
      if (inlineFailure != null) {
        throw inlineFailure;
      }
      return wasSignaled;
    }

    /** Runs {@code update}, and then applies the entries that it has committed. */
    void updateAndApply(Runnable update) {
      isDeferring = true;
      try {
        update.run();
      } finally {
        isDeferring = false;
      }
      if (hasDeferredSignal) {
        hasDeferredSignal = false;
        runInlineOrSignal(this::applyEntries);
      }
    }

    private void applyEntries() {
      try {
        PrivateMembers.invokeMethod(APPLY_LOG, updater, COMPLETED);
        PrivateMembers.invokeMethod(TAKE_SNAPSHOT, updater, COMPLETED);
      } catch (RuntimeException e) {
        inlineFailure = e;
        signal();
      }
    }
  }

  private InlineRaftServer(RaftServerImpl server) {
    this.server = server;
    updater =
        ((Supplier<?>) PrivateMembers.readField(server.getState(), "stateMachineUpdater")).get();
  }

  /** Must follow the start of {@code division}, and precede its first call or election. */
  public static InlineRaftServer install(RaftServer.Division division) throws IOException {
    var inlineServer = new InlineRaftServer((RaftServerImpl) division);
    inlineServer.replaceQueues();
    return inlineServer;
  }

  private void replaceQueues() throws IOException {
    logQueue.install(server.getRaftLog(), this::onLogAdvanced);
    var previousSignal = (AwaitForSignal) PrivateMembers.readField(updater, "awaitForSignal");
    PrivateMembers.writeField(updater, "awaitForSignal", updaterSignal);
    previousSignal.signal();
    ExecutorService pool = server.getServerExecutor();
    PrivateMembers.writeField(
        server,
        "serverExecutor",
        new ForwardingExecutorService() {
          @Override
          protected ExecutorService delegate() {
            return pool;
          }

          @Override
          public void execute(Runnable task) {
            if (logQueue.isAppendingThread()) {
              task.run();
            } else {
              pool.execute(task);
            }
          }
        });
  }

  /**
   * Submits {@code request}, and returns once {@code applied} is complete or {@code isLeading}
   * fails. Calls must not overlap.
   *
   * @param applied the state machine completes it with true; it gets false if Ratis refuses
   */
  public void commitEntry(
      RaftClientRequest request, CompletableFuture<Boolean> applied, BooleanSupplier isLeading)
      throws IOException, InterruptedException {
    progress.drainPermits();
    submitter = Thread.currentThread();
    try {
      var _ = applied.thenRun(progress::release);
      var _ =
          logQueue
              .appendAndSync(() -> server.submitClientRequestAsync(request))
              .whenComplete((_, _) -> applied.complete(false));
      boolean isLate = false;
      while (!applied.isDone() && isLeading.getAsBoolean()) {
        if (progress.tryAcquire(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
          progress.drainPermits();
          updaterSignal.updateAndApply(this::updateCommitIndex);
        } else if (!isLate) {
          // A leader without a majority steps down one timeout after its processor's last event.
          isLate = true;
          server.submitUpdateCommitEvent();
        }
      }
    } finally {
      submitter = null;
      // Covers the events that this call has taken and not acted on.
      RaftLog log = server.getRaftLog();
      if (!applied.isDone() || log.getLastCommittedIndex() < log.getFlushIndex()) {
        server.submitUpdateCommitEvent();
      }
    }
  }

  /** Replaces {@code LeaderState.onFollowerSuccessAppendEntries}. */
  public void onMatchIndexRaised(FollowerInfo follower) {
    if (follower.getMatchIndex() > server.getRaftLog().getLastCommittedIndex()) {
      onLogAdvanced();
    }
    server.getTransferLeadership().onFollowerAppendEntriesReply(follower);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    try {
      return logQueue.appendAndSync(() -> server.appendEntriesAsync(request)).join();
    } catch (CompletionException e) {
      throw IOUtils.asIOException(JavaUtils.unwrapCompletionException(e));
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return server.requestVote(request);
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return server.installSnapshot(request);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return server.startLeaderElection(request);
  }

  private void onLogAdvanced() {
    if (submitter == null) {
      server.submitUpdateCommitEvent();
    } else {
      progress.release();
    }
  }

  /** Does what the leader's event processor does for an {@code UPDATE_COMMIT} event. */
  private void updateCommitIndex() {
    synchronized (server) {
      server
          .getRole()
          .getLeaderState()
          .filter(LeaderStateImpl::isRunning)
          .ifPresent(leader -> PrivateMembers.invokeMethod(UPDATE_COMMIT, leader));
    }
  }
}
