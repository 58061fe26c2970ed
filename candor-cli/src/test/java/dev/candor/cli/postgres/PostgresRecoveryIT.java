package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.cluster.ClusterManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes, lost slots, restores and failovers, on a shard with three replicas. */
class PostgresRecoveryIT {
  private static final String KEY = "/items/1";

  private static PostgresServer server;
  private static TestDatabase database;
  private static PostgresCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    server = new PostgresServer("max_slot_wal_keep_size = 64MB");
    database = server.createDatabase("shard0");
    database.execute(
        PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (0, 'constant'), (1, '')");
    cluster =
        PostgresCluster.start(
            PostgresCluster.writeConfig(
                directory,
                List.of(database),
                "postgres",
                "  transaction_buffer: 1MiB\n" + PostgresCluster.ITEM_SETTINGS),
            1,
            1,
            "--replicas=3");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    server.close();
  }

  @BeforeEach
  void cacheInitialValue() throws SQLException {
    writeValue("initial");
    cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "initial"));
  }

  @Test
  void crashOfDatabaseAndOriginsReplaysWithoutASnapshot() throws Exception {
    Optional<String> version = readVersion(KEY);
    List<String> origins =
        cluster.nodes().getOrigins().stream().map(ClusterManifest.Node::name).toList();
    origins.forEach(cluster.nodes().getControl()::killNode);
    database.execute("INSERT INTO items VALUES (2, 'missed')");
    server.killServer();
    server.startServer();
    origins.parallelStream().forEach(cluster.nodes().getControl()::startNode);
    cluster.assertFresh("/items/2", PostgresCluster.formatItem(2, "missed"));
    assertThat(readVersion(KEY)).isPresent().isEqualTo(version);
    assertThat(cluster.getCounter("snapshots")).isZero();
  }

  @Test
  void successorTakesTheSlotFromAPausedLeader() throws Exception {
    long snapshotCount = cluster.getCounter("snapshots");
    String leader = cluster.awaitLeader(0).name();
    cluster.nodes().getControl().pauseNode(leader);
    writeValue("during the pause");
    assertValue("during the pause");
    cluster.nodes().getControl().resumeNode(leader);
    writeValue("after the pause");
    assertValue("after the pause");
    assertThat(cluster.getCounter("snapshots")).isEqualTo(snapshotCount);
  }

  @Test
  void unresponsiveDatabaseLapsesTheLease() throws Exception {
    server.sendSignal("STOP");
    try {
      cluster.assertRefusedAfterLease(KEY);
    } finally {
      server.sendSignal("CONT");
    }
    assertValue("initial");
  }

  @Test
  void stalledDecodingLapsesTheLease() throws Exception {
    String senderPid = database.queryText("SELECT active_pid FROM pg_replication_slots");
    Candor.run(new ProcessBuilder("sh", "-c", "kill -STOP " + senderPid));
    try {
      writeValue("not decoded");
      cluster.assertRefusedAfterLease(KEY);
    } finally {
      server.sendSignal("CONT");
    }
    assertValue("not decoded");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots",
        "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots",
        "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal() FROM generate_series(1, 7); CHECKPOINT"
      })
  void lostSlotCausesASnapshotThatKeepsUnchangedVersions(String statements) throws Exception {
    database.execute("INSERT INTO items VALUES (3, 'deleted')");
    cluster.awaitBody("/items/3", PostgresCluster.formatItem(3, "deleted"));
    long snapshotCount = cluster.getCounter("snapshots");
    Optional<String> version = readVersion("/items/0");
    try (var _ = pauseOrigins()) {
      database.execute("SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots");
      database.execute("DELETE FROM items WHERE id = 3");
      writeValue("missed");
      database.execute(statements);
    }
    assertValue("missed");
    cluster.assertFresh("/items/3", null);
    assertThat(readVersion("/items/0")).isPresent().isEqualTo(version);
    assertThat(cluster.getCounter("snapshots")).isGreaterThan(snapshotCount);
  }

  /**
   * The replacement has the slot, lacks a served commit, and its WAL passes the stored position.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failoverOrRestoreToAnOlderCopyIsRefusedUntilTheLossIsAccepted(boolean isPromoted)
      throws Exception {
    server.killServer();
    server.createBackup();
    server.startServer();
    database.execute("INSERT INTO items SELECT generate_series(1000, 3000), 'lost'");
    cluster.awaitBody("/items/1000", PostgresCluster.formatItem(1_000, "lost"));
    try (var _ = pauseOrigins()) {
      server.killServer();
      server.restoreBackup();
      if (isPromoted) {
        Path signal = Files.createFile(server.getDataDirectory().resolve("standby.signal"));
        Files.setOwner(signal, Files.getOwner(server.getDataDirectory()));
      }
      server.startServer();
      database.execute("SELECT pg_promote() WHERE pg_is_in_recovery()");
      writeValue("diverged");
      database.execute("SELECT pg_logical_emit_message(true, 'padding', repeat('x', 4000000))");
    }
    cluster.acceptLoss(KEY);
    assertValue("diverged");
    cluster.assertFresh("/items/1000", null);
    assertThat(readOriginLogs())
        .contains(isPromoted ? "timeline 2" : "does not continue from the stored transaction")
        .doesNotContain(TestDatabase.PASSWORD);
  }

  @Test
  void restoreWhoseWalEndsBeforeTheStoredChangeIsRefusedUntilTheLossIsAccepted() throws Exception {
    server.killServer();
    server.createBackup();
    server.startServer();
    database.execute(
        "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal() FROM generate_series(1, 2)");
    writeValue("lost");
    assertValue("lost");
    server.killServer();
    server.restoreBackup();
    server.startServer();
    cluster.acceptLoss(KEY);
    assertValue("initial");
  }

  @Test
  void crashInASplitTransactionExposesNoPart() throws Exception {
    ClusterManifest.Node leader = cluster.awaitLeader(0);
    double keyCount = cluster.nodes().getMetric(leader, "candor_origin_keys");
    database.execute("INSERT INTO items SELECT generate_series(100000, 250000), 'bulk'");
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(2))
        .until(() -> cluster.nodes().getMetric(leader, "candor_origin_keys") > keyCount);
    cluster.nodes().getControl().killNode(leader.name());
    cluster.assertFresh("/items/100000", PostgresCluster.formatItem(100_000, "bulk"));
    assertThat(cluster.readKey("/items/250000").statusCode()).isEqualTo(200);
    cluster.nodes().getControl().startNode(leader.name());
    database.execute("DELETE FROM items WHERE id >= 100000");
    cluster.assertFresh("/items/250000", null);
  }

  private static AutoCloseable pauseOrigins() {
    cluster
        .nodes()
        .getOrigins()
        .forEach(origin -> cluster.nodes().getControl().pauseNode(origin.name()));
    return () ->
        cluster
            .nodes()
            .getOrigins()
            .forEach(origin -> cluster.nodes().getControl().resumeNode(origin.name()));
  }

  private static String readOriginLogs() throws IOException {
    StringBuilder logs = new StringBuilder();
    for (ClusterManifest.Node origin : cluster.nodes().getOrigins()) {
      logs.append(cluster.nodes().readLog(origin.name()));
    }
    return logs.toString();
  }

  private static Optional<String> readVersion(String key) {
    return cluster.readKey(key).headers().firstValue("Candor-Version");
  }

  private static void writeValue(String value) throws SQLException {
    database.execute("UPDATE items SET value = '" + value + "' WHERE id = 1");
  }

  private static void assertValue(String value) {
    cluster.assertFresh(KEY, PostgresCluster.formatItem(1, value));
  }
}
