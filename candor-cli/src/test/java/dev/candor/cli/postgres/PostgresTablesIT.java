package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.cli.Candor;
import dev.candor.client.CandorClient;
import dev.candor.client.Session;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * DDL and bad data in one table, beside a table that must stay served. A superuser only installs
 * the event trigger: the role {@code admin} owns the tables and the publication, and the database
 * has short timeouts.
 */
class PostgresTablesIT {
  private static final String SCHEMA =
      """
      ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO candor;
      CREATE TYPE side AS ENUM ('buy', 'sell');
      CREATE TYPE state AS ENUM ('failed');
      CREATE TABLE balances (id int PRIMARY KEY, amount bigint);
      CREATE TABLE prices (id int PRIMARY KEY, amount bigint, side side, state state);
      CREATE TABLE notes (id int PRIMARY KEY, listed text, unlisted text);
      CREATE TABLE busy (id int PRIMARY KEY, revision int, content text);
      ALTER TABLE busy ALTER content SET STORAGE EXTERNAL;
      CREATE TABLE trades (id int, month int, note text, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
      CREATE TABLE trades_1 PARTITION OF trades FOR VALUES IN (1);
      CREATE TABLE trades_2 PARTITION OF trades FOR VALUES IN (2);
      CREATE TABLE orders (id int, closed date, amount int, UNIQUE (id, closed)) PARTITION BY RANGE (closed);
      CREATE TABLE open_orders PARTITION OF orders DEFAULT;
      ALTER TABLE open_orders REPLICA IDENTITY FULL;
      INSERT INTO orders VALUES (1, NULL, 10), (1, NULL, 20);
      INSERT INTO balances VALUES (1, 1), (2, 1);
      INSERT INTO prices VALUES (1, 1, 'buy');
      INSERT INTO trades VALUES (1, 1, 'a'), (1, 2, 'b'), (2, 1, 'c');
      INSERT INTO busy SELECT id, 0, repeat('x', CASE WHEN id <= 50 THEN 9000 ELSE 9 END) FROM generate_series(1, 30000) id
      """;

