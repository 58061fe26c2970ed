package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.FileDamage;
import dev.candor.server.store.RocksStore;
import dev.candor.server.store.StoreFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

/** Replicas with damaged files, and replicas that lag. */
class ReplicaFaultTest extends ReplicaCluster {
  private static final String MARKER = "7f3c9a1e-marker-of-a-value";

  @Test
  void groupRestartsAfterAPowerCutInTheMiddleOfAnEntry() throws Exception {
    write(1, 10);
    waitUntilApplied();
    for (Replica replica : replicas) {
      replica.stop();
    }
    for (Replica replica : replicas) {
      Path log = FileDamage.findFiles(replica.path, "log_inprogress_.*", "").getFirst();
      byte[] halfEntry = Arrays.copyOf(Arrays.copyOfRange(Files.readAllBytes(log), 8, 20), 4096);
      Files.write(log, halfEntry, StandardOpenOption.APPEND);
      replica.reboot();
      replica.start();
    }

    assertThat(read(1)).hasSize(10);
  }

  @Test
  void groupRestartsWithEveryWriteAfterAPowerCutAtEachStageOfAFlush() throws Exception {
    for (int key = 0; key < 2 * snapshotEntries; key++) {
      write(key, key);
    }
    waitUntilApplied();
    write(100, 100);
    // One replica has ingested its buffer and has no snapshot of it, and one is writing its table.
    replicas.get(0).store.createCheckpoint(root.resolve("checkpoint"));
    for (Replica replica : replicas) {
      replica.stop();
    }
    Files.write(replicas.get(1).path.resolve("store/new-table.tmp"), new byte[100]);
    for (Replica replica : replicas) {
      replica.reboot();
      replica.start();
    }

    assertThat(read(100)).hasSize(100);
    for (Replica replica : replicas) {
      await().atMost(TIMEOUT).until(replica.store::isCurrent);
      try (StoreSnapshot view = replica.store.openSnapshot()) {
        for (int key = 0; key < 2 * snapshotEntries; key++) {
          assertThat(view.get(createKey(key))).hasSize(key);
        }
      }
    }
  }

