package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.checker.Promise;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL that leaves little trace in the catalog, for example because it was reverted or replayed. */
class PostgresHiddenDdlIT {
  private static PostgresServer server;
  private static TestDatabase database;
  private static PostgresCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    server = new PostgresServer();
    database = server.createDatabase("shard0");
    database.execute(
        """
        CREATE TABLE notes (id int PRIMARY KEY, value text, unlisted text);
        CREATE TABLE drafts (LIKE notes);
        CREATE VIEW masked AS SELECT id, unlisted AS value FROM notes;
        CREATE FUNCTION find_draft_id() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT min(id) FROM public.drafts';
        CREATE TABLE indexed (id int PRIMARY KEY, value text);
        INSERT INTO indexed VALUES (1, 'first');
        CREATE INDEX ON indexed (value) WHERE id = find_draft_id();
        CREATE TABLE trades (id int PRIMARY KEY, value text) PARTITION BY LIST (id);
        CREATE TABLE trades_1 PARTITION OF trades FOR VALUES IN (1);
        CREATE FUNCTION find_trade_id() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT min(id) FROM public.trades';
        CREATE TABLE filtered (id int PRIMARY KEY, value text);
        INSERT INTO filtered VALUES (1, 'first');
        CREATE INDEX ON filtered (value) WHERE id = find_trade_id();
        CREATE SCHEMA live;
        CREATE SCHEMA next;
        CREATE TABLE live.prices (id int PRIMARY KEY, value text, removed text);
        INSERT INTO live.prices VALUES (1, 'table');
        CREATE VIEW next.prices AS SELECT id, 'view' || pg_advisory_xact_lock_shared(1)::text AS value FROM live.prices;
        CREATE TABLE accounts (id int PRIMARY KEY, value text, removed text) PARTITION BY LIST (id);
        CREATE SCHEMA europe;
        CREATE TABLE europe.accounts PARTITION OF accounts DEFAULT;
        INSERT INTO accounts VALUES (1, 'first');
        CREATE TABLE archive (LIKE trades INCLUDING ALL) PARTITION BY LIST (id);
        CREATE TABLE archive_6 PARTITION OF archive FOR VALUES IN (6);
        CREATE TABLE archive_7 PARTITION OF archive FOR VALUES IN (7, 8) PARTITION BY LIST (id);
        CREATE TABLE archive_7_all PARTITION OF archive_7 DEFAULT;
        CREATE TABLE spare (LIKE trades INCLUDING ALL);
        CREATE TABLE ranks (id int, value text);
        CREATE UNIQUE INDEX ranks_key ON ranks (id);
        CREATE TABLE scores (id int, value text) PARTITION BY RANGE (id);
        CREATE TABLE scores_1 PARTITION OF scores DEFAULT;
        CREATE UNIQUE INDEX scores_1_key ON scores_1 (id);
        CREATE UNIQUE INDEX ON scores (id);
        ALTER TABLE ranks REPLICA IDENTITY FULL;
        ALTER TABLE scores_1 REPLICA IDENTITY FULL;
        INSERT INTO notes VALUES (1, 'public', 'secret');
        INSERT INTO drafts VALUES (1, 'secret');
        INSERT INTO trades VALUES (1, 'first')
        """);
    database.installTrigger();
    String settings =
        """
          tables:
            - {table: public.notes, key: '/notes/{id}', columns: [id, value]}
            - {table: public.trades, key: '/trades/{id}'}
            - {table: public.indexed, key: '/indexed/{id}'}
            - {table: public.filtered, key: '/filtered/{id}'}
            - {table: live.prices, key: '/prices/{id}'}
            - {table: public.accounts, key: '/accounts/{id}'}
            - {table: public.archive, key: '/archive/{id}'}
            - {table: public.spare, key: '/spare/{id}'}
            - {table: public.ranks, key: '/ranks/{id}'}
            - {table: public.scores, key: '/scores/{id}'}
        """;
    cluster =
        PostgresCluster.start(
            PostgresCluster.writeConfig(directory, List.of(database), "postgres", settings), 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE notes RENAME value TO swapped; ALTER TABLE notes RENAME unlisted TO value; ALTER TABLE notes RENAME swapped TO unlisted;",
        "ALTER TABLE notes RENAME TO swapped; ALTER TABLE drafts RENAME TO notes; ALTER TABLE swapped RENAME TO drafts;",
        "ALTER TABLE notes RENAME TO swapped; ALTER TABLE masked RENAME TO notes; ALTER TABLE swapped RENAME TO masked;"
      })
  void namesThatAreSwappedOnlyDuringASnapshotLeakNothing(String swap) throws Exception {
    String expectedBody = PostgresCluster.formatItem(1, "public");
    cluster.awaitBody("/notes/1", expectedBody);
    try (Connection holder = database.openConnection()) {
      TestDatabase.execute(holder, "BEGIN; SELECT pg_current_xact_id()");
      try (var _ = pauseOrigin()) {
        database.execute(
            "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots; SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
      }
      awaitSession("backend_type = 'walsender' AND wait_event = 'transactionid'");
      try (var _ = pauseOrigin()) {
        TestDatabase.execute(holder, "COMMIT");
        awaitSession("backend_type = 'walsender' AND wait_event = 'ClientRead'");
        database.execute(swap);
        TestDatabase.execute(holder, "BEGIN; LOCK trades");
      }
      awaitSession("wait_event = 'relation'");
      TestDatabase.execute(holder, swap + "COMMIT");
    }
    // The edge's lease from before the snapshot has ended by then.
    Thread.sleep(Duration.ofNanos(Promise.FRESHNESS_NANOS));
    assertThat(awaitAnswer("/notes/1")).isEqualTo(expectedBody);
  }

  /** No lock on a table delays the renaming of its schema. The view waits for the holder. */
  @Test
  void schemasThatAreSwappedOnlyDuringACopyLeakNothing() throws Exception {
    String swap =
        "ALTER SCHEMA live RENAME TO swapped; ALTER SCHEMA next RENAME TO live; ALTER SCHEMA swapped RENAME TO next";
    cluster.awaitBody("/prices/1", "{\"id\":1,\"value\":\"table\",\"removed\":null}");
    try (Connection writer = database.openConnection();
        Connection holder = database.openConnection()) {
      try (var _ = pauseOrigin()) {
        database.execute("ALTER TABLE live.prices DROP removed");
        TestDatabase.execute(writer, "BEGIN; INSERT INTO live.prices VALUES (2)");
      }
      cluster.awaitCopyThatWaitsForWriters("live.prices");
      TestDatabase.execute(holder, "SELECT pg_advisory_lock(1)");
      database.execute(swap);
      TestDatabase.execute(writer, "COMMIT");
      awaitSession("wait_event = 'advisory'");
      database.execute(swap);
    }
    assertThat(awaitAnswer("/prices/1")).isEqualTo(PostgresCluster.formatItem(1, "table"));
  }

  /** The rest of that transaction must not be served beside a 404 for the partition's row. */
  @ParameterizedTest
  @CsvSource({
    "3, DROP TABLE trades_3",
    "4, ALTER TABLE trades DETACH PARTITION trades_4",
    "5, ALTER TABLE trades DETACH PARTITION trades_5; ALTER TABLE archive ATTACH PARTITION trades_5 FOR VALUES IN (5)"
  })
  void partitionThatIsWrittenAndRemovedUnobservedWithholdsItsTable(int id, String removal)
      throws Exception {
    assertTradesAreWithheld(
        id,
        "CREATE TABLE trades_%1$d PARTITION OF trades FOR VALUES IN (%1$d)".formatted(id),
        removal);
  }

  /** In the last case the session begins after the move. */
  @ParameterizedTest
  @CsvSource({"6, archive_6, false", "7, archive_7, false", "6, archive_6, true"})
  void publishedPartitionThatReturnsUnobservedWithholdsItsTransientParent(
      int id, String partition, boolean endsSession) throws Exception {
    String move =
        "ALTER TABLE %%s DETACH PARTITION %1$s; ALTER TABLE %%s ATTACH PARTITION %1$s FOR VALUES IN (%2$d)"
            .formatted(partition, id);
    database.execute("DELETE FROM archive; DELETE FROM indexed WHERE id = " + id);
    cluster.assertFresh("/indexed/" + id, null);
    assertTradesAreWithheld(
        id,
        move.formatted("archive", "trades"),
        move.formatted("trades", "archive")
            + (endsSession
                ? "; SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots"
                : ""));
  }

  @Test
  void mappedTableThatIsAPartitionUnobservedWithholdsItsTransientParent() throws Exception {
    assertTradesAreWithheld(
        9,
        "ALTER TABLE trades ATTACH PARTITION spare FOR VALUES IN (9)",
        "ALTER TABLE trades DETACH PARTITION spare");
    cluster.assertFresh("/spare/9", "{\"id\":9,\"value\":null}");
  }

  @Test
  void partitionThatIsAttachedTwiceUnobservedWithholdsItsTableTwice() throws Exception {
    database.execute("CREATE TABLE trades_10 (LIKE trades INCLUDING ALL)");
    for (int id = 10; id <= 11; id++) {
      assertTradesAreWithheld(
          id,
          "ALTER TABLE trades ATTACH PARTITION trades_10 FOR VALUES IN (10, 11)",
          "ALTER TABLE trades DETACH PARTITION trades_10");
    }
  }

  /**
   * The fence that would end the copy is between the partition's row and its removal. The planner
   * evaluates the statistics' expression once it has listed the partitions.
   */
  @Test
  void partitionThatIsWrittenDuringACopyAndRemovedUnobservedRestartsIt() throws Exception {
    awaitTables();
    database.execute(
        """
        CREATE FUNCTION block_copy() RETURNS int IMMUTABLE LANGUAGE sql
          AS $$ SELECT count(pg_advisory_xact_lock_shared(2)) WHERE current_query() ^@ 'COPY' $$;
        CREATE STATISTICS blocking ON (id + block_copy()) FROM trades_1;
        CREATE TABLE trades_12 (LIKE trades INCLUDING ALL)
        """);
    String senderPid = database.queryText("SELECT active_pid FROM pg_replication_slots");
    int logOffset;
    try (Connection holder = database.openConnection()) {
      TestDatabase.execute(holder, "SELECT pg_advisory_lock(2)");
      database.execute("VACUUM FULL trades_1");
      awaitSession("wait_event = 'advisory'");
      logOffset = cluster.nodes().readLog("origin-0").length();
      try (var _ = pauseProcess(senderPid)) {
        database.execute(
            "ALTER TABLE trades ATTACH PARTITION trades_12 FOR VALUES IN (12); INSERT INTO trades VALUES (12)");
        TestDatabase.execute(holder, "SELECT pg_advisory_unlock(2)");
        Thread.sleep(Duration.ofMillis(500)); // The copy ends, and fences follow.
        database.execute(
            "ALTER TABLE trades DETACH PARTITION trades_12; DROP STATISTICS blocking; INSERT INTO indexed VALUES (12, 'last')");
      }
    }
    assertTradesWereWithheld(12, logOffset);
  }

  @Test
  void changesOfTablesWithTheSameColumnsCauseNoCopy() throws Exception {
    awaitTables();
    long copyCount = cluster.countCopies();
    try (var _ = pauseOrigin()) {
      database.execute(
          "CREATE TABLE archive_13 PARTITION OF archive FOR VALUES IN (13); INSERT INTO archive VALUES (13, 'new')");
      database.execute("TRUNCATE spare; INSERT INTO spare VALUES (13, 'new'); DELETE FROM spare");
      database.execute("INSERT INTO indexed VALUES (13, 'last')");
    }
    cluster.assertFresh("/indexed/13", PostgresCluster.formatItem(13, "last"));
    assertThat(cluster.countCopies()).isEqualTo(copyCount);
  }

  @Test
  void loadedPartitionThatIsAttachedAndDroppedUnobservedWithholdsItsTable() throws Exception {
    database.execute(
        "CREATE TABLE trades_14 (LIKE trades INCLUDING ALL); INSERT INTO trades_14 VALUES (14)");
    int logOffset = awaitTables();
    try (var _ = pauseOrigin()) {
      database.execute(
          "ALTER TABLE trades ATTACH PARTITION trades_14 FOR VALUES IN (14); INSERT INTO indexed VALUES (-14)");
      database.execute("DROP TABLE trades_14; INSERT INTO indexed VALUES (14, 'last')");
    }
    assertTradesWereWithheld(14, logOffset);
  }

  /** The schema's catalog row keeps the ID of the transaction that was rolled back. */
  @Test
  void tableWithTheNameOfItsPartitionIsCopiedAfterARolledBackGrant() throws Exception {
    database.execute("BEGIN; GRANT USAGE ON SCHEMA public TO pg_monitor; ROLLBACK");
    database.execute("ALTER TABLE accounts DROP IF EXISTS removed");
    database.execute("VACUUM FULL europe.accounts");
    awaitTables();
    cluster.assertFresh("/accounts/1", PostgresCluster.formatItem(1, "first"));
  }

  /** The {@code xmax} of the schema's catalog row is a multixact ID, or that of a mere locker. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void tableWithTheNameOfItsPartitionIsCopiedAfterALockOfItsSchemasRow(int lockerCount)
      throws Exception {
    String lock = "SELECT FROM pg_namespace WHERE nspname = 'public' FOR SHARE";
    try (Connection holder = database.openConnection()) {
      TestDatabase.execute(holder, "BEGIN; " + lock);
      if (lockerCount > 1) {
        database.execute(lock);
      }
      TestDatabase.execute(holder, "COMMIT");
    }
    database.execute("ALTER TABLE accounts DROP IF EXISTS removed");
    database.execute("VACUUM FULL europe.accounts");
    awaitTables();
    cluster.assertFresh("/accounts/1", PostgresCluster.formatItem(1, "first"));
  }

  /** A replayed row has the command ID 0, like the rows of a transaction's first statement. */
  @Test
  void partitionThatWasLoadedAndAttachedBeforeACrashIsCopied() throws Exception {
    cluster.awaitBody("/trades/1", PostgresCluster.formatItem(1, "first"));
    try (var _ = pauseOrigin()) {
      database.execute(
          """
          CREATE TABLE trades_2 (LIKE trades INCLUDING ALL);
          INSERT INTO trades_2 VALUES (2, 'loaded');
          ALTER TABLE trades ATTACH PARTITION trades_2 FOR VALUES IN (2)
          """);
      server.killServer();
      server.startServer();
    }
    cluster.assertFresh("/trades/2", PostgresCluster.formatItem(2, "loaded"));
  }

  @ParameterizedTest
  @CsvSource({"ranks, ranks", "scores, scores_1"})
  void uniqueIndexThatBecomesDeferrableStopsItsTable(String table, String leaf) throws Exception {
    database.execute("INSERT INTO " + table + " VALUES (1, 'first'), (2, 'second')");
    cluster.awaitBody("/" + table + "/2", PostgresCluster.formatItem(2, "second"));
    database.execute(
        "ALTER TABLE %1$s ADD UNIQUE USING INDEX %1$s_key DEFERRABLE; UPDATE %1$s SET id = id + 1"
            .formatted(leaf));
    assertThat(
            await()
                .atMost(PostgresCluster.TIMEOUT)
                .until(
                    () -> cluster.readKey("/" + table + "/2").body(),
                    body -> body.contains("key_absent") || body.contains("cannot be served")))
        .contains("no immediate unique constraint");
  }

  /** The planner evaluates the index's predicate, and so locks a table that the copy omits. */
  @ParameterizedTest
  @ValueSource(strings = {"/indexed/1", "/filtered/1"})
  void tableWhoseIndexReadsAnotherTableIsServed(String key) {
    cluster.assertFresh(key, PostgresCluster.formatItem(1, "first"));
  }

  /** Returns the body of the first answer that is no refusal. */
  private static String awaitAnswer(String key) {
    return await()
        .atMost(PostgresCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> cluster.readKey(key), response -> response.statusCode() != 503)
        .body();
  }

  /** Writes row {@code id} of {@code trades} to a partition that the origin never sees there. */
  private static void assertTradesAreWithheld(int id, String addition, String removal)
      throws Exception {
    int logOffset = awaitTables();
    try (var _ = pauseOrigin()) {
      database.execute(addition + "; INSERT INTO trades VALUES (" + id + ")");
      database.execute(removal + "; INSERT INTO indexed VALUES (" + id + ", 'last')");
    }
    assertTradesWereWithheld(id, logOffset);
  }

  private static void assertTradesWereWithheld(int id, int logOffset) throws Exception {
    cluster.assertFresh("/indexed/" + id, PostgresCluster.formatItem(id, "last"));
    cluster.assertFresh("/trades/" + id, null);
    assertThat(cluster.nodes().readLog("origin-0").substring(logOffset))
        .contains("table public.trades needs a copy");
  }

  /** Waits until earlier changes and their copies are stored, and returns the log's length. */
  private static int awaitTables() throws Exception {
    String value = UUID.randomUUID().toString();
    database.execute(
        "INSERT INTO indexed VALUES (0) ON CONFLICT DO NOTHING; UPDATE indexed SET value = '%s' WHERE id = 0"
            .formatted(value));
    cluster.awaitBody("/indexed/0", PostgresCluster.formatItem(0, value));
    List.of("/trades/0", "/archive/0", "/accounts/0", "/spare/0")
        .forEach(key -> cluster.awaitBody(key, null));
    return cluster.nodes().readLog("origin-0").length();
  }

  private static AutoCloseable pauseProcess(String pid) throws Exception {
    assertThat(new ProcessBuilder("kill", "-STOP", pid).start().waitFor()).isZero();
    return () -> new ProcessBuilder("kill", "-CONT", pid).start().waitFor();
  }

  private static AutoCloseable pauseOrigin() {
    cluster.nodes().getControl().pauseNode("origin-0");
    return () -> cluster.nodes().getControl().resumeNode("origin-0");
  }

  private static void awaitSession(String condition) {
    await("a session with " + condition)
        .atMost(PostgresCluster.TIMEOUT)
        .until(
            () ->
                database.queryText("SELECT pid FROM pg_stat_activity WHERE " + condition) != null);
  }
}
