package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.node.Replica;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicatedStoreTest extends ReplicaCluster {
  @Test
  void leadershipReturnsToThePreferredHost() throws Exception {
    renameFirstHost();
    for (Replica replica : replicas) {
      replica.stop();
    }
    replicas.get(1).start();
    replicas.get(2).start();
    write(1, 10);

    replicas.getFirst().start();

    await().atMost(TIMEOUT).until(() -> replicas.getFirst().log != null);
  }

  @Test
  void electionEndsAlthoughEachVoteTakesTwoElectionTimeouts() throws Exception {
    Replica leader = write(1, 10);
    waitUntilApplied();
    String injectionPoint = "RaftServerImpl.requestVote";
    CodeInjectionForTesting.put(
        injectionPoint,
        (_, _, _) -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
          return true;
        });
    try {
      leader.stop();

      assertThat(read(1)).hasSize(10);
    } finally {
      CodeInjectionForTesting.remove(injectionPoint);
    }
  }

  @Test
  void restartedReplicaReplaysItsLogWithoutPeers() throws Exception {
    for (int key = 0; key < 8; key++) {
      write(key, 10);
    }
    waitUntilApplied();
    Replica restarted = replicas.getFirst();
    long appliedIndex = (long) restarted.store.getDetails().get("applied_index");
    for (Replica replica : replicas) {
      replica.stop();
    }

    restarted.start();

    assertThat((long) restarted.store.getDetails().get("applied_index"))
        .isGreaterThanOrEqualTo(appliedIndex - 2);
  }

  @Test
  void restartedLeaderReplaysNoEntryThatOnlyItHas() throws Exception {
    Replica leader = write(1, 10);
    CommitLog log = leader.log;
    isolate(leader);
    assertThat(log.append(createPut(1, new byte[20]))).isFalse();
    leader.stop();
    write(2, 10);

    leader.start();
    isolate(null);
    await().atMost(TIMEOUT).until(leader.store::isCurrent);

    leader.store.createCheckpoint(root.resolve("copy"));
    assertThat(StoreFiles.readKey(root.resolve("copy"), createKey(1))).hasSize(10);
  }

  @Test
  void snapshotsEndWithTheLastAppendedCommit() throws Exception {
    CommitLog log = write(1, 10).log;
    List<StoreSnapshot> snapshots = new ArrayList<>();
    for (int round = 0; round < 10; round++) {
      Mutations mutations = createPut(2, new byte[round]);
      for (int count = 0; count < 10_000; count++) {
        mutations.put(createKey(3), new byte[1]);
      }
      mutations.delete(createKey(3));
      assertThat(log.append(mutations)).isTrue();
      snapshots.add(log.openSnapshot());

      try (StoreSnapshot view = log.openSnapshot()) {
        assertThat(view.get(createKey(1))).hasSize(10);
        assertThat(view.get(createKey(2))).hasSize(round);
        assertThat(view.get(createKey(3))).isNull();
      }
    }

    assertThat(snapshots.stream().map(snapshot -> snapshot.get(createKey(2)).length))
        .containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
  }

  @Test
  void logIsBoundedInBytes() throws Exception {
    snapshotEntries = 4_096;
    for (Replica replica : replicas) {
      replica.stop();
      replica.start();
    }
    for (int count = 0; count < 200; count++) {
      write(count % 4, 1 << 20);
    }

    for (Replica replica : replicas) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                write(0, 1);
                assertThat(countLogBytes(replica)).isBetween(1L << 20, 112L << 20);
              });
    }
  }

  private static long countLogBytes(Replica replica) throws IOException {
    try (Stream<Path> groups = Files.list(replica.path.resolve("raft"))) {
      Path group = groups.filter(Files::isDirectory).findAny().orElseThrow();
      try (Stream<Path> segments = Files.list(group.resolve("current"))) {
        return segments.mapToLong(segment -> segment.toFile().length()).sum();
      }
    }
  }

  @Test
  void leaderHandsOverToTheFollowerThatWasNotRestarted() throws Exception {
    Replica leader = write(1, 10);
    Replica restarted = replicas.get((leader.index + 1) % 3);
    restarted.stop();
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                List.of(restarted.index)
                    .equals(leader.store.getDetails().get("unreachable_replicas")));
    restarted.start();
    waitUntilCaughtUp(restarted);
    waitUntilApplied();

    leader.store.transferLeadership();

    await().atMost(TIMEOUT).until(() -> replicas.get((leader.index + 2) % 3).log != null);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void rolledBackAndLaggingReplicasElectNoLeader(boolean isDiskEmpty, boolean isRebooted)
      throws Exception {
    Replica leader = write(1, 10);
    Replica rolledBack = replicas.get((leader.index + 1) % 3);
    Replica lagging = replicas.get((leader.index + 2) % 3);
    Path oldDisk = root.resolve("old");
    if (!isDiskEmpty) {
      rolledBack.stop();
      try (Stream<Path> files = Files.walk(rolledBack.path)) {
        for (Path file : files.toList()) {
          Files.copy(file, oldDisk.resolve(rolledBack.path.relativize(file)));
        }
      }
      rolledBack.start();
      waitUntilCaughtUp(rolledBack);
    }
    isolate(lagging);
    write(2, 10);
    leader.stop();
    rolledBack.stop();
    rolledBack.path = oldDisk;
    if (isRebooted) {
      rolledBack.reboot();
    }
    rolledBack.start();
    isolate(null);

    await()
        .during(Duration.ofMillis(1_500))
        .until(() -> rolledBack.log == null && lagging.log == null);
    leader.start();
    waitUntilCaughtUp(rolledBack);
    leader.stop();
    assertThat(read(2)).hasSize(10);
  }

  @Test
  void eachWipedReplicaReceivesASnapshot() throws Exception {
    int largeBytes = 2 * CommitFragment.MAX_DATA_BYTES + 1;
    write(0, largeBytes);
    for (int key = 1; key < 40; key++) {
      write(key, 1 << 20);
    }
    for (Replica replica : replicas) {
      replica.stop();
      replica.path = root.resolve("empty-" + replica.index);
      replica.start();
      write(100 + replica.index, 10);
      waitUntilCaughtUp(replica);
    }

    assertThat(read(0)).hasSize(largeBytes);
    assertThat(read(39)).hasSize(1 << 20);
    assertThat(read(100)).hasSize(10);
  }

  @Test
  void isolatedLeaderNeitherStampsNorCommits() throws Exception {
    Replica leader = write(1, 10);
    CommitLog log = leader.log;
    StampAuthority authority = leader.authority;
    // An idle leader keeps its term, and so its stamps, for several election timeouts.
    long idleEndNanos = clock.readNanos() + TimeUnit.MILLISECONDS.toNanos(800);
    await().atMost(TIMEOUT).until(() -> authority.getStampNanos(clock.readNanos()) > idleEndNanos);
    isolate(leader);
    long cutNanos = clock.readNanos();

    assertThat(log.append(createPut(2, new byte[10]))).isFalse();
    assertThat(write(3, 10)).isNotSameAs(leader);
    isolate(null);
    waitUntilCaughtUp(leader);
    assertThat(authority.getStampNanos(clock.readNanos())).isLessThan(cutNanos);
    assertThat(read(2)).isNull();
  }
}
