package dev.candor.server.postgres;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Polls every host of a URL that lists several. After a failover the old primary may still accept
 * commits, so the true one is the one on the highest timeline. Thread-safe.
 */
final class PrimaryWatcher implements AutoCloseable {
  private static final long UNREACHABLE = -1;
  private static final long STANDBY = 0;
  private static final long STREAMING_STANDBY = -2;
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(250);

  private static final String TIMELINE_QUERY =
      "SELECT CASE WHEN pg_is_in_recovery() THEN (SELECT (-2 * count(*))::text FROM pg_stat_wal_receiver) ELSE left(pg_walfile_name(pg_current_wal_lsn()), 8) END";

  private final Database database;
  private final List<String> hosts;
  private final Map<String, Long> timelinesByHost = new ConcurrentHashMap<>();
  private final AtomicLong highestTimeline = new AtomicLong();
  private final List<Thread> threads = new ArrayList<>();

  PrimaryWatcher(Database database, Duration interval) {
    this.database = database;
    hosts = database.listHosts().size() == 1 ? List.of() : database.listHosts();
    hosts.forEach(
        host ->
            threads.add(
                Thread.ofPlatform()
                    .name("postgres-watch")
                    .daemon()
                    .start(() -> watchHost(host, interval))));
  }

  /** Makes later connections go to the primary. The store has rows of {@code storedTimeline}. */
  void selectPrimary(long storedTimeline) throws InterruptedException {
    if (hosts.isEmpty()) {
      return;
    }
    while (timelinesByHost.size() < hosts.size()) {
      Thread.sleep(RECONNECT_DELAY.dividedBy(10));
    }
    Map<String, Long> timelines = Map.copyOf(timelinesByHost);
    Map.Entry<String, Long> best =
        Collections.max(timelines.entrySet(), Map.Entry.comparingByValue());
    long requiredTimeline = Math.max(storedTimeline, highestTimeline.get());
    // If every host answers, a lower timeline means that the database was restored.
    if (best.getValue() < requiredTimeline && timelines.containsValue(UNREACHABLE)) {
      throw new SourceException(
          "no reachable host is a primary on timeline " + requiredTimeline + " or later");
    }
    highestTimeline.set(Math.max(STANDBY, best.getValue()));
    database.selectHosts(best.getValue() > STANDBY ? List.of(best.getKey()) : hosts);
  }

  long countStreamingStandbys() {
    return timelinesByHost.values().stream()
        .filter(timeline -> timeline == STREAMING_STANDBY)
        .count();
  }

  /** Throws if a host has become the primary of a later timeline. */
  void requireLatest(long timeline) {
    if (highestTimeline.get() > timeline) {
      throw new SourceException("a standby was promoted to timeline " + highestTimeline.get());
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void watchHost(String host, Duration interval) {
    try {
      while (true) {
        try (SqlConnection connection = database.openHostConnection(host)) {
          while (true) {
            long timeline = Long.parseLong(connection.queryText(TIMELINE_QUERY), 16);
            timelinesByHost.put(host, timeline);
            highestTimeline.accumulateAndGet(timeline, Math::max);
            Thread.sleep(interval);
          }
        } catch (SQLException _) {
          timelinesByHost.put(host, UNREACHABLE);
          Thread.sleep(RECONNECT_DELAY);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
