package dev.candor.server.postgres;

import dev.candor.server.config.PostgresConfig;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Notices when a standby that the URL does not list leaves the primary. Its promotion begins that
 * way, and nothing else on the old primary shows it. While one is missing, a fence counts only once
 * the application has committed on this server after it. Thread-safe.
 */
final class StandbyMonitor {
  /** Without {@code pg_read_all_stats}, a role sees only the names. */
  private static final String QUERY =
      """
      SELECT pid, r.application_name, write_lsn::text FROM pg_stat_replication r
      JOIN pg_stat_activity a USING (pid) WHERE datid IS NULL
      AND r.application_name !~ '^(pg_basebackup|pg_receivewal|barman_.*)$' ORDER BY 2
      """;

  private record Standby(int pid, String name, @Nullable String writeLsn) {}

  private final SourceContext context;
  private List<Standby> previousStandbys = List.of();
  private volatile List<String> expectedNames;
  private volatile boolean isStandbyMissing;

  /** {@code storedNames} is a result of {@link #getExpectedNames} on the same timeline. */
  StandbyMonitor(SourceContext context, List<String> storedNames) {
    this.context = context;
    expectedNames =
        storedNames.stream().filter(name -> !isIgnored(context.config(), name)).toList();
  }

  /** Returns a warning if more standbys are connected than the URL lists. */
  static Optional<Finding> findUnlisted(
      SqlConnection connection, Database database, PostgresConfig config) throws SQLException {
    List<String> names = queryStandbys(connection, config).stream().map(Standby::name).toList();
    return names.size() < database.listHosts().size()
        ? Optional.empty()
        : Optional.of(
            Finding.createWarning(
                "unlisted_standby",
                "the URL lacks some of the standbys "
                    + names
                    + ", so while one is disconnected the shard is served only as long as the application keeps writing",
                "-- add their hosts to the URL, or their names to postgres.ignored_standbys if they never replace a running primary"));
  }

  /** Must run between the start of each fence and its commit. */
  void pollStandbys(SqlConnection connection) throws SQLException {
    List<Standby> standbys = queryStandbys(connection, context.config());
    if (standbys.size() > expectedNames.size()) {
      expectedNames = standbys.stream().map(Standby::name).toList();
    }
    // Each fence writes WAL, so a standby whose position stands still may be cut off.
    long activeCount =
        standbys.stream()
            .filter(standby -> standby.writeLsn == null || !previousStandbys.contains(standby))
            .count();
    previousStandbys = standbys;
    int unlistedCount = expectedNames.size() - (context.database().listHosts().size() - 1);
    isStandbyMissing =
        unlistedCount > 0
            && activeCount - context.primaries().countStreamingStandbys() < unlistedCount;
    context
        .status()
        .setMissingStandby(
            isStandbyMissing
                ? "one of the standbys "
                    + expectedNames
                    + " is not in the URL and has stopped replicating, so it may have been promoted; add its host to the URL, or its name to postgres.ignored_standbys"
                : null);
  }

  boolean isStandbyMissing() {
    return isStandbyMissing;
  }

  /** Returns the names of the most standbys that were connected at once. */
  List<String> getExpectedNames() {
    return expectedNames;
  }

  private static List<Standby> queryStandbys(SqlConnection connection, PostgresConfig config)
      throws SQLException {
    return connection
        .queryRows(QUERY, row -> new Standby(row.getInt(1), row.getString(2), row.getString(3)))
        .stream()
        .filter(standby -> !isIgnored(config, standby.name))
        .toList();
  }

  private static boolean isIgnored(PostgresConfig config, String name) {
    return config.ignoredStandbys().contains(name) || config.ignoredStandbys().contains("*");
  }
}
