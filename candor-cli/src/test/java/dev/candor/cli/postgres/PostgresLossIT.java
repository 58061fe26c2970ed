package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.StandbyFixtures.KEY;
import static dev.candor.cli.postgres.StandbyFixtures.awaitRow;
import static dev.candor.cli.postgres.StandbyFixtures.disconnectStandby;
import static dev.candor.cli.postgres.StandbyFixtures.promoteAndUpdate;
import static dev.candor.cli.postgres.StandbyFixtures.startCluster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Failovers and restores need an operator if, and only if, they can revert a served row. */
class PostgresLossIT {
  private static final String ORIGIN = "origin-0";
  private static final String DROP_SLOT =
      "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void promotedStandbyThatLacksAServedCommitIsRefusedAcrossARestart() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby();
        var cluster = startCluster(directory, primary, standby)) {
      stopReplication(primary, standby);
      writeValue(primary, cluster, "lost");
      primary.killServer();
      new TestDatabase(standby, "shard0").execute("SELECT pg_promote()");
      cluster.awaitLoss(KEY);

      cluster.nodes().getControl().killNode(ORIGIN);
      // The call returns only once the shard is served.
      Thread start =
          Thread.startVirtualThread(() -> cluster.nodes().getControl().startNode(ORIGIN));
      cluster.acceptLoss(KEY);

      cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
      start.join();
    }
  }

  @Test
  void promotedStandbyThatLacksOnlyFencesNeedsNoOperator() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby();
        var cluster = startCluster(directory, primary, standby)) {
      writeValue(primary, cluster, "replicated");
      awaitRow(standby, "SELECT id FROM items WHERE value = 'replicated'");
      stopReplication(primary, standby);
      cluster.nodes().getControl().killNode(ORIGIN);
      cluster.nodes().getControl().startNode(ORIGIN);
      Thread.sleep(Duration.ofMillis(1_500)); // The origin stores a fence every second.
      cluster.awaitFence();

      cluster.nodes().getControl().pauseNode(ORIGIN);
      promoteAndUpdate(standby);
      cluster.nodes().getControl().resumeNode(ORIGIN);

      cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
    }
  }

  @Test
  void restoreWithoutASlotIsRefusedOnlyIfARowDiffers() throws Exception {
    try (var server = new PostgresServer();
        var cluster = startCluster(directory, server)) {
      createBackup(server, cluster);
      restoreWithoutSlot(server, cluster);
      cluster.awaitFence();

      createBackup(server, cluster);
      writeValue(server, cluster, "lost");
      restoreWithoutSlot(server, cluster);
      cluster.acceptLoss(KEY);
      cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
    }
  }

  @Test
  void returnOfTheCurrentServerEndsTheRefusal() throws Exception {
    try (var server = new PostgresServer();
        var cluster = startCluster(directory, server)) {
      createBackup(server, cluster);
      writeValue(server, cluster, "current");
      server.killServer();
      Path current = server.getDataDirectory().resolveSibling("current");
      Files.move(server.getDataDirectory(), current);
      server.restoreBackup();
      server.startServer();
      cluster.awaitLoss(KEY);

      server.killServer();
      Files.move(server.getDataDirectory(), current.resolveSibling("restored"));
      Files.move(current, server.getDataDirectory());
      server.startServer();

      cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "current"));
    }
  }

  @Test
  void promotedStandbyOfARestoredServerIsRefusedToo() throws Exception {
    try (var server = new PostgresServer();
        var cluster = startCluster(directory, server)) {
      createBackup(server, cluster);
      writeValue(server, cluster, "lost");
      restoreWithoutSlot(server, cluster);
      cluster.awaitLoss(KEY);

      cluster.nodes().getControl().pauseNode(ORIGIN);
      promoteInPlace(server);
      cluster.nodes().getControl().resumeNode(ORIGIN);
      StandbyFixtures.awaitProblem(cluster, "its timeline 2");

      cluster.acceptLoss(KEY);
      cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
    }
  }

  /** With 1,000 transactions, the restored server reuses every ID of the lost history. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void restoreAndPromotionWhileNoOriginIsConnectedAreRefused(int transactionCount)
      throws Exception {
    assertRefusedAfterRestoreAndPromotion(transactionCount, "COMMIT");
  }

  @Test
  @ExpectedToFail("the timeline's history and the commit log equal those of a lossless failover")
  void restoreThatAbortsTheSameTransactionsBeforeAPromotionIsRefused() throws Exception {
    assertRefusedAfterRestoreAndPromotion(1_000, "ROLLBACK");
  }

  @Test
  void removedTableAfterARestartOfTheServerNeedsNoOperator() throws Exception {
    try (var server = new PostgresServer()) {
      Path config = StandbyFixtures.prepareDatabase(directory, server);
      TestDatabase database = new TestDatabase(server, "shard0");
      database.execute("CREATE TABLE others (id int PRIMARY KEY)");
      String settings = Files.readString(config);
      Files.writeString(
          config,
          settings.replace(
              "  tables:\n", "  tables:\n    - {table: others, key: '/others/{id}'}\n"));
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        writeValue(server, cluster, "served");
        cluster.nodes().getControl().killNode(ORIGIN);
        server.killServer();
        server.startServer();
        database.execute("UPDATE items SET value = 'new'");
        Files.writeString(config, settings);
        cluster.nodes().getControl().startNode(ORIGIN);

        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
        assertThat(cluster.getCounter("snapshots")).isOne();
      }
    }
  }

  private void assertRefusedAfterRestoreAndPromotion(int transactionCount, String outcome)
      throws Exception {
    try (var server = new PostgresServer();
        var cluster = startCluster(directory, server)) {
      createBackup(server, cluster);
      writeValue(server, cluster, "lost");
      cluster.nodes().getControl().pauseNode(ORIGIN);
      restoreWithoutSlot(
          server,
          "DO $$BEGIN FOR number IN 1..%d LOOP PERFORM pg_current_xact_id(); %s; END LOOP; END$$"
              .formatted(transactionCount, outcome));
      promoteInPlace(server);
      cluster.nodes().getControl().resumeNode(ORIGIN);

      String restoredBody = PostgresCluster.formatItem(1, "old");
      String lastBody =
          await()
              .atMost(PostgresCluster.TIMEOUT)
              .until(
                  () -> cluster.readKey(KEY).body(),
                  body ->
                      body.equals(restoredBody)
                          || cluster
                              .nodes()
                              .getAdmin(cluster.nodes().getOrigin(0), "/status")
                              .body()
                              .contains("accept-loss"));
      // A later 503 alone could be that of a lease that lapsed on a busy host.
      assertThat(lastBody).isNotEqualTo(restoredBody);
      cluster.assertRefusedAfterLease(KEY);
    }
  }

  private static void createBackup(PostgresServer server, PostgresCluster cluster) {
    server.killServer();
    server.createBackup();
    server.startServer();
    cluster.awaitFence();
  }

  private static void restoreWithoutSlot(PostgresServer server, PostgresCluster cluster)
      throws Exception {
    cluster.nodes().getControl().pauseNode(ORIGIN);
    restoreWithoutSlot(server);
    cluster.nodes().getControl().resumeNode(ORIGIN);
  }

  /** Like a base backup, which has no slots. Its WAL passes the stored position. */
  private static void restoreWithoutSlot(PostgresServer server, String... firstStatements)
      throws Exception {
    server.killServer();
    server.restoreBackup();
    server.startServer();
    for (String statement : firstStatements) {
      new TestDatabase(server, "shard0").execute(statement);
    }
    new TestDatabase(server, "shard0")
        .execute(
            DROP_SLOT + "; SELECT pg_logical_emit_message(true, 'padding', repeat('x', 4000000))");
  }

  /** Begins a timeline at the end of the WAL, as the promotion of a current standby does. */
  private static void promoteInPlace(PostgresServer server) throws Exception {
    server.killServer();
    Files.createFile(server.getDataDirectory().resolve("standby.signal"));
    server.startServer();
    new TestDatabase(server, "shard0").execute("SELECT pg_promote()");
  }

  private static void stopReplication(PostgresServer primary, PostgresServer standby)
      throws Exception {
    disconnectStandby(standby);
    awaitRow(
        primary,
        "SELECT 1 WHERE NOT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = 'standby')");
  }

  private static void writeValue(PostgresServer server, PostgresCluster cluster, String value)
      throws Exception {
    new TestDatabase(server, "shard0").execute("UPDATE items SET value = '" + value + "'");
    cluster.awaitBody(KEY, PostgresCluster.formatItem(1, value));
  }
}
