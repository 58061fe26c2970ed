package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.RunClock;
import dev.candor.checker.Fault;
import dev.candor.checker.HistoryWriter;
import dev.candor.checker.Node;
import dev.candor.checker.Promise;
import dev.candor.cli.Candor;
import dev.candor.cli.audit.SnapshotApplication;
import dev.candor.cli.cluster.ClusterManifest;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills origins and databases, and fails one over, under a {@link SqlWorkload}, and runs {@code
 * candor check}.
 */
class PostgresAuditIT {
  private static final int SHARD_COUNT = Integer.getInteger("postgres.shards", 2);
  private static final int FAULT_COUNT = Integer.getInteger("postgres.faults", 3);
  private static final long SEED = Long.getLong("postgres.seed", 1);

  private final RunClock clock = RunClock.createSystemClock();
  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<TestDatabase> databases = new CopyOnWriteArrayList<>();

  private PostgresServer standby;

  @AfterEach
  void stopServers() {
    Optional.ofNullable(standby).ifPresent(PostgresServer::close);
    databases.forEach(database -> database.server().close());
  }

  @Test
  void promisesHoldWhileOriginsAndDatabasesCrash(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      databases.add(new PostgresServer().createDatabase("shard" + shard));
      databases.getLast().execute(PostgresCluster.ITEM_SCHEMA);
    }
    var application =
        new SnapshotApplication(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    Path config =
        PostgresCluster.writeConfig(
            directory,
            databases,
            "postgres",
            PostgresCluster.ITEM_SETTINGS
                + "  - "
                + SnapshotApplication.formatRoute(application.getAddress())
                + "\n");
    databases.getFirst().execute("ALTER SYSTEM SET synchronous_standby_names = standby");
    standby = databases.getFirst().server().createStandby();
    Files.writeString(
        config,
        Files.readString(config).replace("/shard0", ",127.0.0.1:" + standby.getPort() + "/shard0"));
    Path historyFile = directory.resolve("audit.history");
    try (application;
        var cluster =
            PostgresCluster.start(
                config, SHARD_COUNT, 2, "--origin-regions=2", "--round-trip=150ms");
        var history = new HistoryWriter(historyFile);
        var workload = new SqlWorkload(cluster, databases, history, clock)) {
      cluster
          .nodes()
          .getManifest()
          .listNodes()
          .forEach(node -> history.accept(new Node(node.name(), node.region(), node.shard())));
      workload.startLoops(directory, random.split());
      application.servePages(cluster.nodes());
      workload.startPageLoops(new SplittableRandom(SEED));
      for (int index = 0; index < FAULT_COUNT; index++) {
        Thread.sleep(random.nextLong(1_000, 3_000));
        history.accept(injectCrash(cluster, index % 3 != 1, index % 3 != 0, false));
      }
      Thread.sleep(random.nextLong(1_000, 3_000));
      history.accept(injectCrash(cluster, false, true, true));
      Thread.sleep(Duration.ofNanos(Promise.CONVERGENCE_NANOS).plusSeconds(1));
      workload.sweepKeys();
      System.out.printf(
          "%,d commits depend on another shard; pgbench committed %,d; %,d pages were served%n",
          workload.getDependentCount(), workload.getPgbenchCount(), workload.getPageCount());
      assertThat(workload.getPageCount()).isPositive();
      assertThat(workload.getDependentCount()).isPositive();
      assertThat(workload.getPgbenchCount() > 0)
          .isEqualTo(System.getProperty(Pgbench.PROPERTY) != null);
    }
    Candor.Result result = Candor.run("check", historyFile);
    System.out.print(result.stdout());
    assertThat(result.exitCode()).as("seed %d, files in %s: %s", SEED, directory, result).isZero();
  }

  private Fault injectCrash(
      PostgresCluster cluster, boolean killsOrigin, boolean killsDatabase, boolean isFailover)
      throws InterruptedException, SQLException {
    int shard = isFailover ? 0 : random.nextInt(SHARD_COUNT);
    String leader = cluster.awaitLeader(shard).name();
    long requestedNanos = clock.getNanos();
    if (killsOrigin) {
      cluster.nodes().getControl().killNode(leader);
    }
    if (killsDatabase) {
      databases.get(shard).server().killServer();
    }
    long startNanos = clock.getNanos();
    Thread.sleep(random.nextLong(300, 2_500));
    long endNanos = clock.getNanos();
    if (isFailover) {
      databases.set(0, new TestDatabase(standby, "shard0")).server().close();
      databases.getFirst().execute("ALTER SYSTEM RESET synchronous_standby_names");
      databases.getFirst().execute("SELECT pg_reload_conf(), pg_promote()");
    }
    databases.get(shard).server().startServer();
    cluster.nodes().getControl().startNode(leader);
    // Without its database, no replica of the shard may vouch for anything.
    List<String> targets =
        killsDatabase
            ? cluster.nodes().getOrigins().stream()
                .filter(origin -> origin.shard() == shard)
                .map(ClusterManifest.Node::name)
                .toList()
            : List.of(leader);
    return new Fault(
        Fault.Kind.KILL,
        targets,
        List.of(),
        requestedNanos,
        startNanos,
        endNanos,
        clock.getNanos());
  }
}
