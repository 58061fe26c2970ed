package dev.candor.server.replication;

import dev.candor.core.node.Replica;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.InlineRaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the leader's log to one follower, with one call at a time. It replaces Ratis's default
 * appender, which never resends entries to a follower that lost its disk, can miss a wake-up, and
 * deadlocks a deposed leader (journal/ratis-faults.md).
 */
final class FollowerAppender extends LogAppenderBase {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowerAppender.class);
  private static final long RETRY_DELAY_MILLIS = 25;
  private static final long UNUSED_INTERVAL_MILLIS = 250;
  private static final long HEARTBEAT_INTERVAL_MILLIS = 100;
  private static final long APPLY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ShardStateMachine stateMachine;
  private final InlineRaftServer inlineServer;
  private final Supplier<@Nullable Replica> currentPeer;
  private final Semaphore wakeUps = new Semaphore(0);

  /** The replica that the follower's indexes describe. Null while its replica index is unused. */
  private volatile @Nullable Replica peer;

  /** False until the follower has answered; it is then sent only heartbeats. */
  private boolean isReachable;

  private long sentCommitIndex;
  private long commitIndexNanos = System.nanoTime();

  FollowerAppender(
      RaftServer.Division server,
      LeaderState state,
      FollowerInfo follower,
      ShardStateMachine stateMachine,
      InlineRaftServer inlineServer,
      Supplier<@Nullable Replica> currentPeer) {
    super(server, state, follower);
    this.stateMachine = stateMachine;
    this.inlineServer = inlineServer;
    this.currentPeer = currentPeer;
    peer = currentPeer.get();
  }

  @Override
  public void run() throws InterruptedException {
    while (isRunning()) {
      try {
        wakeUps.drainPermits();
        if (!updatePeer()) {
          Thread.sleep(UNUSED_INTERVAL_MILLIS);
          continue;
        }
        SnapshotInfo snapshot = isReachable ? shouldInstallSnapshot() : null;
        if (snapshot != null) {
          sendSnapshot(snapshot);
        } else if (!isReachable || shouldSendAppendEntries()) {
          sendEntries();
        } else {
          var _ = wakeUps.tryAcquire(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
        }
      } catch (IOException | RuntimeException e) {
        // Ratis would replace a failed appender, and never count its successor (RATIS-2843).
        LOGGER.debug("A call to replica {} failed", getFollowerId(), e);
        if (e instanceof RaftLogIOException && isRunning() && shouldInstallSnapshot() == null) {
          stateMachine.recordFailure(new IOException("the Raft log is unreadable: " + e, e));
        }
        isReachable = false;
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  /** Ratis also calls this after each commit, of which the next append informs the follower. */
  @Override
  public void notifyLogAppender() {
    if (peer != null && shouldSendAppendEntries()) {
      wakeUps.release();
    }
  }

  /**
   * Completes at once. A deposed leader waits for the result while it holds the server's lock, and
   * this thread may need that lock (RATIS-2646) or wait for a paused follower. It can send nothing
   * of a later term, because Ratis checks the term after it has read a request's entries.
   */
  @Override
  public CompletableFuture<LifeCycle.State> stopAsync() {
    var _ = super.stopAsync();
    return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
  }

  /** A heartbeat carries the commit index, so it is more frequent than Ratis's timeout needs. */
  @Override
  public long getHeartbeatWaitTimeMs() {
    return HEARTBEAT_INTERVAL_MILLIS - getFollower().getLastRpcResponseTime().elapsedTimeMs();
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  /** Forgets the log of a replica that has been removed. Returns false if there is no follower. */
  private boolean updatePeer() {
    Replica previous = peer;
    Replica current = currentPeer.get();
    if (previous == null ? current != null : !previous.isSameMember(current)) {
      getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
      getFollower().setNextIndex(getRaftLog().getNextIndex());
      isReachable = false;
      peer = current;
    }
    return current != null;
  }

  private void sendEntries() throws IOException {
    FollowerInfo follower = getFollower();
    long firstIndex = follower.getNextIndex();
    TermIndex previous = getPrevious(firstIndex);
    boolean hasPrefix = previous != null || firstIndex == follower.getSnapshotIndex() + 1;
    List<LogEntryProto> entries = isReachable && hasPrefix ? readEntries(firstIndex) : List.of();
    AppendEntriesRequestProto request =
        delayCommitIndex(
            getLeaderState()
                .newAppendEntriesRequestProto(
                    follower, entries, previous, CallId.getAndIncrement()));
    follower.updateLastRpcSendTime(request.getEntriesCount() == 0);
    AppendEntriesReplyProto reply = getServerRpc().appendEntries(request);
    follower.updateLastRpcResponseTime();
    isReachable = true;
    switch (reply.getResult()) {
      case SUCCESS -> {
        long nextIndex = firstIndex + request.getEntriesCount();
        follower.updateNextIndex(nextIndex);
        boolean isCompared = request.hasPreviousLog() || request.getEntriesCount() > 0;
        if (isCompared && follower.updateMatchIndex(nextIndex - 1)) {
          inlineServer.onMatchIndexRaised(follower);
        }
      }
      case INCONSISTENCY -> {
        long nextIndex =
            reply.getNextIndex() == firstIndex ? Math.max(0, firstIndex - 1) : reply.getNextIndex();
        if (nextIndex <= follower.getMatchIndex()) {
          // The follower lost entries. No other method lowers a match index.
          follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        follower.setNextIndex(nextIndex);
      }
      default -> stepDown(reply.getTerm());
    }
  }

  /**
   * Ratis's method for this fails for the rest of the term once a read has failed, as it does when
   * a snapshot purges the entry.
   */
  private List<LogEntryProto> readEntries(long firstIndex) throws RaftLogIOException {
    List<LogEntryProto> entries = new ArrayList<>();
    long endIndex = getRaftLog().getNextIndex();
    long byteCount = 0;
    for (long index = firstIndex;
        index < endIndex && byteCount < CommitFragment.MAX_DATA_BYTES;
        index++) {
      LogEntryProto entry = getRaftLog().get(index);
      if (entry == null) {
        throw new RaftLogIOException("the log has no entry at index " + index);
      }
      entries.add(entry);
      byteCount += entry.getSerializedSize();
    }
    return entries;
  }

  /**
   * Makes a follower apply several entries in one wake-up. Its log, which counts, is not delayed.
   */
  private AppendEntriesRequestProto delayCommitIndex(AppendEntriesRequestProto request) {
    long nowNanos = System.nanoTime();
    if (request.getEntriesCount() == 0 || nowNanos - commitIndexNanos >= APPLY_INTERVAL_NANOS) {
      commitIndexNanos = nowNanos;
      sentCommitIndex = request.getLeaderCommit();
    }
    return request.toBuilder().setLeaderCommit(sentCommitIndex).clearCommitInfos().build();
  }

  private void sendSnapshot(SnapshotInfo snapshot) throws IOException {
    long snapshotBytes = snapshot.getFiles().stream().mapToLong(FileInfo::getFileSize).sum();
    stateMachine.postponeSnapshots(snapshotBytes);
    // The follower needs a call within each election timeout, so it receives chunks meanwhile.
    CompletableFuture<Void> verification = stateMachine.verifySnapshot(snapshot);
    for (InstallSnapshotRequestProto request :
        newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
      if (request.getSnapshotChunk().getDone()) {
        verification.join();
      }
      // Ratis labels each chunk with the current term, which may be a successor's.
      if (!isRunning()) {
        return;
      }
      getFollower().updateLastRpcSendTime(false);
      InstallSnapshotReplyProto reply = getServerRpc().installSnapshot(request);
      getFollower().updateLastRpcResponseTime();
      if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
        stepDown(reply.getTerm());
      } else if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
        break;
      } else if (!reply.getServerReply().getSuccess()) {
        throw new IOException("the snapshot was rejected with " + reply.getResult());
      }
      stateMachine.postponeSnapshots(snapshotBytes);
    }
    getFollower().setSnapshotIndex(snapshot.getIndex());
  }

  /** Reports a follower's later term to Ratis, and always throws. */
  private void stepDown(long followerTerm) throws IOException {
    onFollowerTerm(followerTerm);
    throw new IOException("the follower is in term " + followerTerm);
  }
}
