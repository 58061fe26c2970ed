package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Unusual values in a WIN1252 database, and the origin's effects on the application's own SQL. */
class PostgresCopyIT {
  private static final List<String> TABLES =
      List.of(
          "large",
          "encoded",
          "locked",
          "renamed",
          "rekeyed",
          "bulk",
          "arrays",
          "parted",
          "busy0",
          "busy1",
          "busy2",
          "busy3",
          "idle",
          "contended",
          "slow");

  private static PostgresServer server;
  private static TestDatabase database;
  private static PostgresCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    server = new PostgresServer();
    new TestDatabase(server, "postgres")
        .execute("CREATE DATABASE shard0 ENCODING WIN1252 TEMPLATE template0");
    database = new TestDatabase(server, "shard0");
    for (String table : TABLES) {
      database.execute(
          (PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1, 'first')")
              .replace("items", table));
    }
    database.execute(
        """
        ALTER TABLE parted RENAME TO parted_1;
        CREATE TABLE parted (LIKE parted_1 INCLUDING ALL) PARTITION BY LIST (id);
        ALTER TABLE parted ATTACH PARTITION parted_1 FOR VALUES IN (1)
        """);
    database.installTrigger();
    String settings =
        TABLES.stream()
            .map(table -> "{table: %1$s, key: '/%1$s/{id}'}".formatted(table))
            .collect(Collectors.joining(", ", "  tables: [", "]"));
    cluster =
        PostgresCluster.start(
            PostgresCluster.writeConfig(directory, List.of(database), "postgres", settings), 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    server.close();
  }

  @Test
  void valueLargerThanTheHeapRefusesOnlyItsKey() throws Exception {
    assertOnlyOneKeyIsRefused("large", "repeat(E'xxxxxxxxx\\\\', 27000000)", "exceeds");
  }

  @Test
  void byteWithoutAUtf8FormRefusesOnlyItsKey() throws Exception {
    assertOnlyOneKeyIsRefused("encoded", "E'\\x9d'", "not UTF-8");
  }

  /** The connection is in the state that the copy of a paused leader leaves. */
  @Test
  void copyThatBlocksAMigrationIsEnded() throws Exception {
    try (Connection copy = database.openConnection()) {
      TestDatabase.execute(
          copy, "SET application_name = '" + queryCopyName() + "'; BEGIN; SELECT FROM locked");
      assertThatCode(
              () -> database.execute("SET lock_timeout = '20s'; ALTER TABLE locked DROP value"))
          .doesNotThrowAnyException();
    }
    cluster.assertFresh("/locked/1", "{\"id\":1,\"added\":null}");
  }

  /** Each attempt reports its progress once it stores rows, and then meets a lock request. */
  @Test
  void tableThatIsLockedDuringEveryCopyIsServed() throws Exception {
    cluster.awaitBody("/contended/1", PostgresCluster.formatItem(1, "first"));
    database.execute(
        "ALTER TABLE contended DROP value; INSERT INTO contended SELECT generate_series(2, 1000000)");
    AtomicInteger logOffset = new AtomicInteger(cluster.nodes().readLog("origin-0").length());
    await()
        .atMost(PostgresCluster.TIMEOUT.multipliedBy(3))
        .until(
            () -> {
              // Without a timeout, such a transaction blocks CREATE INDEX CONCURRENTLY.
              assertThat(
                      database.queryText(
                          "SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction' AND query ^@ 'ROLLBACK'"))
                  .isNull();
              String log = cluster.nodes().readLog("origin-0");
              String added = log.substring(logOffset.getAndSet(log.length()));
              if (added.contains("copying public.contended")) {
                database.execute("SET lock_timeout = '20s'; BEGIN; LOCK contended; COMMIT");
              }
              return cluster.readKey("/contended/1000000").statusCode() == 200;
            });
    cluster.assertFresh("/contended/1", "{\"id\":1}");
  }

