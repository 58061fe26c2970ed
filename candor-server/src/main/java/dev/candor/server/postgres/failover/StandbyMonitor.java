package dev.candor.server.postgres.failover;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.Finding;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that no standby had been promoted when a fence started; nothing on the old primary shows a
 * promotion. Every host of the URL must have answered since then, and each of the {@link
 * ConnectedStandbys} must have acknowledged the fence or be one of those hosts.
 *
 * <p>One thread polls; the other methods are thread-safe.
 */
public final class StandbyMonitor {
  /** Backups replay nothing. Without {@code pg_read_all_stats}, a role sees only the names. */
  private static final String QUERY =
      """
      SELECT pid, (extract(epoch FROM r.backend_start) * 1000000)::int8, r.application_name,
        coalesce(host(r.client_addr), CASE WHEN r.client_port = -1 THEN 'a Unix socket' END, ''),
        coalesce((SELECT min(slot_name::text) FROM pg_replication_slots WHERE active_pid = pid AND NOT temporary), ''),
        write_lsn - '0/0',
        CASE WHEN pg_is_in_recovery() THEN greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn())
          ELSE pg_current_wal_insert_lsn() END - '0/0',
        r.state IS NULL AND pid IN (SELECT pid FROM pg_stat_progress_basebackup UNION ALL
          SELECT active_pid FROM pg_replication_slots WHERE temporary AND slot_name ^@ 'pg_basebackup_')
      FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
      WHERE datid IS NULL AND (replay_lsn IS NOT NULL
        OR r.state IS NULL AND r.application_name !~ '^(pg_basebackup|pg_receivewal|barman_.*)$')
      """;

  /**
   * What outlasts a session.
   *
   * @param standbys see {@link ConnectedStandbys#getExpected}
   * @param primaryHosts the hosts that last answered as the followed primary or as an earlier one.
   *     They cannot be promoted, so they need not answer
   * @param standbysByHost see {@link ConnectedStandbys#recordHost}
   */
  public record Members(
      List<StandbyIdentity> standbys,
      List<String> primaryHosts,
      Map<String, ConnectedStandbys.ListedStandby> standbysByHost) {
    public static final Members NONE = new Members(List.of(), List.of(), Map.of());

    /** Returns the members of a new timeline, or of a checkpoint that has only {@code names}. */
    public Members withStandbyNames(List<String> names) {
      return new Members(
          names.stream().map(StandbyIdentity::fromName).toList(), primaryHosts, Map.of());
    }
  }

  private final PostgresConfig config;
  private final PrimaryWatcher primaries;
  private final PrimaryWatcher.Server primary;
  private final ConnectedStandbys connected;
  private final long startNanos;
  private volatile List<String> primaryHosts;
  private volatile @Nullable Finding privilegeError;

  /** {@code stored} has the standbys of the timeline of {@code primary}. */
  public StandbyMonitor(
      PostgresConfig config,
      PrimaryWatcher primaries,
      long startNanos,
      PrimaryWatcher.Server primary,
      Members stored) {
    this.config = config;
    this.primaries = primaries;
    this.primary = primary;
    this.startNanos = startNanos;
    primaryHosts = stored.primaryHosts;
    connected =
        new ConnectedStandbys(
            stored.standbys.stream().filter(standby -> !isIgnored(config, standby.name())).toList(),
            stored.standbysByHost);
  }

  /** Returns why a promotion cannot be ruled out or followed. */
  public static Optional<Finding> checkStandbys(
      SqlConnection connection, Database database, PostgresConfig config) throws SQLException {
    List<ConnectedStandbys.Sender> senders =
        removeIgnored(querySenders(connection), config).stream()
            .filter(sender -> !sender.isBackup())
            .toList();
    Finding error = findPrivilegeError(connection, senders);
    return error != null || senders.size() < database.listHosts().size()
        ? Optional.ofNullable(error)
        : Optional.of(
            Finding.createWarning(
                "unlisted_standby",
                "the URL lacks some of the standbys "
                    + senders.stream().map(sender -> sender.identity().name()).toList()
                    + ", so the origin cannot follow their promotion",
                "-- add their hosts to the URL, or their names to postgres.ignored_standbys if they never replace a running primary"));
  }

  /** Must run between the start of each fence and its commit. */
  public void pollStandbys(SqlConnection connection) throws SQLException {
    List<ConnectedStandbys.Sender> senders =
        removeIgnored(
            Stream.concat(
                    querySenders(connection).stream(),
                    primaries.streamCascadedSenders(primary, startNanos))
                .toList(),
            config);
    privilegeError = findPrivilegeError(connection, connected.recordSenders(senders));
    Set<String> endpoints = primaries.listEndpoints(primary);
    primaries
        .getReceiversByHost()
        .forEach(
            (host, receiver) -> {
              if (isIgnored(config, receiver.identity().name())) {
                connected.recordIgnoredHost(host, receiver);
              } else {
                connected.recordHost(host, receiver, endpoints);
              }
            });
    primaryHosts = primaries.listPrimaryHosts(primary, primaryHosts);
  }

  /** Returns why a standby may have been promoted before {@code fenceStartNanos}, or null. */
  public @Nullable String findProblem(long fenceStartNanos, long commitLsn) {
    String host = primaries.findUnverifiedHost(primary, primaryHosts, fenceStartNanos);
    if (host != null) {
      return "host "
          + host
          + " does not answer as a standby of this timeline, so it or its upstream server may have been promoted; if it is gone, remove it from the URL";
    }
    StandbyIdentity missing =
        connected.findMissing(commitLsn, primaries.getRecoveringEndpointsByHost(fenceStartNanos));
    Finding error = privilegeError;
    if (error != null) {
      return error.formatMessage();
    }
    return missing == null
        ? null
        : "the standby "
            + missing
            + " has stopped replicating, so it may have been promoted; if it is gone or has moved, add its name to postgres.ignored_standbys";
  }

  /** Returns whether the proof of a fence needs a later poll. */
  public boolean hasStandbys() {
    return primaries.hasHosts() || !connected.getExpected().isEmpty();
  }

  public Members getMembers() {
    synchronized (connected) {
      return new Members(connected.getExpected(), primaryHosts, connected.getStandbysByHost());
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
                new ConnectedStandbys.ConnectionId(row.getInt(1), row.getLong(2)),
                new StandbyIdentity(row.getString(3), row.getString(4), row.getString(5)),
                row.getLong(6),
                row.getLong(7),
                row.getBoolean(8)));
  }

  private static List<ConnectedStandbys.Sender> removeIgnored(
      List<ConnectedStandbys.Sender> senders, PostgresConfig config) {
    return senders.stream().filter(sender -> !isIgnored(config, sender.identity().name())).toList();
  }

  private static boolean isIgnored(PostgresConfig config, String name) {
    return config.ignoredStandbys().contains(name) || config.ignoredStandbys().contains("*");
  }
}
