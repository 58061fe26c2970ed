package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.LargeTransactionFixtures.LARGE_UPDATE;
import static dev.candor.cli.postgres.LargeTransactionFixtures.MARK_UPDATE;
import static dev.candor.cli.postgres.LargeTransactionFixtures.ROW_COUNT;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kills the leader at each stage of a large transaction, under a {@link CommitHistory}. */
class PostgresLargeTransactionFailoverIT {
  private enum Stage {
    OPEN,
    COMMITTED,
    WITHHELD,
    RELEASED
  }

  @Test
  void noCommitIsLostOrShownInPart(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    try (var server = new PostgresServer()) {
      TestDatabase database = server.createDatabase("shard0");
      try (var cluster =
          LargeTransactionFixtures.startCluster(directory, database, "--replicas=3")) {
        CommitHistory history = LargeTransactionFixtures.startHistory(database, cluster);
        for (Stage stage : Stage.values()) {
          String leader = cluster.awaitLeader(0).name();
          try (Connection connection = database.openConnection()) {
            connection.setAutoCommit(false);
            TestDatabase.execute(connection, LARGE_UPDATE);
            reachStage(stage, connection, cluster, history);
            cluster.nodes().getControl().killNode(leader);
            history.commitStatements(MARK_UPDATE);
            history.awaitLastState();
            history.commitTransaction(connection);
          }
          history.commitStatements("UPDATE items SET amount = amount + 1 WHERE id IN (1, 200)");
          history.awaitLastState();
          history.assertRows("items", ROW_COUNT);
          cluster.nodes().getControl().startNode(leader);
        }
        history.stopReadsAndCheck();
      }
    }
  }

  private static void reachStage(
      Stage stage, Connection connection, PostgresCluster cluster, CommitHistory history)
      throws SQLException {
    if (stage == Stage.OPEN) {
      return;
    }
    String body = cluster.readKey("/totals/1").body();
    history.commitTransaction(connection);
    if (stage == Stage.WITHHELD) {
      await()
          .atMost(PostgresCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .until(() -> !cluster.readKey("/totals/1").body().equals(body));
    } else if (stage == Stage.RELEASED) {
      history.awaitLastState();
    }
  }
}
