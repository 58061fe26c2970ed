package dev.candor.server.replication;

import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.impl.InlineRaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * Carries Ratis's calls over {@link ReplicaLinks}, in place of its gRPC module, so that every vote
 * and append passes the {@link CallHandler}.
 */
public final class RaftTransport implements RaftServerRpc, ServerFactory {
  static final int PROBE = 0;
  static final int VOTE = 1;
  static final int APPEND = 2;
  static final int SNAPSHOT = 3;
  static final int ELECT = 4;
  static final int CHANGE = 5;

  private static final int MAX_LAG_ENTRIES = 4;
  private static final long MAX_LAG_MILLIS = 200;
  private static final String PARAMETER = "candor.transport";

  /**
   * Long enough for a slow disk. {@link QuorumProber} ends the calls to a silent replica sooner.
   */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  /** Ratis instantiates this class by name. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(PARAMETER, RaftTransport.class);
    }
  }

  private final ReplicaGroup group;
  private final RaftVoters voters;
  private final ReplicaLinks links;
  private final RecoveryGate gate;
  private final ShardStateMachine stateMachine;
  private final CallHandler handler;
  private final VoteCounter voteCounter = new VoteCounter();
  private final Map<RaftPeerId, FollowerInfo> followers = new ConcurrentHashMap<>();

  private final AtomicIntegerArray runningCallCounts = new AtomicIntegerArray(Replica.INDEX_COUNT);
  private volatile @Nullable InlineRaftServer inlineServer;
  private volatile ReplicaLinks.Handler changeHandler =
      (_, _, _) -> {
        throw new IOException("the replica is starting");
      };

  RaftTransport(
      ReplicaGroup group,
      ReplicaLinks links,
      RecoveryGate gate,
      ElectionTimer electionTimer,
      ShardStateMachine stateMachine,
      LeaderFitness fitness,
      SnapshotTransfers transfers) {
    this.group = group;
    voters = new RaftVoters(group);
    this.links = links;
    this.gate = gate;
    this.stateMachine = stateMachine;
    handler =
        new CallHandler(
            gate,
            electionTimer,
            this::getInlineServer,
            fitness::getOwnFitness,
            stateMachine,
            transfers);
  }

  /** See {@link CallHandler#isDiverged}. */
  boolean isDiverged() {
    return handler.isDiverged();
  }

  /** Makes {@code division}, which has not started, use the shard's voters. */
  void installVoters(RaftServer.Division division) {
    DivisionInfo info = division.getInfo();
    RatisInternals.replaceVoters(
        division,
        RaftVoters.ALL_PEERS,
        () -> voters.listVoters(info.getCurrentTerm(), info.isLeader()));
  }

  void setChangeHandler(ReplicaLinks.Handler handler) {
    changeHandler = handler;
  }

  Parameters toParameters() {
    Parameters parameters = new Parameters();
    parameters.put(PARAMETER, this, RaftTransport.class);
    return parameters;
  }

  @Override
  public void start() {
    // After a failure here, Ratis would ignore close() and leak its threads; see startListening.
  }

  InlineRaftServer getInlineServer() {
    return Objects.requireNonNull(inlineServer);
  }

  /** Accepts calls. Must follow the start of the server. */
  void startListening() throws IOException {
    inlineServer = InlineRaftServer.install(stateMachine.getDivision());
    links.listen(
        (type, payload, callerList) -> {
          if (type == ELECT && !group.members().getQuorum().isVoter()) {
            throw new IOException("a learner is no candidate");
          }
          return (type == CHANGE ? changeHandler : handler).handle(type, payload, callerList);
        });
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    ReplicaSet set = group.members().getSet();
    if (!request.getPreVote() && request.getCandidateTerm() < set.term()) {
      // Such a leader could commit nothing; see RaftVoters.
      return handler.rejectVote(request).toBuilder().setTerm(set.term()).build();
    }
    // A candidate votes for itself.
    if (set.historyId() == 0 || !handler.castVote(request)) {
      return handler.rejectVote(request);
    }
    RequestVoteReplyProto reply = collectVote(request);
    // The reply may have brought a newer set, whose majority Ratis is not counting.
    boolean isCounted =
        request.getPreVote() || voters.isElectionCurrent(request.getCandidateTerm());
    return isCounted || !reply.getServerReply().getSuccess() ? reply : handler.rejectVote(request);
  }

