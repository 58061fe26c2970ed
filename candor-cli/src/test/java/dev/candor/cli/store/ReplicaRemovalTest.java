package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.origin.ReplicaAdmin;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaRemovalTest {
  @Test
  void removedOriginDoesNotConfirmTheRemovalOfAnAddressThatHasReturned(@TempDir Path root)
      throws Exception {
    try (Deployment nodes = new Deployment(root)) {
      String settings = "shards: [%s]".formatted(nodes.formatAddresses(0, 1, 2));
      for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
        nodes.startOrigin(nodeIndex, "replica-" + nodeIndex, settings);
      }
      String removal = "replica=" + nodes.getAddress(1);
      waitUntilChanged(nodes, "DELETE", removal);
      waitUntilChanged(nodes, "DELETE", "replica=" + nodes.getAddress(2));
      waitUntilAsserted(
          () -> assertThat(nodes.getAdmin(2, ReplicaAdmin.PATH).body()).contains("is no replica"));
      waitUntilChanged(nodes, "DELETE", removal);
      waitUntilChanged(nodes, "POST", "address=" + nodes.getAddress(1));

      assertThat(nodes.changeReplicas(2, "DELETE", removal).body())
          .contains("\"status\":503", ReplicaAdmin.NOT_MEMBER_CAUSE);
    }
  }

  private static void waitUntilChanged(Deployment nodes, String method, String query) {
    waitUntilAsserted(
        () -> assertThat(nodes.changeReplicas(0, method, query).statusCode()).isEqualTo(200));
  }
}
