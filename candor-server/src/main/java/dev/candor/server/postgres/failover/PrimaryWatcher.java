package dev.candor.server.postgres.failover;

import dev.candor.core.lease.Stamps;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.Finding;
import dev.candor.server.postgres.sql.SourceException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the primary among the hosts of a shard's URL. After a failover the old primary may still
 * accept commits, so the true one is the one on the highest timeline. Thread-safe.
 */
public final class PrimaryWatcher implements AutoCloseable {
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration FIRST_ANSWER_POLL_INTERVAL = Duration.ofMillis(25);

  /** A URL's only host is polled so that the replicas can compare whether they reach it. */
  private static final Duration ONLY_HOST_POLL_INTERVAL = Duration.ofMillis(500);

  private final Database database;
  private final int shard;
  private boolean isReplicated;
  private final LongSupplier clock;
  private volatile PostgresConfig config;
  private volatile Map<String, HostPoller> pollersByHost = Map.of();
  private volatile HostPoller.@Nullable FollowedSlot followedSlot;
  private boolean isClosed;

  public PrimaryWatcher(Database database, PostgresConfig config, int shard, LongSupplier clock) {
    this.database = database;
    this.config = config;
    this.shard = shard;

    this.clock = clock;
    replaceConfig(config);
  }

  /** A fence counts only after a later poll, and its lease runs meanwhile. */
  public static Duration limitPollInterval(Duration fenceInterval) {
    return Collections.min(List.of(fenceInterval, MAX_POLL_INTERVAL));
  }

  /** Returns the settings as of the last reload. */
  public PostgresConfig getConfig() {
    return config;
  }

  /** Polls the host even if it is the only one. */
  public synchronized void enableOnlyHostPolls() {
    isReplicated = true;
    replaceConfig(config);
  }

  /** Puts {@code updated} in force. A session continues if its host is still listed. */
  public synchronized void replaceConfig(PostgresConfig updated) {
    if (isClosed) {
      return;
    }
    database.replaceUrl(updated.shards().get(shard));
    List<String> hosts = database.listHosts();
    Duration interval =
        hosts.size() > 1 ? limitPollInterval(updated.fenceInterval()) : ONLY_HOST_POLL_INTERVAL;
    Map<String, HostPoller> previous = pollersByHost;
    Map<String, HostPoller> pollers = new LinkedHashMap<>();
    for (String host : hosts.size() > 1 || isReplicated ? hosts : List.<String>of()) {
      HostPoller poller = previous.get(host);
      pollers.put(
          host,
          poller != null && poller.getInterval().equals(interval)
              ? poller
              : new HostPoller(database, host, interval, clock, () -> followedSlot));
    }
    pollersByHost = pollers;
    config = updated;
    previous.values().stream()
        .filter(poller -> !pollers.containsValue(poller))
        .forEach(HostPoller::close);
  }

  /** Returns when a primary last answered, or {@link Stamps#NONE}. */
  public long getPrimaryAnswerNanos() {
    return collectAnswers(pollersByHost).values().stream()
        .filter(answer -> answer.server().isPrimary())
        .mapToLong(HostAnswer::sentNanos)
        .reduce(Stamps.NONE, Math::max);
  }

