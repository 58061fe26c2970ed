package dev.candor.bench.workload;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.ConnectionPool;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.http.SnapshotBody;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.workload.ScheduledRead.Kind;
import dev.candor.client.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends scheduled reads to one edge, and records their results. */
final class EdgeReader {
  /** A stall of up to this duration finds open connections, and causes no handshakes. */
  private static final double STALL_SECONDS = 0.8;

  private static final int MIN_CONNECTIONS = 2;

  /** From this rate at one edge, ten reads are due in a millisecond, and they are pipelined. */
  private static final double MIN_BATCHED_READS_PER_SECOND = 10_000;

  private final RunPlan plan;
  private final ClientThread thread;
  private final Summary summary;
  private final Edge edge;
  private final ConnectionPool endpoint;
  private final @Nullable ReadBatches batches;
  private final KeySpace keySpace;
  private final Orders orders;
  private final long[] roundTripNanosByShard;

  /** When the edge last returned the value of each stable key, or 0. */
  private final long[] stableServedNanos = new long[KeySpace.STABLE_KEY_COUNT];

  /** The scheduled time of the last served read of each order, by its number modulo the length. */
  private final long[] orderServedNanos;

  EdgeReader(RunPlan plan, ClientThread thread, Edge edge, int connectionCount) {
    this.plan = plan;
    this.thread = thread;
    this.edge = edge;
    summary = thread.summary();
    double readsPerSecond = plan.workload().readsPerSecond() / plan.cluster().edges().size();
    endpoint =
        thread
            .loop()
            .createEndpoint(edge.node().url(), connectionCount)
            .withMinConnections(Math.max(MIN_CONNECTIONS, (int) (readsPerSecond * STALL_SECONDS)));
    batches =
        readsPerSecond < MIN_BATCHED_READS_PER_SECOND
            ? null
            : new ReadBatches(thread.loop(), endpoint::submitBatch);
    keySpace = plan.getKeySpace();
    orders = plan.getOrders();
    orderServedNanos = new long[orders.getReadableCount()];
    roundTripNanosByShard =
        Arrays.stream(plan.cluster().getOneWayDelaysNanos(edge.node()))
            .map(delay -> 2 * delay)
            .toArray();
  }

  void sendRead(ScheduledRead read) {
    long invokedNanos = thread.loop().getNanos();
    boolean isMeasured = plan.measured().contains(read.timeNanos());
    if (isMeasured) {
      summary.incrementCount(Count.READS_SCHEDULED);
      summary.recordLatency(Latency.SCHEDULE_LAG, invokedNanos - read.timeNanos());
    }
    List<String> keys = new ArrayList<>(read.numbers().length);
    List<String> sampledKeys = new ArrayList<>();
    for (long number : read.numbers()) {
      keys.add(getKey(read.kind(), number));
      if (thread.history().isSampled((int) number)) {
        sampledKeys.add(keys.getLast());
      }
    }
    boolean isRepeat = wasServedBefore(read);
    long roundTripNanos = findFarthestRoundTrip(keys);
    Exchange exchange =
        new Exchange(
            read.kind() == Kind.SNAPSHOT ? SnapshotBody.formatTarget(keys) : keys.getFirst()) {
          @Override
          protected void onResponse(Response response, long nowNanos) {
            if (response.status() == 200) {
              markServed(read);
            }
            if (isMeasured
                && recordResult(read, keys, roundTripNanos, response, nowNanos)
                && isRepeat) {
              countRepeat(read, response, nowNanos);
            }
            if (sampledKeys.isEmpty()) {
              return;
            }
            Interval time = new Interval(invokedNanos, nowNanos);
            if (read.kind() == Kind.SNAPSHOT) {
              thread.history().recordSnapshot(edge.node(), sampledKeys, time, response);
            } else {
              thread.history().recordRead(edge.node(), keys.getFirst(), time, response);
            }
          }
        };
    if (batches == null) {
      endpoint.submit(exchange);
    } else {
      batches.addRead(classifyRead(read, roundTripNanos), exchange);
    }
  }

  /**
   * Returns equal values for reads that probably wait equally long. A snapshot or a key that is not
   * recent waits for its round trip, and any key of a near shard for the deltas of far ones.
   */
  private static long classifyRead(ScheduledRead read, long roundTripNanos) {
    boolean isLocal =
        read.kind() == Kind.STABLE_KEY || (read.isRecent() && read.kind() != Kind.SNAPSHOT);
    return isLocal ? -roundTripNanos : roundTripNanos;
  }

  private long findFarthestRoundTrip(List<String> keys) {
    long roundTripNanos = 0;
    for (String key : keys) {
      roundTripNanos = Math.max(roundTripNanos, roundTripNanosByShard[getShard(key)]);
    }
    return roundTripNanos;
  }