  private static PostgresServer server;
  private static TestDatabase database;
  private static Path config;
  private static PostgresCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    server = new PostgresServer();
    TestDatabase postgres = new TestDatabase(server, "postgres");
    postgres.execute(
        "CREATE ROLE admin; CREATE ROLE candor LOGIN REPLICATION; ALTER ROLE candor SET idle_session_timeout = 900");
    if (postgres.queryText("SELECT current_setting('transaction_timeout', true)") != null) {
      postgres.execute("ALTER ROLE candor SET transaction_timeout = 900");
    }
    postgres.execute("CREATE DATABASE shard0 OWNER admin ENCODING SQL_ASCII TEMPLATE template0");
    database = new TestDatabase(server, "shard0");
    executeAsAdmin(SCHEMA);
    database.installTrigger();
    String settings =
        Stream.of("balances", "prices", "busy", "trades", "orders", "added")
            .map(table -> "    - {table: %1$s, key: '/%1$s/{id}'}\n".formatted(table))
            .collect(
                Collectors.joining(
                    "",
                    "  tables:\n",
                    "    - {table: notes, key: '/notes/{id}', columns: [id, listed]}\n"));
    config = PostgresCluster.writeConfig(directory, List.of(database), "candor", settings);
    applyPrintedFix("publication");
    cluster = PostgresCluster.start(config, 1, 1);
  }

  @AfterEach
  void assertShardWasNeverCopiedAgain() {
    assertThat(cluster.getCounter("snapshots")).isOne();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    server.close();
  }

  @Test
  void ddlThatChangesNoRowNeedsNoCopy() throws Exception {
    long copyCount = cluster.countCopies();
    for (String statements :
        List.of(
            "CREATE TABLE trades_3 PARTITION OF trades FOR VALUES IN (3); INSERT INTO trades VALUES (3, 3, 'd')",
            "CREATE TABLE trades_4 (LIKE trades); ALTER TABLE trades ATTACH PARTITION trades_4 FOR VALUES IN (4)",
            "ALTER TABLE prices ALTER amount SET DEFAULT 7, ALTER amount SET NOT NULL; INSERT INTO prices (id) VALUES (2)",
            "ALTER TYPE side ADD VALUE 'hold'",
            "UPDATE prices SET side = 'hold' WHERE id = 2; INSERT INTO trades VALUES (4, 4, 'e')")) {
      executeAsAdmin(statements);
      cluster.awaitFence();
      cluster.awaitFence();
    }
    assertRow("trades", 3);
    assertRow("trades", 4);
    assertRow("prices", 2);
    assertThat(cluster.countCopies()).isEqualTo(copyCount);
  }

  @Test
  void labelThatIsUsedAtOnceNeedsNoCopy() throws Exception {
    assertNoCopy(
        "prices",
        6,
        "ALTER TYPE side ADD VALUE 'cover'",
        "INSERT INTO prices VALUES (6, 1, 'cover')");
  }

  @Test
  void emptyPartitionThatIsUsedAtOnceNeedsNoCopy() throws Exception {
    assertNoCopy(
        "trades",
        6,
        "CREATE TABLE trades_6 (LIKE trades); ALTER TABLE trades ATTACH PARTITION trades_6 FOR VALUES IN (6)",
        "INSERT INTO trades VALUES (6, 6, 'new')");
  }

  @Test
  void rewriteAppearsTogetherWithTheRowsOfItsTransaction() throws Exception {
    assertRow("prices", 1);
    assertRow("balances", 1);
    executeAsAdmin(
        "ALTER TABLE prices ALTER amount TYPE numeric USING amount * 100; UPDATE balances SET amount = 100 WHERE id = 1");
    cluster.awaitBody("/balances/1", "{\"id\":1,\"amount\":100}");
    assertThat(cluster.readKey("/prices/1").body())
        .containsAnyOf("\"amount\":100,", "row_withheld");
    assertRow("prices", 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"sell | SELECT 1", "short | ALTER TYPE side ADD VALUE 'short'"})
  void labelThatWasRenamedAndRestoredUnobservedIsCorrected(String label, String preparation)
      throws Exception {
    executeUnobserved(
        preparation,
        "ALTER TYPE side RENAME VALUE '" + label + "' TO 'temporary'",
        "UPDATE prices SET side = 'temporary' WHERE id = 1",
        "ALTER TYPE side RENAME VALUE 'temporary' TO '" + label + "'");
    assertRow("prices", 1);
  }

  @Test
  void renamedLabelIsNotConfusedWithALabelOfAnotherType() throws Exception {
    executeUnobserved(
        "ALTER TYPE side ADD VALUE 'failed'",
        "INSERT INTO prices VALUES (7, 1, 'failed')",
        "ALTER TYPE side RENAME VALUE 'failed' TO 'rejected'");
    assertRow("prices", 7);
  }

  @Test
  void partitionThatWasEmptiedWhileDetachedLeavesNoRow() throws Exception {
    executeUnobserved(
        "CREATE TABLE trades_7 PARTITION OF trades FOR VALUES IN (7)",
        "INSERT INTO trades VALUES (7, 7, 'removed')",
        "ALTER TABLE trades DETACH PARTITION trades_7",
        "TRUNCATE trades_7",
        "ALTER TABLE trades ATTACH PARTITION trades_7 FOR VALUES IN (7)",
        "INSERT INTO trades VALUES (70, 1, 'last')");
    assertRow("trades", 70);
    assertRow("trades", 7);
  }

  @Test
  void partitionThatWasLoadedBeforeItsAttachmentIsFollowed() throws Exception {
    executeAsAdmin(
        "CREATE TABLE trades_8 (LIKE trades); INSERT INTO trades_8 VALUES (8, 8, 'loaded')");
    executeAsAdmin("ALTER TABLE trades ATTACH PARTITION trades_8 FOR VALUES IN (8)");
    assertRow("trades", 8);
    executeAsAdmin("UPDATE trades SET note = 'updated' WHERE id = 8");
    assertRow("trades", 8);
  }

  @Test
  void partitionThatWasEmptyAtItsAttachmentKeepsTheStreamOpen() throws Exception {
    String query = "SELECT active_pid FROM pg_replication_slots";
    assertRow("trades", 10);
    String walSenderPid = database.queryText(query);
    executeAsAdmin(
        "CREATE TABLE trades_10 (LIKE trades); ALTER TABLE trades ATTACH PARTITION trades_10 FOR VALUES IN (10)");
    executeAsAdmin("INSERT INTO trades VALUES (10, 10, 'new')");
    assertRow("trades", 10);
    assertThat(database.queryText(query)).isEqualTo(walSenderPid);
  }

  @Test
  void partitionThatWasDetachedCausesNoCopyForEachWrite() throws Exception {
    executeAsAdmin(
        "CREATE TABLE trades_11 PARTITION OF trades FOR VALUES IN (11); INSERT INTO trades VALUES (11, 11, 'new')");
    assertRow("trades", 11);
    executeAsAdmin("ALTER TABLE trades DETACH PARTITION trades_11");
    assertRow("trades", 11);
    long copyCount = cluster.countCopies();
    for (int count = 0; count < 4; count++) {
      executeAsAdmin("UPDATE trades_11 SET note = 'detached'");
      cluster.awaitFence();
      executeAsAdmin("INSERT INTO trades VALUES (" + (110 + count) + ", 1, 'later')");
      assertRow("trades", 110 + count);
    }
    assertThat(cluster.countCopies()).isEqualTo(copyCount);
  }

  @Test
  void columnsThatSwappedNamesInsideATransactionLeakNothing() throws Exception {
    String swap =
        "ALTER TABLE notes RENAME listed TO swapped; ALTER TABLE notes RENAME unlisted TO listed; ALTER TABLE notes RENAME swapped TO unlisted;";
    executeAsAdmin(swap + "INSERT INTO notes VALUES (9, 'public', 'secret');" + swap);
    cluster.assertFresh("/notes/9", "{\"id\":9,\"listed\":\"public\"}");
  }

  @Test
  void copyRunsBesideWritersAndAnOpenTransactionOfAnotherDatabase() throws Exception {
    try (Connection other = new TestDatabase(server, "postgres").openConnection();
        Connection writer = database.openConnection()) {
      other.setAutoCommit(false);
      TestDatabase.execute(other, "SELECT pg_current_xact_id()");
      executeAsAdmin("ALTER TABLE busy ADD extra int DEFAULT 5");
      AtomicInteger revision = new AtomicInteger();
      await()
          .atMost(PostgresCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(5))
          .until(
              () -> {
                int count = revision.incrementAndGet();
                TestDatabase.execute(
                    writer,
                    "UPDATE busy SET revision = %1$d WHERE id IN (1 + %1$d %% 50, 100 + 2 * %1$d); DELETE FROM busy WHERE id = 101 + 2 * %1$d"
                        .formatted(count));
                return cluster.readKey("/busy/30000").body().contains("\"extra\"");
              });
      cluster.awaitFence();
      try (var statement = writer.createStatement();
          CandorClient client = cluster.buildClient().timeout(PostgresCluster.TIMEOUT).build()) {
        Session session = client.openSession();
        session.recordCommits(writer);
        ResultSet rows =
            statement.executeQuery(
                "SELECT n, (SELECT row_to_json(busy) FROM busy WHERE id = n) FROM generate_series(1, "
                    + (110 + 2 * revision.get())
                    + ") n");
        while (rows.next()) {
          var entry = session.get("/busy/" + rows.getInt(1));
          assertThat(entry.body() == null ? null : entry.getText()).isEqualTo(rows.getString(2));
        }
      }
    }
  }

  @Test
  void partitionWithoutIdentityStopsOnlyItsTableUntilThePrintedFix() throws Exception {
    executeAsAdmin(
        "CREATE TABLE trades_9 PARTITION OF trades FOR VALUES IN (9); ALTER TABLE trades_9 REPLICA IDENTITY NOTHING; INSERT INTO trades VALUES (9, 9, 'new')");
    awaitRefusal("/trades/9", "trades_9 has no replica identity");
    applyPrintedFix("replica_identity");
    assertRow("trades", 9);
  }

  @Test
  void missingTableStopsOnlyItselfUntilThePrintedFixPublishesIt() throws Exception {
    awaitRefusal("/added/1", "does not exist");
    executeAsAdmin(
        "CREATE TABLE added (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) STORED); INSERT INTO added VALUES (1)");
    awaitRefusal("/added/1", "ADD TABLE");
    try (Connection early = database.openConnection()) {
      early.setAutoCommit(false);
      TestDatabase.execute(early, "INSERT INTO added VALUES (2)");
      applyPrintedFix("unpublished_table");
      await()
          .atMost(PostgresCluster.TIMEOUT)
          .until(
              () ->
                  cluster
                      .nodes()
                      .readLog("origin-0")
                      .matches("(?s).*table added [^\n]*waiting for the open.*"));
      early.commit();
    }
    boolean hasGenerated =
        Integer.parseInt(database.queryText("SHOW server_version_num")) >= 180_000;
    cluster.assertFresh("/added/2", hasGenerated ? "{\"id\":2,\"twice\":4}" : "{\"id\":2}");
  }

  @Test
  void bytesThatAreNotUtf8AffectOnlyAKeyThatServesThem() throws Exception {
    executeAsAdmin("INSERT INTO notes VALUES (1, 'é', E'\\xff'), (2, E'\\xff', '')");
    cluster.assertFresh("/notes/1", "{\"id\":1,\"listed\":\"é\"}");
    awaitRefusal("/notes/2", "not UTF-8");
    executeAsAdmin("ALTER TABLE notes ALTER listed TYPE text USING listed || '!'");
    cluster.assertFresh("/notes/1", "{\"id\":1,\"listed\":\"é!\"}");
    awaitRefusal("/notes/2", "not UTF-8");
  }

  @Test
  void keyOfTwoPartitionsRowsIsRefusedUntilOneRemains() throws Exception {
    awaitRefusal("/trades/1", "2 rows have this key");
    executeAsAdmin(
        "UPDATE trades SET note = 'kept' WHERE id = 1; DELETE FROM trades_1 WHERE id = 1; UPDATE trades SET month = 2 WHERE id = 2");
    assertRow("trades", 1);
    assertRow("trades", 2);
    executeAsAdmin("INSERT INTO trades VALUES (2, 1, 'second')");
    awaitRefusal("/trades/2", "2 rows have this key");
    executeAsAdmin("DELETE FROM trades_1 WHERE id = 2");
    assertRow("trades", 2);
  }

  @Test
  void rowsWithANullPartitionColumnAreDistinct() throws Exception {
    awaitRefusal("/orders/1", "2 rows have this key");
    executeAsAdmin(
        "INSERT INTO orders VALUES (1, NULL, 10); UPDATE orders SET amount = 30 WHERE amount = 20");
    awaitRefusal("/orders/1", "3 rows have this key");
    executeAsAdmin("DELETE FROM orders WHERE amount = 10");
    assertRow("orders", 1);
  }

  private static void executeAsAdmin(String statements) throws SQLException {
    database.execute("SET ROLE admin;" + statements);
  }

  /** Commits each of {@code transactions} while the origin cannot read the catalog. */
  private static void executeUnobserved(String... transactions) throws SQLException {
    cluster.nodes().getControl().pauseNode("origin-0");
    try {
      for (String statements : transactions) {
        executeAsAdmin(statements);
      }
    } finally {
      cluster.nodes().getControl().resumeNode("origin-0");
    }
  }

  private static void assertNoCopy(String table, int insertedId, String... transactions)
      throws SQLException {
    assertRow(table, insertedId);
    cluster.awaitFence();
    cluster.awaitFence();
    long copyCount = cluster.countCopies();
    executeUnobserved(transactions);
    assertRow(table, insertedId);
    assertThat(cluster.countCopies()).isEqualTo(copyCount);
  }

  private static void applyPrintedFix(String cause) throws IOException, SQLException {
    JsonNode report =
        Json.MAPPER.readTree(
            Candor.run("postgres", "check", "--json", "--config", config).stdout());
    executeAsAdmin(
        report.findValuesAsText("fix").get(report.findValuesAsText("cause").indexOf(cause)));
  }

  /** Also asserts that another table is followed while {@code key} is refused. */
  private static void awaitRefusal(String key, String expectedReason) throws SQLException {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.readKey(key).body()).contains("row_withheld", expectedReason));
    executeAsAdmin("UPDATE balances SET amount = amount + 1 WHERE id = 2");
    assertRow("balances", 2);
  }

  private static void assertRow(String table, int id) throws SQLException {
    cluster.assertFresh(
        "/" + table + "/" + id,
        database.queryText(
            "SELECT row_to_json(%1$s) FROM %1$s WHERE id = %2$d".formatted(table, id)));
  }
}
