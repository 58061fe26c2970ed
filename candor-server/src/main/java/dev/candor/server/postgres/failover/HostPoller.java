package dev.candor.server.postgres.failover;

import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that polls one host. Thread-safe. */
final class HostPoller implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostPoller.class);
  private static final Duration DROP_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(250);

  /** The slot of the running session, which a former {@code primary} must not keep. */
  record FollowedSlot(String name, ServerState primary) {}

  /** {@code failure} is null if the last poll gave {@code answer}. Both are null before it. */
  record State(@Nullable HostAnswer answer, @Nullable String failure) {}

  private final Database database;
  private final String host;
  private final Duration interval;
  private final Supplier<@Nullable FollowedSlot> followedSlot;
  private final Thread thread;
  private volatile State state = new State(null, null);

  HostPoller(
      Database database,
      String host,
      Duration interval,
      LongSupplier clock,
      Supplier<@Nullable FollowedSlot> followedSlot) {
    this.database = database;
    this.host = host;
    this.interval = interval;
    this.followedSlot = followedSlot;
    thread = Thread.ofPlatform().name("postgres-watch").daemon().start(() -> pollHost(clock));
  }

  Duration getInterval() {
    return interval;
  }

  State getState() {
    return state;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void pollHost(LongSupplier clock) {
    try {
      while (true) {
        try (SqlConnection connection = database.openHostConnection(host)) {
          long nextDropNanos = Long.MIN_VALUE;
          while (true) {
            HostAnswer answer = HostAnswer.query(connection, clock.getAsLong());
            state = new State(answer, null);
            if (answer.sentNanos() >= nextDropNanos) {
              nextDropNanos = answer.sentNanos() + DROP_INTERVAL.toNanos();
              dropAbandonedSlot(connection, answer.server());
            }
            Thread.sleep(interval);
          }
        } catch (SQLException e) {
          state = new State(state.answer, SourceException.describeFailure(e));
          Thread.sleep(RECONNECT_DELAY);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void dropAbandonedSlot(SqlConnection connection, ServerState server) {
    FollowedSlot slot = followedSlot.get();
    try {
      if (slot != null
          && server.systemId().equals(slot.primary.systemId())
          && server.timeline() < slot.primary.timeline()
          && connection.queryBoolean(
              "SELECT true, pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? AND NOT active",
              slot.name)) {
        LOGGER.info("Dropped the slot {} of the former primary {}", slot.name, host);
      }
    } catch (SQLException e) {
      LOGGER.warn("Cannot look for an abandoned slot on {}: {}", host, e.getMessage());
    }
  }
}
