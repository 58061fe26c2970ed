package dev.candor.server.postgres.failover;

import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of queries that were sent to one host after {@code sentNanos}.
 *
 * @param senders the connections of a standby; empty for a primary
 */
record HostAnswer(
    ServerState server, long sentNanos, @Nullable WalReceiver receiver, List<WalSender> senders) {
  static HostAnswer query(SqlConnection connection, long sentNanos) throws SQLException {
    ServerState server = ServerState.query(connection);
    return server.isPrimary()
        ? new HostAnswer(server, sentNanos, null, List.of())
        : new HostAnswer(
            server,
            sentNanos,
            WalReceiver.queryReceiver(connection),
            WalSender.querySenders(connection));
  }
}
