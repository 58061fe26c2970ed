package dev.candor.server.replication;

import static org.awaitility.Awaitility.await;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Address;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StampAuthority;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.transport.LinkRule;
import dev.candor.server.transport.LinkShaper;
import dev.candor.server.transport.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Three replicas in one JVM, on real sockets and disks. */
abstract class ReplicaCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  volatile long wallOffsetMillis;
  final LeaseClock clock =
      new LeaseClock(System::nanoTime, () -> System.currentTimeMillis() + wallOffsetMillis);
  final List<Replica> replicas = new ArrayList<>();
  final List<String> endpoints = new ArrayList<>();
  int snapshotEntries = 16;
  ShardStore.ServiceState serviceState = ShardStore.ServiceState.UNKNOWN;
  @TempDir Path root;
  private Path memoryRoot;

  final class Replica implements ShardStore.Listener {
    final int index = replicas.size();
    final LinkShaper shaper = new LinkShaper();
    Path path = root.resolve("replica-" + index);
    Path memoryPath = memoryRoot;
    List<String> configuredEndpoints = endpoints;
    int configuredIndex = index;
    DataDirectory directory;
    StoreBootstrap bootstrap;
    ShardMembers members;
    ReplicatedStore store;
    volatile CommitLog log;
    volatile StampAuthority authority;

    NodeConfig createConfig() {
      return ConfigLoader.parse(
          "{role: origin, cluster_id: test, origin: {replica: %d, data_dir: '%s'}, replication: {snapshot_entries: %d, memory_dir: '%s'}, shards: [%s]}"
              .formatted(configuredIndex, path, snapshotEntries, memoryPath, configuredEndpoints));
    }

    void start() throws IOException {
      NodeConfig config = createConfig();
      directory = DataDirectory.lock(path);
      bootstrap = StoreBootstrap.open(directory, config);
      members = new ShardMembers(config, bootstrap.getIdentity(), config.toTopology().replicas());
      store =
          new ReplicatedStore(
              ReplicaGroup.create(config, bootstrap, members, null, shaper),
              directory,
              clock,
              clock.readNanos());
      store.setServiceState(serviceState);
      store.start(this);
    }

    /** Loses the host's memory, as a reboot or a move to another host does. */
    void reboot() throws IOException {
      memoryPath = Files.createTempDirectory(memoryRoot, "boot");
    }

    void stop() throws IOException {
      store.close();
      directory.close();
    }

    @Override
    public void onLeadershipStarted(CommitLog log, StampAuthority authority) {
      this.authority = authority;
      this.log = log;
    }

    @Override
    public void onLeadershipEnded() {
      log = null;
    }
  }

  @BeforeEach
  void startReplicas() throws IOException {
    memoryRoot = Files.createTempDirectory(Path.of("/dev/shm"), "candor-test");
    for (int index = 0; index < 3; index++) {
      endpoints.add(reserveEndpoint(index));
      replicas.add(new Replica());
    }
    StoreBootstrap.initialize(replicas.getFirst().createConfig());
    for (Replica replica : replicas) {
      replica.start();
    }
    replicas.forEach(this::waitUntilCaughtUp);
  }

  @AfterEach
  void stopReplicas() throws IOException {
    for (Replica replica : replicas) {
      replica.stop();
    }
    FileUtils.deleteFully(memoryRoot);
  }

  /** Restarts the shard with replica 0 on a host name of its own. */
  void renameFirstHost() throws IOException {
    write(0, 1);
    waitUntilApplied();
    endpoints.set(0, endpoints.getFirst().replace("127.0.0.1", "localhost"));
    for (Replica replica : replicas) {
      replica.stop();
    }
    for (Replica replica : replicas) {
      StoreBootstrap.resetReplicas(replica.createConfig(), null);
      replica.start();
    }
    await()
        .atMost(TIMEOUT)
        .until(() -> replicas.stream().allMatch(replica -> replica.store.isCurrent()));
  }

  /** Cuts every link of {@code isolated}; null heals all links. */
  void isolate(Replica isolated) {
    for (Replica sender : replicas) {
      sender.shaper.setRules(
          replicas.stream()
              .filter(receiver -> sender.equals(isolated) || receiver.equals(isolated))
              .collect(
                  Collectors.toMap(
                      receiver -> new Address("127.0.0.1", receiver.index + 1),
                      _ -> new LinkRule(true, Duration.ZERO, 0, 0))));
    }
  }

  void waitUntilCaughtUp(Replica replica) {
    await().atMost(TIMEOUT).until(() -> replica.store.getLeaderIndex() != ShardStore.NO_LEADER);
  }

  static String reserveEndpoint(int index) {
    return "{host: 127.0.0.1, mesh_port: %d, replication_port: %d}"
        .formatted(index + 1, TestPorts.reservePort());
  }

  /** A write needs only one follower, so the other may still be behind. */
  void waitUntilApplied() {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                replicas.stream()
                        .map(replica -> replica.store.getDetails().get("applied_index"))
                        .distinct()
                        .count()
                    == 1);
  }

  static byte[] createKey(int key) {
    return new byte[] {0, (byte) key};
  }

  static Mutations createPut(int key, byte[] value) {
    Mutations mutations = new Mutations();
    mutations.put(createKey(key), value);
    return mutations;
  }

  Replica write(int key, int byteCount) {
    byte[] value = new byte[byteCount];
    new SplittableRandom(key).nextBytes(value);
    return write(key, value);
  }

  /** Returns the leader that acknowledged the write. */
  Replica write(int key, byte[] value) {
    return commit(createPut(key, value));
  }

  Replica commit(Mutations mutations) {
    return await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              for (Replica replica : replicas) {
                CommitLog log = replica.log;
                if (log != null && log.append(mutations)) {
                  return replica;
                }
              }
              return null;
            },
            Objects::nonNull);
  }

  byte[] read(int key) {
    return write(255, 1).log.openSnapshot().get(createKey(key));
  }
}
