package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.replication.BranchList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallHandlerTest {
  private static final int TERM = 2;

  private final StallingFollower follower = new StallingFollower();
  private CallHandler handler;

  /** Like Ratis, stores entries some time after it has checked their term. */
  private static final class StallingFollower implements RaftServerProtocol, CallHandler.Disk {
    final Semaphore appendPermits = new Semaphore(0);
    volatile long term = TERM;
    volatile long lastIndex;

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
      appendPermits.acquireUninterruptibly();
      lastIndex = 1;
      return AppendEntriesReplyProto.newBuilder().setResult(AppendResult.SUCCESS).build();
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) {
      term = request.getCandidateTerm();
      RequestVoteReplyProto.Builder reply = RequestVoteReplyProto.newBuilder();
      reply
          .getServerReplyBuilder()
          .setSuccess(request.getCandidateLastEntry().getIndex() >= lastIndex);
      return reply.build();
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
      throw new UnsupportedOperationException();
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(
        StartLeaderElectionRequestProto request) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getCommitIndex() {
      return 0;
    }

    @Override
    public LogBounds getSyncedBounds() {
      return getBounds();
    }

    @Override
    public void checkSynced(long index) {}

    @Override
    public boolean contradictsCommitted(TermIndex entry) {
      return false;
    }

    @Override
    public boolean contradictsSnapshot(Path checkpoint) {
      return false;
    }

    @Override
    public void adoptBranches(BranchList leaderList) {}

    @Override
    public LogBounds getBounds() {
      return new LogBounds(term, TermIndex.valueOf(TERM, lastIndex));
    }
  }

  @BeforeEach
  void createHandler(@TempDir Path directory) throws IOException {
    VolatileReplicaState memory = VolatileReplicaState.open(directory.resolve("memory"));
    memory.setBounds(follower.getBounds());
    RecoveryGate gate = new RecoveryGate(() -> Reports.createQuorum(3, 0), memory);
    var report = Reports.createReport(RecoveryGate.State.CURRENT, follower.getBounds());
    gate.update(1, report, follower.getBounds());
    gate.update(2, report, follower.getBounds());
    handler = createHandler(gate, directory);
  }

  @Test
  void voteDuringAStalledAppendCountsItsEntry() throws Exception {
    Future<byte[]> append = startAppend();
    Future<byte[]> vote = startCall(RaftTransport.VOTE, createVoteRequest(2));
    follower.appendPermits.release();

    assertThat(AppendEntriesReplyProto.parseFrom(append.get()).getResult())
        .isEqualTo(AppendResult.SUCCESS);
    assertThat(VoteReply.decode(vote.get()).message().getServerReply().getSuccess()).isFalse();
  }

  @Test
  void appendFailsIfTheFollowerBeganAnElectionMeanwhile() throws Exception {
    Future<byte[]> append = startAppend();
    follower.term = TERM + 1;
    follower.appendPermits.release();

    assertThat(AppendEntriesReplyProto.parseFrom(append.get()).getResult())
        .isEqualTo(AppendResult.NOT_LEADER);
  }

  @Test
  void candidateGivesNoSecondVoteInItsTerm() throws IOException {
    assertThat(handler.castVote(createVoteRequest(0))).isTrue();

    byte[] reply =
        handler.handle(RaftTransport.VOTE, createVoteRequest(2).toByteArray(), BranchList.EMPTY);

    assertThat(VoteReply.decode(reply).message().getServerReply().getSuccess()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"CURRENT, SUCCESS", "RECOVERING, NOT_LEADER"})
  void rebootedMajorityDeposesALeaderThatMayHaveMissedAnElection(
      RecoveryGate.State otherState, AppendResult expected, @TempDir Path directory)
      throws IOException {
    RecoveryGate gate =
        new RecoveryGate(
            () -> Reports.createQuorum(3, 0), VolatileReplicaState.open(directory.resolve("new")));
    LogBounds bounds = follower.getBounds();
    gate.update(1, Reports.createReport(RecoveryGate.State.CURRENT, bounds), bounds);
    gate.update(2, Reports.createReport(otherState, bounds), bounds);
    follower.appendPermits.release();
    var request = AppendEntriesRequestProto.newBuilder().setLeaderTerm(TERM).build();

    var reply =
        AppendEntriesReplyProto.parseFrom(
            createHandler(gate, directory)
                .handle(RaftTransport.APPEND, request.toByteArray(), BranchList.EMPTY));

    assertThat(reply.getResult()).isEqualTo(expected);
    assertThat(reply.getTerm() > TERM + 1_000_000).isEqualTo(expected == AppendResult.NOT_LEADER);
  }

  private CallHandler createHandler(RecoveryGate gate, Path directory) {
    gate.checkMemory(null, follower.getBounds());
    return new CallHandler(
        gate,
        new ElectionTimer(1, () -> 0, () -> false),
        () -> follower,
        () -> 0,
        follower,
        new SnapshotTransfers(directory));
  }

  private Future<byte[]> startAppend() {
    Future<byte[]> append =
        startCall(
            RaftTransport.APPEND,
            AppendEntriesRequestProto.newBuilder().setLeaderTerm(TERM).build());
    await().until(follower.appendPermits::hasQueuedThreads);
    return append;
  }

  /** Returns once the call has ended or is blocked. */
  private Future<byte[]> startCall(int type, MessageLite request) {
    FutureTask<byte[]> call =
        new FutureTask<>(() -> handler.handle(type, request.toByteArray(), BranchList.EMPTY));
    Thread thread = Thread.ofPlatform().daemon().start(call);
    await().until(() -> call.isDone() || thread.getState() == Thread.State.WAITING);
    return call;
  }

  private static RequestVoteRequestProto createVoteRequest(int candidateIndex) {
    RequestVoteRequestProto.Builder request = RequestVoteRequestProto.newBuilder();
    request
        .getServerRequestBuilder()
        .setReplyId(ReplicaGroup.toPeerId(0).toByteString())
        .setRequestorId(ReplicaGroup.toPeerId(candidateIndex).toByteString());
    return request
        .setCandidateTerm(TERM + 1)
        .setCandidateLastEntry(TermIndex.valueOf(TERM, 0).toProto())
        .build();
  }
}
