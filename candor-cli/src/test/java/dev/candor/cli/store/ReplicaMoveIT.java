package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A single copy moves to other ports under load, beside a shard that redirects its writers. */
class ReplicaMoveIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void nodesWithTheFormerAddressFindTheShardAndEveryWrite() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(directory, "--regions=1", "--edges-per-region=1", "--shards=2")) {
      Node former = cluster.getNode("origin-0");
      Node other = cluster.getNode("origin-1");
      Node edge = cluster.getEdges().getFirst();
      Path topology = directory.resolve("topology.yaml");
      String formerSettings = Files.readString(topology);

      var move =
          CompletableFuture.supplyAsync(
              () -> Candor.run("cluster", "replace", "origin-0", "--data-dir", directory));
      List<String> keys = new ArrayList<>();
      while (!move.isDone()) {
        String key = cluster.findKey("/moved/" + keys.size() + "/", 0);
        await()
            .atMost(TIMEOUT)
            .ignoreException(UncheckedIOException.class)
            .until(() -> writeThrough(cluster, other, key));
        keys.add(key);
      }
      assertThat(move.get().exitCode()).as(move.get().stderr()).isZero();

      Node moved = cluster.getNode("origin-0");
      assertThat(moved.meshAddress()).isNotEqualTo(former.meshAddress());
      assertThat(Candor.run("shard", "list", "--data-dir", directory, "--shard=0").stdout())
          .containsPattern("0 +1 +" + moved.meshAddress() + " +voter +leader")
          .doesNotContain(former.meshAddress());

      Files.writeString(topology, formerSettings);
      cluster.getControl().killNode(edge.name());
      cluster.getControl().startNode(edge.name());
      for (String key : keys) {
        await()
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .until(() -> cluster.get(edge, key).statusCode() != 503);
        assertThat(cluster.get(edge, key).body()).isEqualTo(key);
      }
      assertThat(
              Candor.run("store", "backup", directory.resolve("0.zip"), "--data-dir", directory)
                  .stderr())
          .contains("name one origin");
    }
  }

  private static boolean writeThrough(LocalCluster cluster, Node entry, String key) {
    HttpResponse<String> response = cluster.send("PUT", URI.create(entry.url() + key), key);
    for (int count = 0; count < 3 && response.statusCode() == 307; count++) {
      response =
          cluster.send(
              "PUT", URI.create(response.headers().firstValue("Location").orElseThrow()), key);
    }
    return response.statusCode() / 100 == 2;
  }
}
