package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.admin.ResourceStack;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.SingleCopyStore;
import dev.candor.server.store.StoreBootstrap;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A single copy that becomes a replica, or stops on the way. */
class SingleCopyConversionTest implements ShardStore.Listener {
  private final LeaseClock clock = new LeaseClock(System::nanoTime, System::currentTimeMillis);
  private final List<String> endpoints =
      List.of(ReplicaCluster.reserveEndpoint(0), ReplicaCluster.reserveEndpoint(1));
  private final ResourceStack resources = new ResourceStack();
  private final AtomicInteger leadershipCount = new AtomicInteger();
  private volatile CommitLog log;
  @TempDir Path root;
  private Path memoryRoot;

  @Override
  public void onLeadershipStarted(CommitLog started, StampAuthority authority) {
    leadershipCount.incrementAndGet();
    log = started;
  }

  @Override
  public void onLeadershipEnded() {}

  @BeforeEach
  void createMemoryRoot() throws IOException {
    memoryRoot = Files.createTempDirectory(Path.of("/dev/shm"), "candor-test");
  }

  @AfterEach
  void stopOrigins() throws IOException {
    resources.close();
    FileUtils.deleteFully(memoryRoot);
  }

  @Test
  void leadershipContinuesAndTheLearnerGetsEveryCommit() throws Exception {
    StoreBootstrap.initialize(createConfig(0));
    OriginStore single = startOrigin(0, resources);
    OriginStore added = startOrigin(1, resources);
    AtomicBoolean isAdded = new AtomicBoolean();
    CommitLog firstLog = log;
    FutureTask<Integer> writer =
        new FutureTask<>(
            () -> {
              int count = 0;
              while (!isAdded.get()) {
                assertThat(firstLog.append(createPut(count++))).isTrue();
              }
              return count;
            });
    Thread.ofPlatform().start(writer);

    addSecondOrigin(single);
    isAdded.set(true);
    int count = writer.get();
    await().atMost(ReplicaCluster.TIMEOUT).until(added::isCurrent);
    added.createCheckpoint(root.resolve("checkpoint"));

    assertThat(leadershipCount).hasValue(1);
    assertHasKeys(added, count);
  }

  @Test
  void portInUseRefusesTheConversionUntilItIsFree() throws Exception {
    StoreBootstrap.initialize(createConfig(0));
    OriginStore single = startOrigin(0, resources);
    startOrigin(1, resources);
    var request =
        new ReplicaRequest(ReplicaRequest.Action.ADD, createConfig(1).getOwnReplica().toReplica());

    try (var _ = occupyReplicationPort()) {
      await()
          .atMost(ReplicaCluster.TIMEOUT)
          .until(() -> single.submitRequest(request).detail().contains("cannot listen"));
    }

    assertThat(root.resolve("origin-0").resolve(DataDirectory.RAFT_DIRECTORY)).doesNotExist();
    assertThat(log.append(createPut(0))).isTrue();
    addSecondOrigin(single);
  }

  @Test
  void failedStartOfTheServerLeavesNoThreadsOrFiles() throws Exception {
    NodeConfig config = createConfig(0);
    StoreBootstrap.initialize(config);
    DataDirectory directory = resources.push(DataDirectory.lock(config.origin().dataDir()));
    StoreBootstrap bootstrap = StoreBootstrap.open(directory, config);
    var members = new ShardMembers(config, bootstrap.getIdentity(), config.toTopology().replicas());
    SingleCopyStore single = resources.push(SingleCopyStore.openExisting(directory, 1 << 20));
    ReplicaGroup group = ReplicaGroup.create(config, bootstrap, members, null, null);
    var replicated = new ReplicatedStore(group, directory, clock, 0);
    resources.push(occupyReplicationPort());
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();

    assertThatThrownBy(
            () ->
                SingleCopyConversion.convertStore(group, directory, single, null, replicated, this))
        .hasMessageContaining("cannot listen");

    await()
        .untilAsserted(
            () ->
                assertThat(Thread.getAllStackTraces().keySet())
                    .filteredOn(thread -> !earlierThreads.contains(thread))
                    .extracting(Thread::getName)
                    .noneMatch(name -> name.contains("@group-")));
    assertThat(directory.resolve(DataDirectory.RAFT_DIRECTORY)).doesNotExist();
    single.append(createPut(0));
    assertHasKeys(single, 1);
  }

