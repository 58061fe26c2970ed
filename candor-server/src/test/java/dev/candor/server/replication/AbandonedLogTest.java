package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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

    await().atMost(TIMEOUT).failFast(returning.store::isCurrent).until(() -> hasFork(returning));
    assertThat(read(3)).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedLogWithALaterTermDisturbsNoRunningShard(boolean isRebooted) throws Exception {
    Path abandonedPath = abandonLogWithALaterTerm();
    Replica returning = replicas.get(1);
    long term = writeEntries(3, 5);

    returning.stop();
    if (isRebooted) {
      returning.reboot();
    }
    returning.path = abandonedPath;
    returning.start();

    await().atMost(TIMEOUT).failFast(returning.store::isCurrent).until(() -> hasFork(returning));
    assertThat(writeEntries(4, 5) - term).isLessThan(1 << 20);
    assertThat(read(3)).hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedLogWithALaterTermWinsNothingBesideARunningLeader(boolean isRebooted)
      throws Exception {
    Path abandonedPath = abandonLogWithALaterTerm();
    writeEntries(3, 5);
    waitUntilApplied();
    Replica returning = replicas.get(1);
    Replica restarted = replicas.get(2);
    returning.stop();
    restarted.stop();
    if (isRebooted) {
      restarted.reboot();
    }

    returning.path = abandonedPath;
    returning.start();
    restarted.start();

    await().atMost(TIMEOUT).failFast(returning.store::isCurrent).until(() -> hasFork(returning));
    returning.stop();
    returning.path = root.resolve("empty");
    returning.start();
    assertThat(read(3)).hasSize(10);
  }

  /** The abandoned log is purged, so its leader would send a snapshot. */
  @ParameterizedTest
  @CsvSource({"1, 1, 2, 6", "2, 10, 1, 6", "1, 10, 32, 6", "1, 1, 2, 1"})
  void snapshotOfAnAbandonedLogReplacesNoAcknowledgedWrite(
      long abandonedIncarnation, long firstEpoch, int epochCount, int laterWriteCount)
      throws Exception {
    beginEpochs(1, 1);
    long[] epochs = LongStream.range(firstEpoch, firstEpoch + epochCount).toArray();
    Path abandonedPath = abandonLogWithALaterTerm(() -> purgeLogIn(abandonedIncarnation, epochs));
    beginEpochs(1, 1, 3);
    writeEntries(3, laterWriteCount);
    waitUntilApplied();
    rebootAll();

    replicas.get(1).path = abandonedPath;
    startAll();

    assertForkElectsNobody();
    restartEmpty(replicas.get(1));
    assertThat(read(3)).hasSize(10);
    await()
        .atMost(TIMEOUT)
        .until(() -> replicas.stream().allMatch(each -> each.store.isCurrent() && !hasFork(each)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty", "replica-2"})
  void abandonedLogIsNotServedWithAnEmptyOrAbandonedReplica(String thirdDirectoryName)
      throws Exception {
    Path abandonedPath = abandonLogWithALaterTerm();
    writeEntries(3, 1);
    waitUntilApplied();
    rebootAll();

    replicas.get(1).path = abandonedPath;
    replicas.get(2).path = root.resolve(thirdDirectoryName);
    startAll();

    assertForkElectsNobody();
    replicas.get(2).stop();
    restartEmpty(replicas.get(1));
    replicas.get(2).path = root.resolve("emptied-2");
    replicas.get(2).start();
    assertThat(read(3)).hasSize(10);
  }

  @Test
  void onlyAPowerLossBeginsABranchAndNoOrdinaryEventIsAFork() throws Exception {
    Object firstId = write(1, 10).store.getDetails().get("branch_id");
    writeEntries(1, 40);
    Replica lagging = replicas.get(2);
    lagging.stop();
    Path oldPath = copyDirectory(lagging.path, root.resolve("old"));
    lagging.reboot();
    lagging.start();
    assertThat(waitForCommonBranchId()).isNotNull().isEqualTo(firstId);

    rebootAll();
    Files.writeString(replicas.get(0).path.resolve(BranchFile.NAME), "01ff 00000000\n");
    lagging.path = oldPath;
    startAll();
    Object secondId = waitForCommonBranchId();
    restartEmpty(lagging);

    assertThat(waitForCommonBranchId()).isEqualTo(secondId).isNotEqualTo(firstId);
    assertThat(read(1)).hasSize(10);
  }

  @Test
  void operatorCanKeepTheAbandonedSide() throws Exception {
    Path abandonedPath = abandonLogWithALaterTerm();
    writeEntries(3, 1);
    rebootAll();
    replicas.get(1).path = abandonedPath;
    startAll();
    assertForkElectsNobody();

    restartEmpty(replicas.get(0));
    restartEmpty(replicas.get(2));

    assertThat(read(2)).hasSize(10);
    assertThat(read(3)).isNull();
  }

  @Test
  void replicasThatHaveCopiedNothingElectNoEmptyShard() throws Exception {
    write(1, 10);
    waitUntilApplied();
    rebootAll();
    Replica source = replicas.getFirst();
    Path sourcePath = source.path;
    replicas.get(1).path = root.resolve("replacement-1");
    replicas.get(2).path = root.resolve("replacement-2");
    // The source still completes the others' handshakes, but sends them no data.
    isolate(source);
    replicas.subList(1, 3).forEach(replica -> replica.shaper.setRules(Map.of()));
    startAll();
    for (Replica replica : replicas) {
      await().atMost(TIMEOUT).until(() -> StoreIdentity.read(replica.path).hasHistory());
    }
    rebootAll();
    isolate(null);

    source.path = root.resolve("unmounted");
    startAll();

    await()
        .during(Duration.ofSeconds(3))
        .failFast(() -> replicas.stream().anyMatch(replica -> replica.log != null))
        .until(() -> !StoreIdentity.read(source.path).hasHistory());
    source.stop();
    source.path = sourcePath;
    source.start();
    assertThat(read(1)).hasSize(10);
  }

  /** Replicas that are restored with their memory begin no branch, so no fork is found. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderWithoutATermJumpReplacesNoCommittedEntry(boolean sendsSnapshot) throws Exception {
    snapshotEntries = 4_096;
    beginEpochs(1, 1);
    waitUntilApplied();
    Replica returning = replicas.get(1);
    List<Replica> restored = List.of(replicas.get(0), replicas.get(2));
    stopAll();
    for (Replica replica : restored) {
      copyDirectory(replica.path, root.resolve("old-" + replica.index));
    }
    Path oldMemory = Files.createTempDirectory(returning.memoryPath, "old");
    try (Stream<Path> files = Files.list(returning.memoryPath)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, oldMemory.resolve(file.getFileName()));
      }
    }
    startAll();
    beginEpochs(1, 1, 2);
    long abandonedTerm = writeEntries(2, 10);
    waitUntilApplied();
    stopAll();

    snapshotEntries = sendsSnapshot ? 16 : 4_096;
    for (Replica replica : restored) {
      replica.path = root.resolve("old-" + replica.index);
      replica.memoryPath = oldMemory;
      replica.start();
    }
    beginEpochs(1, 1, 3);
    // A restart raises the term, and closes the segment that a snapshot then purges.
    do {
      writeEntries(3, sendsSnapshot ? 60 : 1);
      for (Replica replica : restored) {
        replica.stop();
        replica.start();
      }
    } while (writeEntries(3, 1) <= abandonedTerm);
    // In abandonedTerm these would repeat the term and index of the last abandoned entry, and Raft
    // cannot distinguish such logs.
    writeEntries(3, 59);
    returning.start();

    await()
        .atMost(TIMEOUT)
        .failFast(returning.store::isCurrent)
        .until(() -> returning.store.getDetails().toString().contains("the leader's log lacks"));
    assertThat(returning.store.openSnapshot().get(createKey(2))).hasSize(10);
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

  @Test
  @ExpectedToFail(
      value = "Only a successful call to the forked replica's index ends the report",
      withExceptions = AssertionError.class)
  void removalOfAForkedReplicaEndsTheReportOfItsFork() throws Exception {
    serviceState = ShardStore.ServiceState.SERVING;
    Path abandonedPath = abandonLogWithALaterTerm();
    writeEntries(3, 5);
    Replica forked = replicas.get(1);
    var removal =
        new ReplicaRequest(ReplicaRequest.Action.REMOVE, forked.members.getOwnEndpoints());
    forked.stop();
    forked.path = abandonedPath;
    forked.start();
    List<Replica> survivors = List.of(replicas.get(0), replicas.get(2));
    await().atMost(TIMEOUT).until(() -> survivors.stream().allMatch(AbandonedLogTest::hasFork));
    forked.stop();

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                write(4, 10).store.submitRequest(removal).outcome() == ReplicaAnswer.Outcome.DONE);
    Thread.sleep(2_000);

    assertThat(survivors).noneMatch(AbandonedLogTest::hasFork);
  }

  /**
   * Writes in a term that a wall clock of the year 2100 gives, and then starts all replicas on
   * earlier copies. Returns the abandoned directory of replica 1.
   */
  private Path abandonLogWithALaterTerm() throws Exception {
    return abandonLogWithALaterTerm(() -> writeEntries(2, 30));
  }

  private Path abandonLogWithALaterTerm(Runnable abandonedWrites) throws Exception {
    snapshotEntries = 4_096;
    write(1, 10);
    waitUntilApplied();
    rebootAll();
    long laterTerm = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond() << 20;
    for (Replica replica : replicas) {
      copyDirectory(replica.path, root.resolve("old-" + replica.index));
      try (Stream<Path> files = Files.walk(replica.path)) {
        Path metadata = files.filter(file -> file.endsWith("raft-meta")).findAny().orElseThrow();
        Files.writeString(metadata, "term=" + laterTerm + "\nvotedFor=\n");
      }
      replica.start();
    }
    abandonedWrites.run();
    waitUntilApplied();
    rebootAll();
    Path abandonedPath = replicas.get(1).path;
    for (Replica replica : replicas) {
      replica.path = root.resolve("old-" + replica.index);
      replica.start();
    }
    replicas.forEach(this::waitUntilCaughtUp);
    return abandonedPath;
  }

  /** Ratis purges only closed segments, and closes one at each restart. */
  private void purgeLogIn(long incarnation, long[] epochs) {
    beginEpochs(incarnation, epochs);
    writeEntries(2, 60);
    snapshotEntries = 16;
    try {
      for (Replica replica : replicas) {
        replica.stop();
        replica.start();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    writeEntries(2, 200);
    snapshotEntries = 4_096;
  }

  /** Stores a chain of {@code epochs}, as each leader of an origin does first. */
  private void beginEpochs(long incarnation, long... epochs) {
    WireWriter writer = new WireWriter();
    new EpochChain(
            incarnation,
            Arrays.stream(epochs).mapToObj(epoch -> new EpochChain.Link(epoch, epoch, 0)).toList())
        .encode(writer);
    Mutations mutations = new Mutations();
    mutations.put(StoreKeys.forEpochChain(), writer.toByteArray());
    commit(mutations);
  }

  private void stopAll() throws IOException {
    for (Replica replica : replicas) {
      replica.stop();
    }
  }

  private void rebootAll() throws IOException {
    for (Replica replica : replicas) {
      replica.stop();
      replica.reboot();
    }
  }

  private void startAll() throws IOException {
    for (Replica replica : replicas) {
      replica.start();
    }
  }

  private void restartEmpty(Replica replica) throws IOException {
    replica.stop();
    replica.path = root.resolve("emptied-" + replica.index);
    replica.start();
  }

  private Object waitForCommonBranchId() {
    Object branchId = write(9, 10).store.getDetails().get("branch_id");
    await()
        .atMost(TIMEOUT)
        .failFast(() -> replicas.stream().anyMatch(AbandonedLogTest::hasFork))
        .until(() -> replicas.stream().allMatch(replica -> replica.store.isCurrent()));
    await()
        .untilAsserted(
            () ->
                assertThat(replicas)
                    .extracting(replica -> replica.store.getDetails().get("branch_id"))
                    .containsOnly(branchId));
    return branchId;
  }

  private void assertForkElectsNobody() {
    await()
        .atMost(TIMEOUT)
        .during(Duration.ofSeconds(1))
        .failFast(() -> replicas.stream().anyMatch(replica -> replica.log != null))
        .until(() -> replicas.stream().allMatch(AbandonedLogTest::hasFork));
  }

  private static boolean hasFork(Replica replica) {
    return replica.store.getDetails().toString().contains("data directories have forked");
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
