package dev.candor.server.postgres;

import dev.candor.server.postgres.failover.ServerState;
import dev.candor.server.postgres.sql.CopyLocks;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.function.Consumer;

/**
 * Does during a snapshot what the fences do later: notices a lost or replaced primary, and keeps
 * copies from blocking the application.
 */
final class SnapshotWatchdog {
  private final Thread thread;

  /** {@code connection} must have no open transaction until {@link #stopThread} has returned. */
  SnapshotWatchdog(
      SourceContext context,
      SqlConnection connection,
      ServerState primary,
      Consumer<SourceException> failureListener) {
    thread =
        Thread.ofPlatform()
            .name("postgres-watchdog")
            .daemon()
            .start(
                () -> {
                  try {
                    while (true) {
                      Thread.sleep(CopyLocks.POLL_INTERVAL);
                      context.primaries().requireCurrent(primary);
                      CopyLocks.cancelBlockers(connection, context.database());
                    }
                  } catch (SQLException | SourceException e) {
                    failureListener.accept(
                        new SourceException(
                            "the snapshot failed: " + SourceException.describeFailure(e)));
                  } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                  }
                });
  }

  void stopThread() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }
}
