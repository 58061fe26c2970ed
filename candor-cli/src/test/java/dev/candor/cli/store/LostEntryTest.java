package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two of three replicas lose their disks, and their hosts remember a write that the third lacks.
 */
class LostEntryTest {
  @Test
  void answersStatusAndMetricsReportTheRollbackWithoutALeader(
      @TempDir Path root,
      @TempDir(factory = ForeignDataTest.TmpfsDirectoryFactory.class) Path memoryRoot)
      throws Exception {
    try (Deployment nodes = new Deployment(root, memoryRoot)) {
      String settings = "shards: [" + nodes.formatAddresses(0, 1, 2) + "]";
      for (int index = 0; index < 3; index++) {
        nodes.startOrigin(index, "replica-" + index, settings);
      }
      waitUntilAsserted(
          () -> {
            for (int index = 0; index < 3; index++) {
              assertThat(nodes.getAdmin(index, "/readyz").statusCode()).isEqualTo(200);
            }
          });
      nodes.stopNode(2);
      waitUntilAsserted(() -> assertThat(nodes.put(0, "/key", "lost").statusCode()).isEqualTo(204));
      nodes.stopNode(1);
      nodes.stopNode(0);

      nodes.startOrigin(2, "replica-2", settings);
      nodes.startOrigin(0, "empty-0", settings);
      nodes.startOrigin(1, "empty-1", settings);

      waitUntilAsserted(() -> assertThat(nodes.get(2, "/key").body()).contains("rolled_back"));
      assertThat(nodes.getAdmin(2, "/status").body())
          .containsPattern("\"state\" ?: ?\"rolled_back");
      assertThat(nodes.getAdmin(2, "/metrics").body())
          .contains("candor_origin_state{state=\"rolled_back\"} 1");
    }
  }
}
