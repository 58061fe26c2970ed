package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.origin.StoreKeys;
import dev.candor.server.store.FileDamage;
import dev.candor.server.store.ManifestDamage;
import dev.candor.server.store.StoreFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica whose files are incomplete rejoins with every write. */
class ReplicaRepairTest extends ReplicaCluster {
  @ParameterizedTest
  @EnumSource
  void replicaWithADamagedManifestIsRebuilt(ManifestDamage damage) throws IOException {
    Replica damaged = replicas.get((write(1, 10).index + 1) % 3);
    writeUntilSnapshot(damaged);
    damaged.stop();
    damage.applyTo(
        findSnapshot(damaged),
        new String(StoreKeys.forAppliedEntry(), StandardCharsets.ISO_8859_1));

    damaged.start();

    assertHoldsKey(damaged, 1);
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
