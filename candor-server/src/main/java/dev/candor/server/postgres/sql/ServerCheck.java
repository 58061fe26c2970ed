package dev.candor.server.postgres.sql;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks the server's settings and the role's attributes. */
public final class ServerCheck {
  /**
   * Whether the server or the database makes transactions read-only by default, as a cutover does
   * to the database that it leaves. A database's setting does not reach the open sessions.
   */
  private static final String READ_ONLY_CONDITION =
      """
      (current_setting('default_transaction_read_only')::bool OR EXISTS (
        SELECT FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase
        WHERE setrole = 0 AND (setdatabase = 0 OR datname = current_database())
          AND setconfig::text ~* '[{,]default_transaction_read_only=(on|t|y|1)'))
      """;

  private static final String READ_ONLY_FILE_CONDITION =
      """
      EXISTS (SELECT FROM pg_show_all_file_settings()
        WHERE lower(name) = 'default_transaction_read_only' AND applied AND setting ~* '^(on|t|y|1)')
      """;

  private static final String COMMIT_DEFAULT_QUERY =
      """
      SELECT CASE WHEN EXISTS (SELECT FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase
          WHERE setrole = 0 AND (setdatabase = 0 OR datname = current_database())
            AND setconfig::text ~* '[{,]synchronous_commit=') THEN 'overridden'
        WHEN current_setting('candor.source_of_synchronous_commit')
          NOT IN ('global', 'database', 'user', 'database user', 'client') THEN reset_val
        WHEN has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')
          AND has_function_privilege('pg_read_file(text)', 'EXECUTE') THEN 'readable'
        ELSE 'hidden' END
      FROM pg_settings WHERE name = 'synchronous_commit'
      """;

  /** The server's command line precedes its configuration files. */
  private static final String COMMIT_FILES_QUERY =
      """
      SELECT coalesce(substring(lower(pg_read_file('postmaster.opts')) FROM '.*synchronous[-_]commit=([a-z0-9]+)'),
        (SELECT lower(setting) FROM pg_show_all_file_settings()
          WHERE lower(name) = 'synchronous_commit' ORDER BY seqno DESC LIMIT 1)) IN ('off', 'false', 'no', '0')
      """;

  private static final String RESTART = " -- then restart PostgreSQL";

  /** Earlier ones decode with a stale catalog after DDL that ran beside an open transaction. */
  private static final Map<Integer, Integer> MIN_MINOR_VERSIONS = Map.of(15, 13, 16, 9, 17, 5);

  private final SqlConnection connection;
  private final List<Finding> findings;

  public ServerCheck(SqlConnection connection, List<Finding> findings) {
    this.connection = connection;
    this.findings = findings;
  }

  /** {@code versionNumber} is the server's {@code server_version_num}. */
  public static @Nullable Finding findVersionError(int versionNumber) {
    int major = versionNumber / 10_000;
    int minor = versionNumber % 10_000;
    int minMinor = MIN_MINOR_VERSIONS.getOrDefault(major, 0);
    if (major < 15) {
      return Finding.createError(
          "server_version",
          "the server runs PostgreSQL " + major + ", and Candor needs version 15 or later",
          "-- upgrade PostgreSQL to 15.13, 16.9, 17.5, 18 or later");
    }
    return minor >= minMinor
        ? null
        : Finding.createError(
            "server_version",
            "the logical decoding of PostgreSQL "
                + major
                + "."
                + minor
                + " loses changes after concurrent DDL",
            "-- upgrade PostgreSQL to " + major + "." + minMinor + " or later");
  }

  public void checkServer(String slotPrefix) throws SQLException {
    String role = connection.queryText("SELECT quote_ident(current_user)");
    String walLevel = getSetting("wal_level");
    if (!walLevel.equals("logical")) {
      findings.add(
          Finding.createError(
              "wal_level",
              "wal_level is " + walLevel + ", so the WAL cannot be decoded",
              "ALTER SYSTEM SET wal_level = logical;" + RESTART));
    }
    if (!connection.queryBoolean(
        "SELECT rolsuper OR rolreplication OR pg_has_role(to_regrole('rds_replication'), 'USAGE') FROM pg_roles WHERE rolname = current_user")) {
      findings.add(
          Finding.createError(
              "replication_privilege",
              "role " + role + " may not use replication slots",
              "ALTER ROLE " + role + " REPLICATION;"));
    }
    checkCapacity(
        "max_replication_slots",
        connection.queryText(
            "SELECT count(*) FROM pg_replication_slots WHERE NOT starts_with(slot_name || '_', ?)",
            slotPrefix + "_"));
    checkCapacity(
        "max_wal_senders",
        connection.queryText(
            "SELECT count(*) FROM pg_stat_replication WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid AND starts_with(slot_name || '_', ?))",
            slotPrefix + "_"));
    checkStandbyNames();
    checkCommitSettings();
    if (getSetting("max_slot_wal_keep_size").equals("-1")) {
      findings.add(
          Finding.createWarning(
              "max_slot_wal_keep_size",
              "max_slot_wal_keep_size is unlimited, so the slot of a stopped origin can fill the disk",
              formatReload("max_slot_wal_keep_size = '10GB'")));
    }
  }

