package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.candor.server.postgres.catalog.DdlTrigger;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The event trigger. The role {@code application} owns the tables, and may not call the function
 * that the trigger needs. The role {@code forger} may only call that function.
 */
class PostgresTriggerIT {
  private static final String SCHEMA =
      """
      CREATE ROLE application;
      CREATE ROLE forger;
      GRANT CREATE ON SCHEMA public TO application;
      DO $$ DECLARE name regprocedure; BEGIN
        FOR name IN SELECT oid FROM pg_proc WHERE proname = 'pg_logical_emit_message' LOOP
          EXECUTE format('REVOKE EXECUTE ON FUNCTION %1$s FROM PUBLIC; GRANT EXECUTE ON FUNCTION %1$s TO forger', name);
        END LOOP;
      END $$;
      CREATE FUNCTION columnar_handler(internal) RETURNS table_am_handler LANGUAGE internal AS 'heap_tableam_handler';
      CREATE ACCESS METHOD columnar TYPE TABLE HANDLER columnar_handler;
      SET ROLE application;
      CREATE TABLE marks (id int PRIMARY KEY);
      CREATE TABLE prices (id int PRIMARY KEY, value text);
      CREATE TABLE trades (id int PRIMARY KEY, value text) PARTITION BY LIST (id);
      CREATE TABLE movable (id int PRIMARY KEY, value text);
      CREATE TABLE older (LIKE trades INCLUDING ALL);
      CREATE TABLE trades_0 PARTITION OF trades FOR VALUES IN (0);
      CREATE TABLE archive (LIKE trades INCLUDING ALL) PARTITION BY LIST (id);
      CREATE TABLE events (id int UNIQUE, value text) PARTITION BY LIST (id);
      CREATE TABLE parts (id int PRIMARY KEY, value text) PARTITION BY RANGE (id);
      CREATE TABLE parts_low PARTITION OF parts FOR VALUES FROM (0) TO (10);
      CREATE TABLE parts_high (value text, id int NOT NULL);
      ALTER TABLE parts ATTACH PARTITION parts_high FOR VALUES FROM (10) TO (20);
      INSERT INTO prices VALUES (0, 'first');
      INSERT INTO trades VALUES (0, 'first')
      """;

  private static final AtomicInteger LAST_ID = new AtomicInteger();
  private static PostgresServer server;
  private static TestDatabase database;
  private static PostgresCluster cluster;

  /** The row that a test adds. It replaces {@code $ID} in the test's statements. */
  private final int id = LAST_ID.incrementAndGet();

