package dev.candor.server.postgres.sql;

import dev.candor.core.lease.Stamps;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Polls the only host of a URL, which no {@code PrimaryWatcher} does, so that the replicas can
 * compare whether they reach it. Thread-safe.
 */
public final class DatabaseProbe implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final Thread thread;
  private volatile long answerNanos = Stamps.NONE;

  public DatabaseProbe(Database database, LongSupplier clock) {
    thread =
        Thread.ofPlatform()
            .name("postgres-probe")
            .daemon()
            .start(() -> pollDatabase(database, clock));
  }

  /** Returns when the primary last answered, or {@link Stamps#NONE}. */
  public long getAnswerNanos() {
    return answerNanos;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void pollDatabase(Database database, LongSupplier clock) {
    try {
      while (true) {
        try (SqlConnection connection = database.openConnection()) {
          while (true) {
            connection.execute("");
            answerNanos = clock.getAsLong();
            Thread.sleep(INTERVAL);
          }
        } catch (SQLException _) {
          Thread.sleep(INTERVAL);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
