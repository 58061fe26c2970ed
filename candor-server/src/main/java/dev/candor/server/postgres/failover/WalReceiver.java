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
 * @param name its {@code application_name}
 * @param address the address at which the origin reached the standby
 * @param port the port on which the standby listens
 * @param slotName its permanent slot, or empty
 */
record WalReceiver(
    String name, String address, int port, String senderHost, int senderPort, String slotName) {
  private static final String QUERY =
      """
      SELECT coalesce(conninfo, 'application_name=?'),
        coalesce(nullif(current_setting('cluster_name'), ''), 'walreceiver'),
        host(inet_server_addr()), inet_server_port(), coalesce(sender_host, ''), sender_port,
        CASE WHEN slot_name !~ '^pg_walreceiver_[0-9]+$' THEN slot_name ELSE '' END
      FROM pg_stat_wal_receiver
      WHERE (sender_host IS NOT NULL OR status IS NULL) AND inet_server_addr() IS NOT NULL
      """;

  /** The server's own form of the settings quotes nothing. */
  private static final Pattern EXPANDED_NAME =
      Pattern.compile(" application_name=(.*) fallback_application_name=");

  /** After a timeline switch, {@code conninfo} is {@code primary_conninfo} as it was written. */
  private static final Pattern WRITTEN_NAME =
      Pattern.compile(
          "(?:^|[\\s?&])application_name\\s*=\\s*(?:('?)([^\\s&'\\\\%]+)\\1(?=[\\s&]|$))?");

  /**
   * Returns null if the server is not connected, or if its name is unknown. A receiver that the
   * role may not see has the name {@code ?} and no upstream, so its host does not count as
   * disconnected.
   */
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
                          name,
                          row.getString(3),
                          row.getInt(4),
                          row.getString(5),
                          row.getInt(6),
                          row.getString(7)));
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
   * Returns whether this receiver is connected to a listed server. A sender with its name proves
   * nothing: the receiver may cascade from an unlisted standby with that name.
   *
   * @param endpoints each {@code HOST:PORT} of the listed servers
   * @param senders the connections of those servers
   */
  boolean hasListedUpstream(Set<String> endpoints, List<WalSender> senders) {
    boolean isRemote = !isLoopback(address);
    boolean isListed =
        endpoints.contains(senderHost + ":" + senderPort)
            || (senderHost.equals("localhost") && endpoints.contains("127.0.0.1:" + senderPort));
    if (isListed && !(isRemote && isLoopback(senderHost))) {
      return true;
    }
    // A server with this one's port is on another machine, so it does not have this address.
    return isRemote
        && senderPort == port
        && senders.stream()
            .anyMatch(sender -> sender.name().equals(name) && sender.address().equals(address));
  }

  private static boolean isLoopback(String host) {
    return host.matches("localhost|127(\\.[0-9]+){3}|::1");
  }
}
