package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.candor.client.CandorClient;
import dev.candor.client.Session;
import dev.candor.server.transport.LinkRule;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Row changes, DDL and dependencies, from SQL to an edge. Most tables exist only on shard 0. */
class PostgresRowsIT {
  /** 64,000 characters that do not compress below the TOAST threshold. */
  private static final String LARGE_TEXT =
      "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 2000) n)";

  private static final String SCHEMA =
      PostgresCluster.ITEM_SCHEMA
          + """
      CREATE TABLE prices (symbol text PRIMARY KEY, price numeric);
      CREATE TABLE books (id text PRIMARY KEY, meta json, orders text, revision int);
      CREATE TABLE regional (id int PRIMARY KEY);
      CREATE SCHEMA "Odd; schema";
      CREATE TABLE "Odd; schema"."a""b?" ("Name" text UNIQUE, "x"", y" int, secret text);
      ALTER TABLE "Odd; schema"."a""b?" REPLICA IDENTITY FULL;
      CREATE TYPE side AS ENUM ('buy', 'sell');
      CREATE DOMAIN quantity AS numeric;
      CREATE DOMAIN words AS text[];
      CREATE TABLE typed (id int PRIMARY KEY, a bool, b float8[], c quantity, d text[], e jsonb,
        f timestamptz, g timestamp[], h date, i bytea, j side, k interval, l quantity[], m text,
        n box[], o words[], p int2vector[], q oidvector);
      CREATE TABLE altered (id int PRIMARY KEY, amount int, side side);
      CREATE TABLE copied_last (id int PRIMARY KEY);
      """;

  private static final String TYPED_ROW =
      """
      INSERT INTO typed VALUES (%d, true, '{{1e300,NaN},{-Infinity,0.1}}', 12345678901234567890.120,
        ARRAY['a,b', 'NULL', NULL, '', 'q"\\{}', 'é'], '{"k": [1, "\\n"]}', '2026-01-02 03:04:05.6+02',
        '[0:1]={"0044-03-15 12:00 BC",infinity}', '2026-01-02', '\\x00ff', 'buy', '1 day 2 seconds', '{}',
        E'tab\\t line\\n\\r \\\\N "quote" \\x01\\x0b\\b\\f 漢😀',
        '{(1,1),(0,0);(2,2),(1,1)}', ARRAY['{a,"b c"}'::words, NULL::words], '{1 2,""}', '1 2')
      """;

  private static final String SETTINGS =
      """
        transaction_buffer: 2MiB
        tables:
          - table: public.prices
            key: /prices/{symbol}
          - {table: items, key: "/items/{id}"}
          - {table: regional, key: "/regional/{id}", shards: [0]}
          - {table: books, key: "/local/books/{id}"}
          - {table: '"Odd; schema"."a""b?"', key: "/local/odd/{Name}", columns: [Name, 'x", y']}
          - {table: typed, key: "/local/typed/{id}"}
          - {table: altered, key: "/local/altered/{id}"}
          - {table: copied_last, key: "/local/copied_last/{id}"}
      routes:
        - {path: "/items/{id}", access: public, placement: {modulo: id}}
        - {path: "/regional/{id}", access: public, placement: {modulo: id}}
        - {path: "/local/**", access: public, placement: {shard: 0}}
      """;

