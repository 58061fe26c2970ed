package dev.candor.server.replication;

import dev.candor.core.replication.BranchList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Passes the other replicas' calls to Ratis, and enforces the rules of Raft that it can break under
 * concurrency (journal/ratis-faults.md):
 *
 * <ul>
 *   <li>Calls run one at a time. Ratis checks an append's term under its lock but stores the
 *       entries outside it, so a vote or a successor's append could run in between (RATIS-2644).
 *   <li>An append succeeds only if the term is unchanged after its entries are synced.
 *   <li>An append succeeds only if its entries are synced. Ratis also confirms those that are
 *       merely cached, as after a failed write.
 *   <li>No snapshot replaces commits that it does not continue. Ratis compares only indexes, which
 *       suffices unless a majority has returned to older disks.
 *   <li>Every vote, for this replica too, passes the {@link RecoveryGate}.
 * </ul>
 */
final class CallHandler implements ReplicaLinks.Handler {
  /** This replica's term and log. */
  interface Disk {
    /** Includes the entries that are not yet synced. */
    LogBounds getBounds();

    LogBounds getSyncedBounds();

    long getCommitIndex();

    /** Throws unless the log is synced up to {@code index}. */
    void checkSynced(long index) throws IOException;

    /** Returns whether another entry than {@code entry} is committed at its index. */
    boolean contradictsCommitted(TermIndex entry);

    /** Returns whether the received {@code checkpoint} provably lacks an applied commit. */
    boolean contradictsSnapshot(Path checkpoint) throws IOException;

    /** Lists the leader's branches durably, or throws if they contradict this replica's. */
    void adoptBranches(BranchList leaderList) throws IOException;
  }

  private final RecoveryGate gate;
  private final ElectionTimer electionTimer;
  private final Supplier<RaftServerProtocol> raftServer;
  private final IntSupplier fitness;
  private final Disk disk;
  private final SnapshotTransfers transfers;
  private final Lock callLock = new ReentrantLock(true);
  private volatile boolean isDiverged;

  /** The term of the last leader whose snapshot was refused. It need not send another. */
  private long refusedTerm;

  CallHandler(
      RecoveryGate gate,
      ElectionTimer electionTimer,
      Supplier<RaftServerProtocol> raftServer,
      IntSupplier fitness,
      Disk disk,
      SnapshotTransfers transfers) {
    this.gate = gate;
    this.electionTimer = electionTimer;
    this.raftServer = raftServer;
    this.fitness = fitness;
    this.disk = disk;
    this.transfers = transfers;
  }

  @Override
  public byte[] handle(int type, byte[] payload, BranchList callerList) throws IOException {
    if (!gate.hasReplayedLog()) {
      throw new IOException("the replica is replaying its log");
    }
    if (type == RaftTransport.PROBE) {
      ReplicaProbe probe = ReplicaProbe.decode(payload);
      electionTimer.recordView(probe.leaderView());
      return gate.answerProbe(
              probe,
              disk::getBounds,
              Math.max(0, disk.getCommitIndex()),
              fitness.getAsInt(),
              electionTimer.getView())
          .encode();
    }
    callLock.lock();
    try {
      byte[] reply = handleRaftCall(type, payload, callerList);
      gate.rememberBounds(disk.getSyncedBounds());
      return reply;
    } finally {
      callLock.unlock();
    }
  }

  /** Returns whether the leader's last call contradicted an entry that is committed here. */
  boolean isDiverged() {
    return isDiverged;
  }

  /** Returns whether this replica may vote for the candidate, and if so records the vote. */
  boolean castVote(RequestVoteRequestProto request) {
    RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    return allowsVote(request)
        && (request.getPreVote()
            || gate.recordVote(request.getCandidateTerm(), ReplicaGroup.toIndex(candidate)));
  }

  /** Returns a rejection from which the candidate learns the term that it must exceed. */
  RequestVoteReplyProto rejectVote(RequestVoteRequestProto request) {
    RequestVoteReplyProto.Builder reply = RequestVoteReplyProto.newBuilder();
    reply.getServerReplyBuilder().setReplyId(request.getServerRequest().getReplyId());
    return reply.setTerm(gate.selectRejectionTerm(getElectionTerm(request))).build();
  }

