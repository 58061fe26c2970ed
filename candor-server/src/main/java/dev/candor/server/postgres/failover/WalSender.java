package dev.candor.server.postgres.failover;

import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.List;

/**
 * A physical replication connection, as its upstream server shows it.
 *
 * @param connectionId differs for each connection of any server
 * @param name the client's {@code application_name}
 * @param slotName its permanent slot, or empty
 * @param startMicros on the clock of its server
 * @param writeLsn the last acknowledged WAL; 0 if the role may not see it
 */
record WalSender(
    String connectionId,
    String name,
    String address,
    String slotName,
    long startMicros,
    long writeLsn) {
  /** Backups replay nothing. Without {@code pg_read_all_stats}, a role sees only the names. */
  private static final String QUERY =
      """
      SELECT concat(pid, '@', extract(epoch FROM r.backend_start)), r.application_name,
        coalesce(host(r.client_addr), ''),
        coalesce((SELECT min(slot_name::text) FROM pg_replication_slots WHERE active_pid = pid AND NOT temporary), ''),
        (extract(epoch FROM r.backend_start) * 1000000)::int8, write_lsn - '0/0'
      FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
      WHERE datid IS NULL AND (replay_lsn IS NOT NULL
        OR r.state IS NULL AND r.application_name !~ '^(pg_basebackup|pg_receivewal|barman_.*)$')
      """;

  static List<WalSender> querySenders(SqlConnection connection) throws SQLException {
    return connection.queryRows(
        QUERY,
        row ->
            new WalSender(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getLong(5),
                row.getLong(6)));
  }
}
