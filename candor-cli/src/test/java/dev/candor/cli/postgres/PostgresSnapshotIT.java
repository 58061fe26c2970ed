package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When a snapshot replaces the stream, and what it holds in the database. */
class PostgresSnapshotIT {
  private PostgresServer server;
  private TestDatabase database;
  private PostgresCluster cluster;

  @BeforeEach
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    server = new PostgresServer("autovacuum = off");
    database = server.createDatabase("shard0");
    database.execute(
        """
        CREATE TABLE items (id int PRIMARY KEY, value text, unlisted jsonb);
        INSERT INTO items VALUES (1, 'first')
        """);
    String settings = "  tables: [{table: items, key: '/items/{id}', columns: [id, value]}]";
    cluster =
        PostgresCluster.start(
            PostgresCluster.writeConfig(directory, List.of(database), "postgres", settings), 1, 1);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
    server.close();
  }

  /** The server prints each number in full, and fails at 1 GB. */
  @Test
  void rowThatTheServerCannotStreamIsTakenFromASnapshot() throws Exception {
    database.execute(
        "INSERT INTO items SELECT 2, 'large', jsonb_agg(1e131071) FROM generate_series(1, 9000)");
    cluster.assertFresh("/items/2", PostgresCluster.formatItem(2, "large"));
    assertThat(cluster.getCounter("snapshots")).isEqualTo(2);
  }

  /** The server prints a listed column for COPY too. */
  @Test
  @ExpectedToFail(
      value = "COPY fails at a row whose text exceeds 1 GB",
      withExceptions = AssertionError.class)
  void rowThatTheServerCannotCopyRefusesOnlyItsKey() throws Exception {
    database.execute(
        """
        ALTER TABLE items ALTER value TYPE jsonb USING to_jsonb(value);
        INSERT INTO items SELECT 2, jsonb_agg(1e131071) FROM generate_series(1, 9000)
        """);
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .until(
            () ->
                cluster.getCounter("snapshots") > 1
                    && cluster.readKey("/items/2").body().contains("row_withheld"));
    assertThat(cluster.readKey("/items/1").statusCode()).isEqualTo(200);
  }

  /** An open snapshot keeps VACUUM from removing rows, and blocks CREATE INDEX CONCURRENTLY. */
  @Test
  void snapshotOfAPausedOriginIsReleased() throws Exception {
    try (Connection holder = database.openConnection()) {
      TestDatabase.execute(holder, "BEGIN; SELECT pg_current_xact_id()");
      cluster.nodes().getControl().pauseNode("origin-0");
      database.execute(
          "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots; SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
      cluster.nodes().getControl().resumeNode("origin-0");
      awaitSessions("wait_event = 'transactionid'", "t");
      cluster.nodes().getControl().pauseNode("origin-0");
      TestDatabase.execute(holder, "COMMIT");
      awaitSessions("backend_type = 'walsender' AND wait_event = 'ClientRead'", "t");
      TestDatabase.execute(holder, "BEGIN; LOCK items");
      cluster.nodes().getControl().resumeNode("origin-0");
      awaitSessions("wait_event = 'relation'", "t");
      cluster.nodes().getControl().pauseNode("origin-0");
      // The lock's timeout ends the table's savepoint, as its last row would.
      awaitSessions("wait_event = 'relation'", "f");
    }
    try {
      awaitSessions("application_name ^@ 'candor' AND backend_xmin IS NOT NULL", "f");
    } finally {
      cluster.nodes().getControl().resumeNode("origin-0");
    }
    database.execute("UPDATE items SET value = 'second'");
    cluster.assertFresh("/items/1", PostgresCluster.formatItem(1, "second"));
  }

  private void awaitSessions(String condition, String expectedExistence) {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        database.queryText(
                            "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE " + condition + ")"))
                    .as("a session with " + condition)
                    .isEqualTo(expectedExistence));
  }
}