  @Test
  void diskFromBeforeTheConversionLeadsNoSecondShard() throws Exception {
    StoreBootstrap.initialize(createConfig(0));
    Path disk = root.resolve("origin-0");
    Path oldDisk = root.resolve("old");
    try (Stream<Path> files = Files.walk(disk)) {
      for (Path file : files.toList()) {
        Files.copy(file, oldDisk.resolve(disk.relativize(file)));
      }
    }
    try (ResourceStack firstRun = new ResourceStack()) {
      OriginStore single = startOrigin(0, firstRun);
      assertThat(log.append(createPut(0))).isTrue();
      OriginStore added = startOrigin(1, firstRun);
      addSecondOrigin(single);
      await()
          .atMost(ReplicaCluster.TIMEOUT)
          .until(() -> "voter".equals(added.getDetails().get("replica_role")));
      assertThat(log.append(createPut(1))).isTrue();
    }
    FileUtils.deleteFully(disk);
    Files.move(oldDisk, disk);

    OriginStore restarted = startOrigin(0, resources);
    assertThat(restarted.isReplicated()).isTrue();
    assertThat(leadershipCount).hasValue(1);

    startOrigin(1, resources);
    await().atMost(ReplicaCluster.TIMEOUT).until(restarted::isCurrent);
    restarted.createCheckpoint(root.resolve("checkpoint"));
    assertHasKeys(restarted, 2);
  }

  @Test
  void restartBeforeTheSwitchKeepsTheCommitsThatNoSnapshotHas() throws Exception {
    StoreBootstrap.initialize(createConfig(0));
    try (ResourceStack firstRun = new ResourceStack()) {
      NodeConfig config = createConfig(0);
      DataDirectory directory = firstRun.push(DataDirectory.lock(config.origin().dataDir()));
      StoreBootstrap bootstrap = StoreBootstrap.open(directory, config);
      var members =
          new ShardMembers(config, bootstrap.getIdentity(), config.toTopology().replicas());
      SingleCopyStore single = firstRun.push(SingleCopyStore.openExisting(directory, 1 << 20));
      single.append(createPut(0));
      directory.writeFile(SingleCopyConversion.MARKER_FILE, "");
      var replicated =
          new ReplicatedStore(
              ReplicaGroup.create(config, bootstrap, members, null, null), directory, clock, 0);
      RaftReplica replica = firstRun.push(replicated.startOnBorrowedStore(single.getDatabase()));
      SingleCopyConversion.awaitTerm(replica);
      single.append(createPut(1));
    }

    OriginStore restarted = startOrigin(0, resources);

    assertThat(restarted.isReplicated()).isFalse();
    assertHasKeys(restarted, 2);
  }

  private ServerSocket occupyReplicationPort() throws IOException {
    NodeConfig config = createConfig(0);
    return new ServerSocket(
        config.getOwnReplica().toReplica().replicationPort(),
        1,
        InetAddress.getByName(config.listen().host()));
  }

  private void addSecondOrigin(OriginStore first) {
    var request =
        new ReplicaRequest(ReplicaRequest.Action.ADD, createConfig(1).getOwnReplica().toReplica());
    await()
        .atMost(ReplicaCluster.TIMEOUT)
        .until(() -> first.submitRequest(request).outcome() == ReplicaAnswer.Outcome.DONE);
  }

  private NodeConfig createConfig(int index) {
    return ConfigLoader.parse(
        "{role: origin, cluster_id: test, origin: {join: true, data_dir: '%s'}, replication: {memory_dir: '%s'}, shards: [[%s]]}"
            .formatted(root.resolve("origin-" + index), memoryRoot, endpoints.get(index)));
  }

  private OriginStore startOrigin(int index, ResourceStack owner) throws IOException {
    NodeConfig config = createConfig(index);
    DataDirectory directory = owner.push(DataDirectory.lock(config.origin().dataDir()));
    StoreBootstrap bootstrap = StoreBootstrap.open(directory, config);
    var members = new ShardMembers(config, bootstrap.getIdentity(), config.toTopology().replicas());
    OriginStore store =
        owner.push(
            new OriginStore(
                config,
                directory,
                members,
                clock,
                () -> ReplicaGroup.create(config, bootstrap, members, null, null)));
    store.setServiceState(ShardStore.ServiceState.SERVING);
    store.start(this);
    return store;
  }

  private static void assertHasKeys(ShardStore store, int count) {
    try (StoreSnapshot view = store.openSnapshot()) {
      assertThat(IntStream.range(0, count))
          .isNotEmpty()
          .allMatch(key -> view.get(createKey(key)) != null);
    }
  }

  private static Mutations createPut(int key) {
    Mutations mutations = new Mutations();
    mutations.put(createKey(key), new byte[1]);
    return mutations;
  }

  private static byte[] createKey(int key) {
    return ByteBuffer.allocate(5).put((byte) 0).putInt(key).array();
  }
}
