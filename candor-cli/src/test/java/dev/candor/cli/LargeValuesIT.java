package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.cluster.ClusterManifest.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An edge with a small heap reads values for each of which the collector takes a page of 2 MiB. */
@Timeout(180)
class LargeValuesIT {
  private static final String BODY = "x".repeat(530_000);

  @Test
  void edgeSurvivesReadsOfMoreThanItsHeap(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory, "--regions=1", "--edges-per-region=1", "--shards=1", "--edge-heap=192MiB")) {
      Node edge = cluster.getEdges().getFirst();
      List<String> keys = IntStream.range(0, 256).mapToObj(index -> "/large/" + index).toList();
      keys.forEach(
          key ->
              await()
                  .pollDelay(Duration.ZERO)
                  .until(() -> cluster.put(key, BODY).statusCode() == 204));
      keys.forEach(key -> assertThat(cluster.get(edge, key).statusCode()).isIn(200, 503));
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> cluster.get(edge, keys.getFirst()).body().equals(BODY));
      assertThat(cluster.readLog(edge.name())).doesNotContain("OutOf");
    }
  }
}