  /**
   * Makes later connections go to the primary.
   *
   * @param boundSystemId see {@link Members#systemId}
   * @param storedTimelines the timeline of the store's rows, by the identifier of their system
   */
  public void selectPrimary(String boundSystemId, Map<String, Long> storedTimelines)
      throws InterruptedException {
    Map<String, HostPoller.State> states = awaitFirstPolls();
    if (states.isEmpty()) {
      database.selectHosts(database.listHosts());
      return;
    }
    Map<String, ServerState> reachable = new LinkedHashMap<>();
    Map<String, String> systemIdsByHost = new LinkedHashMap<>();
    Map<String, Long> highestTimelines = new HashMap<>(storedTimelines);
    StringBuilder failures = new StringBuilder();
    states.forEach(
        (host, state) -> {
          if (state.failure() != null) {
            failures.append("; ").append(host).append(": ").append(state.failure());
          }
          if (state.answer() != null) {
            ServerState server = state.answer().server();
            highestTimelines.merge(
                server.systemId(),
                Math.max(server.timeline(), server.recoveryTimeline()),
                Math::max);
            if (state.failure() == null) {
              reachable.put(host, server);
              systemIdsByHost.put(host, server.systemId());
            }
          }
        });
    requireSystem(systemIdsByHost, boundSystemId);
    Map.Entry<String, ServerState> best =
        reachable.entrySet().stream()
            .max(Comparator.comparingLong(entry -> entry.getValue().timeline()))
            .orElseThrow(() -> new SourceException("no host is reachable" + failures));
    long bestTimeline = best.getValue().timeline();
    reachable.forEach(
        (host, server) -> {
          if (server.recoveryTimeline() > bestTimeline) {
            throw new SourceException(
                "no reachable host is a primary on timeline %d, which the standby %s follows"
                        .formatted(server.recoveryTimeline(), host)
                    + (best.getValue().isPrimary()
                        ? "; after a restore of the primary, rebuild that standby or remove it from the URL"
                        : failures));
          }
        });
    long requiredTimeline = highestTimelines.getOrDefault(best.getValue().systemId(), 0L);
    // If every host answers, and none from that timeline, the database was restored.
    if (bestTimeline < requiredTimeline && !failures.isEmpty()) {
      throw new SourceException(
          "no reachable host is a primary on timeline "
              + requiredTimeline
              + " or later"
              + failures);
    }
    database.selectHosts(List.of(best.getKey()));
  }

  /** Throws unless the shard may follow {@code server}, to which the selected host has led. */
  public void requireSystem(ServerState server, String boundSystemId) {
    requireSystem(
        Map.of(String.join(",", database.listSelectedHosts()), server.systemId()), boundSystemId);
  }

  /** Throws if a promotion or a reload has replaced {@code primary}. */
  public void requireCurrent(ServerState primary) {
    requireSystem(primary, "");
    if (!database.listHosts().containsAll(database.listSelectedHosts())) {
      throw new SourceException("the URL no longer lists the followed host");
    }
    for (HostAnswer answer : getListedHosts().answersByHost().values()) {
      ServerState server = answer.server();
      if (server.systemId().equals(primary.systemId()) && server.timeline() > primary.timeline()) {
        throw new SourceException("a standby was promoted to timeline " + server.timeline());
      }
    }
  }

  /** Makes the hosts that are no longer the primary drop their slot, which retains their WAL. */
  public void setFollowedSlot(String name, ServerState primary) {
    followedSlot = new HostPoller.FollowedSlot(name, primary);
  }

  public void clearFollowedSlot() {
    followedSlot = null;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    pollersByHost.values().forEach(HostPoller::close);
  }

  ListedHosts getListedHosts() {
    Map<String, HostPoller> pollers = pollersByHost;
    return pollers.size() > 1
        ? new ListedHosts(List.copyOf(pollers.keySet()), collectAnswers(pollers))
        : ListedHosts.NONE;
  }

  private void requireSystem(Map<String, String> systemIdsByHost, String boundSystemId) {
    Finding error =
        HostCheck.findSystemError(systemIdsByHost, config.getSystemId(shard, boundSystemId), shard);
    if (error != null) {
      throw new SourceException(error.formatMessage());
    }
  }

  /** Returns the state of each host once all have one, or nothing for a URL with one host. */
  private Map<String, HostPoller.State> awaitFirstPolls() throws InterruptedException {
    while (true) {
      Map<String, HostPoller.State> states = new LinkedHashMap<>();
      pollersByHost.forEach((host, poller) -> states.put(host, poller.getState()));
      if (states.size() <= 1) {
        return Map.of();
      } else if (states.values().stream()
          .allMatch(state -> state.answer() != null || state.failure() != null)) {
        return states;
      }
      Thread.sleep(FIRST_ANSWER_POLL_INTERVAL);
    }
  }

  private static Map<String, HostAnswer> collectAnswers(Map<String, HostPoller> pollers) {
    Map<String, HostAnswer> answers = new HashMap<>();
    pollers.forEach(
        (host, poller) ->
            Optional.ofNullable(poller.getState().answer())
                .ifPresent(answer -> answers.put(host, answer)));
    return answers;
  }
}
