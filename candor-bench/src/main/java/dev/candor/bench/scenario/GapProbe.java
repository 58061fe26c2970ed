package dev.candor.bench.scenario;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.workload.ClientThread;
import dev.candor.bench.workload.KeySpace;
import dev.candor.checker.Item;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Writes and reads one key of a shard at fixed intervals, and records the longest time without
 * progress in the measured interval. The result overstates an outage by up to those intervals. The
 * methods block.
 */
final class GapProbe {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long LEAD_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A read that waits for its deadline must not delay the next ones. */
  private static final int READ_CONNECTIONS = 80;

  private final ScenarioContext context;
  private final ClientThread thread;
  private final int shard;
  private final String key;

  /**
   * The longest time within {@code interval} in which no higher sequence number arrived.
   * Thread-safe.
   */
  static final class Gaps {
    private final Interval interval;
    private long highestSequence = Long.MIN_VALUE;
    private long progressNanos;
    private long longestNanos;

    Gaps(Interval interval) {
      this.interval = interval;
      progressNanos = interval.startNanos();
    }

    synchronized void recordSequence(long sequence, long nowNanos) {
      if (sequence > highestSequence) {
        highestSequence = sequence;
        long clampedNanos = Math.clamp(nowNanos, progressNanos, interval.endNanos());
        longestNanos = Math.max(longestNanos, clampedNanos - progressNanos);
        progressNanos = clampedNanos;
      }
    }

    synchronized long getLongestNanos() {
      return Math.max(longestNanos, interval.endNanos() - progressNanos);
    }
  }

  GapProbe(ScenarioContext context, int shard) {
    this.context = context;
    this.shard = shard;
    thread = context.thread();
    key = KeySpace.findKey("/bench/gap-", shard, context.plan().cluster().getShardCount());
  }

  void measureWrites() throws InterruptedException {
    Endpoint endpoint =
        thread.loop().createShardEndpoint(context.plan().cluster().getReplicaUrls(shard), 1);
    Gaps gaps = new Gaps(context.plan().measured());
    sendPeriodically(
        invokedNanos -> {
          byte[] body = Long.toString(invokedNanos).getBytes(StandardCharsets.US_ASCII);
          endpoint.submit(
              new Exchange("PUT", key, null, body) {
                @Override
                protected void onResponse(Response response, long nowNanos) {
                  thread
                      .history()
                      .recordWrite(
                          List.of(Item.of(key, null, body)),
                          null,
                          new Interval(invokedNanos, nowNanos),
                          response);
                  if (response.isAcknowledged()) {
                    gaps.recordSequence(invokedNanos, nowNanos);
                  }
                }
              });
        });
    thread.summary().recordLatency(Latency.LEADER_LOSS_TO_WRITES, gaps.getLongestNanos());
  }

  void measureReads(Node edge) throws InterruptedException {
    Endpoint endpoint =
        thread
            .loop()
            .createEndpoint(edge.url(), READ_CONNECTIONS)
            .withMinConnections(READ_CONNECTIONS);
    Gaps gaps = new Gaps(context.plan().measured());
    sendPeriodically(
        invokedNanos ->
            endpoint.submit(
                new Exchange(key) {
                  @Override
                  protected void onResponse(Response response, long nowNanos) {
                    thread
                        .history()
                        .recordRead(edge, key, new Interval(invokedNanos, nowNanos), response);
                    if (response.status() == 200) {
                      gaps.recordSequence(Long.parseLong(response.getText()), nowNanos);
                    }
                  }
                }));
    thread.summary().recordFinish(Latency.LEADER_LOSS_TO_READS, edge, gaps.getLongestNanos());
  }

  /**
   * Runs {@code send} on the client's loop with the current time, until the measured interval ends.
   */
  private void sendPeriodically(LongConsumer send) throws InterruptedException {
    Interval measured = context.plan().measured();
    for (long dueNanos = Math.max(context.clock().getNanos(), measured.startNanos() - LEAD_NANOS);
        dueNanos < measured.endNanos();
        dueNanos += INTERVAL_NANOS) {
      context.clock().sleepUntil(dueNanos);
      thread.loop().execute(() -> send.accept(thread.loop().getNanos()));
    }
  }
}
