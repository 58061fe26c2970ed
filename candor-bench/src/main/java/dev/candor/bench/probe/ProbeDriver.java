package dev.candor.bench.probe;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.workload.ClientThread;
import dev.candor.bench.workload.Failover;
import dev.candor.bench.workload.KeySpace;
import dev.candor.bench.workload.RunPlan;
import dev.candor.checker.Item;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Writes the probes of one worker's shards, and polls all probes at that worker's edges. */
public final class ProbeDriver {
  /** A worker's polls in flight when all probes of a storm wait for their values. */
  private static final int MIN_POLL_CONNECTIONS = 128;

  private static final Duration LEADER_SEARCH_INTERVAL = Duration.ofMillis(50);

  private final RunPlan plan;
  private final List<Probe> probes;
  private final long pollIntervalNanos;
  private final CountDownLatch unfinished;

  public ProbeDriver(RunPlan plan, List<Probe> probes, Duration pollInterval) {
    this.plan = plan;
    this.probes = probes;
    pollIntervalNanos = pollInterval.toNanos();
    unfinished = new CountDownLatch(probes.size() * plan.edges().size());
  }

  /**
   * Schedules the writes. {@code thread} must be otherwise idle: noticing an acknowledgement late
   * would shorten the window.
   */
  public void startWriter(ClientThread thread) {
    List<Endpoint> shards = thread.loop().createShardEndpoints(plan.cluster(), 1);
    for (int shard : plan.assignment().shards()) {
      // Opens the connection and finds the leader, without writing a key that anything reads.
      String key = KeySpace.findKey("/bench/unread/", shard, shards.size());
      Runnable findLeader =
          () -> {
            var _ = thread.loop().sendRequest(shards.get(shard), "PUT", key, new byte[] {'1'});
          };
      findLeader.run();
      for (Failover failover : plan.failovers()) {
        Interval interval = failover.getInterval();
        for (long timeNanos = interval.startNanos();
            failover.shards().contains(shard) && timeNanos < interval.endNanos();
            timeNanos += LEADER_SEARCH_INTERVAL.toNanos()) {
          thread.loop().scheduleAt(timeNanos, findLeader);
        }
      }
    }
    for (Probe probe : probes) {
      if (plan.assignment().shards().contains(probe.shard())) {
        thread
            .loop()
            .scheduleAt(
                probe.writeNanos(), () -> writeProbe(probe, shards.get(probe.shard()), thread));
      }
    }
  }

  private static void writeProbe(Probe probe, Endpoint shard, ClientThread thread) {
    long invokedNanos = thread.loop().getNanos();
    shard.submit(
        new Exchange("PUT", probe.key(), null, probe.value()) {
          @Override
          protected void onResponse(Response response, long nowNanos) {
            if (probe.isMeasured() && response.isAcknowledged()) {
              thread.summary().recordProbeAcknowledgement(probe.index(), probe.toMicros(nowNanos));
            }
            if (probe.isMeasured()) {
              thread
                  .summary()
                  .recordLatency(
                      Latency.PROBE_WRITE,
                      response.isAcknowledged()
                          ? nowNanos - probe.writeNanos()
                          : ClientLoop.TIMEOUT_NANOS);
            }
            thread
                .history()
                .recordWrite(
                    List.of(Item.of(probe.key(), null, probe.value())),
                    null,
                    new Interval(invokedNanos, nowNanos),
                    response);
          }
        });
  }

  /** Schedules the polls of {@code edges}; every edge of the plan must be passed exactly once. */
  public void startPollers(ClientThread thread, List<Edge> edges, int connectionsPerEdge) {
    // Reads use up to half of the open-file limit, so polls stay within a quarter.
    int connectionCount = Math.max(1, connectionsPerEdge / 2);
    // A poll behind a miss would be read later than it was sent, and understate the window.
    List<EdgePoller> pollers =
        edges.stream()
            .map(
                edge ->
                    new EdgePoller(
                        plan.assignment().workerIndex(),
                        thread.loop(),
                        thread
                            .loop()
                            .createUnpipelinedEndpoint(edge.node().url(), connectionCount)
                            .withMinConnections(MIN_POLL_CONNECTIONS / plan.edges().size()),
                        edge.connectivity(),
                        pollIntervalNanos,
                        sample -> {
                          if (sample.probeIndex() >= 0) {
                            thread.summary().addProbeSample(sample);
                            thread.summary().addCount(Count.POLLS_REFUSED, sample.refusalCount());
                            thread
                                .summary()
                                .addCount(
                                    Count.PAIRS_ENDED_BY_REFUSAL,
                                    sample.isEndedByRefusal() ? 1 : 0);
                          }
                        }))
            .toList();
    for (Probe probe : probes) {
      thread
          .loop()
          .scheduleAt(
              probe.writeNanos() - EdgePoller.LEAD_NANOS,
              () -> {
                for (int i = 0; i < edges.size(); i++) {
                  pollers
                      .get(i)
                      .startProbe(
                          probe,
                          plan.cluster().getOneWayDelayNanos(probe.shard(), edges.get(i).node()),
                          unfinished::countDown);
                }
              });
    }
  }

  /** Waits for every sample, because a missing one could only improve the result. */
  public void awaitSamples() throws IOException, InterruptedException {
    if (!unfinished.await(1, TimeUnit.MINUTES)) {
      throw new IOException(
          unfinished.getCount()
              + " probe samples did not finish; the load generator is overloaded");
    }
  }
}