  /** Returns an SQL condition for this connection: whether the database is read-only by default. */
  public static String formatReadOnlyCondition(SqlConnection connection) throws SQLException {
    return isServerDefaultHidden(connection)
        ? "(" + READ_ONLY_CONDITION + " OR " + READ_ONLY_FILE_CONDITION + ")"
        : READ_ONLY_CONDITION;
  }

  /** Checks the settings that can change while a session runs. Each finding is an error. */
  public void checkCommitSettings() throws SQLException {
    if (isServerDefaultHidden(connection)
        && !connection.queryBoolean(
            "SELECT has_function_privilege('pg_show_all_file_settings()', 'EXECUTE')")) {
      findings.add(
          Finding.createError(
              "default_transaction_read_only",
              "the role or the URL sets default_transaction_read_only, which hides whether the server has become read-only",
              connection.queryText(
                  "SELECT format('ALTER ROLE %1$I RESET default_transaction_read_only; -- also IN DATABASE and in the URL, or GRANT EXECUTE ON FUNCTION pg_show_all_file_settings TO %1$I', current_user)")));
    } else if (connection.queryBoolean("SELECT " + formatReadOnlyCondition(connection))) {
      findings.add(
          Finding.createError(
              "default_transaction_read_only",
              "default_transaction_read_only is on, so the application may be writing to another database",
              "-- list the new database in the URL, or reset the setting for this server and database"));
    }
    checkSynchronousCommit();
    if (getSetting("fsync").equals("off")) {
      findings.add(
          Finding.createError(
              "fsync",
              "fsync is off, so a power loss can undo commits that edges have served",
              formatReload("fsync = on")));
    }
  }

  /** {@link Database} overrides a role's own setting. Only the files then show the server's. */
  private static boolean isServerDefaultHidden(SqlConnection connection) throws SQLException {
    return connection.queryBoolean(
        "SELECT source = 'session' FROM pg_settings WHERE name = 'default_transaction_read_only'");
  }

  private void checkCapacity(String setting, String usedCount) throws SQLException {
    int limit = Integer.parseInt(getSetting(setting));
    if (Integer.parseInt(usedCount) >= limit) {
      findings.add(
          Finding.createError(
              setting,
              setting + " is " + limit + ", and " + usedCount + " are in use",
              "ALTER SYSTEM SET " + setting + " = " + (limit + 10) + ";" + RESTART));
    }
  }

  private void checkStandbyNames() throws SQLException {
    String standbyNames = getSetting("synchronous_standby_names");
    String ownName = getSetting("application_name");
    if (Arrays.stream(standbyNames.split("[\\s,()\"]+"))
        .anyMatch(name -> name.equals("*") || name.equalsIgnoreCase(ownName))) {
      findings.add(
          Finding.createError(
              "synchronous_standby_names",
              "synchronous_standby_names is '"
                  + standbyNames
                  + "', so the origin would count as a standby and commits would wait for it",
              "-- list the standbys by name in synchronous_standby_names"));
    }
  }

  /** A role's setting applies only at its login, and one for this database precedes one for all. */
  private void checkSynchronousCommit() throws SQLException {
    List<String> fixes =
        connection.queryRows(
            """
            SELECT format('ALTER ROLE %s%s RESET synchronous_commit;',
              CASE setrole WHEN 0 THEN 'ALL' ELSE setrole::regrole::text END,
              ' IN DATABASE ' || quote_ident(datname))
            FROM (SELECT DISTINCT ON (setrole) setrole, datname, setconfig
              FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase
              WHERE setconfig::text ~* '[{,]synchronous_commit='
                AND (setdatabase = 0 OR datname = current_database())
              ORDER BY setrole, setdatabase DESC) effective
            WHERE setconfig::text ~* '[{,]synchronous_commit=(off|false|no|0)'
              AND (setrole = 0 OR EXISTS (SELECT FROM pg_roles WHERE oid = setrole AND rolcanlogin
                AND has_database_privilege(oid, current_database(), 'CONNECT')))
            """,
            row -> row.getString(1));
    if (fixes.isEmpty() && isCommitAsynchronousByDefault()) {
      fixes.add(formatReload("synchronous_commit = on"));
    }
    if (!fixes.isEmpty()) {
      findings.add(
          Finding.createError(
              "synchronous_commit",
              "synchronous_commit is off, so a crash can lose acknowledged commits",
              String.join(" ", fixes)));
    }
  }

  /**
   * Returns whether the server's {@code off} applies to a role without a setting. This session has
   * its login's value in {@code reset_val}. If that was not the server's, only the files show it.
   */
  private boolean isCommitAsynchronousByDefault() throws SQLException {
    String state = connection.queryText(COMMIT_DEFAULT_QUERY);
    if (state.equals("readable")) {
      return connection.queryBoolean(COMMIT_FILES_QUERY);
    } else if (state.equals("hidden")) {
      findings.add(
          Finding.createError(
              "synchronous_commit",
              "the role or the URL sets synchronous_commit, which hides whether the server has it off",
              connection.queryText(
                  "SELECT format('ALTER DATABASE %I SET synchronous_commit = on; -- or reset it for the role %I and in the URL; the origin sets it itself', current_database(), session_user)")));
    }
    return state.equals("off");
  }

  private String getSetting(String name) throws SQLException {
    return connection.queryText("SELECT current_setting(?)", name);
  }

  private static String formatReload(String assignment) {
    return "ALTER SYSTEM SET " + assignment + "; SELECT pg_reload_conf();";
  }
}
