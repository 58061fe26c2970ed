package dev.candor.server.postgres;

import dev.candor.server.config.PostgresConfig;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the server that another shard's origin follows. The driver would take the URL's first
 * primary, which can be a former one that still runs. Thread-safe.
 */
final class PrimaryLocator {
  /**
   * An origin that leaves this server takes a snapshot, which lasts over a lease, and then
   * exchanges all keys again. That repeats whatever was sent here so soon after a fence.
   */
  private static final String RECENT_FENCE_QUERY =
      """
      SELECT true FROM pg_stat_activity WHERE application_name = ? AND datname = current_database()
        AND clock_timestamp() - state_change < interval '500ms'
      """;

  private static final String ACTIVE_SLOT_QUERY =
      "SELECT active FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, ?)";

  private record Answer(PrimaryWatcher.Server server, boolean hasActiveSlot) {}

  private final PostgresConfig config;

  /** Tried first, because a host that drops packets costs a timeout. */
  private final Map<Integer, String> lastHostsByShard = new ConcurrentHashMap<>();

  PrimaryLocator(PostgresConfig config) {
    this.config = config;
  }

  /**
   * Returns the database of {@code shard}, restricted to its present primary.
   *
   * @throws SQLException if every reachable primary may have been replaced
   */
  Database findDatabase(int shard) throws SQLException {
    Database database = new Database(config, shard);
    List<String> hosts = new ArrayList<>(database.listHosts());
    if (hosts.size() > 1) {
      String lastHost = lastHostsByShard.get(shard);
      hosts.sort(Comparator.comparing(host -> !host.equals(lastHost)));
      String primaryHost = findHost(database, hosts);
      lastHostsByShard.put(shard, primaryHost);
      database.selectHosts(List.of(primaryHost));
    }
    return database;
  }

  private static String findHost(Database database, List<String> hosts) throws SQLException {
    Map<String, Answer> answersByHost = new LinkedHashMap<>();
    StringBuilder failures = new StringBuilder();
    for (String host : hosts) {
      try (SqlConnection connection = database.openHostConnection(host)) {
        if (connection.queryBoolean(RECENT_FENCE_QUERY, FenceWriter.formatName(database))) {
          return host;
        }
        answersByHost.put(
            host,
            new Answer(
                PrimaryWatcher.Server.query(connection),
                connection.queryBoolean(ACTIVE_SLOT_QUERY, database.getPublicationName() + "_")));
      } catch (SQLException e) {
        failures.append("; ").append(host).append(": ").append(e.getMessage());
      }
    }
    for (Map.Entry<String, Answer> entry : answersByHost.entrySet()) {
      Answer answer = entry.getValue();
      if (answer.server.isPrimary()
          && (failures.isEmpty() || answer.hasActiveSlot)
          && answersByHost.values().stream()
              .noneMatch(other -> other.server.mayReplace(answer.server))) {
        return entry.getKey();
      }
    }
    throw new SQLException("no host is known to be the present primary" + failures);
  }
}
