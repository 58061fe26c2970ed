package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import dev.candor.checker.Promise;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults and encodings that must not leave a misplaced row at 404. */
class PostgresMisplacedRowsIT {
  /** Below the 5 s after which a connection attempt fails. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(4);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void silentDatabaseOfAThirdShardDelaysNoReport() throws Exception {
    try (var server = new PostgresServer();
        var silent = new PostgresServer()) {
      TestDatabase first = server.createDatabase("first");
      try (var cluster =
          startItemCluster(
              first, silent.createDatabase("second"), server.createDatabase("third"))) {
        silent.sendSignal("STOP");
        first.execute("INSERT INTO items VALUES (1), (2)");
        awaitMisplacement(cluster, "/items/2", REPORT_TIMEOUT);
        first.execute("INSERT INTO items VALUES (5)");
        awaitMisplacement(cluster, "/items/5", REPORT_TIMEOUT);
      }
    }
  }

  @Test
  void failedReportIsRepeatedWhenItsShardReturns() throws Exception {
    try (var server = new PostgresServer();
        var stopped = new PostgresServer()) {
      TestDatabase even = server.createDatabase("even");
      try (var cluster = startItemCluster(even, stopped.createDatabase("odd"))) {
        stopped.killServer();
        even.execute("INSERT INTO items VALUES (1)");
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .until(() -> cluster.nodes().readLog("origin-0").contains("Cannot compare"));
        cluster.assertRefusedAfterLease("/items/3");
        stopped.startServer();
        cluster.awaitBody("/items/3", null);
        awaitMisplacement(cluster, "/items/1", REPORT_TIMEOUT);
      }
    }
  }

  @Test
  void emptyTableOfSeveralShardsFailsTheCheckWithoutAPlacementRule() throws Exception {
    try (var server = new PostgresServer()) {
      List<TestDatabase> databases =
          List.of(server.createDatabase("even"), server.createDatabase("odd"));
      for (TestDatabase database : databases) {
        database.execute(PostgresCluster.ITEM_SCHEMA);
      }

      StandbyFixtures.assertCheckFails(
          PostgresCluster.writeConfig(
              directory, databases, "postgres", "  tables: [{table: items, key: '/items/{id}'}]"),
          "no_placement");
    }
  }

  /** Shard 2 monitors shard 0, and while that is down also shard 1. */
  @Test
  void misplacedRowOfAStoppedOriginIsNotReportedAsAbsent() throws Exception {
    try (var server = new PostgresServer()) {
      TestDatabase first = server.createDatabase("first");
      TestDatabase second = server.createDatabase("second");
      try (var cluster = startItemCluster(first, second, server.createDatabase("third"))) {
        cluster.nodes().getControl().killNode("origin-0");
        first.execute("INSERT INTO items VALUES (1), (2)");
        awaitMisplacement(cluster, "/items/1", REPORT_TIMEOUT);
        awaitMisplacement(cluster, "/items/2", REPORT_TIMEOUT);

        cluster.nodes().getControl().pauseNode("origin-1");
        second.execute("INSERT INTO items VALUES (5)");
        awaitMisplacement(cluster, "/items/5", REPORT_TIMEOUT);
        cluster.nodes().getControl().resumeNode("origin-1");

        first.execute("DELETE FROM items");
        cluster.awaitBody("/items/2", null);
      }
    }
  }

  @Test
  @ExpectedToFail("the key's shard cannot tell this from a database without the row")
  void misplacedRowOfAStoppedOriginAndDatabaseIsNotReportedAsAbsent() throws Exception {
    try (var server = new PostgresServer();
        var stopped = new PostgresServer()) {
      TestDatabase even = stopped.createDatabase("even");
      try (var cluster = startItemCluster(even, server.createDatabase("odd"))) {
        cluster.nodes().getControl().pauseNode("origin-1");
        cluster.nodes().getControl().killNode("origin-0");
        even.execute("INSERT INTO items VALUES (1)");
        stopped.killServer();
        cluster.nodes().getControl().resumeNode("origin-1");
        Thread.sleep(Duration.ofNanos(Promise.FRESHNESS_NANOS));

        cluster.awaitBody("/items/3", null);
        assertThat(
                await()
                    .atMost(PostgresCluster.TIMEOUT)
                    .until(
                        () -> cluster.readKey("/items/1"),
                        response ->
                            response.statusCode() != 503 || response.body().contains("misplaced"))
                    .statusCode())
            .isNotEqualTo(404);
      }
    }
  }

