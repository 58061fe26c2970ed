package dev.candor.server.postgres.failover;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.Finding;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that the hosts of a URL are one system, and include all its standbys. */
public final class HostCheck {
  private HostCheck() {}

  /** Connects to each host. {@code connection} leads to the primary of {@code shard}. */
  public static List<Finding> checkHosts(SqlConnection connection, PostgresConfig config, int shard)
      throws SQLException {
    Database database = new Database(config, shard);
    List<Finding> findings = new ArrayList<>();
    Map<String, HostAnswer> answersByHost = new LinkedHashMap<>();
    for (String host : database.listHosts()) {
      try (SqlConnection hostConnection = database.openHostConnection(host)) {
        answersByHost.put(host, HostAnswer.query(hostConnection, 0));
      } catch (SQLException e) {
        findings.add(
            Finding.createError(
                "unreachable_host",
                "host " + host + " does not answer: " + SourceException.describeFailure(e),
                "-- start it, or remove it from the URL"));
      }
    }
    Map<String, String> systemIdsByHost = new LinkedHashMap<>();
    answersByHost.forEach((host, answer) -> systemIdsByHost.put(host, answer.server().systemId()));
    Optional.ofNullable(findSystemError(systemIdsByHost, config.getSystemId(shard, ""), shard))
        .ifPresent(findings::add);

    ServerState primary = ServerState.query(connection);
    var listed = new ListedHosts(database.listHosts(), answersByHost);
    List<WalSender> senders = listed.listSenders(primary, WalSender.querySenders(connection), 0);
    Finding privilegeError = findPrivilegeError(connection, senders, config);
    if (privilegeError != null) {
      findings.add(privilegeError);
      return findings;
    }
    // Without fences, no census can tell a dead connection from a standby, so each one counts.
    var connected =
        new ConnectedStandbys(
            primary,
            new Members(
                "",
                senders.stream().map(WalSender::name).toList(),
                Map.of(),
                List.of(),
                List.of(),
                Map.of()));
    connected.recordPoll(listed, senders, config::isIgnored, Long.MAX_VALUE, 0);
    connected.listUnlistedNames(listed).forEach(name -> findings.add(describeUnlisted(name)));
    return findings;
  }

  /** Returns an error unless all hosts have {@code expectedId}, or if that is empty any one ID. */
  static @Nullable Finding findSystemError(
      Map<String, String> systemIdsByHost, String expectedId, int shard) {
    Set<String> systemIds = new HashSet<>(systemIdsByHost.values());
    if (!expectedId.isEmpty()) {
      systemIds.add(expectedId);
    }
    return systemIds.size() <= 1
        ? null
        : Finding.createError(
            "system_identifier",
            "each host must have %s, but they have %s"
                .formatted(
                    expectedId.isEmpty()
                        ? "the same system identifier"
                        : "the system identifier " + expectedId,
                    systemIdsByHost),
            "-- list only the hosts of one system in the URL; to replace the shard's rows with those of another system, set postgres.system_identifiers to {"
                + shard
                + ": IDENTIFIER}");
  }

  static Finding describeUnlisted(String name) {
    return Finding.createError(
        "unlisted_standby",
        "the standby '"
            + name
            + "' is not known to be a host of the URL, so its promotion would go unnoticed",
        "-- add its host to the URL, or its name to postgres.ignored_standbys if it is listed already, is gone, or never replaces a running primary");
  }

  static @Nullable Finding findPrivilegeError(
      SqlConnection connection, List<WalSender> senders, PostgresConfig config)
      throws SQLException {
    if (senders.stream()
            .allMatch(sender -> sender.writeLsn() != 0 || config.isIgnored(sender.name()))
        || connection.queryBoolean("SELECT pg_has_role('pg_read_all_stats', 'USAGE')")) {
      return null;
    }
    String role = connection.queryText("SELECT quote_ident(current_user)");
    return Finding.createError(
        "statistics_privilege",
        "role " + role + " cannot see which standbys replicate, so one may have been promoted",
        "GRANT pg_read_all_stats TO " + role + ";");
  }
}
