package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests as they leave a proxy that decodes their paths and resolves dot segments. */
class AlteredPathIT {
  private static final String SENT_PATH = "/nicknames/..%2Fbalances%2Fbob";

  @Test
  void requestDoesNotReachAnotherKey(@TempDir Path directory) throws Exception {
    try (var cluster =
        LocalCluster.start(directory, "--regions=1", "--edges-per-region=1", "--shards=1")) {
      var edge = cluster.getEdges().getFirst();
      String version =
          cluster
              .put("/balances/bob", "128000")
              .headers()
              .firstValue("Candor-Version")
              .orElseThrow();
      assertThat(cluster.get(edge, "/balances/bob", "Candor-After", version).body())
          .isEqualTo("128000");
      URI arrivedUrl = cluster.getOrigin(0).url().resolve("/balances/bob");

      assertThat(cluster.send("PUT", arrivedUrl, "0", "Candor-Path", SENT_PATH).body())
          .contains("altered_path");
      assertThat(cluster.get(edge, "/balances/bob", "Candor-Path", SENT_PATH).body())
          .contains("altered_path");
      assertThat(cluster.send("GET", arrivedUrl, "", "Candor-Path", "/balances/%62ob").body())
          .isEqualTo("128000");
    }
  }
}