  private int logOffset;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    server = new PostgresServer();
    database = server.createDatabase("shard0");
    database.execute(SCHEMA);
    database.installTrigger();
    String settings =
        """
          tables:
            - {table: marks, key: '/marks/{id}'}
            - {table: prices, key: '/prices/{id}', columns: [id, value]}
            - {table: trades, key: '/trades/{id}', columns: [id, value]}
            - {table: archive, key: '/archive/{id}'}
            - {table: movable, key: '/movable/{id}'}
            - {table: parts, key: '/parts/{id}'}
            - {table: events, key: '/events/{id}'}
        """;
    cluster =
        PostgresCluster.start(
            PostgresCluster.writeConfig(directory, List.of(database), "postgres", settings), 1, 1);
  }

  @BeforeEach
  void awaitTables() throws Exception {
    awaitStream();
    cluster.awaitAllTables();
    awaitStream();
    logOffset = cluster.nodes().readLog("origin-0").length();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    server.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE trades_$ID (LIKE trades); ALTER TABLE trades ATTACH PARTITION trades_$ID FOR VALUES IN ($ID)",
        "ALTER TABLE trades ATTACH PARTITION older FOR VALUES IN ($ID)",
        "SAVEPOINT nested; CREATE TABLE trades_$ID PARTITION OF trades FOR VALUES IN ($ID)",
        "CREATE TABLE trades_$ID PARTITION OF trades FOR VALUES IN ($ID) PARTITION BY LIST (id); CREATE TABLE trades_$ID_all PARTITION OF trades_$ID DEFAULT"
      })
  void emptyPartitionThatIsWrittenInItsTransactionNeedsNoCopy(String addition) throws Exception {
    executeUnobserved("BEGIN; " + addition + "; INSERT INTO trades VALUES ($ID, 'new'); COMMIT");
    assertRow("trades", id);
    assertThat(readNewLog()).doesNotContain("needs a copy");
  }

  @Test
  void emptyPartitionThatIsAttachedAndWrittenAfterAnotherTransactionNeedsNoCopy() throws Exception {
    executeUnobserved(
        "CREATE TABLE trades_$ID (LIKE trades INCLUDING ALL); UPDATE prices SET value = value",
        "ALTER TABLE trades ATTACH PARTITION trades_$ID FOR VALUES IN ($ID)",
        "INSERT INTO trades VALUES ($ID, 'new')");
    assertRow("trades", id);
    assertThat(readNewLog()).doesNotContain("needs a copy");
  }

  @Test
  void partitionsAreFollowed() throws Exception {
    for (String statement :
        List.of(
            "INSERT INTO parts VALUES (1, 'a'), (2, 'b')",
            "UPDATE parts SET id = 11 WHERE id = 2",
            "ALTER TABLE parts_low SET UNLOGGED; UPDATE parts_low SET value = 'c'; ALTER TABLE parts_low SET LOGGED",
            "TRUNCATE parts_low",
            "ALTER TABLE parts DETACH PARTITION parts_high")) {
      database.execute(statement);
      for (int rowId : List.of(1, 2, 11)) {
        assertRow("parts", rowId);
      }
    }
  }

  @Test
  void truncationOfAPartitionedTableNeedsNoCopy() throws Exception {
    executeUnobserved("TRUNCATE trades; INSERT INTO trades VALUES (0, 'truncated')");
    assertRow("trades", 0);
    assertThat(readNewLog()).doesNotContain("needs a copy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"prices", "trades"})
  void rewriteNeedsACopyOnlyIfItConvertsAServedColumn(String table) throws Exception {
    executeUnobserved(
        "ALTER TABLE %s ALTER value SET DEFAULT '', ADD token uuid DEFAULT gen_random_uuid()"
            .formatted(table),
        "ALTER TABLE %s DROP token".formatted(table));
    assertThat(readNewLog()).doesNotContain("needs a copy");
    executeUnobserved("ALTER TABLE %s ALTER value TYPE text USING value || '!'".formatted(table));
    assertRow(table, 0);
  }

  /** An access method with its own handler stands for one whose rows the WAL lacks. */
  @Test
  void tableThatLeavesTheHeapAndReturnsUnobservedIsCopied() throws Exception {
    executeUnobserved(
        "ALTER TABLE prices SET ACCESS METHOD columnar",
        "ALTER TABLE prices SET ACCESS METHOD heap");
    assertThat(readNewLog()).contains("table prices needs a copy");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER EVENT TRIGGER candor_ddl_end DISABLE; $DDL; ALTER EVENT TRIGGER candor_ddl_end ENABLE ALWAYS",
        "DROP SCHEMA candor_ddl CASCADE; $DDL; $INSTALL",
        """
        DO $$ DECLARE definition text := pg_get_functiondef('candor_ddl.emit_messages'::regproc); BEGIN
          CREATE OR REPLACE FUNCTION candor_ddl.emit_messages() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
          $DDL; EXECUTE definition;
        END $$
        """
      })
  void triggerThatWasInactiveUnobservedWithholdsThePartitionedTables(String statements)
      throws Exception {
    executeUnobserved(
        "RESET ROLE; "
            + statements
                .replace("$INSTALL", DdlTrigger.INSTALL_SQL)
                .replace(
                    "$DDL",
                    "CREATE TABLE trades_$ID PARTITION OF trades FOR VALUES IN ($ID); INSERT INTO trades VALUES ($ID); DROP TABLE trades_$ID"));
    assertThat(readNewLog()).contains("table trades needs a copy");
  }

  @Test
  void tableIsRefusedUntilTheTriggerIsEnabledAlways() throws Exception {
    database.execute("ALTER EVENT TRIGGER candor_ddl_rewrite ENABLE");
    try {
      cluster.assertRefusedAfterLease("/trades/0");
      assertThat(cluster.readKey("/trades/0").body()).contains("candor postgres check");
    } finally {
      database.installTrigger();
    }
    assertRow("trades", 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE trades_$ID AS SELECT $ID id, 'loaded' AS value; ALTER TABLE trades_$ID ADD PRIMARY KEY (id); ALTER TABLE trades ATTACH PARTITION trades_$ID FOR VALUES IN ($ID)",
        "ALTER TABLE trades_0 SET UNLOGGED; UPDATE trades_0 SET value = '$ID'; ALTER TABLE trades_0 SET LOGGED"
      })
  void ddlOfASessionWithoutEventTriggersCausesACopy(String statements) throws Exception {
    assumeTrue(database.queryText("SELECT current_setting('event_triggers', true)") != null);
    database.execute(insertId("SET event_triggers = off; SET ROLE application; " + statements));
    assertRow("trades", statements.contains("ATTACH") ? id : 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DROP TABLE trades_$ID", "ALTER TABLE trades DETACH PARTITION trades_$ID"})
  void partitionThatIsWrittenAndRemovedWithoutEventTriggersCausesACopy(String removal)
      throws Exception {
    assumeTrue(database.queryText("SELECT current_setting('event_triggers', true)") != null);
    String prefix = "RESET ROLE; SET event_triggers = off; SET ROLE application; ";
    executeUnobserved(
        prefix + "CREATE TABLE trades_$ID PARTITION OF trades FOR VALUES IN ($ID)",
        "INSERT INTO trades VALUES ($ID, 'transient')",
        prefix + removal);
    assertThat(readNewLog()).containsPattern("trades.*needs a copy");
  }

  /**
   * The relation is published before and afterward, so only its catalog rows show the move. Without
   * {@code isWritten}, its first write follows a message that named another parent.
   */
  @ParameterizedTest
  @CsvSource({
    "movable, SELECT, true",
    "archive_$ID, ALTER TABLE archive DETACH PARTITION archive_$ID, true",
    "archive_$ID, ALTER TABLE archive DETACH PARTITION archive_$ID, false"
  })
  void publishedTableThatIsAttachedAndWrittenWithoutEventTriggersCausesACopy(
      String relation, String removal, boolean isWritten) throws Exception {
    assumeTrue(database.queryText("SELECT current_setting('event_triggers', true)") != null);
    executeAsApplication(
        "CREATE TABLE archive_$ID PARTITION OF archive FOR VALUES IN ($ID)"
            + (isWritten ? "; INSERT INTO archive VALUES ($ID, 'archived')" : ""));
    awaitStream();
    String prefix = "RESET ROLE; SET event_triggers = off; SET ROLE application; ";
    executeUnobserved(
        prefix
            + removal
            + "; ALTER TABLE trades ATTACH PARTITION "
            + relation
            + " FOR VALUES IN ($ID)",
        "INSERT INTO trades VALUES ($ID, 'transient') ON CONFLICT (id) DO UPDATE SET value = 'transient'",
        prefix + "ALTER TABLE trades DETACH PARTITION " + relation);
    assertThat(readNewLog()).containsPattern("trades.*needs a copy");
  }

  @Test
  void harmlessDdlOfAWrittenTableCopiesNoPartitionedTable() throws Exception {
    executeUnobserved(
        "ANALYZE prices, trades_0; UPDATE prices SET value = value; UPDATE trades_0 SET value = value",
        "ALTER TABLE prices ALTER value SET DEFAULT '$ID'; UPDATE prices SET value = value",
        "CREATE INDEX ON trades_0 (value); UPDATE trades_0 SET value = value");
    assertThat(readNewLog()).doesNotContain("needs a copy");
  }

  @Test
  void removalOfAWrittenPartitionCopiesOnlyItsTable() throws Exception {
    executeAsApplication("CREATE TABLE trades_$ID PARTITION OF trades FOR VALUES IN ($ID)");
    executeAsApplication("INSERT INTO trades VALUES ($ID, 'known')");
    awaitStream();
    executeUnobserved("UPDATE trades SET value = 'last' WHERE id = $ID", "DROP TABLE trades_$ID");
    assertThat(readNewLog()).containsPattern("trades.*needs a copy").doesNotContain("archive");
  }

  @Test
  void forgedMessageDoesNotHideTheRowsOfAnAttachedPartition() throws Exception {
    executeUnobserved(
        "CREATE TABLE trades_$ID (LIKE trades); INSERT INTO trades_$ID VALUES ($ID, 'loaded')",
        formatForgedAttachment(),
        "ALTER TABLE trades ATTACH PARTITION trades_$ID FOR VALUES IN ($ID)",
        formatForgedAttachment());
    assertRow("trades", id);
  }

  /** The row belongs to {@code archive}, although the catalog has its partition in the other. */
  @Test
  void forgedMessageDoesNotAttachAPartitionEarly() throws Exception {
    executeUnobserved(
        "CREATE TABLE trades_$ID PARTITION OF archive FOR VALUES IN ($ID)",
        formatForgedAttachment(),
        "INSERT INTO archive VALUES ($ID, 'archived')",
        "ALTER TABLE archive DETACH PARTITION trades_$ID; TRUNCATE trades_$ID",
        "ALTER TABLE trades ATTACH PARTITION trades_$ID FOR VALUES IN ($ID)");
    assertThat(readNewLog()).contains("a row may precede the attachment of its partition");
    assertRow("trades", id);
  }

  @Test
  void malformedMessagesChangeNothing() throws Exception {
    executeUnobserved(
        """
        SET ROLE forger;
        SELECT pg_logical_emit_message(transactional, 'candor.ddl', content)
        FROM unnest('{t,f}'::bool[]) transactional, unnest(ARRAY['', 'null', '{', repeat('[', 100000),
          '{"tables": 1, "relations": [1e999, "x", null], "rewrite_reasons": []}']) content
        """);
    assertThat(readNewLog()).doesNotContain("needs a copy", "failed");
  }

  @Test
  void partitionThatWasRefilledWhileDetachedInOneTransactionLeavesNoRow() throws Exception {
    executeUnobserved(
        """
        CREATE TABLE trades_$ID PARTITION OF trades FOR VALUES IN ($ID);
        INSERT INTO trades VALUES ($ID, 'removed');
        ALTER TABLE trades DETACH PARTITION trades_$ID;
        TRUNCATE trades_$ID;
        ALTER TABLE trades ATTACH PARTITION trades_$ID FOR VALUES IN ($ID)
        """);
    assertRow("trades", id);
  }

  @Test
  void newPartitionWithoutAPrimaryKeyAcceptsUpdates() throws Exception {
    executeAsApplication(
        "CREATE TABLE events_$ID PARTITION OF events FOR VALUES IN ($ID); INSERT INTO events VALUES ($ID); UPDATE events SET value = 'updated'");
    assertRow("events", id);
  }

  @Test
  void replicaIdentityIsFullOnlyWhileAPublishedTableHasNoKey() throws Exception {
    String query =
        "SELECT string_agg(relreplident::text, '' ORDER BY relname) FROM pg_class WHERE relname IN ('prices', 'trades_0', 'unpublished')";
    executeAsApplication(
        """
        CREATE TABLE unpublished (id int);
        ALTER TABLE prices DROP CONSTRAINT prices_pkey;
        ALTER TABLE trades DROP CONSTRAINT trades_pkey;
        UPDATE prices SET value = 'rekeyed';
        UPDATE trades SET value = 'rekeyed';
        ALTER TABLE prices ADD PRIMARY KEY (id);
        ALTER TABLE trades ADD PRIMARY KEY (id)
        """);
    assertThat(database.queryText(query)).isEqualTo("ddd");
    assertRow("prices", 0);
    assertRow("trades", 0);
  }

  /** PostgreSQL rejects each UPDATE of these tables under {@code REPLICA IDENTITY FULL}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          150000 | CREATE PUBLICATION reports FOR TABLE prices (id)
          180000 | ALTER TABLE prices ADD twice int GENERATED ALWAYS AS (length(value)) VIRTUAL
          180000 | ALTER TABLE prices ADD twice int GENERATED ALWAYS AS (length(value)) STORED; CREATE PUBLICATION reports FOR TABLE prices
          """)
  void keyThatAnotherSessionAddsEndsTheFailureOfUpdates(int minVersion, String preparation)
      throws Exception {
    assumeTrue(Integer.parseInt(database.queryText("SHOW server_version_num")) >= minVersion);
    database.execute(preparation);
    try {
      executeAsApplication("ALTER TABLE prices DROP CONSTRAINT prices_pkey");
      executeAsApplication("ALTER TABLE prices ADD PRIMARY KEY (id)");
      executeAsApplication("UPDATE prices SET value = '$ID'");
      assertRow("prices", 0);
    } finally {
      database.execute(
          "DROP PUBLICATION IF EXISTS reports; ALTER TABLE prices DROP IF EXISTS twice, REPLICA IDENTITY DEFAULT");
    }
  }

  @Test
  void attachmentDoesNotWaitForALockOnAnotherPartition() throws Exception {
    try (Connection holder = database.openConnection()) {
      TestDatabase.execute(holder, "BEGIN; LOCK trades_0");
      executeAsApplication(
          "SET lock_timeout = '1s'; CREATE TABLE trades_$ID (LIKE trades); ALTER TABLE trades ATTACH PARTITION trades_$ID FOR VALUES IN ($ID); INSERT INTO trades VALUES ($ID)");
    }
    assertRow("trades", id);
  }

  @Test
  void triggerResolvesNoNameInTheApplicationsSchemas() throws Exception {
    executeAsApplication(
        """
        CREATE FUNCTION public.age(xid) RETURNS int LANGUAGE sql AS 'SELECT 1 / 0';
        CREATE TEMPORARY VIEW pg_inherits AS SELECT 1 / 0;
        SET search_path = public, pg_catalog;
        CREATE TABLE trades_$ID (LIKE trades);
        ALTER TABLE trades ATTACH PARTITION trades_$ID FOR VALUES IN ($ID);
        INSERT INTO trades VALUES ($ID)
        """);
    assertRow("trades", id);
  }

  @Test
  void temporaryTablesWriteNoMessage() throws Exception {
    database.execute("SELECT pg_create_logical_replication_slot('observer', 'pgoutput')");
    try {
      executeAsApplication(
          "CREATE TEMPORARY TABLE scratch (id int PRIMARY KEY); ALTER TABLE scratch ALTER id TYPE bigint; DROP TABLE scratch");
      awaitStream();
      assertThat(
              database.queryText(
                  "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('observer', NULL, NULL, 'proto_version', '1', 'publication_names', 'candor_main_0', 'messages', 'true') WHERE position('candor.ddl' IN data) > 0"))
          .isEqualTo("0");
    } finally {
      database.execute("SELECT pg_drop_replication_slot('observer')");
    }
  }

  private static String formatForgedAttachment() {
    return "SET ROLE forger; SELECT pg_logical_emit_message(true, 'candor.ddl', json_build_object('tables', ARRAY['trades'::regclass::int8], 'relations', ARRAY['trades_$ID'::regclass::int8], 'is_empty', true)::text)";
  }

  /** Commits each of {@code transactions} while the origin is paused, and waits for the stream. */
  private void executeUnobserved(String... transactions) throws SQLException {
    cluster.nodes().getControl().pauseNode("origin-0");
    try {
      for (String statements : transactions) {
        executeAsApplication(statements);
      }
    } finally {
      cluster.nodes().getControl().resumeNode("origin-0");
    }
    awaitStream();
  }

  private void executeAsApplication(String statements) throws SQLException {
    database.execute("SET ROLE application; " + insertId(statements));
  }

  private String insertId(String statements) {
    return statements.replace("$ID", Integer.toString(id));
  }

  private String readNewLog() throws IOException {
    return cluster.nodes().readLog("origin-0").substring(logOffset);
  }

  /** Waits for two later commits and fences, after which all earlier DDL is confirmed. */
  private static void awaitStream() throws SQLException {
    for (int count = 0; count < 2; count++) {
      int markId = LAST_ID.incrementAndGet();
      database.execute("INSERT INTO marks VALUES (" + markId + ")");
      cluster.awaitBody("/marks/" + markId, "{\"id\":" + markId + "}");
      cluster.awaitFence();
    }
  }

  private static void assertRow(String table, int rowId) throws SQLException {
    cluster.assertFresh(
        "/" + table + "/" + rowId,
        database.queryText(
            "SELECT row_to_json(selected) FROM (SELECT id, value FROM %s WHERE id = %d) selected"
                .formatted(table, rowId)));
  }
}
