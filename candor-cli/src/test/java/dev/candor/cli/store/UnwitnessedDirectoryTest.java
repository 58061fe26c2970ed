package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.server.store.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An origin starts on an old or foreign directory after every node has stopped. */
class UnwitnessedDirectoryTest {
  private static final String KEY = "/price";

  @TempDir Path root;
  private Deployment nodes;

  @BeforeEach
  void createDeployment() throws IOException {
    nodes = new Deployment(root);
  }

  @AfterEach
  void closeDeployment() {
    nodes.close();
  }

  @Test
  void anotherShardRevealsAnOldDirectoryAfterAllNodesRestart() throws Exception {
    String settings = formatTwoShards();
    nodes.startOrigin(1, "witness", settings);
    writeAfterACopy(settings);
    nodes.waitUntilWitnessed("witness", 2);
    nodes.rebootHosts();

    nodes.startOrigin(1, "witness", settings);
    nodes.startOrigin(0, "copy", settings);

    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).contains("rolled_back"));
    nodes.stopNode(0);
    nodes.startOrigin(0, "current", settings);
    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).isEqualTo("new"));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void anotherShardRevealsAnOldDirectoryAfterAllOriginsMoved(int nodeIndex) throws Exception {
    nodes.startOrigin(1, "witness", formatTwoShards());
    writeAfterACopy(formatTwoShards());
    nodes.waitUntilWitnessed("witness", 2);
    nodes.rebootHosts();
    // With the node index 4, this is a start with wrong settings, which must do no harm.
    nodes.startOrigin(3, "witness", formatTwoShards(2));
    nodes.rebootHosts();

    nodes.startOrigin(nodeIndex + 1, "witness", formatTwoShards(nodeIndex));
    nodes.startOrigin(nodeIndex, "copy", formatTwoShards(nodeIndex));

    waitUntilAsserted(() -> assertThat(nodes.get(nodeIndex, KEY).body()).contains("rolled_back"));
    nodes.rebootHosts();
    nodes.startOrigin(nodeIndex + 1, "witness", formatTwoShards(nodeIndex));
    nodes.startOrigin(nodeIndex, "copy", formatTwoShards(nodeIndex));
    waitUntilAsserted(() -> assertThat(nodes.get(nodeIndex, KEY).body()).contains("rolled_back"));
  }

  @Test
  void adoptedDirectoryReportsNoPositionOfItsFormerCluster() throws Exception {
    String settings = formatTwoShards();
    for (String cluster : List.of("production", "staging")) {
      nodes.startOrigin(1, cluster + "-1", settings);
      nodes.startOrigin(0, cluster + "-0", settings);
      writeValue(0, cluster);
      nodes.waitUntilWitnessed(cluster + "-1", 1);
      nodes.rebootHosts();
    }
    Path identityFile = root.resolve("staging-1").resolve(DataDirectory.IDENTITY_FILE);
    Files.writeString(
        identityFile, Files.readString(identityFile).replaceFirst("cluster_id=\\w+\n", ""));

    nodes.startOrigin(1, "staging-1", settings);
    nodes.startOrigin(0, "production-0", settings);

    waitUntilAsserted(() -> assertThat(identityFile).content().contains("cluster_id"));
    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).isEqualTo("production"));
    Deployment.assertForSeconds(
        3, () -> assertThat(nodes.get(0, KEY).body()).isEqualTo("production"));
  }

  @Test
  @ExpectedToFail(
      value = "Every disk and memory is the same as after an ordinary restart",
      withExceptions = AssertionError.class)
  void onlyOriginRefusesAnOldDirectory() throws Exception {
    String settings = "shards: [" + nodes.formatAddresses(0) + "]";
    writeAfterACopy(settings);
    nodes.rebootHosts();

    nodes.startOrigin(0, "copy", settings);

    assertKeyIsRefused();
  }

  @Test
  @ExpectedToFail(
      value = "Every input is the same as after a change of the origin's address",
      withExceptions = AssertionError.class)
  void onlyOriginRefusesAForeignDirectory() throws Exception {
    nodes.startOrigin(1, "staging", "shards: [" + nodes.formatAddresses(1) + "]");
    writeValue(1, "staging");
    nodes.rebootHosts();

    nodes.startOrigin(0, "staging", "shards: [" + nodes.formatAddresses(0) + "]");

    assertKeyIsRefused();
  }

  @Test
  @ExpectedToFail(
      value = "Every input is the same as after the loss of two disks",
      withExceptions = AssertionError.class)
  void emptyReplicasAdoptNoForeignDirectoryOfTheSameAddresses() throws Exception {
    String settings = "shards: [" + nodes.formatAddresses(0, 1, 2) + "]";
    for (int replica = 0; replica < 3; replica++) {
      nodes.startOrigin(replica, "staging-" + replica, settings);
    }
    writeValue(0, "staging");
    nodes.rebootHosts();

    nodes.startOrigin(0, "staging-0", settings);
    nodes.startOrigin(1, "empty-1", settings);
    nodes.startOrigin(2, "empty-2", settings);

    assertKeyIsRefused();
  }

  @Test
  @ExpectedToFail(
      value = "Every input is the same as when a cluster is deleted and another is created",
      withExceptions = AssertionError.class)
  void replicasRefuseThreeEmptyDirectories(
      @TempDir(factory = ForeignDataTest.TmpfsDirectoryFactory.class) Path memoryRoot)
      throws Exception {
    nodes.close();
    nodes = new Deployment(root, memoryRoot);
    String settings = "shards: [" + nodes.formatAddresses(0, 1, 2) + "]";
    for (int replica = 0; replica < 3; replica++) {
      nodes.startOrigin(replica, "mounted-" + replica, settings);
    }
    writeValue(0, "saved");
    List.of(0, 1, 2).forEach(nodes::stopNode);

    for (int replica = 0; replica < 3; replica++) {
      nodes.startOrigin(replica, "unmounted-" + replica, settings);
    }

    assertKeyIsRefused();
  }

  /** Waits for the end of the start, which is a served read or a refusal of the directory. */
  private void assertKeyIsRefused() {
    var response =
        await()
            .atMost(Duration.ofSeconds(60))
            .until(
                () -> nodes.get(0, KEY),
                answer ->
                    answer.statusCode() != 503
                        || answer.body().matches(".*\"(rolled_back|cluster_conflict)\".*"));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(503);
  }

  private String formatTwoShards() {
    return formatTwoShards(0);
  }

  private String formatTwoShards(int firstNodeIndex) {
    return "shards: [%s, %s]\nroutes: [{path: /**, access: public, placement: {shard: 0}}]"
        .formatted(
            nodes.formatAddresses(firstNodeIndex), nodes.formatAddresses(firstNodeIndex + 1));
  }

  private void writeAfterACopy(String settings) throws IOException {
    nodes.startOrigin(0, "current", settings);
    writeValue(0, "old");
    Path identityFile = root.resolve("current").resolve(DataDirectory.IDENTITY_FILE);
    waitUntilAsserted(() -> assertThat(identityFile).content().contains("cluster_id"));
    nodes.stopNode(0);
    Candor.run(new ProcessBuilder("cp", "-R", root + "/current", root + "/copy"));
    nodes.startOrigin(0, "current", settings);
    writeValue(0, "new");
  }

  private void writeValue(int nodeIndex, String value) {
    waitUntilAsserted(
        () -> assertThat(nodes.put(nodeIndex, KEY, value).statusCode()).isEqualTo(204));
  }
}
