package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.Candor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All replicas start on copies of their directories, and an edge has seen a later write. */
class ReplicaRollbackTest {
  private static final String KEY = "/price";
  private static final List<Integer> REPLICAS = List.of(0, 1, 2);
  private static final int EDGE = 3;

  @TempDir Path root;

  @TempDir(factory = ForeignDataTest.TmpfsDirectoryFactory.class)
  Path memoryRoot;

  private Deployment nodes;
  private String settings;

  @BeforeEach
  void writeAfterACopy() throws IOException {
    nodes = new Deployment(root, memoryRoot);
    settings =
        "shards: [%s]\nseeds: %s"
            .formatted(nodes.formatAddresses(0, 1, 2), nodes.formatAddresses(EDGE));
    startReplicas("current");
    nodes.startEdge(EDGE, settings);
    writeValue("old");
    for (int replica : REPLICAS) {
      waitUntilAsserted(
          () -> assertThat(nodes.getAdmin(replica, "/readyz").statusCode()).isEqualTo(200));
    }
    REPLICAS.forEach(nodes::stopNode);
    for (int replica : REPLICAS) {
      for (String name : List.of("/copy-", "/second-copy-")) {
        Candor.run(
            new ProcessBuilder("cp", "-R", root + "/current-" + replica, root + name + replica));
      }
    }
    startReplicas("current");
    writeValue("new");
  }

  @AfterEach
  void closeDeployment() {
    nodes.close();
  }

  @Test
  void currentDirectoriesServeAgainAfterARebootOnTheCopies() throws IOException {
    nodes.rebootHosts(REPLICAS);
    // Each start raises the term of the copies, in the end above that of the current directories.
    for (int startCount = 0; startCount < 4; startCount++) {
      startReplicas("copy");
      waitUntilRolledBack();
      // The followers learn the state from the leader's probes.
      Deployment.assertForSeconds(1, this::waitUntilRolledBack);
      for (int replica : REPLICAS) {
        waitUntilAsserted(
            () -> assertThat(nodes.getAdmin(replica, "/readyz").statusCode()).isEqualTo(503));
      }
      REPLICAS.forEach(nodes::stopNode);
    }

    startReplicas("current");

    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).isEqualTo("new"));
  }

  @Test
  void acceptedLossDoesNotCoverALaterOne() throws IOException {
    REPLICAS.forEach(nodes::stopNode);
    startReplicas("copy");
    waitUntilAsserted(() -> assertThat(nodes.acceptLoss(0).statusCode()).isEqualTo(200));
    writeValue("after the loss");
    Deployment.assertForSeconds(
        2, () -> assertThat(nodes.get(EDGE, KEY).body()).isNotEqualTo("old"));

    REPLICAS.forEach(nodes::stopNode);
    nodes.startOrigin(0, "second-copy-0", settings);
    nodes.rebootHosts(List.of());
    nodes.startOrigin(1, "second-copy-1", settings);
    nodes.startOrigin(2, "second-copy-2", settings);

    waitUntilRolledBack();
  }

  private void waitUntilRolledBack() {
    waitUntilAsserted(() -> assertThat(nodes.get(1, KEY).body()).contains("rolled_back"));
  }

  private void startReplicas(String directoryPrefix) throws IOException {
    for (int replica : REPLICAS) {
      nodes.startOrigin(replica, directoryPrefix + "-" + replica, settings);
    }
  }

  private void writeValue(String value) {
    waitUntilAsserted(() -> assertThat(nodes.put(0, KEY, value).statusCode()).isEqualTo(204));
    waitUntilAsserted(() -> assertThat(nodes.get(EDGE, KEY).body()).isEqualTo(value));
  }
}