  @Test
  void leaderThatCannotFlushKeepsItsLogAndRestartsWithEveryWrite() throws Exception {
    snapshotEntries = 4_096;
    for (Replica replica : replicas) {
      replica.stop();
      replica.start();
    }
    Replica leader = writeMarker();
    // The restart replaces the store's directory, which ends the fault.
    var _ = FileDamage.blockFlushes(leader.path);

    assertThatThrownBy(() -> leader.store.createCheckpoint(root.resolve("refused")))
        .hasMessageContaining("new-table.tmp");
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> write(2, 10) != null);
    await().atMost(TIMEOUT).until(() -> leader.store.getFailure() != null);
    await().atMost(TIMEOUT).until(leader.store::isCurrent);
    leader.store.createCheckpoint(root.resolve("checkpoint"));
    assertThat(StoreFiles.readKey(root.resolve("checkpoint"), createKey(1)))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(MARKER);
    assertThat(StoreFiles.readKey(root.resolve("checkpoint"), createKey(2))).hasSize(10);
  }

  @Test
  void leaderWithADamagedTableIsRebuiltFromTheOthers() throws Exception {
    Replica leader = writeMarker();
    leader.store.createCheckpoint(root.resolve("checkpoint"));
    flipMarker(root.resolve("checkpoint"), ".*sst");

    assertThatThrownBy(() -> leader.store.createCheckpoint(root.resolve("refused")))
        .hasMessageContaining("is damaged");
    await().atMost(TIMEOUT).until(() -> leader.store.getFailure() != null);
    assertThat(read(1)).asString(StandardCharsets.UTF_8).isEqualTo(MARKER);
    await().atMost(TIMEOUT).until(leader.store::isCurrent);
    leader.store.createCheckpoint(root.resolve("rebuilt"));
    assertThat(StoreFiles.readKey(root.resolve("rebuilt"), createKey(1)))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(MARKER);
  }

  @Test
  void replacementReceivesNoDamagedSnapshot() throws Exception {
    writeMarker();
    Replica leader = truncateLogs();
    flipMarker(leader.path.resolve("raft"), ".*sst");
    Replica replaced = replicas.get((leader.index + 1) % 3);
    replaced.stop();
    replaced.path = root.resolve("replacement");
    replaced.start();

    await().atMost(TIMEOUT).until(() -> leader.store.getFailure() != null);
    await()
        .atMost(TIMEOUT)
        .failFast("the replacement is damaged", () -> replaced.store.getFailure() != null)
        .until(replaced.store::isCurrent);
    await("the rebuilt leader")
        .atMost(TIMEOUT)
        .until(() -> leader.store.getFailure() == null && leader.store.isCurrent());
    leader.store.createCheckpoint(root.resolve("rebuilt"));
    replaced.store.createCheckpoint(root.resolve("checkpoint"));
    assertThat(StoreFiles.readKey(root.resolve("checkpoint"), createKey(1)))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(MARKER);
  }

  @Test
  void deletedValueLeavesTheLogAndTheSnapshotAfterACompactionAndALogSegment() throws Exception {
    Replica leader = writeMarker();
    leader.store.createCheckpoint(root.resolve("checkpoint"));
    Mutations delete = new Mutations();
    delete.delete(createKey(1));
    assertThat(leader.log.append(delete)).isTrue();
    waitUntilApplied();

    for (Replica replica : replicas) {
      FileDamage.compactStore(
          FieldSupport.extraction()
              .fieldValue("replica.stateMachine.store", RocksStore.class, replica.store));
    }
    truncateLogs();

    for (Replica replica : replicas) {
      replica.stop();
      assertThat(FileDamage.findFiles(replica.path, ".*", MARKER)).isEmpty();
    }
  }

  @Test
  void damagedReplicasKeepAWriteThatNoOtherHolds() throws Exception {
    Replica lagging = replicas.get((write(2, 10).index + 1) % 3);
    List<Replica> damaged = replicas.stream().filter(replica -> !replica.equals(lagging)).toList();
    isolate(lagging);
    writeMarker();
    for (Replica replica : damaged) {
      replica.stop();
    }
    isolate(null);
    Path log = FileDamage.findFiles(damaged.getFirst().path, "log_.*", MARKER).getFirst();
    byte[] intactLog = Files.readAllBytes(log);
    for (Replica replica : damaged) {
      flipMarker(replica.path, "log_.*");
      replica.start();
    }

    for (Replica replica : damaged) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(replica.store.getFailure())
                      .contains("is damaged", "restore a backup"));
    }
    damaged.getFirst().stop();
    Files.write(log, intactLog);
    damaged.getFirst().start();
    await().atMost(TIMEOUT).until(damaged.getLast().store::isCurrent);
    assertThat(read(1)).asString(StandardCharsets.UTF_8).isEqualTo(MARKER);
  }

  @Test
  void laggingFollowerIsNotCurrentAndGivesNoBackup() throws Exception {
    Replica lagging = replicas.get((write(1, 10).index + 1) % 3);
    await().atMost(TIMEOUT).until(lagging.store::isCurrent);
    isolate(lagging);
    write(2, 10);
    Path checkpoint = root.resolve("checkpoint");

    assertThatThrownBy(() -> lagging.store.createCheckpoint(checkpoint))
        .hasMessageContaining("every acknowledged write");
    assertThat(lagging.store.getDetails()).containsEntry("replica_state", "catching_up");
    isolate(null);
    await().atMost(TIMEOUT).until(lagging.store::isCurrent);
    write(3, 10);
    lagging.store.createCheckpoint(checkpoint);
    assertThat(StoreFiles.readKey(checkpoint, createKey(3))).hasSize(10);
  }

  /** Fills a segment, writes until no log has its first one, and returns the leader. */
  private Replica truncateLogs() {
    for (int count = 0; count < 9; count++) {
      write(2, 2_000_000);
    }
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .ignoreExceptions()
        .until(
            () -> write(3, 10) != null && FileDamage.findFiles(root, "log_.*", MARKER).isEmpty());
    return write(3, 10);
  }

  private Replica writeMarker() {
    return write(1, MARKER.getBytes(StandardCharsets.UTF_8));
  }

  private static void flipMarker(Path directory, String namePattern) throws IOException {
    Path file = FileDamage.findFiles(directory, namePattern, MARKER).getFirst();
    FileDamage.flipBit(file, FileDamage.findOffset(file, MARKER));
  }
}
