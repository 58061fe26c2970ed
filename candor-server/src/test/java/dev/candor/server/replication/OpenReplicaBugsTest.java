package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.node.Address;
import dev.candor.core.node.Replica;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.FileDamage;
import dev.candor.server.transport.LinkRule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of a replica's disk and of its catching up. */
class OpenReplicaBugsTest extends ReplicaCluster {
  @Test
  @ExpectedToFail(
      value = "Only a wrong checksum counts as damage, and a read error does not",
      withExceptions = AssertionError.class)
  void leaderWithAnUnreadableSectorIsRebuilt() throws Exception {
    String marker = "the value in the unreadable sector";
    byte[] value = new byte[100_000];
    new SplittableRandom(1).nextBytes(value);
    ByteBuffer.wrap(value).put(marker.getBytes(StandardCharsets.UTF_8));
    write(1, value);
    for (Replica replica : replicas) {
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .ignoreExceptions()
          .until(
              () ->
                  write(2, 10) != null
                      && !FileDamage.findFiles(replica.path.resolve("raft"), ".*sst", marker)
                          .isEmpty());
      // After a start, the value is in no memory.
      replica.stop();
      replica.start();
    }
    Replica leader = write(2, 10);
    Path table = FileDamage.findFiles(leader.path.resolve("store"), ".*sst", marker).getFirst();

    try (var _ = FileDamage.failReads(table)) {
      for (int count = 0; count < 20 && leader.store.getFailure() == null; count++) {
        try (StoreSnapshot view = leader.store.openSnapshot()) {
          throw new IllegalStateException(
              "the read returned " + view.get(createKey(1)).length + " bytes");
        } catch (UncheckedIOException _) {
          Thread.sleep(100);
        }
      }

      assertThat(leader.store.getFailure()).as("the replica's failure").isNotNull();
    }
  }

  /**
   * The follower needs 50 s for the log after its snapshot, and gains on the leader all the time.
   */
  @Test
  @ExpectedToFail(
      value = "The leader keeps its log for only 20 s after the last chunk of a snapshot",
      withExceptions = AssertionError.class)
  void followerThatGainsOnTheLeaderNeedsOnlyOneSnapshot() throws Exception {
    Replica follower = stopFollowerUntilItNeedsASnapshot();
    var slowLink =
        Map.of(
            new Address("127.0.0.1", follower.index + 1),
            new LinkRule(false, Duration.ZERO, 8_000_000, 0));
    replicas.forEach(replica -> replica.shaper.setRules(slowLink));
    follower.path = root.resolve("replacement");
    follower.start();
    Set<Path> transfers = new HashSet<>();
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> transfers.addAll(listTransfers(follower)));
    writeMegabytes(50);

    await()
        .atMost(TIMEOUT.multipliedBy(2))
        .pollInterval(Duration.ofMillis(50))
        .until(
            () ->
                write(2, 10) != null
                    && (transfers.addAll(listTransfers(follower)) || follower.store.isCurrent()));

    assertThat(transfers).hasSize(1);
  }

  /** A verification reads the whole snapshot, and the leader's own snapshots wait behind it. */
  @EnabledOnOs(OS.LINUX)
  @Test
  @ExpectedToFail(
      value = "Each attempt of a transfer queues another verification",
      withExceptions = AssertionError.class)
  void failedTransfersVerifyTheirSnapshotOnlyOnce() throws Exception {
    Replica follower = stopFollowerUntilItNeedsASnapshot();
    isolate(follower);
    follower.start();
    // A file in place of the directory fails each chunk, as a full disk does.
    Path transferDirectory =
        FileDamage.findFiles(follower.path, "raft-meta", "")
            .getFirst()
            .getParent()
            .resolveSibling("tmp");
    FileUtils.deleteFully(transferDirectory);
    Files.createFile(transferDirectory);
    long maxBytes = countSnapshotThreadReads() + 100_000_000;
    isolate(null);

    long endNanos = System.nanoTime() + TIMEOUT.toNanos();
    long readBytes =
        await()
            .forever()
            .until(
                OpenReplicaBugsTest::countSnapshotThreadReads,
                count -> count > maxBytes || System.nanoTime() > endNanos);

    assertThat(readBytes).isLessThanOrEqualTo(maxBytes);
  }

  private Replica stopFollowerUntilItNeedsASnapshot() throws IOException {
    Replica leader = write(1, 10);
    Replica follower = replicas.get((leader.index + 1) % 3);
    follower.stop();
    String marker = "an entry that the follower lacks";
    write(1, marker.getBytes(StandardCharsets.UTF_8));
    writeMegabytes(17);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .ignoreExceptions()
        .until(
            () -> write(2, 10) != null && FileDamage.findFiles(root, "log_.*", marker).isEmpty());
    return follower;
  }

  /** Returns the bytes that the replicas' snapshot threads have read. */
  private static long countSnapshotThreadReads() throws IOException {
    long byteCount = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        try {
          if (Files.readString(thread.resolve("comm")).startsWith("replica-snap")) {
            byteCount +=
                Long.parseLong(
                    Files.readAllLines(thread.resolve("io")).getFirst().replace("rchar: ", ""));
          }
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    return byteCount;
  }

  /** Overwrites 4 MB of values. */
  private void writeMegabytes(int count) {
    IntStream.range(0, 4 * count).forEach(index -> write(10 + index % 16, 250_000));
  }

  private static List<Path> listTransfers(Replica follower) throws IOException {
    try (Stream<Path> paths =
        Files.find(
            follower.path.resolve("raft"),
            3,
            (path, _) -> path.getFileName().toString().startsWith("snapshot-"))) {
      return paths.toList();
    } catch (NoSuchFileException | UncheckedIOException _) {
      return List.of();
    }
  }
}
