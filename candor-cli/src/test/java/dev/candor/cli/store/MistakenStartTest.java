package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A single copy starts once with wrong settings or a wrong directory, and then with its own. */
class MistakenStartTest {
  @TempDir Path root;
  private Deployment nodes;
  private String singleSettings;
  private String replicaSettings;

  @BeforeEach
  void startSingleCopy() throws IOException {
    nodes = new Deployment(root);
    singleSettings = "shards: [%s]".formatted(nodes.formatAddresses(0));
    replicaSettings = "shards: [%s]".formatted(nodes.formatAddresses(0, 1, 2));
    nodes.startOrigin(0, "own", singleSettings);
    waitUntilAsserted(() -> assertThat(nodes.put(0, "/key", "saved").statusCode()).isEqualTo(204));

    nodes.stopNode(0);
  }

  @AfterEach
  void stopCluster() {
    nodes.close();
  }

  @Test
  void singleCopyServesAgainAfterAStartAsALoneReplica() throws Exception {
    for (String value : List.of("saved", "saved again")) {
      nodes.startOrigin(0, "own", replicaSettings);
      nodes.stopNode(0);

      assertThatCode(() -> nodes.startOrigin(0, "own", singleSettings)).doesNotThrowAnyException();
      waitUntilAsserted(() -> assertThat(nodes.get(0, "/key").body()).isEqualTo(value));
      assertThat(nodes.put(0, "/key", "saved again").statusCode()).isEqualTo(204);
      nodes.stopNode(0);
    }
  }

  @Test
  void singleCopyWithoutWritesServesAgainAfterAStartAsALoneReplica() throws Exception {
    nodes.startOrigin(0, "unwritten", singleSettings);
    waitUntilAsserted(() -> assertThat(nodes.get(0, "/key").statusCode()).isEqualTo(404));
    nodes.stopNode(0);
    nodes.startOrigin(0, "unwritten", replicaSettings);
    nodes.stopNode(0);

    assertThatCode(() -> nodes.startOrigin(0, "unwritten", singleSettings))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "raft/group/current"})
  void singleCopyServesAgainAfterAnInterruptedStartAsAReplica(String createdPath) throws Exception {
    Files.createDirectories(root.resolve("own").resolve(createdPath));

    assertThatCode(() -> nodes.startOrigin(0, "own", singleSettings)).doesNotThrowAnyException();
    waitUntilAsserted(() -> assertThat(nodes.get(0, "/key").body()).isEqualTo("saved"));
  }

  @Test
  void replicaThatHasFollowedALeaderIsNoSingleCopy() throws Exception {
    nodes.startOrigin(0, "own", replicaSettings);
    nodes.startOrigin(1, "second", replicaSettings);
    nodes.startOrigin(2, "third", replicaSettings);
    waitUntilAsserted(() -> assertThat(nodes.put(0, "/key", "later").statusCode()).isEqualTo(204));
    nodes.rebootHosts();

    nodes.startOrigin(0, "own", singleSettings);
    assertThat(nodes.put(0, "/key", "alone").statusCode()).isEqualTo(503);
    assertThat(nodes.get(0, "/key").statusCode()).isEqualTo(503);

    nodes.startOrigin(1, "second", replicaSettings);
    nodes.startOrigin(2, "third", replicaSettings);
    waitUntilAsserted(() -> assertThat(nodes.get(0, "/key").body()).isEqualTo("later"));
  }

  @Test
  void emptyReplicaIsNoSingleCopy() throws Exception {
    nodes.startUnpreparedOrigin(0, "empty", replicaSettings);
    nodes.stopNode(0);

    assertThatThrownBy(() -> nodes.startUnpreparedOrigin(0, "empty", singleSettings))
        .hasMessageContaining("holds no shard");
    assertThatThrownBy(() -> nodes.initializeStore(0, "empty", singleSettings))
        .hasMessageContaining("replica count other than 1");
  }
}
