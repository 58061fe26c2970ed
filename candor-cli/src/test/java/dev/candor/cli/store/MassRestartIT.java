package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All replicas of three shards restart together on one processor. */
class MassRestartIT {
  private static final Duration CONVERGENCE_LIMIT = Duration.ofSeconds(10);

  @Test
  @ExpectedToFail(
      value = "the origins' start needs more processor time than the limit leaves",
      withExceptions = AssertionError.class)
  void edgeServesEveryShardTenSecondsAfterTheStartCommands(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory, "--regions=1", "--edges-per-region=1", "--shards=3", "--replicas=3")) {
      cluster.getOrigins().forEach(origin -> cluster.getControl().killNode(origin.name()));
      confineToOneProcessor(cluster.getLauncher().pid());
      for (Node origin : cluster.getOrigins()) {
        Thread.startVirtualThread(
            new FutureTask<>(() -> cluster.getControl().startNode(origin.name()), true));
      }

      Thread.sleep(CONVERGENCE_LIMIT);

      for (int shard = 0; shard < cluster.getShardCount(); shard++) {
        var response = cluster.get(cluster.getEdges().getFirst(), cluster.findKey("/", shard));
        assertThat(response.statusCode()).as(response.body()).isEqualTo(404);
      }
    }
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
