package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restarts all replicas together, prints the cost until an edge serves again, and fails above the
 * limits. It runs only when named (docs/contributing/benchmarking.md).
 */
class MassRestartBenchmark {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration CONVERGENCE_LIMIT = Duration.ofSeconds(10);

  /** What each of nine replicas on one processor gets within the convergence limit of 10 s. */
  private static final Duration PROCESSOR_TIME_LIMIT = CONVERGENCE_LIMIT.dividedBy(9);

  @Test
  void measureProcessorTimeOfEachReplica(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = startWithKilledOrigins(directory, 1)) {
      List<ProcessHandle> survivors = cluster.getLauncher().children().toList();

      restartOrigins(cluster);

      List<Duration> processorTimes =
          cluster
              .getLauncher()
              .children()
              .filter(child -> !survivors.contains(child))
              .map(origin -> origin.info().totalCpuDuration().orElseThrow())
              .sorted()
              .toList();
      System.out.printf(
          "processor time of each replica until the edge serves: %s ms; limit %d ms%n",
          processorTimes.stream().map(Duration::toMillis).toList(),
          PROCESSOR_TIME_LIMIT.toMillis());
      assertThat(processorTimes).hasSize(3);
      assertThat(processorTimes.getLast()).isLessThanOrEqualTo(PROCESSOR_TIME_LIMIT);
    }
  }

  @Test
  void measureNineReplicasOnOneProcessor(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = startWithKilledOrigins(directory, 3)) {
      confineToOneProcessor(cluster.getLauncher().pid());

      Duration outage = restartOrigins(cluster);

      System.out.printf(
          "time from the start commands until the edge serves every shard: %d ms; limit %d ms%n",
          outage.toMillis(), CONVERGENCE_LIMIT.toMillis());
      assertThat(outage).isLessThanOrEqualTo(CONVERGENCE_LIMIT);
    }
  }

  private static LocalCluster startWithKilledOrigins(Path directory, int shardCount)
      throws Exception {
    LocalCluster cluster =
        LocalCluster.start(
            directory,
            "--regions=1",
            "--edges-per-region=1",
            "--shards=" + shardCount,
            "--replicas=3");
    cluster.getOrigins().forEach(origin -> cluster.getControl().killNode(origin.name()));
    return cluster;
  }

  /** Returns the time from the start commands until the edge serves every shard. */
  private static Duration restartOrigins(LocalCluster cluster) {
    awaitStatusOfEveryShard(cluster, 503);
    long startNanos = System.nanoTime();
    for (Node origin : cluster.getOrigins()) {
      Thread.startVirtualThread(
          new FutureTask<>(() -> cluster.getControl().startNode(origin.name()), true));
    }
    awaitStatusOfEveryShard(cluster, 404);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private static void awaitStatusOfEveryShard(LocalCluster cluster, int statusCode) {
    Node edge = cluster.getEdges().getFirst();
    List<String> keys =
        IntStream.range(0, cluster.getShardCount())
            .mapToObj(shard -> cluster.findKey("/", shard))
            .toList();
    await()
        .atMost(TIMEOUT)
        .pollInterval(POLL_INTERVAL)
        .until(
            () -> keys.stream().allMatch(key -> cluster.get(edge, key).statusCode() == statusCode));
  }

  /** The processes that {@code pid} starts inherit its affinity. */
  private static void confineToOneProcessor(long pid) throws Exception {
    String processor =
        Files.readString(Path.of("/proc/" + pid + "/status"))
            .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
    Candor.Result result =
        Candor.run(new ProcessBuilder("taskset", "-apc", processor, Long.toString(pid)));
    if (result.exitCode() != 0) {
      throw new IllegalStateException("taskset failed: " + result.stderr());
    }
  }
}