  /** A literal of U+2252 matches only one of its two codes. */
  @Test
  void markersOfEitherEucCodeSurviveTheirVerification() throws Exception {
    try (var server = new PostgresServer()) {
      List<TestDatabase> databases =
          List.of(new TestDatabase(server, "even"), new TestDatabase(server, "odd"));
      for (TestDatabase database : databases) {
        new TestDatabase(server, "postgres")
            .execute("CREATE DATABASE " + database.name() + " ENCODING EUC_JP TEMPLATE template0");
        database.execute("CREATE TABLE items (id int, name text, PRIMARY KEY (id, name))");
      }
      String settings = PostgresCluster.ITEM_SETTINGS.replace("{id}", "{id}/{name}");
      try (var cluster =
          PostgresCluster.start(
              PostgresCluster.writeConfig(directory, databases, "postgres", settings), 2, 1)) {
        databases
            .getFirst()
            .execute("INSERT INTO items VALUES (1, E'\\xa2\\xe2'), (3, E'\\xad\\xf0')");
        awaitMisplacement(cluster, "/items/3/%E2%89%92", PostgresCluster.TIMEOUT);
        // Only a verification removes the marker of a row that never existed.
        databases
            .getLast()
            .execute(
                "SELECT pg_logical_emit_message(true, 'candor.rows.main', E'0\\n+/items/5/x'); INSERT INTO items VALUES (7, 'x')");
        cluster.awaitBody("/items/7/x", "{\"id\":7,\"name\":\"x\"}");
        cluster.awaitBody("/items/5/x", null);
        assertThat(cluster.readKey("/items/1/%E2%89%92").body()).contains("misplaced");
        assertThat(cluster.readKey("/items/3/%E2%89%92").body()).contains("misplaced");
      }
    }
  }

  /** A snapshot writes no fences, so its origin looks stopped to the other shard. */
  @Test
  void otherShardDoesNotEndASnapshotThatBlocksDdl() throws Exception {
    try (var server = new PostgresServer()) {
      TestDatabase even = server.createDatabase("even");
      try (var cluster = startItemCluster(even, server.createDatabase("odd"))) {
        delayReads(even, "repeatable read", 3);
        cluster.nodes().getControl().pauseNode("origin-0");
        even.execute(
            """
            SELECT pg_terminate_backend(active_pid, 30000) FROM pg_replication_slots WHERE database = 'even';
            SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = 'even'
            """);
        cluster.nodes().getControl().resumeNode("origin-0");
        lockDuringDelayedRead(even);

        cluster.awaitFence();
        assertThat(cluster.getCounter("snapshots")).isEqualTo(2);
      }
    }
  }

  @Test
  void scanForAStoppedOriginEndsWhenItBlocksDdl() throws Exception {
    try (var server = new PostgresServer()) {
      TestDatabase even = server.createDatabase("even");
      try (var cluster = startItemCluster(even, server.createDatabase("odd"))) {
        cluster.nodes().getControl().killNode("origin-0");
        delayReads(even, "read committed", 600);

        assertThatCode(() -> lockDuringDelayedRead(even)).doesNotThrowAnyException();
      }
    }
  }

  /** The delay stands for the scan of a large table. */
  @Test
  @ExpectedToFail(
      value = "the row is reported only by a scan that begins after its commit",
      withExceptions = AssertionError.class)
  void misplacedRowOfAStoppedOriginIsReportedDuringASlowScan() throws Exception {
    try (var server = new PostgresServer()) {
      TestDatabase even = server.createDatabase("even");
      try (var cluster = startItemCluster(even, server.createDatabase("odd"))) {
        cluster.nodes().getControl().killNode("origin-0");
        delayReads(even, "read committed", 600);
        even.execute("INSERT INTO items VALUES (1)");
        Thread.sleep(Duration.ofNanos(Promise.FRESHNESS_NANOS));

        assertThat(cluster.readKey("/items/1").body()).contains("misplaced");
      }
    }
  }

  /**
   * Makes the planner sleep in Candor's reads of {@code items} with {@code isolationLevel}. The
   * sleep survives a cancellation, so only a termination releases the table earlier.
   */
  private static void delayReads(TestDatabase database, String isolationLevel, int seconds)
      throws SQLException {
    database.execute(
        """
        CREATE FUNCTION delay_read() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
        DECLARE deadline timestamptz = clock_timestamp() + interval '%ds';
        BEGIN
          WHILE current_setting('application_name') ~ ' (copy|scan)$'
              AND current_setting('transaction_isolation') = '%s' AND clock_timestamp() < deadline LOOP
            BEGIN PERFORM pg_sleep_until(deadline); EXCEPTION WHEN query_canceled THEN END;
          END LOOP;
          RETURN 0;
        END$$;
        CREATE INDEX ON items (id) WHERE id > delay_read()
        """
            .formatted(seconds, isolationLevel));
  }

  private static void lockDuringDelayedRead(TestDatabase database) throws SQLException {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .until(
            () ->
                database.queryText("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
                    != null);
    database.execute("SET lock_timeout = '60s'; LOCK items");
  }

  private PostgresCluster startItemCluster(TestDatabase... databases) throws Exception {
    for (TestDatabase database : databases) {
      database.execute(PostgresCluster.ITEM_SCHEMA);
    }
    return PostgresCluster.start(
        PostgresCluster.writeConfig(
            directory, List.of(databases), "postgres", PostgresCluster.ITEM_SETTINGS),
        databases.length,
        1);
  }

  private static void awaitMisplacement(PostgresCluster cluster, String key, Duration timeout) {
    await()
        .atMost(timeout)
        .untilAsserted(() -> assertThat(cluster.readKey(key).body()).contains("misplaced"));
  }
}
