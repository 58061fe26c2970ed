package dev.candor.server.postgres.sql;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;

/**
 * Keeps a COPY from blocking the application: DDL waits for its lock, and all queries of the table
 * wait behind that DDL.
 */
public final class CopyLocks {
  public static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private static final String COPY_SUFFIX = " copy";
  private static final String SCAN_SUFFIX = " scan";

  /** The CASE reads {@code pg_locks}, which is expensive, only during a copy. */
  private static final String BLOCKERS_QUERY =
      """
      SELECT %s(a.pid) FROM pg_stat_activity a
      WHERE CASE WHEN application_name = ANY (?) AND datname = current_database() AND usename = session_user
        THEN EXISTS (SELECT FROM pg_locks l WHERE waitstart < clock_timestamp() - interval '200ms'
          AND a.pid = ANY (pg_blocking_pids(l.pid))) END
      """;

  private CopyLocks() {}

  /** Must precede the lock of a copy or a snapshot. */
  public static void markCopy(SqlConnection connection, Database database) throws SQLException {
    markConnection(connection, database.getPublicationName() + COPY_SUFFIX);
  }

  /** Must precede the lock of a scan of keys. */
  public static void markScan(SqlConnection connection, Database database) throws SQLException {
    markConnection(connection, database.getPublicationName() + SCAN_SUFFIX);
  }

  /** Ends the connections of blocking copies and scans, also those of other origins. */
  public static void terminateBlockers(SqlConnection connection, Database database)
      throws SQLException {
    signalBlockers(connection, database, "pg_terminate_backend", COPY_SUFFIX, SCAN_SUFFIX);
  }

  /** Spares copies, since the end of a snapshot's connection would restart it for all tables. */
  public static void terminateBlockingScans(SqlConnection connection, Database database)
      throws SQLException {
    signalBlockers(connection, database, "pg_terminate_backend", SCAN_SUFFIX);
  }

  /** Fails the statements of blocking copies, so that a snapshot continues with its next table. */
  public static void cancelBlockers(SqlConnection connection, Database database)
      throws SQLException {
    signalBlockers(connection, database, "pg_cancel_backend", COPY_SUFFIX, SCAN_SUFFIX);
  }

  /** The timeout ends the copy of an origin that is paused or cut off. */
  private static void markConnection(SqlConnection connection, String applicationName)
      throws SQLException {
    connection.execute(
        "SET tcp_user_timeout = '30s'; SET application_name = '" + applicationName + "'");
  }

  private static void signalBlockers(
      SqlConnection connection, Database database, String functionName, String... nameSuffixes)
      throws SQLException {
    String[] names =
        Arrays.stream(nameSuffixes)
            .map(database.getPublicationName()::concat)
            .toArray(String[]::new);
    connection.queryBoolean(BLOCKERS_QUERY.replace("%s", functionName), (Object) names);
  }
}
