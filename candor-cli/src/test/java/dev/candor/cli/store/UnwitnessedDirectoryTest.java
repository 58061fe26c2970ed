package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.config.ClusterId;
import dev.candor.server.store.StoreBootstrap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An origin starts on an old or foreign directory after every node has stopped. */
class UnwitnessedDirectoryTest extends DeploymentFixture {
  private static final String KEY = "/price";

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

  @Test
  void acceptLossNamesASilentShardAndChangesNothing() throws Exception {
    String settings = formatTwoShards();
    nodes.startOrigin(1, "witness", settings);
    writeAfterACopy(settings);
    nodes.waitUntilWitnessed("witness", 2);
    nodes.stopNode(0);
    nodes.startOrigin(0, "copy", settings);
    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).contains("rolled_back"));
    nodes.stopNode(1);
    // The witness's last answer expires in this time.
    Deployment.assertForSeconds(4, () -> assertThat(nodes.get(0, KEY).statusCode()).isEqualTo(503));

    assertThat(nodes.acceptLoss(0).body()).contains("shard_unreachable", "the shards [1]");

    nodes.startOrigin(1, "witness", settings);
    assertThat(nodes.get(0, KEY).body()).contains("rolled_back");
    waitUntilAsserted(() -> assertThat(nodes.acceptLoss(0).statusCode()).isEqualTo(200));
  }

  @Test
  void acceptLossWaitsForAShardWhoseDirectoriesAreEmpty() throws Exception {
    String settings =
        "shards: [%s, %s]\nseeds: %s\nroutes: [{path: /**, access: public, placement: {shard: 0}}]"
            .formatted(
                nodes.formatAddresses(0), nodes.formatAddresses(1, 2, 3), nodes.formatAddresses(4));
    for (int nodeIndex = 1; nodeIndex <= 3; nodeIndex++) {
      nodes.startUnpreparedOrigin(nodeIndex, "unmounted-" + nodeIndex, settings);
    }
    writeAfterACopy(settings);
    nodes.startEdge(4, settings);
    waitUntilAsserted(() -> assertThat(nodes.get(4, KEY).body()).isEqualTo("new"));
    nodes.stopNode(0);
    nodes.startOrigin(0, "copy", settings);
    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).contains("rolled_back"));

    assertThat(nodes.acceptLoss(0).body()).contains("shard_unreachable", "the shards [1]");

    nodes.stopNode(1);
    nodes.startOrigin(1, "initialized", settings);
    waitUntilAsserted(() -> assertThat(nodes.acceptLoss(0).statusCode()).isEqualTo(200));
  }

  @Test
  void anotherShardRevealsAnOldDirectoryAfterAllOriginsMoved() throws Exception {
    int nodeIndex = 2;
    nodes.startOrigin(1, "witness", formatTwoShards());
    writeAfterACopy(formatTwoShards());
    nodes.waitUntilWitnessed("witness", 2);
    nodes.rebootHosts();
    nodes.adoptStore(nodeIndex + 1, "witness", formatTwoShards(nodeIndex));
    nodes.adoptStore(nodeIndex, "copy", formatTwoShards(nodeIndex));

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
    String settings = formatTwoShards() + "\ncluster_id: production";
    for (String cluster : List.of("production", "staging")) {
      nodes.startOrigin(1, cluster + "-1", formatTwoShards() + "\ncluster_id: " + cluster);
      nodes.startOrigin(0, cluster + "-0", formatTwoShards() + "\ncluster_id: " + cluster);
      writeValue(0, cluster);
      nodes.waitUntilWitnessed(cluster + "-1", 1);
      nodes.rebootHosts();
    }
    StoreBootstrap.adopt(
        nodes.createOriginConfig(1, "staging-1", settings), new ClusterId("staging"));

    nodes.startOrigin(1, "staging-1", settings);
    nodes.startOrigin(0, "production-0", settings);

    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).isEqualTo("production"));
    Deployment.assertForSeconds(
        3, () -> assertThat(nodes.get(0, KEY).body()).isEqualTo("production"));
  }

  @Test
  void hostMemoryRevealsAnOldDiskOfASingleCopy(
      @TempDir(factory = ForeignDataTest.TmpfsDirectoryFactory.class) Path memoryRoot)
      throws Exception {
    nodes.close();
    nodes = new Deployment(root, memoryRoot);
    String settings = "shards: [" + nodes.formatAddresses(0) + "]";
    writeAfterACopy(settings);
    nodes.stopNode(0);

    nodes.startOrigin(0, "copy", settings);

    waitUntilAsserted(
        () -> {
          assertKeyIsRefused();
          assertThat(nodes.get(0, KEY).body()).contains("rolled_back", "memory_dir");
        });
    nodes.stopNode(0);
    nodes.startOrigin(0, "current", settings);
    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).isEqualTo("new"));
    nodes.stopNode(0);
    nodes.startOrigin(0, "copy", settings);
    waitUntilAsserted(() -> assertThat(nodes.acceptLoss(0).statusCode()).isEqualTo(200));
    assertThat(nodes.get(0, KEY).body()).isEqualTo("old");
  }

  @Test
  void copiedFilesWaitForTheOtherShardOnlyUntilTheyHaveServed() throws Exception {
    String settings = formatTwoShards();
    nodes.startOrigin(0, "current", settings);
    writeValue(0, "saved");
    nodes.rebootHosts();
    nodes.copyFiles("current", "copy");

    nodes.startOrigin(0, "copy", settings);

    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).contains("the shards [1]"));
    nodes.startOrigin(1, "witness", settings);
    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).isEqualTo("saved"));
    nodes.rebootHosts();
    nodes.startOrigin(0, "copy", settings);
    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).isEqualTo("saved"));
  }

  @Test
  void originWithDamagedPositionsConfirmsNoCopy() throws Exception {
    String settings = formatTwoShards();
    nodes.startOrigin(1, "witness", settings);
    writeAfterACopy(settings);
    nodes.waitUntilWitnessed("witness", 2);
    nodes.rebootHosts();
    nodes.copyFiles("copy", "copied-files");
    Files.writeString(root.resolve("witness/seen-positions"), "0", StandardOpenOption.APPEND);

    nodes.startOrigin(1, "witness", settings);
    nodes.startOrigin(0, "copied-files", settings);

    assertThat(nodes.getAdmin(1, "/status").body()).contains("seen-positions is damaged");
    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).contains("the shards [1]"));
    Deployment.assertForSeconds(1, this::assertKeyIsRefused);
    nodes.stopNode(0);
    nodes.startOrigin(0, "current", settings);
    waitUntilAsserted(
        () -> assertThat(nodes.getAdmin(1, "/status").body()).doesNotContain("damaged"));
  }

  @Test
  void damagedAnnouncementsAreReported() throws Exception {
    String settings = "shards: [" + nodes.formatAddresses(0) + "]";
    nodes.initializeStore(0, "current", settings);
    Files.writeString(root.resolve("current/announced-replicas"), "0");

    nodes.startOrigin(0, "current", settings);

    assertThat(nodes.getAdmin(0, "/status").body()).contains("announced-replicas is damaged");
  }

  @Test
  void positionsThatCannotBeStoredAreReported() throws Exception {
    String settings = formatTwoShards();
    nodes.startOrigin(1, "witness", settings);
    Path obstacle = Files.createDirectory(root.resolve("witness/seen-positions.tmp"));

    nodes.startOrigin(0, "current", settings);

    waitUntilAsserted(
        () -> assertThat(nodes.getAdmin(1, "/status").body()).contains("cannot be written"));
    Files.delete(obstacle);
    waitUntilAsserted(
        () -> assertThat(nodes.getAdmin(1, "/status").body()).doesNotContain("cannot be written"));
  }

  @Test
  @ExpectedToFail(
      value = "Every disk and memory is the same as after an ordinary power loss",
      withExceptions = AssertionError.class)
  void onlyOriginRefusesAnOldDiskAfterAReboot() throws Exception {
    String settings = "shards: [" + nodes.formatAddresses(0) + "]";
    writeAfterACopy(settings);
    nodes.rebootHosts();

    nodes.startOrigin(0, "copy", settings);

    waitUntilAsserted(
        () -> assertThat(nodes.get(0, KEY).body()).containsAnyOf("old", "rolled_back"));
    assertKeyIsRefused();
  }

  private void assertKeyIsRefused() throws Exception {
    assertThat(nodes.get(0, KEY).statusCode()).isEqualTo(503);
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

    nodes.stopNode(0);
    nodes.snapshotDisk("current", "copy");
    nodes.startOrigin(0, "current", settings);
    writeValue(0, "new");
  }

  private void writeValue(int nodeIndex, String value) {
    waitUntilAsserted(
        () -> assertThat(nodes.put(nodeIndex, KEY, value).statusCode()).isEqualTo(204));
  }
}
