package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.client.Version;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostVersionTest {
  private static final int ORIGIN = 0;
  private static final int EDGE = 1;

  @Test
  void oldDiskWithoutASeenPositionRefusesAClientThatKnowsALostWrite(@TempDir Path root)
      throws Exception {
    try (Deployment nodes = new Deployment(root)) {
      String settings = "shards: [" + nodes.formatAddresses(ORIGIN) + "]";
      nodes.startOrigin(ORIGIN, "current", settings);
      String saved = write(nodes, "100");
      nodes.stopNode(ORIGIN);
      Candor.run(
          new ProcessBuilder(
              "cp", "-R", root.resolve("current").toString(), root.resolve("old").toString()));
      nodes.startOrigin(ORIGIN, "current", settings);
      String lost = write(nodes, "200");
      nodes.rebootHosts();
      // A restart begins above the reserved ticks, so the write may be ahead of the wall clock.
      await().until(() -> System.currentTimeMillis() > Version.parse(lost).tick());

      nodes.startOrigin(ORIGIN, "old", settings);
      nodes.startEdge(EDGE, settings);

      for (int node : List.of(ORIGIN, EDGE)) {
        Deployment.waitUntilAsserted(
            () -> assertThat(nodes.get(node, "/a", "Candor-After", saved).body()).isEqualTo("100"));
        assertThat(nodes.get(node, "/a", "Candor-After", lost).body()).contains("lost_version");
        assertThat(nodes.get(node, "/a", "If-None-Match", '"' + lost + '"').body())
            .isEqualTo("100");
      }
    }
  }

  private static String write(Deployment nodes, String value) throws Exception {
    Deployment.waitUntilAsserted(
        () -> assertThat(nodes.get(ORIGIN, "/a").statusCode()).isIn(200, 404));
    return nodes.put(ORIGIN, "/a", value).headers().firstValue("Candor-Version").orElseThrow();
  }
}
