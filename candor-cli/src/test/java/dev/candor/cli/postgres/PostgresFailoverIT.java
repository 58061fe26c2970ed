package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A standby is promoted while the old primary keeps running. */
class PostgresFailoverIT {
  private static final String KEY = "/items/1";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void primaryThatLostItsSynchronousStandbyIsNotServed() throws Exception {
    try (var primary = new PostgresServer("synchronous_standby_names = standby");
        var standby = primary.createStandby();
        var cluster = PostgresCluster.start(prepareDatabase(primary), 1, 1)) {
      cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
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
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(primary);
      listStandby(config, standby);
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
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
      }
    }
  }

  @Test
  void primaryThatLostAnUnlistedStandbyIsRefusedEvenIfItIsWritten() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(primary);
      TestDatabase database = new TestDatabase(primary, "shard0");
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        assertThat(Candor.run("postgres", "check", "--config", config).stdout())
            .contains("lacks some of the standbys [standby]");
        standby.killServer();
        cluster.assertRefusedAfterLease(KEY);
        for (int count = 0; count < 5; count++) {
          database.execute("SELECT pg_sleep(0.1); UPDATE items SET value = 'old'");
          assertThat(cluster.readKey(KEY).statusCode()).isEqualTo(503);
        }
        standby.startServer();
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        promoteAndUpdate(standby);
        cluster.assertRefusedAfterLease(KEY);
        cluster.nodes().getControl().killNode("origin-0");
        cluster.nodes().getControl().startNode("origin-0");
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .ignoreExceptions()
            .until(
                () ->
                    cluster
                        .nodes()
                        .getAdmin(cluster.nodes().getOrigin(0), "/status")
                        .body()
                        .contains("may have been promoted"));
        cluster.assertRefusedAfterLease(KEY);
      }
      Files.writeString(
          config,
          Files.readString(config)
              .replace("  tables:", "  ignored_standbys: [standby]\n  tables:"));
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
      }
    }
  }

  @Test
  void snapshotThatWaitsOnTheOldPrimaryFollowsAPromotion() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(primary);
      listStandby(config, standby);
      TestDatabase database = new TestDatabase(primary, "shard0");
      try (var cluster = PostgresCluster.start(config, 1, 1);
          Connection blocker = database.openConnection()) {
        TestDatabase.execute(blocker, "BEGIN; SELECT pg_current_xact_id()");
        database.execute("DROP PUBLICATION candor_main_0");
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .until(
                () ->
                    database.queryText(
                            "SELECT pid FROM pg_stat_activity WHERE wait_event = 'transactionid'")
                        != null);
        promoteAndUpdate(standby);
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
      }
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
                PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (" + shard + ", 'old')");
      }
      Path config =
          PostgresCluster.writeConfig(
              directory, databases, "postgres", PostgresCluster.ITEM_SETTINGS);
      String target = "/_candor/snapshot?key=/items/0&key=" + KEY;
      try (var cluster = PostgresCluster.start(config, 2, 1)) {
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .until(() -> cluster.readKey(target).statusCode() == 200);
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

  @Test
  void promotionOfAStandbyOfAListedStandbyStopsTheFences() throws Exception {
    try (var primary = new PostgresServer();
        var listed = primary.createStandby();
        var cascaded = listed.createStandby()) {
      Path config = prepareDatabase(primary);
      listStandby(config, listed);
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        promoteAndUpdate(cascaded);
        cluster.assertRefusedAfterLease(KEY);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "The primary cannot tell two standbys with one name, address and slot apart",
      withExceptions = AssertionError.class)
  void newStandbyWithTheNameOfAPromotedOneDoesNotResumeTheFences() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby();
        var cluster = PostgresCluster.start(prepareDatabase(primary), 1, 1)) {
      cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
      promoteAndUpdate(standby);
      try (var _ = primary.createStandby()) {
        for (int count = 0; count < 30; count++) {
          cluster.assertRefusedAfterLease(KEY);
        }
      }
    }
  }

  @Test
  void newStandbyWithTheNameOfAPromotedOneAndAnotherSlotDoesNotResumeTheFences() throws Exception {
    try (var primary = new PostgresServer()) {
      Path config = prepareDatabase(primary);
      TestDatabase database = new TestDatabase(primary, "shard0");
      database.execute(
          "SELECT pg_create_physical_replication_slot(name) FROM unnest('{first,second}'::text[]) name");
      try (var standby = primary.createStandby("primary_slot_name = first");
          var cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        promoteAndUpdate(standby);
        try (var _ = primary.createStandby("primary_slot_name = second")) {
          awaitProblem(cluster, "with the slot first has stopped replicating");
          for (int count = 0; count < 5; count++) {
            cluster.assertRefusedAfterLease(KEY);
          }
        }
      }
    }
  }

  /** Like one that restores from an archive, this standby leaves no trace on the primary. */
  @Test
  @ExpectedToFail(
      value = "No listed host shows a standby that has not been connected to one",
      withExceptions = AssertionError.class)
  void promotionOfAStandbyOfAnUnlistedStandbyStopsTheFences() throws Exception {
    try (var primary = new PostgresServer()) {
      Path config = prepareDatabase(primary);
      try (var unlisted = primary.createStandby();
          var cascaded = unlisted.createStandby();
          var cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        promoteAndUpdate(cascaded);
        cluster.assertRefusedAfterLease(KEY);
      }
    }
  }

  @Test
  void listedStandbyThatAnswersNeedNotReplicate() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(primary);
      listStandby(config, standby);
      TestDatabase database = new TestDatabase(primary, "shard0");
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        disconnectStandby(standby);
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .until(
                () ->
                    database.queryText(
                            "SELECT pid FROM pg_stat_replication WHERE application_name = 'standby'")
                        == null);
        cluster.nodes().getControl().killNode("origin-0");
        database.execute("UPDATE items SET value = 'unreplicated'");
        cluster.nodes().getControl().startNode("origin-0");
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "unreplicated"));
        promoteAndUpdate(standby);
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
      }
    }
  }

  @Test
  void listedStandbyDoesNotVouchForItsUnlistedUpstreamOfTheSameName() throws Exception {
    try (var primary = new PostgresServer();
        var unlisted = primary.createStandby();
        var listed = unlisted.createStandby()) {
      Path config = prepareDatabase(primary);
      listStandby(config, listed);
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        disconnectStandby(listed);
        promoteAndUpdate(unlisted);
        cluster.assertRefusedAfterLease(KEY);
      }
    }
  }

  @Test
  void listedStandbyOnALaterTimelineStopsTheFences() throws Exception {
    try (var primary = new PostgresServer()) {
      Path config = prepareDatabase(primary);
      try (var unlisted = primary.createStandby();
          var listed = unlisted.createStandby()) {
        listStandby(config, listed);
        Files.writeString(
            config,
            Files.readString(config)
                .replace("  tables:", "  ignored_standbys: [standby]\n  tables:"));
        try (var cluster = PostgresCluster.start(config, 1, 1)) {
          cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
          promoteAndUpdate(unlisted);
          awaitProblem(cluster, "does not answer as a standby of this timeline");
          cluster.assertRefusedAfterLease(KEY);
        }
      }
    }
  }

  @Test
  void formerPrimaryIsNotFollowedWhileItsSuccessorIsInRecovery() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(primary);
      listStandby(config, standby);
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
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
  }

  @Test
  void promotedStandbyIsNotExpectedBecauseOfItsDeadUpstream() throws Exception {
    try (var primary = new PostgresServer()) {
      Path config = prepareDatabase(primary);
      try (var upstream = primary.createStandby();
          var cascaded = upstream.createStandby()) {
        listStandby(config, upstream);
        listStandby(config, cascaded);
        try (var cluster = PostgresCluster.start(config, 1, 1)) {
          cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
          upstream.killServer();
          primary.killServer();
          promoteAndUpdate(cascaded);
          await()
              .atMost(PostgresCluster.TIMEOUT)
              .until(
                  () ->
                      new TestDatabase(cascaded, "shard0")
                              .queryText(
                                  "SELECT pid FROM pg_stat_activity WHERE query ^@ '/* fence'")
                          != null);
          upstream.startServer();
          cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
        }
      }
    }
  }

  /** An origin that cannot log in sees the same as one that is cut off from the standby. */
  @Test
  void listedStandbyThatDoesNotAnswerStopsTheFences() throws Exception {
    try (var primary = new PostgresServer();
        var standby = primary.createStandby()) {
      Path config = prepareDatabase(primary);
      TestDatabase database = new TestDatabase(primary, "shard0");
      database.execute(
          "CREATE ROLE candor LOGIN REPLICATION; ALTER TABLE items OWNER TO candor; GRANT CREATE ON DATABASE shard0 TO candor");
      listStandby(config, standby);
      Files.writeString(config, Files.readString(config).replace("user=postgres", "user=candor"));
      String grant = "GRANT pg_read_all_stats TO candor;";
      await()
          .atMost(PostgresCluster.TIMEOUT)
          .until(() -> database.queryText("SELECT replay_lsn FROM pg_stat_replication") != null);
      String report = Candor.run("postgres", "check", "--config", config).stdout();
      database.execute(grant);
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        setAuthenticationMethod(standby, "reject");
        promoteAndUpdate(standby);
        cluster.assertRefusedAfterLease(KEY);
        primary.killServer();
        setAuthenticationMethod(standby, "trust");
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
        // The store remembers that the silent host is the former primary.
        cluster.nodes().getControl().killNode("origin-0");
        new TestDatabase(standby, "shard0").execute("UPDATE items SET value = 'restarted'");
        cluster.nodes().getControl().startNode("origin-0");
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "restarted"));
      }
      assertThat(report).contains("NOT READY", grant);
    }
  }

  /** Such a commit is visible at once, like one whose wait the client has cancelled. */
  @Test
  void commitThatSkipsItsSynchronousStandbyIsServedOnlyOnceReplicated() throws Exception {
    try (var primary =
            new PostgresServer(
                "synchronous_standby_names = standby", "client_min_messages = error");
        var standby = primary.createStandby();
        var cluster = PostgresCluster.start(prepareDatabase(primary), 1, 1);
        Connection writer = new TestDatabase(primary, "shard0").openConnection()) {
      cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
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

  private static void listStandby(Path config, PostgresServer standby) throws IOException {
    await("the standby's copy of the row")
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(SQLException.class)
        // The division fails while the table is empty.
        .untilAsserted(
            () -> new TestDatabase(standby, "shard0").execute("SELECT 1 / count(*) FROM items"));
    Files.writeString(
        config,
        Files.readString(config).replace("/shard0", ",127.0.0.1:" + standby.getPort() + "/shard0"));
  }

  private static void disconnectStandby(PostgresServer standby) throws SQLException {
    TestDatabase database = new TestDatabase(standby, "postgres");
    database.execute("ALTER SYSTEM SET primary_conninfo = ''");
    database.execute("SELECT pg_reload_conf()");
  }

  private static void awaitProblem(PostgresCluster cluster, String expectedText) {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.nodes().getAdmin(cluster.nodes().getOrigin(0), "/status").body())
                    .contains(expectedText));
  }

  private static void setAuthenticationMethod(PostgresServer server, String method)
      throws IOException, SQLException {
    Files.writeString(
        server.getDataDirectory().resolve("pg_hba.conf"),
        "host all candor 127.0.0.1/32 " + method + "\nhost all all 127.0.0.1/32 trust\n");
    server.killServer();
    server.startServer();
  }

  private Path prepareDatabase(PostgresServer primary) throws SQLException, IOException {
    TestDatabase database = primary.createDatabase("shard0");
    database.execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1, 'old')");
    return PostgresCluster.writeConfig(
        directory, List.of(database), "postgres", PostgresCluster.ITEM_SETTINGS);
  }

  private static void promoteAndUpdate(PostgresServer standby) throws SQLException {
    TestDatabase promoted = new TestDatabase(standby, "shard0");
    promoted.execute("SELECT pg_promote()");
    promoted.execute("UPDATE items SET value = 'new'");
  }
}
