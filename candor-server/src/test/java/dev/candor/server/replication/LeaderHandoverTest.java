package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.node.Replica;
import dev.candor.core.origin.StoreSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a replica that can serve leads. */
class LeaderHandoverTest extends ReplicaCluster {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leaderInConflictOrWithoutRegionsHandsOverToTheReplicaThatCanServe(boolean isInConflict) {
    Replica leader = write(1, 10);
    Replica successor = replicas.get(leader.index == 2 ? 1 : 2);

    for (Replica replica : replicas) {
      boolean canServe = replica.equals(successor);
      replica.store.setFitness(isInConflict && !canServe, isInConflict || canServe ? 1 : 0);
    }

    waitUntilStableLeader(successor);
  }

  @Test
  void leadershipDoesNotCircleIfNoReplicaCanServe() {
    replicas.forEach(replica -> replica.store.setFitness(true, 1));

    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              Object term = replicas.getFirst().store.getDetails().get("term");
              Thread.sleep(3_000);
              return term.equals(replicas.getFirst().store.getDetails().get("term"));
            });
  }

  @Test
  void preferredReplicaLeadsOnlyOnceTheRegionsReachIt() throws Exception {
    renameFirstHost();
    for (Replica replica : replicas) {
      replica.stop();
    }
    for (Replica replica : replicas.subList(1, 3)) {
      replica.start();
      replica.store.setFitness(false, 1);
    }
    write(1, 10);
    Replica preferred = replicas.getFirst();
    preferred.start();
    await().atMost(TIMEOUT).until(preferred.store::isCurrent);

    await().during(Duration.ofSeconds(1)).failFast(() -> preferred.log != null).until(() -> true);
    preferred.store.setFitness(false, 1);
    waitUntilStableLeader(preferred);
  }

  @Test
  void leaderWithAStalledReadHandsOverAndSkipsAStalledSuccessor() {
    Replica leader = write(1, 10);
    waitUntilApplied();
    Replica stalled = replicas.get(leader.index == 0 ? 1 : 0);
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    String injectionPoint = "RaftServerImpl.startLeaderElection";
    CodeInjectionForTesting.put(
        injectionPoint,
        (localId, _, _) -> localId.equals(ReplicaGroup.toPeerId(stalled.index)) && released.join());
    leader.store.setFitness(false, 1);
    stalled.store.setFitness(false, 1);
    StoreSnapshot view = leader.log.openSnapshot();
    try {
      Thread.startVirtualThread(
          () -> view.scanWhile(createKey(1), createKey(2), (_, _) -> released.join()));

      waitUntilStableLeader(replicas.get(3 - leader.index - stalled.index));
      assertThat(leader.log).isNull();
    } finally {
      CodeInjectionForTesting.remove(injectionPoint);
      released.complete(true);
    }
  }

  /** The successor's election deposes the leader, but gets no vote until that one leads again. */
  @Test
  void departingLeaderThatWinsItsOwnHandoverTransfersAgain() {
    // Among equal logs, only the preferred replica is the next candidate. A leader on its host
    // yields to it only for more regions.
    replicas.getFirst().store.setFitness(false, 1);
    waitUntilStableLeader(replicas.getFirst());
    replicas.getFirst().store.setFitness(false, 0);
    Replica leader = write(1, 10);
    waitUntilApplied();
    RaftServer.Division division =
        FieldSupport.extraction()
            .fieldValue("replica.division", RaftServer.Division.class, leader.store);
    long firstTerm = division.getInfo().getCurrentTerm();
    AtomicBoolean wasReelected = new AtomicBoolean();
    String injectionPoint = "RaftServerImpl.requestVote";
    CodeInjectionForTesting.put(
        injectionPoint,
        (_, candidateId, _) -> {
          if (!wasReelected.get() && !candidateId.equals(division.getId())) {
            throw new IllegalStateException("The test drops the vote requests of " + candidateId);
          }
          return true;
        });
    try {
      CompletableFuture<Boolean> hadSuccessorAtReturn =
          CompletableFuture.supplyAsync(
              () -> {
                leader.store.transferLeadership();
                RaftPeerId leaderId = division.getInfo().getLeaderId();
                return wasReelected.get() && leaderId != null && !leaderId.equals(division.getId());
              },
              Thread::startVirtualThread);
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(
              () -> {
                startElectionIfFollower(division);
                return division.getInfo().getCurrentTerm() > firstTerm
                    && division.getInfo().isLeader();
              });
      wasReelected.set(true);

      assertThat(hadSuccessorAtReturn).succeedsWithin(TIMEOUT).isEqualTo(true);
    } finally {
      CodeInjectionForTesting.remove(injectionPoint);
    }
  }

  private static void startElectionIfFollower(RaftServer.Division division) throws IOException {
    if (division.getInfo().isFollower()) {
      StartLeaderElectionRequestProto.Builder request =
          StartLeaderElectionRequestProto.newBuilder()
              .setLeaderLastEntry(division.getRaftLog().getLastEntryTermIndex().toProto());
      request
          .getServerRequestBuilder()
          .setRequestorId(division.getId().toByteString())
          .setReplyId(division.getId().toByteString())
          .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(division.getGroup().getGroupId()));
      var _ = division.getRaftServer().startLeaderElection(request.build());
    }
  }

  private static void waitUntilStableLeader(Replica expected) {
    await().atMost(TIMEOUT).during(Duration.ofSeconds(1)).until(() -> expected.log != null);
  }
}
