package dev.candor.server.postgres.failover;

import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
      SELECT conninfo, coalesce(nullif(current_setting('cluster_name'), ''), 'walreceiver'),
        host(inet_server_addr()), regexp_replace(coalesce(slot_name, ''), '^pg_walreceiver_[0-9]+$', ''),
        inet_server_port(), sender_host, sender_port
      FROM pg_stat_wal_receiver
      WHERE status = 'streaming' AND sender_host IS NOT NULL AND inet_server_addr() IS NOT NULL
      """;

  /** The server's own form of the settings quotes nothing. */
  private static final Pattern EXPANDED_NAME =
      Pattern.compile(" application_name=(.*) fallback_application_name=");

  /** After a timeline switch, {@code conninfo} is {@code primary_conninfo} as it was written. */
  private static final Pattern WRITTEN_NAME =
      Pattern.compile(
          "(?:^|[\\s?&])application_name\\s*=\\s*(?:('?)([^\\s&'\\\\%]+)\\1(?=[\\s&]|$))?");

  /** Returns null if the server does not stream, or if its name is unknown or hidden. */
  static @Nullable WalReceiver queryReceiver(SqlConnection connection) throws SQLException {
    return connection
        .queryRows(
            QUERY,
            row -> {
              String name = parseName(row.getString(1), row.getString(2));
              return name == null
                  ? Optional.<WalReceiver>empty()
                  : Optional.of(
                      new WalReceiver(
                          new StandbyIdentity(name, row.getString(3), row.getString(4)),
                          row.getInt(5),
                          row.getString(6),
                          row.getInt(7)));
            })
        .stream()
        .flatMap(Optional::stream)
        .findFirst()
        .orElse(null);
  }

  /** Returns null if the name has an escape. {@code conninfo} may contain a password. */
  static @Nullable String parseName(String conninfo, String defaultName) {
    Matcher expanded = EXPANDED_NAME.matcher(conninfo);
    if (expanded.find()) {
      return expanded.group(1);
    }
    List<MatchResult> written = WRITTEN_NAME.matcher(conninfo).results().toList();
    return written.isEmpty() ? defaultName : written.getLast().group(2);
  }

  /**
   * Returns whether a listed server sees this receiver as {@code client}. Equal names prove
   * nothing: the receiver may cascade from an unlisted standby with its name.
   *
   * @param endpoints each {@code HOST:PORT} of the servers whose connections are known
   */
  boolean isSeenAs(StandbyIdentity client, Set<String> endpoints) {
    boolean isRemote = !isLoopback(identity.address());
    boolean isListed =
        endpoints.contains(formatUpstream())
            || (senderHost.equals("localhost") && endpoints.contains("127.0.0.1:" + senderPort));
    if (isListed && !(isRemote && isLoopback(senderHost))) {
      return identity.isContinuedBy(client) && identity.hasNameAndSlotOf(client);
    }
    // A server with this one's port is on another machine, so it does not have this address.
    return isRemote && senderPort == port && identity.equals(client);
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
