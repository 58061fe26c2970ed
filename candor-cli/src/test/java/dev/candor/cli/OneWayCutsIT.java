package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.server.transport.LinkRule;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Region 1 can only send to the origin's region, and region 2 can only receive from it. */
class OneWayCutsIT {
  private static final LinkRule CUT = new LinkRule(true, Duration.ZERO, 0, 0);
  private static final Duration CONVERGENCE_TIME = Duration.ofSeconds(10);

  @Test
  @ExpectedToFail(
      value = "A session needs a handshake, which needs both directions of one link",
      withExceptions = AssertionError.class)
  void restartedGatewayServes(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(directory, "--regions=3", "--shards=1", "--edges-per-region=1")) {
      Node gateway = cluster.getNode("edge-2-0");
      awaitMiss(cluster, gateway, "/before");
      cluster.getControl().shapeLink("region-2", "region-0", CUT);
      cluster.getControl().shapeLink("region-0", "region-1", CUT);
      awaitMiss(cluster, gateway, "/during");

      cluster.getControl().killNode(gateway.name());
      cluster.getControl().startNode(gateway.name());
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> cluster.get(gateway, "/after") != null);
      Thread.sleep(CONVERGENCE_TIME);

      assertThat(cluster.get(gateway, "/after").statusCode()).isEqualTo(404);
    }
  }

  private static void awaitMiss(LocalCluster cluster, Node edge, String key) {
    await().atMost(Duration.ofMinutes(1)).until(() -> cluster.get(edge, key).statusCode() == 404);
  }
}
