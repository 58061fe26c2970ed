package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replicas forget entries without a trace, so the shard continues from an earlier one. */
class AbandonedLogTest extends ReplicaCluster {
  @Test
  void replicaWithEntriesOfAnAbandonedLogNeverBecomesCurrent() throws IOException {
    snapshotEntries = 4_096;
    for (Replica replica : replicas) {
      replica.stop();
      replica.start();
    }
    Replica survivor = write(1, 10);
    waitUntilApplied();
    survivor.stop();
    long abandonedTerm = writeEntries(2, 10);
    List<Replica> others = replicas.stream().filter(replica -> !replica.equals(survivor)).toList();
    Replica returning = others.getFirst();
    Path abandonedPath = returning.path;
    for (Replica replica : others) {
      replica.stop();
    }
    for (Replica replica : others) {
      replica.reboot();
      replica.path = root.resolve("replacement-" + replica.index);
      replica.start();
    }
    survivor.start();
    assertThat(writeEntries(3, 20)).isGreaterThan(abandonedTerm);

    returning.stop();
    returning.path = abandonedPath;
    returning.start();

    await()
        .atMost(TIMEOUT)
        .failFast(returning.store::isCurrent)
        .untilAsserted(
            () ->
                assertThat(returning.store.getDetails().toString())
                    .contains("committed entries that the leader's log lacks"));
    assertThat(read(3)).hasSize(10);
  }

  @Test
  @ExpectedToFail(
      value = "A replica that is restored with its memory looks like a paused one",
      withExceptions = AssertionError.class)
  void writeSurvivesAReplicaThatIsRestoredWithItsMemory() throws Exception {
    Replica leader = write(1, 10);
    waitUntilApplied();
    Replica restored = replicas.get((leader.index + 1) % 3);
    Replica lagging = replicas.get((leader.index + 2) % 3);
    isolate(lagging);
    restored.stop();
    Path diskCopy = copyDirectory(restored.path, root.resolve("disk-copy"));
    Path memoryCopy = copyDirectory(restored.memoryPath, root.resolve("memory-copy"));
    restored.start();
    write(2, 10);
    leader.stop();
    restored.stop();

    restored.path = diskCopy;
    restored.reboot();
    copyDirectory(memoryCopy, restored.memoryPath);
    restored.start();
    isolate(null);

    try {
      assertThat(read(2)).hasSize(10);
    } finally {
      leader.start();
    }
  }

  private static Path copyDirectory(Path source, Path target) throws Exception {
    Process copy = new ProcessBuilder("cp", "-R", source + "/.", target.toString()).start();
    if (copy.waitFor() != 0) {
      throw new IOException("cp failed for " + source);
    }
    return target;
  }

  /** Returns the term of the last one. */
  private long writeEntries(int key, int count) {
    for (int index = 1; index < count; index++) {
      write(key, 10);
    }
    return (long) write(key, 10).store.getDetails().get("term");
  }
}
