package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.node.Address;
import dev.candor.core.node.Replica;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.ShardStore;
import dev.candor.server.transport.LinkRule;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes of a shard's replicas, on real sockets and disks. */
class ReplicaChangeTest extends ReplicaCluster {
  @BeforeEach
  void allowChanges() {
    serviceState = ShardStore.ServiceState.SERVING;
    replicas.forEach(replica -> replica.store.setServiceState(serviceState));
  }

  @Test
  void deadReplicaIsReplacedAtAnotherAddress() throws Exception {
    for (int key = 0; key < 40; key++) {
      write(key, 10);
    }
    replicas.get(1).stop();

    Replica added = addReplica();
    removeReplica(replicas.get(1));
    replicas.get(0).stop();

    assertThat(added.members.getOwnIndex()).isEqualTo(3);
    assertThat(read(39)).hasSize(10);
  }

  @Test
  void formerMajorityElectsNoLeaderAndLearnsOfItsRemoval() throws Exception {
    write(1, 10);
    replicas.get(1).stop();
    removeReplica(replicas.get(1));
    removeReplica(replicas.get(2));
    write(2, 10);
    replicas.get(0).stop();

    replicas.get(1).start();
    await().atMost(TIMEOUT).until(() -> hasState(replicas.get(1), "not_member"));
    assertThat(replicas).allMatch(replica -> replica.log == null);

    replicas.get(0).reboot();
    replicas.get(0).start();
    assertThat(read(2)).hasSize(10);
    assertThat(
            submitRequest(
                    new ReplicaRequest(ReplicaRequest.Action.REMOVE, getEndpoints(replicas.get(0))))
                .detail())
        .contains("only voter");
  }

  @Test
  void removedReplicaReturnsUnderANewId() throws Exception {
    Replica leader = write(1, 10);
    Replica removed = replicas.get((leader.index + 1) % 3);
    removeReplica(removed);
    write(2, 10);

    waitUntilVoter(removed);
    leader.stop();

    assertThat(removed.members.getOwnIndex()).isEqualTo(3);
    assertThat(read(2)).hasSize(10);
  }

  @Test
  void learnerConfirmsNoCommitAndNoStamp() throws Exception {
    Replica learner = startEmptyReplica();
    submitRequest(new ReplicaRequest(ReplicaRequest.Action.ADD, getEndpoints(learner)));
    // A leader that does not serve promotes nobody.
    replicas.forEach(replica -> replica.store.setServiceState(ShardStore.ServiceState.UNKNOWN));
    await().atMost(TIMEOUT).until(learner.store::isCurrent);
    Replica leader = write(1, 10);
    CommitLog log = leader.log;
    StampAuthority authority = leader.authority;

    for (Replica voter : replicas.subList(0, 3)) {
      if (!voter.equals(leader)) {
        voter.stop();
      }
    }
    long stopNanos = clock.readNanos();

    assertThat(log.append(createPut(2, new byte[10]))).isFalse();
    assertThat(authority.getStampNanos(clock.readNanos())).isLessThan(stopNanos);
  }

  @Test
  void removalThatLeavesNoCurrentMajorityIsRefused() throws Exception {
    Replica leader = write(1, 10);
    Replica stopped = replicas.get((leader.index + 1) % 3);
    stopped.stop();
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                List.of(stopped.index)
                    .equals(leader.store.getDetails().get("unreachable_replicas")));

    ReplicaAnswer answer =
        leader.store.submitRequest(
            new ReplicaRequest(
                ReplicaRequest.Action.REMOVE, getEndpoints(replicas.get((leader.index + 2) % 3))));

    assertThat(answer.detail()).contains("no majority");
    assertThat(leader.members.getSet().version()).isOne();
  }

  @Test
  void settingsWithTwoOtherAddressesFormNoSecondMajority() throws Exception {
    write(1, 10);
    waitUntilApplied();
    Replica kept = replicas.getFirst();
    kept.stop();
    for (Replica former : replicas.subList(1, 3)) {
      former.shaper.setRules(
          Map.of(new Address("127.0.0.1", 1), new LinkRule(true, Duration.ZERO, 0, 0)));
    }
    write(2, 10);
    kept.configuredEndpoints =
        List.of(endpoints.getFirst(), reserveEndpoint(3), reserveEndpoint(4));
    kept.start();
    kept.bootstrap.saveConfirmation();
    for (int index = 1; index <= 2; index++) {
      Replica added = new Replica();
      replicas.add(added);
      added.configuredEndpoints = kept.configuredEndpoints;
      added.configuredIndex = index;
      added.start();
    }

    List<Replica> added = replicas.subList(3, 5);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                added.stream()
                    .noneMatch(replica -> hasState(replica, "recovering", "catching_up")));

    assertThat(added).allMatch(replica -> hasState(replica, "not_member"));
    assertThat(kept.log).isNull();
    isolate(null);
    await().atMost(TIMEOUT).until(kept.store::isCurrent);

    try (StoreSnapshot view = kept.store.openSnapshot()) {
      assertThat(view.get(createKey(2))).hasSize(10);
    }
  }

  /**
   * Starts an origin whose settings list it in the place of replica 0, which is not its later
   * index.
   */
  @Test
  @ExpectedToFail(
      value = "A removed origin always names the first voter",
      withExceptions = AssertionError.class)
  void removedOriginRedirectsToARunningVoter() throws Exception {
    addReplica();
    Replica removed = replicas.get(2);
    removeReplica(removed);
    await().atMost(TIMEOUT).until(() -> removed.members.getView().self() == null);
    replicas.getFirst().stop();
    write(1, 10);

    Set<Integer> targetIndexes = new HashSet<>();
    for (int count = 0; count < 30; count++) {
      targetIndexes.add(removed.store.getLeaderIndex());
      Thread.sleep(100);
    }

    assertThat(targetIndexes).containsAnyOf(1, 3);
  }

  private Replica startEmptyReplica() throws IOException {
    Replica added = new Replica();
    replicas.add(added);
    added.configuredEndpoints =
        List.of(reserveEndpoint(added.index), endpoints.get(1), endpoints.get(2));
    added.configuredIndex = 0;
    added.start();
    return added;
  }

  private Replica addReplica() throws IOException {
    Replica added = startEmptyReplica();
    waitUntilVoter(added);
    return added;
  }

  private void waitUntilVoter(Replica added) {
    submitRequest(new ReplicaRequest(ReplicaRequest.Action.ADD, getEndpoints(added)));
    await()
        .atMost(TIMEOUT)
        .until(() -> added.members.getQuorum().isVoter() && added.store.isCurrent());
  }

  private void removeReplica(Replica removed) {
    assertThat(
            submitRequest(new ReplicaRequest(ReplicaRequest.Action.REMOVE, getEndpoints(removed)))
                .outcome())
        .isEqualTo(ReplicaAnswer.Outcome.DONE);
  }

  private ReplicaAnswer submitRequest(ReplicaRequest request) {
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> write(254, 1).store.submitRequest(request),
            answer ->
                Set.of(ReplicaAnswer.Outcome.DONE, ReplicaAnswer.Outcome.REFUSED)
                    .contains(answer.outcome()));
  }

  private static dev.candor.core.node.Replica getEndpoints(Replica replica) {
    return Objects.requireNonNullElse(
        replica.members.getView().self(), replica.members.getOwnEndpoints());
  }

  private static boolean hasState(Replica replica, String... states) {
    Object state = replica.store.getDetails().getOrDefault("replica_state", "recovering");
    return List.of(states).contains(state);
  }
}
