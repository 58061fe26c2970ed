package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.origin.StoreKeys;
import dev.candor.server.store.FileDamage;
import dev.candor.server.store.ManifestDamage;
import dev.candor.server.store.StoreFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose files are incomplete rejoins with every write. */
class ReplicaRepairTest extends ReplicaCluster {
  @ParameterizedTest
  @EnumSource
  void replicaWithADamagedManifestIsRebuilt(ManifestDamage damage) throws IOException {
    Replica damaged = writeAndGetFollower();
    writeUntilSnapshot(damaged);
    damaged.stop();
    damage.applyTo(
        findSnapshot(damaged),
        new String(StoreKeys.forAppliedEntry(), StandardCharsets.ISO_8859_1));

    damaged.start();

    assertHoldsKey(damaged, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft-meta", "raft-meta.conf"})
  void groupStartsAfterAFullDiskHasEmptiedItsMetadata(String fileName) throws IOException {
    write(1, 10);
    waitUntilApplied();
    stopReplicas(replicas);
    for (Replica replica : replicas) {
      Files.write(findRaftFile(replica, fileName), new byte[0]);
      replica.start();
    }

    assertThat(read(1)).hasSize(10);
  }

  @Test
  void replicaRejoinsWithALogThatEndsBeforeItsSnapshot() throws IOException {
    Replica follower = writeAndGetFollower();
    Path segment = findRaftFile(follower, "log_inprogress_.*");
    byte[] shortLog = Files.readAllBytes(segment);
    writeUntilSnapshot(follower);
    writeUntilSnapshot(follower);
    follower.stop();
    for (Path file : FileDamage.findFiles(follower.path, "log_.*", "")) {
      Files.delete(file);
    }
    Files.write(segment, shortLog);
    write(2, 10);

    follower.start();

    assertHoldsKey(follower, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replicaWithoutALogSegmentIsRebuilt(int segmentIndex) throws IOException {
    snapshotEntries = 4_096;
    for (int key = 0; key < 3; key++) {
      stopReplicas(replicas);
      for (Replica replica : replicas) {
        replica.start();
      }
      write(key, 10);
    }
    Replica damaged = writeAndGetFollower();
    damaged.stop();
    Files.delete(LogSegments.recover(damaged.path).get(segmentIndex).file());

    damaged.start();

    assertHoldsKey(damaged, 0);
  }

  @Test
  void rebootedReplicaKeepsADamagedLogWithTheOnlyCopyOfAWrite() throws IOException {
    List<Replica> holders = writeToTwoReplicasAndStopThem();
    Replica damaged = holders.getLast();
    FileUtils.deleteFully(holders.getFirst().path);
    Path segment = findRaftFile(damaged, "log_inprogress_.*");
    FileDamage.flipBit(segment, 20);
    for (Replica replica : holders) {
      replica.reboot();
      replica.start();
    }

    await()
        .atMost(TIMEOUT)
        .during(Duration.ofSeconds(3))
        .untilAsserted(() -> assertThat(damaged.store.getFailure()).contains("restore a backup"));
    assertThat(segment).exists();
  }

  @Test
  void twoEmptiedReplicasElectNoLeaderUntilTheLossIsAccepted() throws IOException {
    List<Replica> holders = writeToTwoReplicasAndStopThem();
    for (Replica replica : holders) {
      FileUtils.deleteFully(replica.path);
      replica.start();
    }

    await()
        .atMost(TIMEOUT)
        .during(Duration.ofMillis(1_500))
        .until(() -> replicas.stream().allMatch(replica -> replica.store.findLoss() != null));
    assertThat(replicas).allMatch(replica -> replica.log == null);
    assertThat(holders.getFirst().store.acceptLoss()).isTrue();
    assertThat(read(1)).hasSize(10);
    assertThat(replicas).allMatch(replica -> replica.store.findLoss() == null);
    assertThat(replicas).allMatch(replica -> replica.store.getAcceptedLossId() != 0);
  }

  @Test
  void replicaStartsInADirectoryWithACommaAndAVariable() throws IOException {
    Replica moved = writeAndGetFollower();
    moved.stop();
    moved.path = Files.move(moved.path, root.resolve("trading, eu-${user.name}"));

    moved.start();

    assertHoldsKey(moved, 1);
  }

  private Replica writeAndGetFollower() {
    Replica leader = write(1, 10);
    waitUntilApplied();
    return replicas.get((leader.index + 1) % 3);
  }

  private List<Replica> writeToTwoReplicasAndStopThem() throws IOException {
    Replica lagging = writeAndGetFollower();
    isolate(lagging);
    write(2, 10);
    List<Replica> holders = replicas.stream().filter(replica -> !replica.equals(lagging)).toList();
    stopReplicas(holders);
    isolate(null);
    return holders;
  }

  private static void stopReplicas(List<Replica> stopped) throws IOException {
    for (Replica replica : stopped) {
      replica.stop();
    }
  }

  private void writeUntilSnapshot(Replica replica) throws IOException {
    Path previous = findSnapshot(replica);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> write(0, 10) != null && !previous.toFile().exists());
  }

  private static Path findSnapshot(Replica replica) throws IOException {
    return findRaftFile(replica, "CURRENT").getParent();
  }

  private static Path findRaftFile(Replica replica, String namePattern) throws IOException {
    return FileDamage.findFiles(replica.path.resolve("raft"), namePattern, "").getFirst();
  }

  private void assertHoldsKey(Replica replica, int key) throws IOException {
    await().atMost(TIMEOUT).until(replica.store::isCurrent);
    Path checkpoint = root.resolve("checkpoint-" + replica.index + "-" + key);
    replica.store.createCheckpoint(checkpoint);
    assertThat(StoreFiles.readKey(checkpoint, createKey(key))).hasSize(10);
  }
}