  private RequestVoteReplyProto collectVote(RequestVoteRequestProto request) throws IOException {
    if (toPeerIndex(request.getServerRequest()) == RaftVoters.LOCAL_INDEX) {
      gate.rememberBounds(stateMachine.getSyncedBounds());
      ShardMembers.View view = group.members().getView();
      RequestVoteReplyProto.Builder reply = RequestVoteReplyProto.newBuilder();
      reply
          .getServerReplyBuilder()
          .setReplyId(request.getServerRequest().getReplyId())
          .setSuccess(group.isMember(view) && view.quorum().isOnlyVoter());
      return reply.build();
    }
    VoteReply reply = VoteReply.decode(call(request.getServerRequest(), VOTE, request));
    boolean isGranted = !request.getPreVote() && reply.message().getServerReply().getSuccess();
    return !isGranted || voteCounter.tryCountVote(request.getCandidateTerm(), reply)
        ? reply.message()
        : handler.rejectVote(request);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    group.members().saveFirstVersion();
    gate.recordLeadership(request.getLeaderTerm());
    return AppendEntriesReplyProto.parseFrom(call(request.getServerRequest(), APPEND, request));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(call(request.getServerRequest(), SNAPSHOT, request));
  }

  /** Never throws, after which Ratis could refuse commits for the rest of the term (RATIS-2834). */
  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    try {
      return StartLeaderElectionReplyProto.parseFrom(
          call(request.getServerRequest(), ELECT, request));
    } catch (IOException e) {
      return StartLeaderElectionReplyProto.getDefaultInstance();
    }
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    followers.put(follower.getId(), follower);
    int index = ReplicaGroup.toIndex(follower.getId());
    return new FollowerAppender(
        server, state, follower, stateMachine, getInlineServer(), () -> group.findPeer(index));
  }

  /**
   * Lists the indexes of the voting followers that are about as current and responsive as the best
   * one.
   */
  List<Integer> listCurrentFollowers() {
    List<FollowerInfo> candidates =
        group.members().getSet().listVoters().stream()
            .flatMap(
                voter -> Stream.ofNullable(followers.get(ReplicaGroup.toPeerId(voter.index()))))
            .toList();
    if (candidates.isEmpty()) {
      return List.of();
    }
    FollowerInfo best =
        Collections.max(
            candidates,
            Comparator.comparingLong(FollowerInfo::getMatchIndex)
                .thenComparing(FollowerInfo::getLastRpcResponseTime));
    long minIndex = best.getMatchIndex() - MAX_LAG_ENTRIES;
    Timestamp minResponseTime = best.getLastRpcResponseTime().addTimeMs(-MAX_LAG_MILLIS);
    return candidates.stream()
        .filter(
            follower ->
                follower.getMatchIndex() >= minIndex
                    && follower.getLastRpcResponseTime().compareTo(minResponseTime) >= 0)
        .map(follower -> ReplicaGroup.toIndex(follower.getId()))
        .toList();
  }

  /** Returns the last index that {@code peer} has confirmed to this leader, or -1. */
  long getMatchIndex(Replica peer) {
    FollowerInfo follower = followers.get(ReplicaGroup.toPeerId(peer.index()));
    return follower == null ? RaftLog.INVALID_LOG_INDEX : follower.getMatchIndex();
  }

  /**
   * Keeps a leader from stepping down while a live follower's disk delays a call. At other times
   * this must do nothing, because Ratis sends no heartbeat to a follower that has just responded.
   */
  void recordResponse(int peerIndex) {
    FollowerInfo follower = followers.get(ReplicaGroup.toPeerId(peerIndex));
    if (follower != null && runningCallCounts.get(peerIndex) > 0) {
      follower.updateLastRpcResponseTime();
    }
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return links.getBindAddress();
  }

  /** Addresses come from the {@link ShardMembers}, never from the log. */
  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  /** A failed call has already closed its connection. */
  @Override
  public void handleException(RaftPeerId serverId, Exception exception, boolean reconnect) {}

  @Override
  public void close() throws IOException {
    links.close();
  }

  private static int toPeerIndex(RaftRpcRequestProto header) {
    return ReplicaGroup.toIndex(RaftPeerId.valueOf(header.getReplyId()));
  }

  private byte[] call(RaftRpcRequestProto header, int type, MessageLite request)
      throws IOException {
    int peerIndex = toPeerIndex(header);
    gate.rememberBounds(stateMachine.getSyncedBounds());
    runningCallCounts.incrementAndGet(peerIndex);
    try {
      return links.call(
          peerIndex, new ReplicaLinks.Frame(type, request.toByteArray()), CALL_TIMEOUT);
    } finally {
      runningCallCounts.decrementAndGet(peerIndex);
    }
  }
}
