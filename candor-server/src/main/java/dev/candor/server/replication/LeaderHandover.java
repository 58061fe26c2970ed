package dev.candor.server.replication;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.replication.Quorum;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.Timestamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a leader hands over and to which follower, and does so. Thread-safe. */
final class LeaderHandover {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderHandover.class);
  private static final long TRANSFER_TIMEOUT_MILLIS = 1_000;
  private static final long HANDOVER_TIMEOUT_MILLIS = 5_000;
  private static final long POLL_MILLIS = 100;

  enum Decision {
    KEEP_LEADERSHIP,
    HAND_OVER_BETWEEN_WRITES,
    /** The pending writes cannot end. */
    HAND_OVER_IMMEDIATELY
  }

  private final ReplicaGroup group;
  private final RaftServer.Division division;
  private final RaftTransport transport;
  private final QuorumProber prober;
  private final LeaderPreference preference;
  private final LeaderFitness fitness;
  private final LeaseClock clock;
  private final ClientId clientId = ClientId.randomId();

  LeaderHandover(
      ReplicaGroup group,
      RaftServer.Division division,
      RaftTransport transport,
      QuorumProber prober,
      LeaderPreference preference,
      LeaderFitness fitness,
      LeaseClock clock) {
    this.group = group;
    this.division = division;
    this.transport = transport;
    this.prober = prober;
    this.preference = preference;
    this.fitness = fitness;
    this.clock = clock;
  }

  /**
   * Decides for a replica in any role.
   *
   * @param electedNanos when it became a ready leader, or {@link Long#MAX_VALUE} if it is none
   */
  Decision decideHandover(long electedNanos) {
    if (!division.getInfo().isLeader()) {
      return Decision.KEEP_LEADERSHIP;
    }
    List<Integer> followers = transport.listCurrentFollowers();
    int ownFitness = fitness.getOwnFitness();
    boolean isStarved = LeaderFitness.isStarved(ownFitness);
    // A successor needs longer than a lease to resume the stream from PostgreSQL.
    if (group.config().postgres() != null
        && LeaderFitness.getRegionCount(ownFitness) > 0
        && !isStarved) {
      return Decision.KEEP_LEADERSHIP;
    }
    if (fitness.hasFitterFollower(followers, System.nanoTime())) {
      fitness.recordHandover(System.nanoTime());
      LOGGER.warn("Transferring the leadership, because {}", describeFitness(ownFitness));
      return ownFitness < 0 ? Decision.HAND_OVER_IMMEDIATELY : Decision.HAND_OVER_BETWEEN_WRITES;
    }
    return group.config().postgres() == null
            && fitness.isFitForPreference(preference.getPreferredIndex(), System.nanoTime())
            && !followers.isEmpty()
            && selectSuccessor(followers) == preference.getPreferredIndex()
            && preference.tryStartHandover(followers, electedNanos, clock.readNanos())
        ? Decision.HAND_OVER_BETWEEN_WRITES
        : Decision.KEEP_LEADERSHIP;
  }

  private String describeFitness(int ownFitness) {
    if (LeaderFitness.lacksCpuTime(ownFitness)) {
      return "this replica gets too little CPU time";
    }
    return switch (ownFitness) {
      case LeaderFitness.IN_CONFLICT -> "this replica is in conflict";
      case LeaderFitness.DISK_BLOCKED -> "the disk has stalled";
      default ->
          group.config().postgres() == null
              ? "more regions reach a follower"
              : "this replica reaches no region or no PostgreSQL primary";
    };
  }

  /**
   * Transfers the leadership until another replica has it, or the others are no majority. If the
   * successor is slow, this replica can win the election that it started.
   */
  void handOverLeadership() throws InterruptedException {
    if (!division.getInfo().isLeader()) {
      return;
    }
    Timestamp start = Timestamp.currentTime();
    transferLeadership();
    while (!hasOtherLeader()
        && canPeersElectLeader()
        && start.elapsedTimeMs() < HANDOVER_TIMEOUT_MILLIS) {
      boolean wasReelected = division.getInfo().isLeaderReady();
      // A re-elected leader renews the edges' leases in this time.
      Thread.sleep(POLL_MILLIS);
      if (wasReelected) {
        transferLeadership();
      }
    }
  }

  private boolean hasOtherLeader() {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    return leaderId != null && !leaderId.equals(division.getId());
  }

  private boolean canPeersElectLeader() {
    Quorum quorum = group.members().getQuorum();
    // The other of two voters needs this replica's vote.
    return !quorum.isOnlyVoter()
        && prober.countReachableVoters()
            >= Math.min(quorum.getMajority(), quorum.votingPeerIds().size());
  }

  /** Asks a current follower to start an election, and waits for its result. */
  private void transferLeadership() throws InterruptedException {
    List<Integer> followers = transport.listCurrentFollowers();
    if (!division.getInfo().isLeader() || followers.isEmpty()) {
      return;
    }
    int successorIndex = selectSuccessor(followers);
    RaftPeerId successor = ReplicaGroup.toPeerId(successorIndex);
    LOGGER.info("Handing the leadership to replica {}", successor);
    try {
      if (division.getInfo().isLeaderReady()) {
        division
            .getRaftServer()
            .transferLeadership(
                new TransferLeadershipRequest(
                    clientId,
                    division.getId(),
                    group.getGroupId(),
                    CallId.getAndIncrement(),
                    successor,
                    TRANSFER_TIMEOUT_MILLIS));
      } else {
        Thread.startVirtualThread(() -> requestElection(successor));
        Thread.sleep(TRANSFER_TIMEOUT_MILLIS);
      }
    } catch (IOException e) {
      LOGGER.warn(
          "The leadership was not transferred to replica {}: {}", successor, e.getMessage());
    }
    if (division.getInfo().isLeader()) {
      fitness.recordFailedTransfer(successorIndex, System.nanoTime());
    }
  }

  private int selectSuccessor(List<Integer> followers) {
    return Collections.min(
        followers,
        fitness
            .orderSuccessors(System.nanoTime())
            .thenComparing(preference.orderSuccessors(clock.readNanos())));
  }

  /** Ratis transfers no leadership before its first entry is applied. */
  private void requestElection(RaftPeerId successor) {
    StartLeaderElectionRequestProto.Builder request = StartLeaderElectionRequestProto.newBuilder();
    request
        .setLeaderLastEntry(division.getRaftLog().getLastEntryTermIndex().toProto())
        .getServerRequestBuilder()
        .setRequestorId(division.getId().toByteString())
        .setReplyId(successor.toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(group.getGroupId()));
    var _ = transport.startLeaderElection(request.build());
  }
}