  private byte[] handleRaftCall(int type, byte[] payload, BranchList callerList)
      throws IOException {
    RaftServerProtocol server = raftServer.get();
    return switch (type) {
      case RaftTransport.VOTE -> {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(payload);
        RequestVoteReplyProto reply = handleVote(server, request);
        RaftPeerId ownId = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
        yield new VoteReply(gate.listMemoryIds(ReplicaGroup.toIndex(ownId)), reply).encode();
      }
      case RaftTransport.APPEND ->
          handleAppend(server, AppendEntriesRequestProto.parseFrom(payload), callerList)
              .toByteArray();
      case RaftTransport.SNAPSHOT ->
          handleSnapshot(server, InstallSnapshotRequestProto.parseFrom(payload), callerList)
              .toByteArray();
      case RaftTransport.ELECT ->
          server
              .startLeaderElection(StartLeaderElectionRequestProto.parseFrom(payload))
              .toByteArray();
      default -> throw new IOException("unknown call type " + type);
    };
  }

  private RequestVoteReplyProto handleVote(
      RaftServerProtocol server, RequestVoteRequestProto request) throws IOException {
    if (!allowsVote(request)) {
      return rejectVote(request);
    }
    RequestVoteReplyProto reply = server.requestVote(request);
    return !reply.getServerReply().getSuccess() || castVote(request) ? reply : rejectVote(request);
  }

  /** Splits the last chunk, so that Ratis stores its data before it replaces any file. */
  private InstallSnapshotReplyProto handleSnapshot(
      RaftServerProtocol server, InstallSnapshotRequestProto request, BranchList leaderList)
      throws IOException {
    checkLeader(request.getLeaderTerm(), leaderList);
    SnapshotChunkProto chunk = request.getSnapshotChunk();
    InstallSnapshotReplyProto reply =
        server.installSnapshot(
            request.toBuilder().setSnapshotChunk(chunk.toBuilder().setDone(false)).build());
    if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
      return reply;
    }
    transfers.recordChunk(chunk);
    if (!chunk.getDone()) {
      return reply;
    }
    isDiverged = disk.contradictsSnapshot(transfers.resolveCheckpoint(chunk));
    if (isDiverged) {
      refusedTerm = request.getLeaderTerm();
      transfers.deleteAll();
      throw new IOException("the replica has commits that its leader's snapshot lacks");
    }
    SnapshotChunkProto.Builder emptyChunk =
        chunk.toBuilder().clearFileChunks().setRequestIndex(chunk.getRequestIndex() + 1);
    return server.installSnapshot(request.toBuilder().setSnapshotChunk(emptyChunk).build());
  }

  private AppendEntriesReplyProto handleAppend(
      RaftServerProtocol server, AppendEntriesRequestProto request, BranchList leaderList)
      throws IOException {
    long term =
        gate.mayHaveSuccessor(request.getLeaderTerm())
            ? gate.selectRejectionTerm(request.getLeaderTerm())
            : gate.getTerm();
    if (request.getLeaderTerm() >= term) {
      checkLeader(request.getLeaderTerm(), leaderList);
      for (LogEntryProto entry : request.getEntriesList()) {
        if (entry.getTerm() == request.getLeaderTerm() && CommitFragment.changesKeys(entry)) {
          gate.recordWrite();
        }
      }
      AppendEntriesReplyProto reply = server.appendEntries(request);
      term = disk.getBounds().term();
      if (request.getLeaderTerm() == term) {
        isDiverged =
            term == refusedTerm
                || (reply.getResult() == AppendResult.INCONSISTENCY
                    && request.hasPreviousLog()
                    && disk.contradictsCommitted(TermIndex.valueOf(request.getPreviousLog())));
        if (isDiverged) {
          throw new IOException("the replica has committed other entries than its leader");
        }
        if (reply.getResult() == AppendResult.SUCCESS) {
          disk.checkSynced(
              request.getEntriesCount() == 0
                  ? request.getPreviousLog().getIndex()
                  : request.getEntriesList().getLast().getIndex());
          transfers.recordCommitIndex(reply.getFollowerCommit());
        }
        return reply;
      }
    }
    return AppendEntriesReplyProto.newBuilder()
        .setResult(AppendResult.NOT_LEADER)
        .setTerm(term)
        .build();
  }

  private boolean allowsVote(RequestVoteRequestProto request) {
    TermIndex lastEntry = TermIndex.valueOf(request.getCandidateLastEntry());
    long term = getElectionTerm(request);
    return gate.allowsVote(term, lastEntry) && !gate.mayReuseTerm(term);
  }

  /** A pre-vote passes every check of the term. */
  private static long getElectionTerm(RequestVoteRequestProto request) {
    return request.getPreVote() ? Long.MAX_VALUE : request.getCandidateTerm();
  }

  private void checkLeader(long term, BranchList leaderList) throws IOException {
    if (!gate.allowsLeader(term) || gate.mayHaveSuccessor(term)) {
      throw new IOException("the replica has restarted, and its disk may lack votes or entries");
    }
    disk.adoptBranches(leaderList);
    gate.recordLeader(term);
  }
}
