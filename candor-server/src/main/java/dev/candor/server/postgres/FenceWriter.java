package dev.candor.server.postgres;

import dev.candor.server.postgres.failover.DatabaseClock;
import dev.candor.server.postgres.failover.PrimaryWatcher;
import dev.candor.server.postgres.failover.ServerState;
import dev.candor.server.postgres.failover.StandbyMonitor;
import dev.candor.server.postgres.sql.CopyLocks;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.Finding;
import dev.candor.server.postgres.sql.ServerCheck;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.wal.ReplicatedCommits;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.postgresql.util.PSQLWarning;

/**
 * Commits the fences of one session: logical messages that carry their start time. Each commit
 * flushes the WAL, so it also makes earlier asynchronous commits decodable. It waits for the
 * synchronous standbys, so a primary that can acknowledge nothing proves no freshness either.
 *
 * @param prefix unique to the session, because the start time is on this process's clock
 * @param senderPid the server process that streams to this session
 */
record FenceWriter(
    SourceContext context,
    SqlConnection connection,
    StandbyMonitor standbys,
    ReplicatedCommits commits,
    String slotName,
    String prefix,
    ServerState primary,
    int senderPid) {
  /**
   * A fence's message. {@code abortedXid} is 0, or once a second a {@link ServedPosition.Abort}.
   */
  record Content(long startNanos, long abortedXid) {
    static Content parse(String text) {
      String[] fields = text.split(" ", 2);
      return new Content(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }

    String format() {
      return startNanos + " " + abortedXid;
    }
  }

  /** Limits the fences that version requests cause. */
  private static final Duration MIN_INTERVAL = Duration.ofMillis(5);

  /** The server releases the slot before the stream reports why. That cause must not be lost. */
  private static final Duration STREAM_ERROR_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration SETTINGS_CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Duration ABORT_INTERVAL = Duration.ofSeconds(1);

  private static final String ABORT_STATEMENTS =
      "BEGIN; SELECT pg_current_xact_id()::text; ROLLBACK";

  private static final String QUERY =
      """
      SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::int8,
        pg_logical_emit_message(true, ?::text, ?::text) - '0/0', pg_current_xact_id()::text,
        current_setting('synchronous_standby_names') <> ''
      FROM pg_replication_slots WHERE active_pid = ? AND NOT
      """;

  /**
   * Ends the server processes that still wait for a standby to confirm the fence of an earlier
   * session. They do not notice that their client has left, and would use up the connections.
   */
  static void terminateAbandoned(SqlConnection connection, String slotName) throws SQLException {
    connection.queryBoolean(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = session_user AND starts_with(query, ?)",
        formatComment(slotName));
  }

  /** Returns the {@code application_name} by which a {@link PrimaryLocator} finds the fences. */
  static String formatName(Database database) {
    return database.getPublicationName() + " fence";
  }

  /** Ends only with an exception. */
  void writeFences() throws SQLException, InterruptedException {
    connection.execute("SET application_name = '" + formatName(context.database()) + "'");
    String query =
        formatComment(slotName) + QUERY + ServerCheck.formatReadOnlyCondition(connection);
    DatabaseClock clock = context.authority().getDatabaseClock();
    long nextLockPollNanos = Long.MIN_VALUE;
    long nextSettingsCheckNanos = Long.MIN_VALUE;
    long nextAbortNanos = Long.MIN_VALUE;
    while (true) {
      long startNanos = context.clock().getAsLong();
      context.primaries().requireCurrent(primary);
      commits.startFence();
      standbys.pollStandbys(connection);
      Duration interval = context.config().fenceInterval();
      long intervalMicros =
          TimeUnit.MICROSECONDS.convert(
              standbys.hasStandbys() ? PrimaryWatcher.limitPollInterval(interval) : interval);
      long abortedXid = 0;
      if (startNanos >= nextAbortNanos) {
        nextAbortNanos = startNanos + ABORT_INTERVAL.toNanos();
        abortedXid = Long.parseLong(connection.queryTexts(ABORT_STATEMENTS).getFirst());
      }
      long sentMicros = clock.readLocalMicros();
      List<Long> results =
          connection.queryRows(
              query,
              this::recordResult,
              prefix,
              new Content(startNanos, abortedXid).format(),
              senderPid);
      if (results.isEmpty() || startNanos >= nextSettingsCheckNanos) {
        nextSettingsCheckNanos = startNanos + SETTINGS_CHECK_INTERVAL.toNanos();
        requireCommitSettings();
      }
      if (results.isEmpty()) {
        Thread.sleep(STREAM_ERROR_TIMEOUT);
        throw new SourceException("the server ended the replication connection");
      }
      long databaseMicros = results.getFirst();
      clock.recordSample(sentMicros, databaseMicros);
      if (startNanos >= nextLockPollNanos) {
        nextLockPollNanos = startNanos + CopyLocks.POLL_INTERVAL.toNanos();
        CopyLocks.terminateBlockers(connection, context.database());
      }
      Thread.sleep(MIN_INTERVAL);
      // A fence just after a boundary closes the previous instant of an idle shard.
      Duration delay =
          Duration.ofNanos(1_000 * (intervalMicros - databaseMicros % intervalMicros))
              .plusMillis(1);
      context
          .authority()
          .awaitFetchRequest(delay.minusNanos(context.clock().getAsLong() - startNanos));
    }
  }

  private void requireCommitSettings() throws SQLException {
    List<Finding> errors = new ArrayList<>();
    new ServerCheck(connection, errors).checkCommitSettings();
    if (!errors.isEmpty()) {
      throw new SourceException(errors.getFirst().formatMessage());
    }
  }

  /** Returns the database's time. The driver returns {@code row} after the COMMIT. */
  private long recordResult(ResultSet row) throws SQLException {
    for (SQLWarning warning = row.getStatement().getWarnings();
        warning != null;
        warning = warning.getNextWarning()) {
      // A cancelled wait for a standby is only a warning.
      if (warning instanceof PSQLWarning server
          && "SyncRepWaitForLSN".equals(server.getServerErrorMessage().getRoutine())) {
        throw warning;
      }
    }
    commits.finishFence((int) row.getLong(3), row.getLong(2), row.getBoolean(4));
    return row.getLong(1);
  }

  private static String formatComment(String slotName) {
    return "/* fence of " + slotName + " */ ";
  }
}
