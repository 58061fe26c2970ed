package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedSingleCopyTest {
  private static final String MARKER = "7f3c9a1e-marker-of-a-value";

  @Test
  void refusesWritesByNameAndKeepsServingIntactKeys(@TempDir Path root) throws Exception {
    try (Deployment nodes = new Deployment(root)) {
      String settings = "shards: [" + nodes.formatAddresses(0) + "]";
      String intact = UUID.randomUUID().toString().repeat(200);
      nodes.startOrigin(0, "data", settings);
      waitUntilAsserted(() -> assertThat(nodes.put(0, "/a", intact).statusCode()).isEqualTo(204));
      nodes.put(0, "/b", MARKER);
      nodes.saveBackup(0, root.resolve("backup.zip"));
      nodes.stopNode(0);
      try (Stream<Path> files = Files.list(root.resolve("data/store"))) {
        for (Path table : files.filter(file -> file.toString().endsWith(".sst")).toList()) {
          String bytes = Files.readString(table, StandardCharsets.ISO_8859_1);
          Files.writeString(
              table, bytes.replace("-marker-", "-market-"), StandardCharsets.ISO_8859_1);
        }
      }

      nodes.startOrigin(0, "data", settings);

      waitUntilAsserted(() -> assertThat(nodes.get(0, "/a").body()).isEqualTo(intact));
      await()
          .during(Duration.ofSeconds(2))
          .untilAsserted(
              () -> {
                assertThat(nodes.put(0, "/b", "1").body()).contains("store_failed", "is damaged");
                assertThat(nodes.get(0, "/a").body()).isEqualTo(intact);
                assertThat(nodes.get(0, "/b").statusCode()).isEqualTo(503);
                assertThat(nodes.get(0, "/b").body()).contains("store_failed");
              });
      assertThat(nodes.getAdmin(0, "/status").body()).contains("restore a backup");
    }
  }
}
