package dev.candor.server.postgres.sql;

import java.sql.SQLException;
import java.time.Duration;
import org.postgresql.util.PSQLState;

/**
 * Keeps the server from ending a transaction as idle while the origin scans its store. The driver
 * delays a heartbeat until a running statement or COPY has ended.
 */
public final class TransactionHeartbeat implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Thread thread;

  public TransactionHeartbeat(SqlConnection connection) {
    thread =
        Thread.ofPlatform()
            .name("postgres-heartbeat")
            .daemon()
            .start(
                () -> {
                  try {
                    while (true) {
                      Thread.sleep(INTERVAL);
                      sendHeartbeat(connection);
                    }
                  } catch (SQLException | InterruptedException _) {
                    // The connection's owner meets the same failure, or has finished.
                  }
                });
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** The transaction is in a failed state between a table's error and its rollback. */
  private static void sendHeartbeat(SqlConnection connection) throws SQLException {
    try {
      connection.execute("");
    } catch (SQLException e) {
      if (!PSQLState.IN_FAILED_SQL_TRANSACTION.getState().equals(e.getSQLState())) {
        throw e;
      }
    }
  }
}