  /** The planner evaluates the predicate, whose delay stands for the scan of a large table. */
  @Test
  @ExpectedToFail(
      value = "A copy that blocks a lock request while it reads starts again",
      withExceptions = AssertionError.class)
  void tableThatIsLockedDuringEveryReadIsServed() throws Exception {
    database.execute(
        """
        CREATE FUNCTION delay_copy() RETURNS int IMMUTABLE LANGUAGE sql
          AS $$ SELECT count(pg_sleep(4)) WHERE current_setting('application_name') LIKE '% copy' $$;
        CREATE INDEX slow_index ON slow (id) WHERE id > delay_copy();
        ALTER TABLE slow DROP value
        """);
    try {
      for (int count = 0; count < 100; count++) {
        database.execute("SELECT pg_sleep(0.1); LOCK slow");
      }
      assertThat(cluster.readKey("/slow/1").body()).isEqualTo("{\"id\":1}");
    } finally {
      database.execute("DROP INDEX slow_index");
    }
  }

  @Test
  void tableThatLosesTheMappedNameIsUnpublished() throws Exception {
    database.execute(
        "ALTER TABLE renamed RENAME TO archived; CREATE TABLE renamed (id int PRIMARY KEY); INSERT INTO renamed VALUES (2)");
    cluster.assertFresh("/renamed/2", "{\"id\":2}");
    assertThatCode(
            () ->
                database.execute(
                    "ALTER TABLE archived DROP CONSTRAINT renamed_pkey; UPDATE archived SET id = 2"))
        .doesNotThrowAnyException();
  }

  @Test
  void migrationCanUpdateRowsBetweenTwoPrimaryKeys() {
    assertThatCode(
            () ->
                database.execute(
                    "ALTER TABLE rekeyed DROP CONSTRAINT rekeyed_pkey; UPDATE rekeyed SET id = 2; ALTER TABLE rekeyed ADD PRIMARY KEY (id)"))
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "Fences wait until every earlier transaction is stored",
      withExceptions = AssertionError.class)
  void largeTransactionRefusesNoOtherTable() throws Exception {
    database.execute("INSERT INTO bulk SELECT generate_series(2, 2000000), 'bulk'");
    Set<Integer> statuses = ConcurrentHashMap.newKeySet();
    await()
        .atMost(PostgresCluster.TIMEOUT.multipliedBy(3))
        .until(
            () -> {
              statuses.add(cluster.readKey("/rekeyed/1").statusCode());
              return cluster.readKey("/bulk/2").statusCode() == 200;
            });
    assertThat(statuses).containsOnly(200);
  }

  @Test
  void multibyteCharacterWithoutAUtf8FormRefusesOnlyItsKey(@TempDir Path directory)
      throws Exception {
    database.execute("CREATE DATABASE japanese ENCODING EUC_JP TEMPLATE template0");
    TestDatabase japanese = new TestDatabase(server, "japanese");
    japanese.execute(
        PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1, 'valid'), (2, E'\\xa9\\xa1')");
    Path config =
        PostgresCluster.writeConfig(
            directory, List.of(japanese), "postgres", PostgresCluster.ITEM_SETTINGS);
    try (PostgresCluster other = PostgresCluster.start(config, 1, 1)) {
      assertThat(other.readKey("/items/1").statusCode()).isEqualTo(200);
    }
  }

  @Test
  void arrayWhoseJsonIsBelowTheLimitIsServed() throws Exception {
    database.execute(
        "ALTER TABLE arrays ALTER value TYPE jsonb[] USING NULL; INSERT INTO arrays VALUES (2, ARRAY[to_jsonb(array_fill('a'::text, '{180000}'))])");
    cluster.awaitBody("/arrays/1", "{\"id\":1,\"value\":null}");
    assertThat(cluster.readKey("/arrays/2").statusCode()).isEqualTo(200);
    // The literal of these empty JSON strings has 7 bytes for each 3 of the body.
    database.execute(
        "INSERT INTO arrays SELECT id, array_fill('\"\"'::jsonb, ARRAY[count]) FROM (VALUES (3, 349000), (4, 350000), (5, 900000)) counts(id, count)");
    cluster.assertFresh(
        "/arrays/3", database.queryText("SELECT row_to_json(arrays) FROM arrays WHERE id = 3"));
    assertThat(cluster.readKey("/arrays/4").body()).contains("row_withheld", "exceeds");
    assertThat(cluster.readKey("/arrays/5").body()).contains("row_withheld", "exceeds");
  }