  private int getShard(String key) {
    return Keys.getShard(key, roundTripNanosByShard.length);
  }

  private String getKey(Kind kind, long number) {
    return switch (kind) {
      case KEY, SNAPSHOT -> keySpace.getKey((int) number);
      case STABLE_KEY -> KeySpace.formatKey(number);
      case ORDER -> orders.getKey(number);
    };
  }

  private boolean wasServedBefore(ScheduledRead read) {
    long number = read.numbers()[0];
    long restartNanos = edge.connectivity().getRestartNanos();
    return switch (read.kind()) {
      case KEY, SNAPSHOT -> false;
      case STABLE_KEY -> stableServedNanos[(int) number] > restartNanos;
      case ORDER ->
          orderServedNanos[Math.floorMod(number, orderServedNanos.length)]
              > Math.max(restartNanos, orders.getCreateNanos(number));
    };
  }

  private void markServed(ScheduledRead read) {
    if (read.kind() == Kind.STABLE_KEY || read.kind() == Kind.ORDER) {
      long[] servedNanos = read.kind() == Kind.ORDER ? orderServedNanos : stableServedNanos;
      servedNanos[Math.floorMod(read.numbers()[0], servedNanos.length)] = read.timeNanos();
    }
  }

  private void countRepeat(ScheduledRead read, Response response, long nowNanos) {
    int hitCount = response.isHit() ? 1 : 0;
    if (read.kind() == Kind.STABLE_KEY) {
      summary.incrementCount(Count.REPEAT_READS);
      summary.addCount(Count.REPEAT_READS_HIT, hitCount);
    } else if (nowNanos < orders.getDeleteNanos(read.numbers()[0])) {
      summary.incrementCount(Count.REPEAT_ORDER_READS);
      summary.addCount(Count.REPEAT_ORDER_READS_HIT, hitCount);
    }
  }

  /** Returns false if the fault schedule exempts the read from the guards. */
  private boolean recordResult(
      ScheduledRead read,
      List<String> keys,
      long roundTripNanos,
      Response response,
      long nowNanos) {
    long latencyNanos = nowNanos - read.timeNanos();
    boolean isRefused = response.status() == 503;
    if (!edge.connectivity().isConnected(read.timeNanos(), nowNanos)) {
      summary.incrementCount(Count.DISCONNECTED_READS);
      if (isRefused) {
        summary.incrementCount(Count.DISCONNECTED_READS_REFUSED);
        summary.recordLatency(Latency.REFUSAL, latencyNanos);
      }
      return false;
    }
    if (!plan.failovers().isEmpty()
        && keys.stream()
            .anyMatch(key -> plan.overlapsFailover(getShard(key), read.timeNanos(), nowNanos))) {
      summary.incrementCount(Count.FAILOVER_READS);
      return false;
    }
    if (response.isServed()) {
      summary.incrementCount(Count.READS_SERVED);
      summary.addCount(Count.READS_HIT, response.isHit() ? 1 : 0);
      Latency singleKeyRow = response.isHit() ? Latency.HIT : Latency.MISS;
      summary.recordLatency(
          read.kind() == Kind.SNAPSHOT ? Latency.SNAPSHOT : singleKeyRow, latencyNanos);
    } else {
      thread.loop().reportFailure(edge.node().name(), response);
      edge.failedReads()
          .recordFailure(edge.node().name(), response.status(), response.getText(), nowNanos);
    }
    if (isRefused) {
      summary.incrementCount(Count.READS_REFUSED);
      summary.recordLatency(Latency.CONNECTED_REFUSAL, latencyNanos);
    }
    // A fast failure must not lower the percentiles.
    recordByRecency(
        read, response.isServed() ? latencyNanos : ClientLoop.TIMEOUT_NANOS, roundTripNanos);
    return true;
  }

  private void recordByRecency(ScheduledRead read, long latencyNanos, long roundTripNanos) {
    summary.recordLatency(Latency.READ, latencyNanos);
    boolean isSnapshot = read.kind() == Kind.SNAPSHOT;
    if (read.isRecent()) {
      summary.recordLatency(
          isSnapshot ? Latency.RECENT_SNAPSHOT : Latency.RECENT_READ, latencyNanos);
    } else if (read.kind() != Kind.STABLE_KEY) {
      summary.recordLatency(isSnapshot ? Latency.OTHER_SNAPSHOT : Latency.OTHER_READ, latencyNanos);
      summary.recordLatency(
          isSnapshot ? Latency.OTHER_SNAPSHOT_EXCESS : Latency.OTHER_READ_EXCESS,
          latencyNanos - roundTripNanos);
    }
  }
}
