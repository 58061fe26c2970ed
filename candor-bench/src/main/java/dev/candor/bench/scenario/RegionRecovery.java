package dev.candor.bench.scenario;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Connectivity;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.Metrics;
import dev.candor.bench.summary.Summary;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Measures how one worker's edges in partitioned regions recover: time, bytes and retained keys.
 */
final class RegionRecovery {
  private final ClientLoop loop;
  private final Summary summary;
  private final Map<Node, RecoveryProbe> probes = new HashMap<>();
  private Map<Node, Metrics> initialMetrics = Map.of();

  RegionRecovery(ScenarioContext context, List<String> regions, Interval partition) {
    loop = context.thread().loop();
    summary = context.thread().summary();
    Predicate<Edge> isCutOff = edge -> regions.contains(edge.node().region());
    context.plan().edges().stream()
        .filter(isCutOff)
        .forEach(edge -> edge.connectivity().addFault(partition));
    int shardCount = context.plan().cluster().getShardCount();
    context.plan().selectPolledEdges().stream()
        .filter(isCutOff)
        .forEach(edge -> probes.put(edge.node(), new RecoveryProbe(loop, edge.node(), shardCount)));
  }

  boolean hasEdges() {
    return !probes.isEmpty();
  }

  /** Runs before the partition. */
  void cacheKeys() throws IOException, InterruptedException {
    TaskGroup.runForEach(probes.values(), RecoveryProbe::cacheKeys);
  }

  /** Runs during the partition. */
  void readInitialMetrics() {
    initialMetrics = Metrics.scrapeNodes(loop, List.copyOf(probes.keySet()));
  }

  /** Runs from the heal, and blocks until every edge has recovered. */
  void measureFrom(long healNanos) throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup()) {
      probes.forEach(
          (edge, probe) ->
              tasks.startTask(
                  () -> {
                    summary.recordFinish(
                        Latency.HEAL_TO_SERVING, edge, probe.awaitServing() - healNanos);
                    summary.recordFinish(Latency.HEAL_TO_HITS, edge, probe.awaitHits() - healNanos);
                  }));
      tasks.awaitTasks();
    }
    // A revalidated key hits before its shard has caught up, so the rest waits for the promised
    // time.
    Thread.sleep(Duration.ofNanos(healNanos + Connectivity.GRACE_NANOS - loop.getNanos()));
    Map<Node, Metrics> finalMetrics = Metrics.scrapeNodes(loop, List.copyOf(probes.keySet()));
    probes.forEach(
        (edge, probe) -> {
          Metrics before = initialMetrics.get(edge);
          Metrics after = finalMetrics.get(edge);
          Metrics increase = before == null || after == null ? null : after.subtract(before);
          summary.recordMaximum(
              "heal_repair_megabytes_per_edge",
              increase == null
                  ? Double.POSITIVE_INFINITY
                  : increase.getReceivedBytes("repair") / 1e6);
          summary.recordMaximum(
              "heal_megabytes_per_edge_with_10_s_of_stream",
              increase == null ? Double.POSITIVE_INFINITY : increase.getStreamBytes() / 1e6);
          probe.countRetainedKeys(summary);
        });
  }
}