  @Test
  void partitionThatIsAttachedOnlyDuringACopyLeavesNoRow() throws Exception {
    cluster.awaitBody("/parted/1", PostgresCluster.formatItem(1, "first"));
    try (Connection writer = database.openConnection();
        Connection holder = database.openConnection()) {
      cluster.nodes().getControl().pauseNode("origin-0");
      database.execute("ALTER TABLE parted ADD added int");
      TestDatabase.execute(writer, "BEGIN; UPDATE parted SET added = 1");
      cluster.nodes().getControl().resumeNode("origin-0");
      cluster.awaitCopyThatWaitsForWriters("parted");
      database.execute(
          """
          CREATE TABLE parted_2 (LIKE parted INCLUDING ALL);
          INSERT INTO parted_2 VALUES (2, 'detached');
          ALTER TABLE parted ATTACH PARTITION parted_2 FOR VALUES IN (2)
          """);
      TestDatabase.execute(holder, "BEGIN; LOCK parted_2");
      TestDatabase.execute(writer, "COMMIT");
      awaitLockWaiter();
      // The DETACH waits for the copy's lock, and so follows its COPY at once.
      TestDatabase.execute(holder, "COMMIT; ALTER TABLE parted DETACH PARTITION parted_2");
    }
    cluster.assertFresh("/parted/1", "{\"id\":1,\"value\":\"first\",\"added\":1}");
    cluster.assertFresh("/parted/2", null);
  }

  /** At most four copies run at once. */
  @Test
  void copiesThatWaitForAWriterDelayNoOtherTable() throws Exception {
    List<String> busyTables = List.of("busy0", "busy1", "busy2", "busy3");
    cluster.awaitBody("/idle/1", PostgresCluster.formatItem(1, "first"));
    try (Connection writer = database.openConnection()) {
      writer.setAutoCommit(false);
      cluster.nodes().getControl().pauseNode("origin-0");
      for (String table : busyTables) {
        database.execute("ALTER TABLE " + table + " DROP value");
        TestDatabase.execute(writer, "INSERT INTO " + table + " VALUES (2)");
      }
      cluster.nodes().getControl().resumeNode("origin-0");
      busyTables.forEach(cluster::awaitCopyThatWaitsForWriters);
      database.execute("ALTER TABLE idle DROP value");
      cluster.assertFresh("/idle/1", "{\"id\":1}");
      writer.commit();
    }
    busyTables.forEach(table -> cluster.assertFresh("/" + table + "/2", "{\"id\":2}"));
  }

  /** Starts a copy that waits for a lock, and returns its {@code application_name}. */
  private static String queryCopyName() throws SQLException {
    try (Connection holder = database.openConnection()) {
      cluster.nodes().getControl().pauseNode("origin-0");
      database.execute("ALTER TABLE locked ADD added int");
      TestDatabase.execute(holder, "BEGIN; LOCK locked");
      cluster.nodes().getControl().resumeNode("origin-0");
      return awaitLockWaiter();
    }
  }

  /** Returns the {@code application_name} of a session that waits for a table's lock. */
  private static String awaitLockWaiter() {
    return await()
        .atMost(PostgresCluster.TIMEOUT)
        .until(
            () ->
                database.queryText(
                    "SELECT application_name FROM pg_stat_activity WHERE wait_event = 'relation'"),
            name -> name != null);
  }

  /** Checks the stream, and then a copy. */
  private static void assertOnlyOneKeyIsRefused(String table, String value, String expectedReason)
      throws SQLException {
    database.execute("INSERT INTO " + table + " VALUES (2, " + value + "), (3, '€é')");
    cluster.assertFresh("/" + table + "/3", PostgresCluster.formatItem(3, "€é"));
    assertThat(cluster.readKey("/" + table + "/2").body()).contains("row_withheld", expectedReason);
    database.execute("ALTER TABLE " + table + " RENAME value TO ä");
    cluster.assertFresh("/" + table + "/3", "{\"id\":3,\"ä\":\"€é\"}");
    assertThat(cluster.readKey("/" + table + "/2").body()).contains("row_withheld", expectedReason);
    assertThat(cluster.getCounter("snapshots")).isOne();
  }
}
