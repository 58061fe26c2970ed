package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.cluster.ClusterManifest.Node;
import java.nio.file.Files;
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
      List<String> keys = writeValues(cluster);
      keys.forEach(key -> assertThat(cluster.get(edge, key).statusCode()).isIn(200, 503));
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> cluster.get(edge, keys.getFirst()).body().equals(BODY));
      assertThat(cluster.readLog(edge.name())).doesNotContain("OutOf");
    }
  }

  @Test
  void edgesWithFullCachesSurviveASnapshotOfMoreThanTheirHeap(@TempDir Path directory)
      throws Exception {
    Path config = Files.writeString(directory.resolve("candor.yaml"), "edge: {cache_size: 90MiB}");
    try (LocalCluster cluster =
        LocalCluster.start(
            directory,
            "--regions=1",
            "--edges-per-region=3",
            "--shards=2",
            "--edge-heap=192MiB",
            "--config=" + config)) {
      List<String> keys = writeValues(cluster);
      String snapshot = "/_candor/snapshot?key=" + String.join("&key=", keys);
      assertThatNoException()
          .as("a request to an edge that has exited")
          .isThrownBy(
              () -> {
                for (Node edge : cluster.getEdges()) {
                  keys.forEach(key -> cluster.get(edge, key));
                  assertThat(cluster.get(edge, snapshot).statusCode()).isEqualTo(503);
                }
                for (Node edge : cluster.getEdges()) {
                  await()
                      .atMost(Duration.ofSeconds(30))
                      .until(() -> cluster.get(edge, keys.getFirst()).body().equals(BODY));
                }
              });
    }
  }

  private static List<String> writeValues(LocalCluster cluster) {
    List<String> keys = IntStream.range(0, 256).mapToObj(index -> "/large/" + index).toList();
    keys.forEach(
        key ->
            await()
                .pollDelay(Duration.ZERO)
                .until(() -> cluster.put(key, BODY).statusCode() == 204));
    return keys;
  }
}
