package dev.candor.server.postgres;

import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A listed standby's own view of its replication connection.
 *
 * @param identity has the address at which the origin reached the standby
 * @param port the port on which the standby listens
 */
record WalReceiver(StandbyIdentity identity, int port, String senderHost, int senderPort) {
  /** A temporary slot is named after the server's process. */
  private static final String QUERY =
      """
      SELECT coalesce(substring(conninfo FROM ' application_name=(.*) fallback_application_name='),
          nullif(current_setting('cluster_name'), ''), 'walreceiver'),
        host(inet_server_addr()), regexp_replace(coalesce(slot_name, ''), '^pg_walreceiver_[0-9]+$', ''),
        inet_server_port(), sender_host, sender_port
      FROM pg_stat_wal_receiver
      WHERE status = 'streaming' AND sender_host IS NOT NULL AND inet_server_addr() IS NOT NULL
      """;

  /** Returns null if the server does not stream, or if the role may not see that. */
  static @Nullable WalReceiver queryReceiver(SqlConnection connection) throws SQLException {
    return connection
        .queryRows(
            QUERY,
            row ->
                new WalReceiver(
                    new StandbyIdentity(row.getString(1), row.getString(2), row.getString(3)),
                    row.getInt(4),
                    row.getString(5),
                    row.getInt(6)))
        .stream()
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether a listed server sees this receiver as {@code client}. Equal names prove
   * nothing: the receiver may cascade from an unlisted standby with its name.
   *
   * @param endpoints each {@code HOST:PORT} of the servers whose connections are known
   */
  boolean isSeenAs(StandbyIdentity client, Set<String> endpoints) {
    boolean isRemote = !isLoopback(identity.address());
    if (endpoints.contains(formatUpstream()) && !(isRemote && isLoopback(senderHost))) {
      return identity.isContinuedBy(client) && hasNameAndSlotOf(client);
    }
    // A server with this one's port is on another machine, so it does not have this address.
    return isRemote && senderPort == port && identity.equals(client);
  }

  boolean hasNameAndSlotOf(StandbyIdentity client) {
    return identity.name().equals(client.name()) && identity.slotName().equals(client.slotName());
  }

  String formatUpstream() {
    return senderHost + ":" + senderPort;
  }

  String formatEndpoint() {
    return identity.address() + ":" + port;
  }

  private static boolean isLoopback(String host) {
    return host.matches("localhost|127(\\.[0-9]+){3}|::1");
  }
}
