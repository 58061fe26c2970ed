package dev.candor.server.postgres.failover;

import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;

/**
 * A running server.
 *
 * @param systemId its {@code system_identifier}, which all its physical copies share
 * @param timeline 0 during recovery
 * @param startTime equal for two hosts that lead to one server
 * @param recoveryTimeline the timeline that a standby follows; 0 on a primary
 * @param endpoint its {@code ADDRESS:PORT}, without proxies
 */
public record ServerState(
    String systemId, long timeline, String startTime, long recoveryTimeline, String endpoint) {
  private static final String QUERY =
      """
      SELECT (pg_control_system()).system_identifier,
        CASE WHEN pg_is_in_recovery() THEN '0' ELSE left(pg_walfile_name(pg_current_wal_lsn()), 8) END,
        extract(epoch FROM pg_postmaster_start_time())::text,
        CASE WHEN pg_is_in_recovery() THEN greatest((SELECT received_tli FROM pg_stat_wal_receiver),
          (pg_control_recovery()).min_recovery_end_timeline) END,
        concat(host(inet_server_addr()), ':', inet_server_port())
      """;

  public static ServerState query(SqlConnection connection) throws SQLException {
    return connection
        .queryRows(
            QUERY,
            row ->
                new ServerState(
                    Long.toUnsignedString(row.getLong(1)),
                    Long.parseLong(row.getString(2), 16),
                    row.getString(3),
                    row.getLong(4),
                    row.getString(5)))
        .getFirst();
  }

  public boolean isPrimary() {
    return timeline != 0;
  }

  /**
   * Returns whether it can have commits that supersede those of {@code primary}. The timelines of
   * two systems have no order.
   */
  public boolean mayReplace(ServerState primary) {
    return !systemId.equals(primary.systemId)
        || recoveryTimeline > primary.timeline
        || (timeline >= primary.timeline && !isSameAs(primary));
  }

  private boolean isSameAs(ServerState other) {
    return timeline == other.timeline && startTime.equals(other.startTime);
  }
}
