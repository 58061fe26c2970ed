package dev.candor.server.postgres;

import java.sql.SQLException;
import java.time.Duration;

/**
 * Keeps the server from ending a transaction as idle while the origin scans its store. The driver
 * delays a heartbeat until a running statement or COPY has ended.
 */
final class TransactionHeartbeat implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Thread thread;

  TransactionHeartbeat(SqlConnection connection) {
    thread =
        Thread.ofPlatform()
            .name("postgres-heartbeat")
            .daemon()
            .start(
                () -> {
                  try {
                    while (true) {
                      Thread.sleep(INTERVAL);
                      // The server accepts an empty query even in a failed transaction.
                      connection.execute("");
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
}
