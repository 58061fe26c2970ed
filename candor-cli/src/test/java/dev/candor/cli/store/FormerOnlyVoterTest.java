package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.origin.ReplicaAdmin;
import dev.candor.server.store.StoreBootstrap;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Origin 0 reboots onto a copy of its disk from when it was the only voter. The cluster has no edge
 * and no other shard.
 */
class FormerOnlyVoterTest extends DeploymentFixture {
  private static final String KEY = "/price";

  @Test
  void laterReplicaStopsTheFormerSingleCopyUntilItIsReset() throws Exception {
    nodes.startOrigin(0, "current", formatSettings(0));
    writeValue("old");
    copyDisk(formatSettings(0));
    addSecondVoter();
    nodes.rebootHosts(List.of(0));

    nodes.startOrigin(0, "copy", formatSettings(0));

    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).contains("--reset-replicas"));
    assertRefused();
    nodes.rebootHosts();
    StoreBootstrap.resetReplicas(nodes.createOriginConfig(0, "copy", formatSettings(0)), null);
    nodes.startOrigin(0, "copy", formatSettings(0));
    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).isEqualTo("old"));
  }

  @Test
  void settingsThatListALaterReplicaStopTheFormerOnlyVoter() throws Exception {
    nodes.startOrigin(0, "current", formatSettings(0, 2, 3));
    nodes.startOrigin(2, "removed-2", formatSettings(0, 2, 3));
    nodes.startOrigin(3, "removed-3", formatSettings(0, 2, 3));
    writeValue("old");
    waitUntilChanged("DELETE", "replica=" + nodes.getAddress(2));
    waitUntilChanged("DELETE", "replica=" + nodes.getAddress(3));
    copyDisk(formatSettings(0, 2, 3));
    addSecondVoter();
    nodes.rebootHosts();

    nodes.startOrigin(0, "copy", formatSettings(0, 1, 2));

    assertRefused();
    assertThat(nodes.get(0, KEY).body()).contains(nodes.getAddress(1));
  }

  @Test
  void formerOnlyVoterWaitsForItsLearner() throws Exception {
    nodes.startOrigin(0, "current", formatSettings(0));
    writeValue("old");
    nodes.startOrigin(1, "added", formatSettings(0, 1, 2));
    waitUntilChanged("POST", "address=" + nodes.getAddress(1));
    // The promotion needs 2 s of the learner.
    nodes.stopNode(1);
    nodes.stopNode(0);
    nodes.snapshotDisk("current", "copy");
    nodes.startOrigin(0, "current", formatSettings(0));
    addSecondVoter();
    nodes.rebootHosts();

    nodes.startOrigin(0, "copy", formatSettings(0));

    assertRefused();
    nodes.startOrigin(1, "added", formatSettings(0, 1, 2));
    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).isEqualTo("new"));
  }

  @Test
  @ExpectedToFail(
      value = "Its disk, memory and messages are those of a single copy after a power loss",
      withExceptions = AssertionError.class)
  void formerSingleCopyThatNoLaterReplicaReachesTakesNoWrite() throws Exception {
    nodes.startOrigin(0, "current", formatSettings(0));
    writeValue("old");
    copyDisk(formatSettings(0));
    addSecondVoter();
    nodes.rebootHosts();

    nodes.startOrigin(0, "copy", formatSettings(0));

    waitUntilAsserted(
        () -> assertThat(nodes.get(0, KEY).body()).doesNotContain("starting", "no_leader"));
    assertThat(nodes.put(0, KEY, "lost").statusCode()).isEqualTo(503);
  }

  private void copyDisk(String settings) throws IOException {
    nodes.stopNode(0);
    nodes.snapshotDisk("current", "copy");
    nodes.startOrigin(0, "current", settings);
  }

  private void addSecondVoter() throws IOException {
    nodes.startOrigin(1, "added", formatSettings(0, 1, 2));
    waitUntilChanged("POST", "address=" + nodes.getAddress(1));
    waitUntilAsserted(
        () ->
            assertThat(nodes.getAdmin(0, ReplicaAdmin.PATH).body())
                .contains(nodes.getAddress(1))
                .doesNotContain("learner"));
    writeValue("new");
  }

  /** An only voter leads 1 s after its start. */
  private void assertRefused() {
    Deployment.assertForSeconds(3, () -> assertThat(nodes.get(0, KEY).statusCode()).isEqualTo(503));
  }

  private String formatSettings(int... nodeIndexes) {
    return "shards: [%s]".formatted(nodes.formatAddresses(nodeIndexes));
  }

  private void waitUntilChanged(String method, String query) {
    waitUntilAsserted(
        () -> assertThat(nodes.changeReplicas(0, method, query).statusCode()).isEqualTo(200));
  }

  private void writeValue(String value) {
    waitUntilAsserted(() -> assertThat(nodes.put(0, KEY, value).statusCode()).isEqualTo(204));
  }
}
