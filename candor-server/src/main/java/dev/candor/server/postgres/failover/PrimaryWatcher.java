package dev.candor.server.postgres.failover;

import dev.candor.core.lease.Stamps;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls every host of a URL that lists several. After a failover the old primary may still accept
 * commits, so the true one is the one on the highest timeline. Thread-safe.
 */
public final class PrimaryWatcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrimaryWatcher.class);
  private static final Duration DROP_INTERVAL = Duration.ofSeconds(2);
  private static final long STANDBY = 0;
  private static final int DEFAULT_PORT = 5432;
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(100);

  private static final String SERVER_QUERY =
      """
      SELECT CASE WHEN pg_is_in_recovery() THEN '0' ELSE left(pg_walfile_name(pg_current_wal_lsn()), 8) END,
        extract(epoch FROM pg_postmaster_start_time())::text,
        CASE WHEN pg_is_in_recovery() THEN greatest((SELECT received_tli FROM pg_stat_wal_receiver),
          (pg_control_recovery()).min_recovery_end_timeline) END,
        concat(host(inet_server_addr()), ':', inet_server_port())
      """;

  /**
   * A running server.
   *
   * @param timeline {@link #STANDBY} during recovery
   * @param startTime equal for two hosts that lead to one server
   * @param recoveryTimeline the timeline that a standby follows; 0 on a primary
   * @param endpoint its {@code ADDRESS:PORT}, without proxies
   */
  public record Server(long timeline, String startTime, long recoveryTimeline, String endpoint) {
    public static Server query(SqlConnection connection) throws SQLException {
      return connection
          .queryRows(
              SERVER_QUERY,
              row ->
                  new Server(
                      Long.parseLong(row.getString(1), 16),
                      row.getString(2),
                      row.getLong(3),
                      row.getString(4)))
          .getFirst();
    }

    public boolean isPrimary() {
      return timeline != STANDBY;
    }

    /** Returns whether it can have commits that supersede those of {@code primary}. */
    public boolean mayReplace(Server primary) {
      return recoveryTimeline > primary.timeline
          || (timeline >= primary.timeline && !isSameAs(primary));
    }

    private boolean isSameAs(Server other) {
      return timeline == other.timeline && startTime.equals(other.startTime);
    }
  }

  /** The result of a query that was sent after {@code sentNanos}. */
  private record Answer(
      Server server,
      long sentNanos,
      @Nullable WalReceiver receiver,
      List<ConnectedStandbys.Sender> cascadedSenders) {}

  private record FollowedSlot(String name, long timeline) {}

  private final Database database;
  private final List<String> hosts;
  private final LongSupplier clock;
  private final Map<String, Answer> lastAnswersByHost = new ConcurrentHashMap<>();
  private final Map<String, Boolean> reachabilityByHost = new ConcurrentHashMap<>();
  private final AtomicLong highestTimeline = new AtomicLong();
  private final List<Thread> threads = new ArrayList<>();
  private volatile @Nullable FollowedSlot followedSlot;

  public PrimaryWatcher(Database database, Duration fenceInterval, LongSupplier clock) {
    this.database = database;
    this.clock = clock;
    hosts = database.listHosts().size() == 1 ? List.of() : database.listHosts();
    hosts.forEach(
        host ->
            threads.add(
                Thread.ofPlatform()
                    .name("postgres-watch")
                    .daemon()
                    .start(() -> watchHost(host, limitPollInterval(fenceInterval)))));
  }

  /** A fence counts only after a later poll, and its lease runs meanwhile. */
  public static Duration limitPollInterval(Duration fenceInterval) {
    return Collections.min(List.of(fenceInterval, MAX_POLL_INTERVAL));
  }

  public boolean hasHosts() {
    return !hosts.isEmpty();
  }

  /** Returns when a primary last answered, or {@link Stamps#NONE}. */
  public long getPrimaryAnswerNanos() {
    return lastAnswersByHost.values().stream()
        .filter(answer -> answer.server.isPrimary())
        .mapToLong(Answer::sentNanos)
        .reduce(Stamps.NONE, Math::max);
  }

  /** Makes later connections go to the primary. The store has rows of {@code storedTimeline}. */
  public void selectPrimary(long storedTimeline) throws InterruptedException {
    if (hosts.isEmpty()) {
      return;
    }
    while (reachabilityByHost.size() < hosts.size()) {
      Thread.sleep(RECONNECT_DELAY.dividedBy(10));
    }
    Map<String, Long> timelines = new HashMap<>();
    lastAnswersByHost.forEach((host, answer) -> timelines.put(host, answer.server.timeline));
    timelines.keySet().removeIf(host -> !reachabilityByHost.getOrDefault(host, false));
    long bestTimeline = timelines.values().stream().reduce(STANDBY, Math::max);
    long requiredTimeline = Math.max(storedTimeline, highestTimeline.get());
    for (String host : timelines.keySet()) {
      long recoveryTimeline =
          Objects.requireNonNull(lastAnswersByHost.get(host)).server.recoveryTimeline;
      if (recoveryTimeline > bestTimeline) {
        throw new SourceException(
            "no reachable host is a primary on timeline %d, which the standby %s follows"
                    .formatted(recoveryTimeline, host)
                + (bestTimeline == STANDBY
                    ? ""
                    : "; after a restore of the primary, rebuild that standby or remove it from the URL"));
      }
    }
    // If every host answers, and none from that timeline, the database was restored.
    if (bestTimeline < requiredTimeline && timelines.size() < hosts.size()) {
      throw new SourceException(
          "no reachable host is a primary on timeline " + requiredTimeline + " or later");
    }
    highestTimeline.set(bestTimeline);
    database.selectHosts(
        bestTimeline == STANDBY
            ? hosts
            : hosts.stream()
                .filter(host -> timelines.getOrDefault(host, STANDBY) == bestTimeline)
                .limit(1)
                .toList());
  }

  /** Returns {@link StandbyMonitor.Members#primaryHosts}, given its {@code previous} value. */
  List<String> listPrimaryHosts(Server primary, List<String> previous) {
    return hosts.stream()
        .filter(
            host -> {
              Answer answer = lastAnswersByHost.get(host);
              return answer == null
                  ? previous.contains(host)
                  : answer.server.timeline != STANDBY && !answer.server.mayReplace(primary);
            })
        .toList();
  }

  /** Returns the WAL receivers of the hosts that have answered within a lease. */
  Map<String, WalReceiver> getReceiversByHost() {
    long minSentNanos = clock.getAsLong() - FenceAuthority.LEASE_EXPIRY_WAIT.toNanos();
    Map<String, WalReceiver> receivers = new HashMap<>();
    lastAnswersByHost.forEach(
        (host, answer) -> {
          if (answer.receiver != null && answer.sentNanos >= minSentNanos) {
            receivers.put(host, answer.receiver);
          }
        });
    return receivers;
  }

  /** Returns each known {@code HOST:PORT} of {@code primary} and of the listed standbys. */
  Set<String> listEndpoints(Server primary) {
    Set<String> endpoints = new HashSet<>();
    lastAnswersByHost.forEach(
        (host, answer) -> {
          if (answer.server.timeline == STANDBY || answer.server.isSameAs(primary)) {
            endpoints.add(
                (host.matches(".*:[0-9]+") ? host : host + ":" + DEFAULT_PORT)
                    .replaceAll("[\\[\\]]", ""));
            endpoints.add(answer.server.endpoint);
          }
        });
    return endpoints;
  }

  /**
   * Returns, for one host of each server that was in recovery since {@code nanos}, its endpoint.
   */
  Map<String, String> getRecoveringEndpointsByHost(long nanos) {
    Set<String> startTimes = new HashSet<>();
    Map<String, String> endpoints = new HashMap<>();
    lastAnswersByHost.forEach(
        (host, answer) -> {
          if (answer.server.timeline == STANDBY
              && answer.sentNanos >= nanos
              && startTimes.add(answer.server.startTime)) {
            endpoints.put(host, answer.server.endpoint);
          }
        });
    return endpoints;
  }

  /**
   * Returns the connections of the standbys that replicate from a listed standby of {@code
   * primary}, by the answers since {@code nanos}.
   */
  Stream<ConnectedStandbys.Sender> streamCascadedSenders(Server primary, long nanos) {
    // Two hosts can lead to one server.
    Map<String, Answer> answersByStartTime = new TreeMap<>();
    lastAnswersByHost
        .values()
        .forEach(
            answer ->
                answersByStartTime.merge(
                    answer.server.startTime,
                    answer,
                    BinaryOperator.maxBy(Comparator.comparingLong(Answer::sentNanos))));
    return answersByStartTime.values().stream()
        .filter(
            answer ->
                answer.sentNanos >= nanos && answer.server.recoveryTimeline == primary.timeline)
        .flatMap(answer -> answer.cascadedSenders.stream());
  }

  /** Returns a host that may have replaced {@code primary} before {@code nanos}, or null. */
  @Nullable String findUnverifiedHost(Server primary, List<String> primaryHosts, long nanos) {
    for (String host : hosts) {
      Answer answer = lastAnswersByHost.get(host);
      boolean isSilent = answer == null || answer.sentNanos < nanos;
      if ((isSilent && !primaryHosts.contains(host))
          || (answer != null && answer.server.mayReplace(primary))) {
        return host;
      }
    }
    return null;
  }

  /** Makes the hosts that are no longer the primary drop their slot, which retains their WAL. */
  public void setFollowedSlot(String name, long timeline) {
    followedSlot = new FollowedSlot(name, timeline);
  }

  public void clearFollowedSlot() {
    followedSlot = null;
  }

  /** Throws if a host has become the primary of a later timeline. */
  public void requireLatest(long timeline) {
    if (highestTimeline.get() > timeline) {
      throw new SourceException("a standby was promoted to timeline " + highestTimeline.get());
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void dropAbandonedSlot(SqlConnection connection, String host, Server server) {
    FollowedSlot slot = followedSlot;
    try {
      if (slot != null
          && server.timeline < slot.timeline
          && connection.queryBoolean(
              "SELECT true, pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? AND NOT active",
              slot.name)) {
        LOGGER.info("Dropped the slot {} of the former primary {}", slot.name, host);
      }
    } catch (SQLException e) {
      LOGGER.warn("Cannot look for an abandoned slot on {}: {}", host, e.getMessage());
    }
  }

  private void watchHost(String host, Duration interval) {
    try {
      while (true) {
        try (SqlConnection connection = database.openHostConnection(host)) {
          long nextDropNanos = Long.MIN_VALUE;
          while (true) {
            long sentNanos = clock.getAsLong();
            Server server = Server.query(connection);
            lastAnswersByHost.put(
                host,
                server.timeline == STANDBY
                    ? new Answer(
                        server,
                        sentNanos,
                        WalReceiver.queryReceiver(connection),
                        StandbyMonitor.querySenders(connection))
                    : new Answer(server, sentNanos, null, List.of()));
            reachabilityByHost.put(host, true);
            highestTimeline.accumulateAndGet(server.timeline, Math::max);
            if (sentNanos >= nextDropNanos) {
              nextDropNanos = sentNanos + DROP_INTERVAL.toNanos();
              dropAbandonedSlot(connection, host, server);
            }
            Thread.sleep(interval);
          }
        } catch (SQLException _) {
          reachabilityByHost.put(host, false);
          Thread.sleep(RECONNECT_DELAY);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
