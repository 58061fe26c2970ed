package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.store.BackupArchive;
import dev.candor.server.store.DataDirectory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard is restored while no node runs, so only the client knows the lost write. */
class LostDependencyTest {
  @TempDir Path root;

  @Test
  void everyOriginRefusesALostVersionAlsoBesideALaterOne() throws Exception {
    try (Deployment nodes = new Deployment(root)) {
      String settings =
          """
          shards: [%s, %s]
          routes:
            - {path: /price, access: public, placement: {shard: 0}}
            - {path: /balance, access: public, placement: {shard: 1}}
          """
              .formatted(nodes.formatAddresses(0), nodes.formatAddresses(1));
      nodes.startOrigin(0, "prices", settings);
      nodes.saveBackup(0, root.resolve("backup.zip"));
      String lost = writePrice(nodes);
      nodes.rebootHosts();
      try (DataDirectory directory = DataDirectory.lock(root.resolve("restored"))) {
        BackupArchive.restore(root.resolve("backup.zip"), directory);
      }
      nodes.startOrigin(0, "restored", settings);
      nodes.startOrigin(1, "balances", settings);
      String later = writePrice(nodes);
      waitUntilAsserted(() -> assertThat(nodes.get(1, "/balance").statusCode()).isEqualTo(404));

      assertThat(nodes.get(0, "/price", "Candor-After", lost + ", " + later).body())
          .contains("lost_version");
      assertThat(nodes.get(1, "/balance", "Candor-After", lost).body()).contains("lost_version");
      assertThat(nodes.get(1, "/balance", "Candor-After", later).statusCode()).isEqualTo(404);
    }
  }

  private static String writePrice(Deployment nodes) throws Exception {
    waitUntilAsserted(() -> assertThat(nodes.getAdmin(0, "/readyz").statusCode()).isEqualTo(200));
    return nodes.put(0, "/price", "1").headers().firstValue("Candor-Version").orElseThrow();
  }
}
