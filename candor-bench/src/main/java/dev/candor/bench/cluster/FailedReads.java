package dev.candor.bench.cluster;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Counts the reads that one machine's connected edges did not serve, by cause. Thread-safe. */
public final class FailedReads {
  private static final Pattern CAUSE =
      Pattern.compile("\"cause\":\"(\\w+)\"(?:,\"detail\":\"shard (\\d{1,4}):)?");

  private final Map<String, Counter> countersByCause = new TreeMap<>();

  /**
   * The failures with one cause.
   *
   * @param worstEdge the one of the {@code edgeCount} affected edges with the most failures
   * @param shards those that the refusals named
   * @param firstMillis the time of the first failure since the Unix epoch, as in the nodes' logs
   */
  public record Group(
      String cause,
      long count,
      int edgeCount,
      String worstEdge,
      List<Integer> shards,
      long firstMillis,
      long lastMillis) {}

  private static final class Counter {
    final Map<String, Long> countsByEdge = new TreeMap<>();
    final BitSet shards = new BitSet();
    long firstNanos = Long.MAX_VALUE;
    long lastNanos;

    Group createGroup(String cause) {
      return new Group(
          cause,
          countsByEdge.values().stream().mapToLong(Long::longValue).sum(),
          countsByEdge.size(),
          countsByEdge.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow().getKey(),
          shards.stream().boxed().toList(),
          firstNanos / 1_000_000,
          lastNanos / 1_000_000);
    }
  }

  /** Counts a response with {@code status} and {@code body}; status 0 is no response. */
  public void recordFailure(String edgeName, int status, String body, long nowNanos) {
    Matcher matcher = CAUSE.matcher(body);
    boolean hasCause = matcher.find();
    String cause = hasCause ? matcher.group(1) : status == 0 ? "no response" : "status " + status;
    String shard = hasCause ? matcher.group(2) : null;
    synchronized (this) {
      Counter counter = countersByCause.computeIfAbsent(cause, _ -> new Counter());
      counter.countsByEdge.merge(edgeName, 1L, Long::sum);
      counter.firstNanos = Math.min(counter.firstNanos, nowNanos);
      counter.lastNanos = Math.max(counter.lastNanos, nowNanos);
      if (shard != null) {
        counter.shards.set(Integer.parseInt(shard));
      }
    }
  }

  /** Returns the groups, from the largest. */
  public synchronized List<Group> listGroups() {
    return countersByCause.entrySet().stream()
        .map(entry -> entry.getValue().createGroup(entry.getKey()))
        .sorted(Comparator.comparingLong(Group::count).reversed())
        .toList();
  }
}
