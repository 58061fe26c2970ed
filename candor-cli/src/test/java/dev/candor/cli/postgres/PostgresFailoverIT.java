package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.StandbyFixtures.KEY;
import static dev.candor.cli.postgres.StandbyFixtures.awaitProblem;
import static dev.candor.cli.postgres.StandbyFixtures.awaitRow;
import static dev.candor.cli.postgres.StandbyFixtures.disconnectStandby;
import static dev.candor.cli.postgres.StandbyFixtures.ignoreStandby;
import static dev.candor.cli.postgres.StandbyFixtures.listStandby;
import static dev.candor.cli.postgres.StandbyFixtures.prepareDatabase;
import static dev.candor.cli.postgres.StandbyFixtures.promoteAndUpdate;
import static dev.candor.cli.postgres.StandbyFixtures.rejectOrigins;
import static dev.candor.cli.postgres.StandbyFixtures.startCluster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby is promoted while the old primary keeps running. */
class PostgresFailoverIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** The standby is ignored, so only the fence's wait for it can stop the shard. */
  @Test
  void primaryThatLostItsSynchronousStandbyIsNotServed() throws Exception {
    try (var primary = new PostgresServer("synchronous_standby_names = standby");
        var standby = primary.createStandby();
        var cluster = startClusterIgnoringStandby(primary)) {
      promoteAndUpdate(standby);
      cluster.assertRefusedAfterLease(KEY);
      await()
          .atMost(PostgresCluster.TIMEOUT)
          .until(() -> cluster.readKey(KEY).body().contains("postgres_unavailable"));
    }
  }

  @Test
  void promotedAsynchronousStandbyInTheUrlIsFollowed() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby();
        var cluster = startCluster(directory, primary, standby)) {
      promoteAndUpdate(standby);
      cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
      await("the removal of the old primary's slot")
          .atMost(PostgresCluster.TIMEOUT)
          .until(
              () ->
                  new TestDatabase(primary, "shard0")
                          .queryText("SELECT slot_name FROM pg_replication_slots")
                      == null);
      standby.killServer();
      Thread.sleep(Duration.ofSeconds(2)); // A snapshot of the old primary would have ended.
      cluster.assertRefusedAfterLease(KEY);
      awaitProblem(cluster, "no reachable host is a primary on timeline 2 or later");
    }
  }

  @Test
  void snapshotThatWaitsOnTheOldPrimaryFollowsAPromotion() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby();
        var cluster = startCluster(directory, primary, standby);
        Connection blocker = new TestDatabase(primary, "shard0").openConnection()) {
      TestDatabase database = new TestDatabase(primary, "shard0");
      TestDatabase.execute(blocker, "BEGIN; SELECT pg_current_xact_id()");
      database.execute("DROP PUBLICATION candor_main_0");
      awaitRow(primary, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'transactionid'");
      promoteAndUpdate(standby);
      cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
    }
  }

  /** The origin stores a later commit: another shard's report, or a new session's first row. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_sleep(0.1), pg_logical_emit_message(true, 'candor.rows.main', E'1\\n+/items/2')",
        "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots; SELECT pg_sleep(0.1); INSERT INTO items VALUES (2)"
      })
  void oldPrimaryDoesNotVouchForTheOrderOfCommitsAfterAPromotion(String statements)
      throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby();
        var other = new PostgresServer()) {
      List<TestDatabase> databases =
          List.of(primary.createDatabase("shard0"), other.createDatabase("shard1"));
      for (int shard = 0; shard < databases.size(); shard++) {
        databases
            .get(shard)
            .execute(
                "CREATE ROLE candor LOGIN SUPERUSER;"
                    + PostgresCluster.ITEM_SCHEMA
                    + "INSERT INTO items VALUES ("
                    + shard
                    + ", 'old')");
      }
      Path config =
          PostgresCluster.writeConfig(
              directory, databases, "candor", PostgresCluster.ITEM_SETTINGS);
      listStandby(config, standby);
      String target = "/_candor/snapshot?key=/items/0&key=" + KEY;
      try (var cluster = PostgresCluster.start(config, 2, 1)) {
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .until(() -> cluster.readKey(target).statusCode() == 200);
        rejectOrigins(standby);
        promoteAndUpdate(standby);
        databases.getLast().execute("SELECT pg_sleep(0.05); UPDATE items SET value = 'new'");
        var snapshot =
            CompletableFuture.supplyAsync(
                () -> cluster.readKey(target),
                CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
        databases.getFirst().execute(statements);
        assertThat(snapshot.join())
            .satisfiesAnyOf(
                response -> assertThat(response.statusCode()).isEqualTo(503),
                response -> assertThat(response.body()).doesNotContain("new"));
      }
    }
  }

  /** Shard 1 has the key of row 5, and the lookups of shard 0 must find row 6 in its database. */
  @Test
  void misplacedRowsAreComparedWithTheSuccessorOfARunningPrimary() throws Exception {
    try (var other = new PostgresServer();
        var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      TestDatabase even = other.createDatabase("even");
      try (var cluster = startAndPromoteShardOne(even, primary, standby)) {
        even.execute("INSERT INTO items VALUES (5)");
        new TestDatabase(standby, "shard0").execute("INSERT INTO items VALUES (6)");
        // Markers are verified every 3 s.
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .during(Duration.ofSeconds(7))
            .untilAsserted(
                () ->
                    assertThat(List.of("/items/5", "/items/6"))
                        .allSatisfy(
                            key -> assertThat(cluster.readKey(key).body()).contains("misplaced")));
        // A connection's timeout at the first host for each row would exceed the test's timeout.
        primary.sendSignal("STOP");
        AtomicInteger id = new AtomicInteger(5);
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .until(
                () -> {
                  if (cluster.readKey("/items/" + id).body().contains("misplaced")) {
                    even.execute("INSERT INTO items VALUES (" + id.addAndGet(2) + ")");
                  }
                  return id.get() > 35;
                });
      }
    }
  }

  @Test
  void formerPrimaryIsNotFollowedWhileItsSuccessorIsInRecovery() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby();
        var cluster = startCluster(directory, primary, standby)) {
      promoteAndUpdate(standby);
      cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
      disconnectStandby(standby);
      Files.createFile(standby.getDataDirectory().resolve("standby.signal"));
      standby.killServer();
      standby.startServer();
      for (int count = 0; count < 8; count++) {
        cluster.assertRefusedAfterLease(KEY);
      }
      awaitProblem(cluster, "primary on timeline 2, which the standby");
      new TestDatabase(standby, "shard0").execute("SELECT pg_promote()");
      cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
    }
  }

  /** Such a commit is visible at once, like one whose wait the client has cancelled. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitThatSkipsItsSynchronousStandbyIsServedOnlyOnceReplicated(boolean isListed)
      throws Exception {
    try (var primary =
            new PostgresServer(
                "synchronous_standby_names = standby", "client_min_messages = error");
        var standby = primary.createStandby();
        var cluster =
            isListed
                ? startCluster(directory, primary, standby)
                : startClusterIgnoringStandby(primary);
        Connection writer = new TestDatabase(primary, "shard0").openConnection()) {
      standby.sendSignal("STOP");
      TestDatabase.execute(
          writer, "SET synchronous_commit = local; UPDATE items SET value = 'unreplicated'");
      await()
          .atMost(PostgresCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(
              () -> {
                // A fence whose own wait is cancelled proves nothing either.
                TestDatabase.execute(
                    writer,
                    "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ^@ '/* fence'");
                String body = cluster.readKey(KEY).body();
                assertThat(body).doesNotContain("unreplicated");
                return body.contains("postgres_unavailable");
              });
      standby.sendSignal("CONT");
      cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "unreplicated"));
    }
  }

  private PostgresCluster startClusterIgnoringStandby(PostgresServer primary) throws Exception {
    Path config = prepareDatabase(directory, primary);
    ignoreStandby(config, "standby");
    return startCluster(config, List.of());
  }

  @Test
  void firstMisplacedRowIsRefusedBesideASilentFormerPrimary() throws Exception {
    try (var other = new PostgresServer();
        var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      TestDatabase even = other.createDatabase("even");
      try (var cluster = startAndPromoteShardOne(even, primary, standby)) {
        primary.sendSignal("STOP");
        even.execute("INSERT INTO items VALUES (5)");
        Thread.sleep(Duration.ofMillis(1100));
        assertThat(cluster.readKey("/items/5").body()).contains("misplaced");
      }
    }
  }

  /** Starts shard 0 on {@code even} and shard 1 on {@code primary}, and promotes its standby. */
  private PostgresCluster startAndPromoteShardOne(
      TestDatabase even, PostgresServer primary, PostgresServer standby) throws Exception {
    prepareDatabase(directory, primary);
    even.execute(PostgresCluster.ITEM_SCHEMA);
    Path config =
        PostgresCluster.writeConfig(
            directory,
            List.of(even, new TestDatabase(primary, "shard0")),
            "postgres",
            PostgresCluster.ITEM_SETTINGS);
    listStandby(config, standby);
    var cluster = PostgresCluster.start(config, 2, 1);
    try {
      cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
      promoteAndUpdate(standby);
      cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
      return cluster;
    } catch (Exception | AssertionError e) {
      cluster.close();
      throw e;
    }
  }
}
