package dev.candor.server.postgres;

import dev.candor.server.config.PostgresConfig;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that no standby had been promoted when a fence started; nothing on the old primary shows a
 * promotion. Every host of the URL must have answered since then, and each of the {@link
 * ConnectedStandbys} must have acknowledged the fence. The two sets are not matched with each
 * other, since proxies and cascades hide which connection belongs to which host.
 *
 * <p>One thread polls; the other methods are thread-safe.
 */
final class StandbyMonitor {
  /** Backups replay nothing. Without {@code pg_read_all_stats}, a role sees only the names. */
  private static final String QUERY =
      """
      SELECT pid, r.application_name, write_lsn - '0/0',
        CASE WHEN pg_is_in_recovery() THEN greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn())
          ELSE pg_current_wal_insert_lsn() END - '0/0'
      FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
      WHERE datid IS NULL AND (r.state IS NULL OR replay_lsn IS NOT NULL)
        AND r.application_name !~ '^(pg_basebackup|pg_receivewal|barman_.*)$'
      ORDER BY r.backend_start
      """;

  /**
   * What outlasts a session.
   *
   * @param standbyNames see {@link ConnectedStandbys#getExpectedNames}
   * @param primaryHosts the hosts that last answered as the followed primary or as an earlier one.
   *     They cannot be promoted, so they need not answer
   * @param namesByHost each host's last name as a standby, to notice when that changes
   */
  record Members(
      List<String> standbyNames, List<String> primaryHosts, Map<String, String> namesByHost) {
    static final Members NONE = new Members(List.of(), List.of(), Map.of());

    Members withStandbyNames(List<String> names) {
      return new Members(names, primaryHosts, namesByHost);
    }
  }

  private final SourceContext context;
  private final PrimaryWatcher.Server primary;
  private final ConnectedStandbys connected;
  private volatile List<String> primaryHosts;
  private final Map<String, String> namesByHost;
  private volatile @Nullable Finding privilegeError;

  /** {@code stored} has the standby names of the timeline of {@code primary}. */
  StandbyMonitor(SourceContext context, PrimaryWatcher.Server primary, Members stored) {
    this.context = context;
    this.primary = primary;
    primaryHosts = stored.primaryHosts;
    namesByHost = new ConcurrentHashMap<>(stored.namesByHost);
    connected =
        new ConnectedStandbys(
            stored.standbyNames.stream()
                .filter(name -> !isIgnored(context.config(), name))
                .toList());
  }

  /** Returns why a promotion cannot be ruled out or followed. */
  static Optional<Finding> checkStandbys(
      SqlConnection connection, Database database, PostgresConfig config) throws SQLException {
    List<ConnectedStandbys.Sender> senders = removeIgnored(querySenders(connection), config);
    Finding error = findPrivilegeError(connection, senders);
    return error != null || senders.size() < database.listHosts().size()
        ? Optional.ofNullable(error)
        : Optional.of(
            Finding.createWarning(
                "unlisted_standby",
                "the URL lacks some of the standbys "
                    + senders.stream().map(ConnectedStandbys.Sender::name).toList()
                    + ", so the origin cannot follow their promotion",
                "-- add their hosts to the URL, or their names to postgres.ignored_standbys if they never replace a running primary"));
  }

  /** Must run between the start of each fence and its commit. */
  void pollStandbys(SqlConnection connection) throws SQLException {
    List<ConnectedStandbys.Sender> senders =
        removeIgnored(
            Stream.concat(
                    querySenders(connection).stream(), context.primaries().streamCascadedSenders())
                .toList(),
            context.config());
    connected.recordSenders(senders);
    context.primaries().getStandbyNamesByHost().forEach(this::recordName);
    privilegeError = findPrivilegeError(connection, senders);
    primaryHosts = context.primaries().listPrimaryHosts(primary, primaryHosts);
  }

  /** Returns why a standby may have been promoted before {@code fence} started, or null. */
  @Nullable String findProblem(PendingFences.Fence fence) {
    String host = context.primaries().findUnverifiedHost(primary, primaryHosts, fence.startNanos());
    if (host != null) {
      return "host "
          + host
          + " does not answer as a standby, so it may have been promoted; if it is gone, remove it from the URL";
    }
    String name = connected.findMissingName(fence.commitLsn());
    Finding error = privilegeError;
    if (name == null) {
      return null;
    }
    return error != null
        ? error.formatMessage()
        : "a standby named '"
            + name
            + "' has stopped replicating, so it may have been promoted; if it is gone, add its name to postgres.ignored_standbys";
  }

  /** Returns whether the proof of a fence needs a later poll. */
  boolean hasStandbys() {
    return context.primaries().hasHosts() || !connected.getExpectedNames().isEmpty();
  }

  synchronized Members getMembers() {
    return new Members(connected.getExpectedNames(), primaryHosts, Map.copyOf(namesByHost));
  }

  private synchronized void recordName(String host, String name) {
    String oldName = namesByHost.getOrDefault(host, name);
    if (oldName.equals(name) || connected.renameStandby(oldName, name)) {
      namesByHost.put(host, name);
    }
  }

  private static @Nullable Finding findPrivilegeError(
      SqlConnection connection, List<ConnectedStandbys.Sender> senders) throws SQLException {
    if (senders.stream().allMatch(sender -> sender.writeLsn() != 0)
        || connection.queryBoolean("SELECT pg_has_role('pg_read_all_stats', 'USAGE')")) {
      return null;
    }
    String role = connection.queryText("SELECT quote_ident(current_user)");
    return Finding.createError(
        "statistics_privilege",
        "role "
            + role
            + " cannot see whether the standbys replicate, so one may have been promoted",
        "GRANT pg_read_all_stats TO " + role + ";");
  }

  static List<ConnectedStandbys.Sender> querySenders(SqlConnection connection) throws SQLException {
    return connection.queryRows(
        QUERY,
        row ->
            new ConnectedStandbys.Sender(
                row.getInt(1), row.getString(2), row.getLong(3), row.getLong(4)));
  }

  private static List<ConnectedStandbys.Sender> removeIgnored(
      List<ConnectedStandbys.Sender> senders, PostgresConfig config) {
    return senders.stream().filter(sender -> !isIgnored(config, sender.name())).toList();
  }

  private static boolean isIgnored(PostgresConfig config, String name) {
    return config.ignoredStandbys().contains(name) || config.ignoredStandbys().contains("*");
  }
}
