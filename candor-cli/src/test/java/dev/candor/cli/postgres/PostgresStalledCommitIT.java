package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.StandbyFixtures.KEY;
import static dev.candor.cli.postgres.StandbyFixtures.awaitRow;
import static dev.candor.cli.postgres.StandbyFixtures.startCluster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** A server process stalls between its commit record and its commit status. */
class PostgresStalledCommitIT {
  private static final String BEGIN_WRITE = "BEGIN; SELECT pg_current_xact_id()";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** A new slot waits for two generations of transactions, and not for the writer, the third. */
  @Test
  void snapshotLosesNoCommitInTheStoreOrInTheTable() throws Exception {
    try (var server = new PostgresServer("autovacuum = off");
        var cluster = startCluster(directory, server)) {
      TestDatabase database = new TestDatabase(server, "shard0");
      database.execute("CREATE TABLE unmapped (id int)");
      try (Connection first = database.openConnection();
          Connection second = database.openConnection();
          Connection writer = database.openConnection()) {
        TestDatabase.execute(first, BEGIN_WRITE);
        cluster.nodes().getControl().pauseNode("origin-0");
        database.execute(
            "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots");
        database.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
        cluster.nodes().getControl().resumeNode("origin-0");
        awaitBlockedSlot(server, first);
        TestDatabase.execute(second, BEGIN_WRITE);
        TestDatabase.execute(first, "COMMIT");
        awaitBlockedSlot(server, second);
        TestDatabase.execute(writer, "BEGIN; UPDATE items SET value = 'new'");

        Future<?> commit = stallCommit(database, writer);
        TestDatabase.execute(second, "COMMIT");
        awaitRow(server, "SELECT confirmed_flush_lsn FROM pg_replication_slots");
        Thread.sleep(Duration.ofSeconds(3)); // A snapshot reads the rows after 1.1 s.
        sendSignal("CONT", writer);
        commit.get();
      }

      assertThat(database.queryText("SELECT value FROM items")).isEqualTo("new");
      cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
    }
  }

  /** Stops the process of {@code writer} while its COMMIT waits for the flush of another. */
  private static Future<?> stallCommit(TestDatabase database, Connection writer) throws Exception {
    try (Connection flusher = database.openConnection();
        Connection probe = database.openConnection()) {
      // The flusher holds the WAL's write lock during its commit_delay.
      TestDatabase.execute(flusher, "SET commit_delay = 100000; SET commit_siblings = 0");
      while (true) {
        Future<?> flush = executeAsync(flusher, "INSERT INTO unmapped VALUES (1)");
        Thread.sleep(Duration.ofMillis(30));
        sendSignal("STOP", flusher);
        Future<?> probeCommit = executeAsync(probe, "SELECT pg_logical_emit_message(true, '', '')");
        Future<?> commit = null;
        if (awaitFlushWait(database, probe, probeCommit)) {
          commit = executeAsync(writer, "COMMIT");
          assertThat(awaitFlushWait(database, writer, commit)).isTrue();
          sendSignal("STOP", writer);
        }
        sendSignal("CONT", flusher);
        flush.get();
        probeCommit.get();
        if (commit != null) {
          return commit;
        }
      }
    }
  }

  /** Returns false if {@code commit} returns without a lasting wait for the WAL's write lock. */
  private static boolean awaitFlushWait(
      TestDatabase database, Connection connection, Future<?> commit) throws SQLException {
    String query =
        "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'LWLock' AND wait_event = 'WALWrite' AND pid = "
            + getPid(connection);
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .during(Duration.ofMillis(300))
        .until(() -> commit.isDone() || database.queryText(query) != null);
    return !commit.isDone();
  }

  private static void awaitBlockedSlot(PostgresServer server, Connection blocker)
      throws SQLException {
    awaitRow(
        server,
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walsender' AND %d = ANY (pg_blocking_pids(pid))"
            .formatted(getPid(blocker)));
  }

  private static Future<?> executeAsync(Connection connection, String sql) {
    var task = new FutureTask<>(() -> TestDatabase.execute(connection, sql));
    Thread.startVirtualThread(task);
    return task;
  }

  private static void sendSignal(String signal, Connection connection) throws SQLException {
    Candor.run(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + getPid(connection)));
  }

  private static int getPid(Connection connection) throws SQLException {
    return connection.unwrap(PGConnection.class).getBackendPID();
  }
}
