package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes of rows that neither the stream nor a message of the event triggers describes. */
class PostgresUnreportedChangesIT {
  private static final List<String> PLAIN_TABLES = List.of("flags", "fees", "rewritten", "merged");
  private static final List<String> PARTITIONED_TABLES =
      List.of("part_fees", "filtered", "refiltered", "attached", "transient", "masked", "analyzed");

  private static PostgresServer server;
  private static TestDatabase database;
  private static PostgresCluster cluster;

  /** The long interval keeps a partial transaction visible for longer than a test's poll. */
  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    server = new PostgresServer();
    database = server.createDatabase("shard0");
    var settings = new StringBuilder("  fence_interval: 200ms\n  tables:\n");
    for (String table : PLAIN_TABLES) {
      createTable(table, "", settings);
    }
    for (String table : PARTITIONED_TABLES) {
      createTable(
          table,
          "PARTITION BY LIST (id); CREATE TABLE %1$s_1 PARTITION OF %1$s FOR VALUES IN (1)"
              .formatted(table),
          settings);
    }
    database.installTrigger();
    cluster =
        PostgresCluster.start(
            PostgresCluster.writeConfig(
                directory, List.of(database), "postgres", settings.toString()),
            1,
            1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    server.close();
  }

  @ParameterizedTest
  @CsvSource({"fees, ''", "part_fees, ''", "fees, COMMIT; BEGIN;"})
  void recomputedColumnThatBecomesAnOrdinaryOneIsCopied(String table, String separator)
      throws Exception {
    assumeTrue(queryVersion() >= 180_000);
    database.execute(
        "ALTER TABLE %s DROP value, ADD value text GENERATED ALWAYS AS ('old') STORED"
            .formatted(table));
    cluster.awaitBody("/" + table + "/1", PostgresCluster.formatItem(1, "old"));
    cluster.awaitFence();
    executeUnobserved(
        "BEGIN; ALTER TABLE %1$s ALTER value SET EXPRESSION AS ('new'); %2$s ALTER TABLE %1$s ALTER value DROP EXPRESSION; COMMIT"
            .formatted(table, separator));
    cluster.assertFresh("/" + table + "/1", PostgresCluster.formatItem(1, "new"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"WHERE (id > 100)", "(id)"})
  void restrictedEntryOfAPartitionInThePublicationIsRemoved(String restriction) throws Exception {
    awaitTable("filtered");
    database.execute(
        "ALTER PUBLICATION candor_main_0 ADD TABLE filtered_1 %1$s; UPDATE filtered SET value = '%1$s'"
            .formatted(restriction));
    cluster.assertFresh("/filtered/1", PostgresCluster.formatItem(1, restriction));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADD", "SET"})
  void restrictedEntryOfAPartitionThatIsRemovedUnobservedHidesNoChange(String action)
      throws Exception {
    awaitTable("refiltered");
    String otherEntries =
        action.equals("ADD")
            ? ""
            : database.queryText(
                "SELECT string_agg('ONLY ' || prrelid::regclass || ', ', '') FROM pg_publication_rel");
    executeUnobserved(
        """
        ALTER PUBLICATION candor_main_0 %1$s TABLE %2$s refiltered_1 WHERE (id > 100);
        UPDATE refiltered SET value = '%1$s';
        ALTER PUBLICATION candor_main_0 DROP TABLE refiltered_1
        """
            .formatted(action, otherEntries));
    cluster.assertFresh("/refiltered/1", PostgresCluster.formatItem(1, action));
  }

  /** Only a server before 15.15, 16.11 or 17.7 accepts the MERGE; see {@code postgres.bin}. */
  @Test
  void rowThatMergeDeletesWithoutAReplicaIdentityIsNotServed() throws Exception {
    awaitTable("merged");
    try {
      database.execute(
          """
          ALTER TABLE merged REPLICA IDENTITY NOTHING;
          MERGE INTO merged USING (VALUES (1)) deleted(id) ON merged.id = deleted.id WHEN MATCHED THEN DELETE;
          ALTER TABLE merged REPLICA IDENTITY DEFAULT
          """);
    } catch (SQLException e) {
      assertThat(e.getMessage()).contains("does not have a replica identity");
    }
    cluster.assertFresh("/merged/1", database.queryText("SELECT row_to_json(merged) FROM merged"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "attached | 2 | ALTER TABLE attached ATTACH PARTITION attached_2 FOR VALUES IN (2)",
        "rewritten | 1 | ALTER TABLE rewritten ALTER value TYPE text USING 'loaded'"
      })
  void transactionNeverAppearsWithoutDdlThatBypassedTheEventTriggers(
      String table, int id, String statements) throws Exception {
    assumeTrue(queryVersion() >= 170_000);
    createLoadedPartition(table);
    database.execute(
        "SET event_triggers = off; %s; UPDATE flags SET value = 'after %s'"
            .formatted(statements, table));

    String snapshot =
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .pollInterval(Duration.ofMillis(2))
            .until(
                () ->
                    cluster
                        .readKey("/_candor/snapshot?key=/flags/1&key=/" + table + "/" + id)
                        .body(),
                body -> body.contains("after " + table + "\\"));

    assertThat(snapshot).contains("loaded");
  }

  @Test
  void loadedPartitionThatIsAttachedAndDroppedWithoutEventTriggersUnobservedWithholdsItsTable()
      throws Exception {
    assumeTrue(queryVersion() >= 170_000);
    attachAndDropPartition("transient", "");
  }

  @Test
  @ExpectedToFail("the other DDL invalidates the table too, and leaves the same catalog and stream")
  void loadedPartitionThatIsAttachedAndDroppedBesideOtherDdlWithholdsItsTable() throws Exception {
    assumeTrue(queryVersion() >= 170_000);
    attachAndDropPartition("masked", "BEGIN; CREATE INDEX ON masked (value); COMMIT;");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ANALYZE analyzed",
        "VACUUM ANALYZE",
        "BEGIN; DELETE FROM analyzed; ANALYZE analyzed; SELECT pg_sleep(0.5); COMMIT",
        "CREATE INDEX ON analyzed (value); CREATE INDEX ON analyzed (value)",
        "CREATE TEMPORARY TABLE scratch ()",
        "BEGIN; CREATE INDEX ON analyzed (value); INSERT INTO analyzed_2 SELECT generate_series(3, 20000); COMMIT"
      })
  void invalidationOfAPartitionedTableWithAnotherCauseCopiesNothing(String statements)
      throws Exception {
    database.execute(
        "CREATE TABLE IF NOT EXISTS analyzed_2 (id int); CREATE INDEX ON analyzed (value)");
    awaitPollWithoutDdl();
    database.execute(statements);
    awaitPollWithoutDdl();

    assertThat(cluster.nodes().readLog("origin-0"))
        .doesNotContain("table analyzed needs a copy, because a partition may");
  }

  private static void attachAndDropPartition(String table, String otherStatements)
      throws Exception {
    createLoadedPartition(table);
    awaitPollWithoutDdl();
    executeUnobserved(
        """
        %2$s SET event_triggers = off;
        BEGIN; ALTER TABLE %1$s ATTACH PARTITION %1$s_2 FOR VALUES IN (2); UPDATE flags SET value = 'attached'; COMMIT;
        BEGIN; DROP TABLE %1$s_2; UPDATE flags SET value = 'dropped %1$s'; COMMIT
        """
            .formatted(table, otherStatements));
    cluster.awaitBody("/flags/1", PostgresCluster.formatItem(1, "dropped " + table));

    assertThat(cluster.nodes().readLog("origin-0")).contains("table " + table + " needs a copy");
  }

  /** Returns once no earlier DDL can explain an invalidation. */
  private static void awaitPollWithoutDdl() throws InterruptedException {
    cluster.awaitFence();
    Thread.sleep(Duration.ofMillis(150));
    cluster.awaitFence();
  }

  private static void createTable(String table, String suffix, StringBuilder settings)
      throws SQLException {
    database.execute(
        "CREATE TABLE %1$s (id int PRIMARY KEY, value text) %2$s; INSERT INTO %1$s VALUES (1, 'first')"
            .formatted(table, suffix));
    settings.append("    - {table: %1$s, key: '/%1$s/{id}'}\n".formatted(table));
  }

  private static void createLoadedPartition(String table) throws SQLException {
    database.execute(
        "CREATE TABLE %1$s_2 (LIKE %1$s INCLUDING ALL); INSERT INTO %1$s_2 VALUES (2, 'loaded')"
            .formatted(table));
    awaitTable(table);
  }

  private static void awaitTable(String table) {
    cluster.awaitBody("/" + table + "/0", null);
    cluster.awaitFence();
  }

  private static void executeUnobserved(String statements) throws SQLException {
    cluster.nodes().getControl().pauseNode("origin-0");
    try {
      database.execute(statements);
    } finally {
      cluster.nodes().getControl().resumeNode("origin-0");
    }
  }

  private static int queryVersion() throws SQLException {
    return Integer.parseInt(database.queryText("SHOW server_version_num"));
  }
}
