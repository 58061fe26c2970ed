package dev.candor.server.postgres.sql;

import java.sql.SQLException;
import java.time.Duration;

/**
 * Keeps a COPY from blocking the application: DDL waits for its lock, and all queries of the table
 * wait behind that DDL.
 */
public final class CopyLocks {
  public static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** The CASE reads {@code pg_locks}, which is expensive, only during a copy. */
  private static final String BLOCKERS_QUERY =
      """
      SELECT %s(a.pid) FROM pg_stat_activity a
      WHERE CASE WHEN application_name = ? AND datname = current_database() AND usename = session_user
        THEN EXISTS (SELECT FROM pg_locks l WHERE waitstart < clock_timestamp() - interval '200ms'
          AND a.pid = ANY (pg_blocking_pids(l.pid))) END
      """;

  private CopyLocks() {}

  /** Must precede the lock. The timeout ends the copy of an origin that is paused or cut off. */
  public static void markCopy(SqlConnection connection, Database database) throws SQLException {
    connection.execute(
        "SET tcp_user_timeout = '30s'; SET application_name = '" + formatName(database) + "'");
  }

  /** Ends the connections of blocking copies, also those of other origins. */
  public static void terminateBlockers(SqlConnection connection, Database database)
      throws SQLException {
    connection.queryBoolean(
        BLOCKERS_QUERY.replace("%s", "pg_terminate_backend"), formatName(database));
  }

  /** Fails the statements of blocking copies, so that a snapshot continues with its next table. */
  public static void cancelBlockers(SqlConnection connection, Database database)
      throws SQLException {
    connection.queryBoolean(
        BLOCKERS_QUERY.replace("%s", "pg_cancel_backend"), formatName(database));
  }

  private static String formatName(Database database) {
    return database.getPublicationName() + " copy";
  }
}
