package dev.candor.server.replication;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.FollowerInfoProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election as soon as the leader has been silent for the timeout. Ratis checks only once
 * in each of its timeouts, which can double the delay, and remains the fallback.
 *
 * <p>Followers wait for different times, so they do not split the vote. A majority must first grant
 * a pre-vote, so a follower that alone is cut off or paused deposes nobody.
 */
final class ElectionTimer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ElectionTimer.class);
  private static final long RETRY_MILLIS = 25;

  private final ReplicaGroup group;
  private final RaftServer.Division division;
  private final LeaderPreference preference;
  private volatile boolean isClosed;

  ElectionTimer(ReplicaGroup group, RaftServer.Division division, LeaderPreference preference) {
    this.group = group;
    this.division = division;
    this.preference = preference;
    Thread.ofPlatform().name("replica-election").daemon().start(this::watchLeader);
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void watchLeader() {
    while (!isClosed) {
      long delayMillis = RETRY_MILLIS;
      try {
        delayMillis = checkLeader();
      } catch (IOException | RuntimeException e) {
        LOGGER.debug("No election was started", e);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }
  }

  /** Returns the milliseconds until the next check. */
  private long checkLeader() throws IOException {
    long timeoutMillis = group.config().replication().electionTimeout().toMillis();
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    if (leaderId == null || !division.getInfo().isFollower()) {
      return timeoutMillis;
    }
    FollowerInfoProto follower = division.getInfo().getRoleInfoProto().getFollowerInfo();
    int rank = preference.getDistance(ReplicaGroup.toIndex(leaderId), group.getOwnIndex()) - 1;
    double factor = 1.1 + 0.3 * rank / (group.getReplicaCount() - 2);
    long remainingMillis =
        (long) (factor * timeoutMillis) - follower.getLeaderInfo().getLastRpcElapsedTimeMs();
    if (remainingMillis <= 0 && follower.getOutstandingOp() == 0) {
      tryElection(leaderId);
    }
    return remainingMillis > 0 ? remainingMillis : RETRY_MILLIS;
  }

  private void tryElection(RaftPeerId leaderId) throws IOException {
    var lastEntry = division.getRaftLog().getLastEntryTermIndex();
    if (lastEntry == null) {
      return;
    }
    int voteCount = 1;
    for (int peerIndex : group.getPeerIndexes()) {
      RaftPeerId peerId = ReplicaGroup.toPeerId(peerIndex);
      RequestVoteRequestProto preVote =
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(createHeader(division.getId(), peerId))
              .setPreVote(true)
              .setCandidateTerm(division.getInfo().getCurrentTerm())
              .setCandidateLastEntry(lastEntry.toProto())
              .build();
      RaftServer server = division.getRaftServer();
      if (!peerId.equals(leaderId)
          && server.getServerRpc().requestVote(preVote).getServerReply().getSuccess()
          && ++voteCount > group.getReplicaCount() / 2) {
        // Ratis ignores this if the term is no longer that of lastEntry.
        server.startLeaderElection(
            StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(createHeader(leaderId, division.getId()))
                .setLeaderLastEntry(lastEntry.toProto())
                .build());
        return;
      }
    }
  }

  private RaftRpcRequestProto.Builder createHeader(RaftPeerId sender, RaftPeerId receiver) {
    RaftRpcRequestProto.Builder header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(sender.toByteString())
            .setReplyId(receiver.toByteString());
    header.getRaftGroupIdBuilder().setId(group.getGroupId().toByteString());
    return header;
  }
}
