package dev.candor.server.postgres;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.failover.ServerState;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the server that another shard's origin follows. The driver would take the URL's first
 * primary, which can be a former one that still runs. Thread-safe.
 */
final class PrimaryLocator {
  /**
   * An origin that leaves this server takes a snapshot, which lasts over a lease, and then
   * exchanges all keys again. That repeats whatever was sent here so soon after a fence.
   */
  private static final Duration MAX_FENCE_AGE = Duration.ofMillis(500);

  private static final String RECENT_FENCE_QUERY =
      """
      SELECT coalesce(clock_timestamp() - state_change < ? * interval '1ms', ?)
      FROM pg_stat_activity WHERE application_name = ? AND datname = current_database()
      """;

  private static final String ACTIVE_SLOT_QUERY =
      "SELECT active FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, ?)";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private record Address(int shard, String host) {}

  /** {@code server} is null after a {@code failure}, and if the host has a recent fence. */
  private record Answer(
      String host,
      boolean hasRecentFence,
      @Nullable ServerState server,
      boolean hasActiveSlot,
      @Nullable String failure) {}

  private final Supplier<PostgresConfig> config;

  /** Callers share a pending probe, so that a silent host has only one connection attempt. */
  private final Map<Address, CompletableFuture<Answer>> probesByAddress = new ConcurrentHashMap<>();

  PrimaryLocator(Supplier<PostgresConfig> config) {
    this.config = config;
  }

  /**
   * Returns the database of {@code shard}, restricted to its present primary.
   *
   * @throws SQLException if every reachable primary may have been replaced
   */
  Database findDatabase(int shard) throws SQLException {
    Database database = new Database(config.get(), shard);
    if (database.listHosts().size() > 1) {
      try {
        database.selectHosts(List.of(findHost(shard, database)));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new SQLException("the search for the primary was interrupted", e);
      }
    }
    return database;
  }

  /**
   * Returns whether the origin of {@code database} has written a fence within {@code maxAge}, or
   * {@code defaultValue} if it is connected and the server hides its activity.
   */
  static boolean hasRecentFence(
      SqlConnection connection, Database database, Duration maxAge, boolean defaultValue)
      throws SQLException {
    return connection.queryBoolean(
        RECENT_FENCE_QUERY, maxAge.toMillis(), defaultValue, FenceWriter.formatName(database));
  }

  /** Asks all hosts at once, and waits for a silent one only while no other has a recent fence. */
  private String findHost(int shard, Database database) throws SQLException, InterruptedException {
    List<String> hosts = database.listHosts();
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    Consumer<String> requestAnswer =
        host -> {
          var _ = startProbe(new Address(shard, host), database).thenAccept(answers::add);
        };
    hosts.forEach(requestAnswer);
    Map<String, Answer> answersByHost = new LinkedHashMap<>();
    while (answersByHost.size() < hosts.size()) {
      Answer answer = answers.poll(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      if (answer == null) {
        // The shard's origin may begin to write fences meanwhile.
        answersByHost.keySet().forEach(requestAnswer);
      } else if (answer.hasRecentFence) {
        return answer.host;
      } else {
        answersByHost.put(answer.host, answer);
      }
    }
    return selectPrimary(answersByHost.values());
  }

  private CompletableFuture<Answer> startProbe(Address address, Database database) {
    return probesByAddress.compute(
        address,
        (_, probe) ->
            probe != null && !probe.isDone()
                ? probe
                : CompletableFuture.supplyAsync(
                    () -> queryHost(database, address.host), Thread::startVirtualThread));
  }

  private static Answer queryHost(Database database, String host) {
    try (SqlConnection connection = database.openHostConnection(host)) {
      return hasRecentFence(connection, database, MAX_FENCE_AGE, false)
          ? new Answer(host, true, null, true, null)
          : new Answer(
              host,
              false,
              ServerState.query(connection),
              connection.queryBoolean(ACTIVE_SLOT_QUERY, database.getPublicationName() + "_"),
              null);
    } catch (SQLException | RuntimeException e) {
      return new Answer(host, false, null, false, SourceException.describeFailure(e));
    }
  }

  private static String selectPrimary(Collection<Answer> answers) throws SQLException {
    String failures =
        answers.stream()
            .filter(answer -> answer.failure != null)
            .map(answer -> "; " + answer.host + ": " + answer.failure)
            .collect(Collectors.joining());
    for (Answer answer : answers) {
      ServerState server = answer.server;
      if (server != null
          && server.isPrimary()
          && (failures.isEmpty() || answer.hasActiveSlot)
          && answers.stream()
              .noneMatch(other -> other.server != null && other.server.mayReplace(server))) {
        return answer.host;
      }
    }
    throw new SQLException("no host is known to be the present primary" + failures);
  }
}