  private static PostgresServer server;
  private static TestDatabase database;
  private static TestDatabase otherDatabase;
  private static PostgresCluster cluster;
  private static CandorClient client;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    server = new PostgresServer();
    database = server.createDatabase("shard0");
    otherDatabase = server.createDatabase("shard1");
    database.execute(
        SCHEMA + TYPED_ROW.formatted(1) + "; INSERT INTO altered VALUES (1, 5, 'sell')");
    otherDatabase.execute(SCHEMA.substring(0, SCHEMA.indexOf("CREATE TABLE books")));
    cluster =
        PostgresCluster.start(
            PostgresCluster.writeConfig(
                directory, List.of(database, otherDatabase), "postgres", SETTINGS),
            2,
            1);
    client = cluster.buildClient().timeout(PostgresCluster.TIMEOUT).build();
  }

  @AfterEach
  void awaitAllTables() throws SQLException {
    openSessionAfterCommits();
    cluster.awaitAllTables();
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
    server.close();
  }

  @Test
  void snapshotAndStreamEncodeRowsLikeRowToJson() throws Exception {
    database.execute(TYPED_ROW.formatted(2) + "; INSERT INTO typed (id) VALUES (3)");
    for (String id : List.of("1", "2", "3")) {
      assertRow("typed", id);
    }
    assertThat(cluster.readKey("/local/typed/1").headers().firstValue("Content-Type"))
        .hasValue("application/json");
    assertThat(cluster.nodes().readLog("origin-0")).contains("copied public.typed: 1 rows");
  }

  @Test
  void unchangedToastValuesSurviveUpdatesAndKeyChanges() throws Exception {
    database.execute(
        "INSERT INTO books VALUES ('a', ' {\"x,\\\"\": [1, {}]} ', "
            + LARGE_TEXT
            + ", 1); UPDATE books SET revision = 2 WHERE id = 'a'");
    assertRow("books", "a");
    try (Connection connection = database.openConnection()) {
      TestDatabase.execute(
          connection, "UPDATE books SET orders = orders || 'pending' WHERE id = 'a'");
      TestDatabase.execute(connection, "UPDATE books SET revision = 3 WHERE id = 'a'");
    }
    assertRow("books", "a");
    database.execute("UPDATE books SET id = 'b' WHERE id = 'a'");
    cluster.assertFresh("/local/books/a", null);
    assertRow("books", "b");
    database.execute("DELETE FROM books WHERE id = 'b'");
    cluster.assertFresh("/local/books/b", null);
  }

  @Test
  void oversizedRowIsRefusedUntilItShrinks() throws Exception {
    database.execute("INSERT INTO books VALUES ('big', NULL, 'small', 1)");
    assertRow("books", "big");
    for (String assignment : List.of("orders = repeat(" + LARGE_TEXT + ", 20)", "revision = 2")) {
      database.execute("UPDATE books SET " + assignment + " WHERE id = 'big'");
      assertThat(openSessionAfterCommits().get("/local/typed/1").body()).isNotNull();
      for (String target :
          List.of(
              "/local/books/big",
              "/local/books/big",
              "/_candor/snapshot?key=/local/books/big&key=/items/0")) {
        assertThat(cluster.readKey(target).body()).contains("503", "row_withheld");
      }
      assertThat(cluster.nodes().get(cluster.nodes().getOrigin(0), "/local/books/big").statusCode())
          .isEqualTo(503);
    }
    database.execute("UPDATE books SET orders = 'small again' WHERE id = 'big'");
    assertRow("books", "big");
  }

  @Test
  void identifiersAndKeyValuesStayText() throws Exception {
    long errorCount = cluster.getCounter("data_errors", "invalid_key");
    database.execute(
        "INSERT INTO \"Odd; schema\".\"a\"\"b?\" SELECT unnest(ARRAY[NULL, '', '..', repeat('k', 2000), '../a b/%41?#é']), 1, 'hidden'");
    cluster.assertFresh(
        "/local/odd/..%2Fa%20b%2F%2541%3F%23%C3%A9", "{\"Name\":\"../a b/%41?#é\",\"x\\\", y\":1}");
    assertThat(cluster.getCounter("data_errors", "invalid_key")).isEqualTo(errorCount + 4);
  }

  @Test
  void rowInTheWrongDatabaseIsRefusedUnlessItsShardHasItToo() throws Exception {
    String foreignKey = cluster.nodes().findKey("/prices/X", 1);
    String ownKey = cluster.nodes().findKey("/prices/X", 0);
    database.execute(
        "INSERT INTO prices VALUES ('%s', 1), ('%s', 2.50)"
            .formatted(foreignKey.substring(8), ownKey.substring(8)));
    cluster.assertFresh(ownKey, "{\"symbol\":\"" + ownKey.substring(8) + "\",\"price\":2.50}");
    String status = cluster.nodes().getAdmin(cluster.nodes().getOrigin(0), "/status").body();
    for (String output : List.of(status, cluster.nodes().readLog("origin-0"))) {
      assertThat(output)
          .contains("wrong_shard", foreignKey + " belongs to shard 1")
          .doesNotContain(TestDatabase.PASSWORD);
    }
    awaitMisplaced(foreignKey);
    otherDatabase.execute("ALTER TABLE prices ALTER price TYPE numeric USING price + 1");
    otherDatabase.execute("INSERT INTO prices VALUES ('%s', 3)".formatted(foreignKey.substring(8)));
    cluster.assertFresh(foreignKey, "{\"symbol\":\"" + foreignKey.substring(8) + "\",\"price\":3}");
    otherDatabase.execute("TRUNCATE prices");
    awaitMisplaced(foreignKey);
    database.execute("DELETE FROM prices");
    cluster.assertFresh(ownKey, null);
    cluster.awaitBody(foreignKey, null);
  }

  @Test
  void rowOfAPinnedTableInAnotherDatabaseIsRefused() throws Exception {
    otherDatabase.execute(
        "CREATE TABLE books (id text PRIMARY KEY); INSERT INTO books VALUES ('misplaced')");
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.readKey("/local/books/misplaced").body())
                    .contains("in the database of shard 1"));
  }

  @Test
  void tableLivesOnlyOnItsListedShards() throws Exception {
    database.execute("INSERT INTO regional VALUES (2), (3)");
    cluster.assertFresh("/regional/2", "{\"id\":2}");
    cluster.assertFresh("/regional/1", null);
    awaitMisplaced("/regional/3");
  }

  @Test
  void keyEscapesTheSlashButNotTheColon() throws Exception {
    database.execute("INSERT INTO books (id) VALUES ('BTC/USDT:USDT')");
    cluster.assertFresh(
        "/local/books/BTC%2FUSDT:USDT",
        "{\"id\":\"BTC/USDT:USDT\",\"meta\":null,\"orders\":null,\"revision\":null}");
  }

  /** The edge hears the price's shard 400 ms late, and nothing is declared. */
  @Test
  void snapshotShowsNoCommitWithoutAnEarlierOne() throws Exception {
    database.execute("INSERT INTO items VALUES (6, 'old')");
    cluster.awaitBody("/items/6", PostgresCluster.formatItem(6, "old"));
    try {
      cluster
          .nodes()
          .getControl()
          .shapeLink("origin-0", "edge-0-0", new LinkRule(false, Duration.ofMillis(400), 0, 0));
      database.execute("UPDATE items SET value = 'price' WHERE id = 6");
      otherDatabase.execute("INSERT INTO items VALUES (7, 'balance')");
      cluster.awaitBody("/items/7", PostgresCluster.formatItem(7, "balance"));
      assertThat(client.openSession().getSnapshot(List.of("/items/6", "/items/7")).entries())
          .extracting(entry -> entry.getText())
          .containsExactly(
              PostgresCluster.formatItem(6, "price"), PostgresCluster.formatItem(7, "balance"));
    } finally {
      cluster.nodes().getControl().healLinks();
    }
  }

  @Test
  void httpWriteFollowsACommitOfAnotherShard() throws Exception {
    database.execute("INSERT INTO items VALUES (8, 'cause')");
    String key = cluster.nodes().findKey("/notes/", 1);
    openSessionAfterCommits().put(key, "effect");
    cluster.awaitBody(key, "effect");
    assertThat(client.openSession().getSnapshot(List.of("/items/8", key)).entries())
        .extracting(entry -> entry.getText())
        .containsExactly(PostgresCluster.formatItem(8, "cause"), "effect");
  }

  @Test
  void httpWritesOnlyUnmappedKeys() {
    assertThat(cluster.nodes().put("/prices/BTC", "1").body())
        .contains("409", "postgres_key", "public.prices");
    assertThat(cluster.nodes().delete("/prices/./%42TC").statusCode()).isEqualTo(409);
    assertThatThrownBy(() -> client.openSession().putBatch(Map.of("/prices/BTC", new byte[1])))
        .hasMessageContaining("HTTP 409");
    client.openSession().put("/prices/BTC/note", "stored");
    cluster.assertFresh("/prices/BTC/note", "stored");
  }

  @Test
  void truncateDeletesOnlyTheRowsBeforeIt() throws Exception {
    long snapshotCount = cluster.countCopies();
    client.openSession().put("/local/books/old/note", "kept");
    database.execute("INSERT INTO books (id) VALUES ('old')");
    assertRow("books", "old");
    database.execute(
        "INSERT INTO books (id) VALUES ('before'); TRUNCATE books; INSERT INTO books (id) VALUES ('after')");
    assertRow("books", "after");
    assertThat(cluster.readKey("/local/books/old").statusCode()).isEqualTo(404);
    assertThat(cluster.readKey("/local/books/before").statusCode()).isEqualTo(404);
    assertThat(cluster.readKey("/local/books/old/note").body()).isEqualTo("kept");
    assertThat(cluster.countCopies()).isEqualTo(snapshotCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE altered ADD note text DEFAULT 'new'",
        "ALTER TABLE altered ADD extra int; UPDATE altered SET extra = 1",
        "ALTER TABLE altered ALTER amount TYPE int USING amount * 2",
        "ALTER TYPE side RENAME VALUE 'sell' TO 'offer'",
        "CREATE TABLE copy (LIKE altered INCLUDING ALL); INSERT INTO copy TABLE altered; UPDATE copy SET amount = 77; DROP TABLE altered; ALTER TABLE copy RENAME TO altered",
        "ALTER PUBLICATION candor_main_0 DROP TABLE altered; UPDATE altered SET amount = 78; ALTER PUBLICATION candor_main_0 ADD TABLE altered",
        "ALTER PUBLICATION candor_main_0 SET (publish = 'insert'); UPDATE altered SET amount = 80",
        "DROP PUBLICATION candor_main_0; UPDATE altered SET amount = 79"
      })
  void ddlLeavesNoStaleRow(String statements) throws Exception {
    assertRow("altered", "1");
    String oldBody = cluster.readKey("/local/altered/1").body();
    database.execute(statements);
    assertRow("altered", "1");
    assertThat(openSessionAfterCommits().get("/local/altered/1").getText()).isNotEqualTo(oldBody);
  }

  /** The rewrite commits after the slot has exported its snapshot, and before the copy. */
  @Test
  void rewriteDuringASnapshotDeletesNoRow() throws Exception {
    String table = "\"Odd; schema\".\"a\"\"b?\"";
    database.execute("INSERT INTO " + table + " VALUES ('rewritten', 1)");
    String body = openSessionAfterCommits().get("/local/odd/rewritten").getText();
    try (var _ = pauseAfterExport()) {
      database.execute("ALTER TABLE " + table + " ALTER secret TYPE text USING secret || ''");
    }
    assertThat(openSessionAfterCommits().get("/local/odd/rewritten").getText()).isEqualTo(body);
  }

  /** The lock stops the snapshot after its copy of the row. */
  @Test
  void labelThatIsAddedAndRenamedDuringASnapshotIsCorrected() throws Exception {
    try (Connection holder = database.openConnection()) {
      try (var _ =
          pauseAfterExport(
              "ALTER TYPE side ADD VALUE 'early'",
              "INSERT INTO typed (id, j) VALUES (9, 'early')")) {
        TestDatabase.execute(holder, "BEGIN; LOCK copied_last");
      }
      await()
          .atMost(PostgresCluster.TIMEOUT)
          .until(
              () ->
                  database.queryText(
                          "SELECT pid FROM pg_stat_activity WHERE wait_event = 'relation'")
                      != null);
      database.execute("ALTER TYPE side RENAME VALUE 'early' TO 'late'");
    }
    assertRow("typed", "9");
  }

  /**
   * While the snapshot waits for the leases to expire, the slot skips a commit that the snapshot
   * lacks.
   */
  @Test
  void slotThatIsAdvancedDuringASnapshotLosesNoChange() throws Exception {
    openSessionAfterCommits();
    database.execute("DROP PUBLICATION candor_main_0");
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(5))
        .until(
            () ->
                database.queryText(
                        "SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction' AND query = 'SELECT pg_current_snapshot()'")
                    != null);
    cluster.nodes().getControl().pauseNode("origin-0");
    try {
      database.execute(
          "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots WHERE database = 'shard0'");
      database.execute("INSERT INTO books (id) VALUES ('skipped')");
      database.execute(
          "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots WHERE database = 'shard0'");
    } finally {
      cluster.nodes().getControl().resumeNode("origin-0");
    }
    assertRow("books", "skipped");
  }

  @Test
  void maintenanceNeedsNoSnapshot() throws Exception {
    long snapshotCount = cluster.countCopies();
    for (String statement :
        List.of(
            "VACUUM (FULL, ANALYZE) typed",
            "REINDEX TABLE CONCURRENTLY typed",
            "CREATE UNIQUE INDEX ON typed (id, a)",
            "GRANT SELECT ON typed TO PUBLIC",
            "ALTER TABLE \"Odd; schema\".\"a\"\"b?\" ADD unlisted int")) {
      database.execute(statement);
    }
    openSessionAfterCommits();
    assertThat(cluster.countCopies()).isEqualTo(snapshotCount);
  }

  @Test
  void tableWithoutIdentityIsUnpublishedSoThatUpdatesSucceed() throws Exception {
    database.execute(
        "INSERT INTO books (id, revision) VALUES ('key', 1); ALTER TABLE books DROP CONSTRAINT books_pkey");
    cluster.assertRefusedAfterLease("/local/books/key");
    database.execute("UPDATE books SET revision = 9");
    assertThat(cluster.readKey("/local/books/key").body())
        .contains("row_withheld", "REPLICA IDENTITY FULL");
    assertRow("typed", "1");
    database.execute("ALTER TABLE books ADD PRIMARY KEY (id)");
    assertRow("books", "key");
  }

  @Test
  void streamedTransactionShowsOnlyWhatItCommits() throws Exception {
    String insert = "INSERT INTO books (id) SELECT '%s' || generate_series(1, 20000);";
    long snapshotCount = cluster.countCopies();
    try (Connection committed = database.openConnection();
        Connection aborted = database.openConnection()) {
      committed.setAutoCommit(false);
      aborted.setAutoCommit(false);
      TestDatabase.execute(
          committed,
          "SAVEPOINT a;"
              + insert.formatted("outer")
              + "SAVEPOINT b;"
              + insert.formatted("inner")
              + "RELEASE b");
      TestDatabase.execute(aborted, insert.formatted("aborted"));
      assertThat(openSessionAfterCommits().get("/local/books/outer1").body()).isNull();
      TestDatabase.execute(committed, "ROLLBACK TO a;" + insert.formatted("kept"));
      aborted.rollback();
      committed.commit();
    }
    for (String id : List.of("kept20000", "kept1", "outer1", "inner1", "aborted1")) {
      assertRow("books", id);
    }
    await()
        .until(
            () ->
                !database
                    .queryText("SELECT sum(stream_txns) FROM pg_stat_replication_slots")
                    .equals("0"));
    // The stored position may be the streamed commit, which the next session must recognize.
    database.execute(
        "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots; TRUNCATE books");
    assertRow("books", "kept1");
    assertThat(cluster.countCopies()).isEqualTo(snapshotCount);
  }

  /** After the reconnect, the server spills the subtransaction to its disk before it streams it. */
  @Test
  void rollbackToASavepointFromBeforeAReconnectIsHonored() throws Exception {
    try (Connection connection = database.openConnection()) {
      connection.setAutoCommit(false);
      TestDatabase.execute(
          connection,
          "SAVEPOINT a; INSERT INTO books (id) SELECT 'spilled' || generate_series(1, 20000)");
      String lsn = database.queryText("SELECT pg_current_wal_insert_lsn()");
      await()
          .atMost(PostgresCluster.TIMEOUT)
          .until(
              () ->
                  database
                      .queryText(
                          "SELECT bool_and(confirmed_flush_lsn > '"
                              + lsn
                              + "') FROM pg_replication_slots")
                      .equals("t"));
      database.execute("SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots");
      TestDatabase.execute(
          connection,
          "SAVEPOINT b; INSERT INTO books (id) SELECT 'later' || generate_series(1, 20000)");
      openSessionAfterCommits();
      TestDatabase.execute(connection, "ROLLBACK TO a; INSERT INTO books (id) VALUES ('final')");
      connection.commit();
    }
    for (String id : List.of("final", "spilled1", "later1")) {
      assertRow("books", id);
    }
  }

  @Test
  void asynchronousCommitIsFresh() throws Exception {
    database.execute("SET synchronous_commit = off; INSERT INTO books (id) VALUES ('async')");
    assertRow("books", "async");
  }

  @Test
  void commitThatWaitsForAStandbyIsNotServed() throws Exception {
    setStandbyNames("absent");
    try (Connection connection = database.openConnection();
        var executor = Executors.newSingleThreadExecutor()) {
      Future<Integer> commit =
          executor.submit(
              () ->
                  TestDatabase.execute(
                      connection, "INSERT INTO items VALUES (1000000, 'waiting')"));
      try {
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .pollInterval(Duration.ofMillis(5))
            .until(
                () -> {
                  int status = cluster.readKey("/items/1000000").statusCode();
                  assertThat(status).isIn(404, 503);
                  return status == 503;
                });
        assertThat(database.queryText("SELECT value FROM items WHERE id = 1000000")).isNull();
      } finally {
        setStandbyNames("");
      }
      assertThat(commit.get()).isOne();
      cluster.assertFresh("/items/1000000", PostgresCluster.formatItem(1_000_000, "waiting"));
    }
  }

  /** The second transaction has 400 MB, and the origin's heap 256 MiB. */
  @ParameterizedTest
  @CsvSource({"5000, 1, 0", "8000, 50000, 1"})
  void transactionAppearsAsAWhole(int rowCount, int valueLength, int expectedSplitCount)
      throws Exception {
    int lastId = 100 + 2 * rowCount;
    database.execute("INSERT INTO items SELECT generate_series(100, " + lastId + ", 2), 'old'");
    openSessionAfterCommits().get("/items/100");
    long splitCount = cluster.getCounter("split_transactions");
    database.execute(
        "UPDATE items SET value = repeat('n', %d) WHERE id BETWEEN 100 AND %d"
            .formatted(valueLength, lastId));
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              List<Boolean> isOld =
                  client
                      .openSession()
                      .getSnapshot(List.of("/items/100", "/items/" + lastId))
                      .entries()
                      .stream()
                      .map(entry -> entry.getText().contains("old"))
                      .toList();
              assertThat(isOld.getLast()).isEqualTo(isOld.getFirst());
              return !isOld.getFirst();
            });
    assertThat(cluster.getCounter("split_transactions")).isEqualTo(splitCount + expectedSplitCount);
    database.execute("TRUNCATE items");
    cluster.assertFresh("/items/" + lastId, null);
  }

  @Test
  void edgeThatShowsAnEffectHidesWhatItsCauseReplaced() throws Exception {
    database.execute("INSERT INTO items VALUES (2, 'old')");
    cluster.awaitBody("/items/2", PostgresCluster.formatItem(2, "old"));
    Session session = client.openSession();
    try (Connection cause = database.openConnection();
        Connection effect = otherDatabase.openConnection()) {
      assertThatThrownBy(() -> session.declareDependencies(effect))
          .hasMessageContaining("setAutoCommit(false)");
      effect.setAutoCommit(false);
      TestDatabase.execute(effect, "INSERT INTO items VALUES (3, 'effect')");
      assertThatThrownBy(() -> session.recordCommits(effect)).hasMessageContaining("commit first");
      cluster
          .nodes()
          .getControl()
          .shapeLink("origin-0", "edge-0-0", new LinkRule(false, Duration.ofMillis(400), 0, 0));
      TestDatabase.execute(cause, "UPDATE items SET value = 'cause' WHERE id = 2");
      assertThat(session.recordCommits(cause).shard()).isZero();
      Savepoint savepoint = effect.setSavepoint();
      session.declareDependencies(effect);
      effect.rollback(savepoint);
      effect.commit();
      cluster.awaitBody("/items/3", PostgresCluster.formatItem(3, "effect"));
      assertThat(client.openSession().get("/items/2").getText()).contains("cause");
    } finally {
      cluster.nodes().getControl().healLinks();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, junk", "true, 0:99999999999999:0", "false, junk", "false, 0:99999999999999:0"})
  void invalidDependencyStillOrdersItsTransaction(boolean isTransactional, String version)
      throws Exception {
    String upsert =
        "INSERT INTO items VALUES (%d, '%s') ON CONFLICT (id) DO UPDATE SET value = excluded.value";
    database.execute(upsert.formatted(4, "old"));
    cluster.awaitBody("/items/4", PostgresCluster.formatItem(4, "old"));
    try {
      cluster
          .nodes()
          .getControl()
          .shapeLink("origin-0", "edge-0-0", new LinkRule(false, Duration.ofMillis(400), 0, 0));
      database.execute(upsert.formatted(4, "cause"));
      openSessionAfterCommits();
      otherDatabase.execute(
          "SELECT pg_logical_emit_message(%s, 'candor.after', '%s');"
                  .formatted(isTransactional, version)
              + upsert.formatted(5, version));
      cluster.awaitBody("/items/5", PostgresCluster.formatItem(5, version));
      assertThat(client.openSession().get("/items/4").getText()).contains("cause");
    } finally {
      cluster.nodes().getControl().healLinks();
    }
  }

  @Test
  void invalidDependenciesAreReported() throws Exception {
    long errorCount = cluster.getCounter("data_errors", "invalid_dependency");
    // Each shard waits for the other one's verdict at the same time.
    otherDatabase.execute(
        "SELECT pg_logical_emit_message(true, 'candor.after', '0:99999999999999:0') FROM generate_series(1, 5)");
    database.execute(
        "SELECT pg_logical_emit_message(true, 'candor.after', 'junk, 7:1:0, 1:99999999999999:0'); INSERT INTO books (id) VALUES ('dependent')");
    assertRow("books", "dependent");
    assertThat(cluster.getCounter("data_errors", "invalid_dependency")).isEqualTo(errorCount + 3);
    assertThat(
            cluster
                .nodes()
                .get(cluster.nodes().getOrigin(0), "/_candor/postgres/version?shard=2")
                .statusCode())
        .isEqualTo(400);
  }

  private static void awaitMisplaced(String key) {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.readKey(key).body())
                    .contains("row_withheld", "misplaced in the database of shard 0"));
  }

  /**
   * Causes a snapshot that waits for {@code transactions}, and pauses the origin before its copy.
   */
  private static AutoCloseable pauseAfterExport(String... transactions) throws SQLException {
    try (Connection blocker = database.openConnection()) {
      TestDatabase.execute(blocker, "BEGIN; SELECT pg_current_xact_id()");
      database.execute("DROP PUBLICATION candor_main_0");
      awaitWalSender("wait_event = 'transactionid'");
      for (String statements : transactions) {
        database.execute(statements);
      }
      cluster.nodes().getControl().pauseNode("origin-0");
      TestDatabase.execute(blocker, "COMMIT");
      awaitWalSender("wait_event = 'ClientRead'");
    }
    return () -> cluster.nodes().getControl().resumeNode("origin-0");
  }

  private static void awaitWalSender(String condition) {
    String query =
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walsender' AND datname = current_database() AND "
            + condition;
    await().atMost(PostgresCluster.TIMEOUT).until(() -> database.queryText(query) != null);
  }

  private static void setStandbyNames(String names) throws SQLException {
    database.execute("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    database.execute("SELECT pg_reload_conf()");
    await().until(() -> database.queryText("SHOW synchronous_standby_names").equals(names));
    // Commits wait only after the checkpointer has read the setting.
    database.execute("CHECKPOINT");
  }

  private static Session openSessionAfterCommits() throws SQLException {
    Session session = client.openSession();
    try (Connection connection = database.openConnection()) {
      session.recordCommits(connection);
    }
    return session;
  }

  private static void assertRow(String table, String id) throws SQLException {
    cluster.assertFresh(
        "/local/" + table + "/" + id,
        database.queryText(
            "SELECT row_to_json(source) FROM %s source WHERE id = '%s'".formatted(table, id)));
  }
}
