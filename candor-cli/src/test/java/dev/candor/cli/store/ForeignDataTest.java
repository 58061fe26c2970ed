package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.assertForSeconds;
import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.cli.Candor;
import dev.candor.server.origin.StoreAdmin;
import dev.candor.server.store.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** Data directories, backups and nodes of one cluster meet those of another. */
class ForeignDataTest extends DeploymentFixture {
  private static final String STAGING = "\ncluster_id: staging";
  private static final String KEY = "/prices/1";

  @Test
  void replicasRefuseAForeignDirectoryAndAForeignBackup() throws Exception {
    String settings = "shards: [" + nodes.formatAddresses(0, 1, 2) + "]";
    Path backup = root.resolve("staging.zip");
    // The second start gives staging a higher term than production.
    for (int startCount = 0; startCount < 2; startCount++) {
      nodes.rebootHosts();
      startReplicas("staging", settings + STAGING);
      writeValue(0, KEY, "staging");
    }
    nodes.saveBackup(0, backup);
    nodes.rebootHosts();
    startReplicas("production", settings);
    writeValue(0, KEY, "production");
    nodes.restoreBackup(backup, "restored");
    Format2StoreTest.extractFixture("three-replicas.zip", root);

    nodes.stopNode(0);
    for (String directoryName : List.of("staging-0", "restored", "replica-0")) {
      assertThatThrownBy(() -> nodes.startOrigin(0, directoryName, settings))
          .hasMessageMatching(".*(belongs to cluster staging|no cluster_id).*");
    }
    nodes.startOrigin(0, "staging-0", settings + STAGING);
    assertReplicaIsRefused(0);
    waitUntilServed(1, KEY, "production");

    nodes.stopNode(0);
    nodes.startOrigin(0, "empty", settings);
    waitUntilAsserted(() -> assertThat(nodes.getAdmin(0, "/readyz").statusCode()).isEqualTo(200));
  }

  @Test
  void emptyReplicasAdoptNoHistoryOfAnotherCluster() throws Exception {
    String settings =
        "shards: [%s, %s]\nroutes: [{path: /**, access: public, placement: {shard: 0}}]"
            .formatted(nodes.formatAddresses(0, 1, 2), nodes.formatAddresses(3));
    for (String cluster : List.of("staging", "production")) {
      String ownSettings = settings + (cluster.equals("staging") ? STAGING : "");
      nodes.startOrigin(3, cluster + "-3", ownSettings);
      startReplicas(cluster, ownSettings);
      writeValue(0, KEY, cluster);
      nodes.rebootHosts();
    }

    // The foreign directories are first a majority, and then the only data.
    for (String directoryName : List.of("staging-1", "empty-1")) {
      nodes.rebootHosts();
      nodes.startOrigin(3, "production-3", settings);
      nodes.startOrigin(2, "staging-2", settings + STAGING);
      nodes.startOrigin(
          1, directoryName, settings + (directoryName.equals("staging-1") ? STAGING : ""));
      nodes.startOrigin(0, "empty-0", settings);
      waitUntilAsserted(
          () ->
              assertThat(nodes.getAdmin(0, "/status").body())
                  .containsPattern("replica [12] holds history \\w+ of cluster"));
      assertThat(nodes.get(0, KEY).statusCode()).isEqualTo(503);
    }
    nodes.stopNode(2);
    nodes.startOrigin(2, "production-2", settings);
    waitUntilServed(0, KEY, "production");
  }

  @Test
  void restoredShardRefusesADiskFromBeforeTheRestore() throws Exception {
    String settings = "shards: [" + nodes.formatAddresses(0, 1, 2) + "]";
    Path backup = root.resolve("backup.zip");
    startReplicas("old", settings);
    writeValue(0, KEY, "saved");
    nodes.saveBackup(0, backup);
    writeValue(0, KEY, "discarded");
    nodes.rebootHosts();
    nodes.restoreBackup(backup, "new-1");
    startReplicas("new", settings);
    writeValue(0, KEY, "current");

    nodes.stopNode(2);
    nodes.startOrigin(2, "old-2", settings);
    assertReplicaIsRefused(2);
    waitUntilServed(0, KEY, "current");
  }

  @Test
  void emptiedReplicaDoesNotSideWithADiskFromBeforeTheRestore(
      @TempDir(factory = TmpfsDirectoryFactory.class) Path memoryRoot) throws Exception {
    nodes.close();
    nodes = new Deployment(root, memoryRoot);
    String settings = "shards: [" + nodes.formatAddresses(0, 1, 2) + "]";
    Path backup = root.resolve("backup.zip");
    startReplicas("old", settings);
    writeValue(0, KEY, "saved");
    nodes.saveBackup(0, backup);
    writeValue(0, KEY, "discarded");
    List.of(0, 1, 2).forEach(nodes::stopNode);
    nodes.restoreBackup(backup, "new-0");

    nodes.startOrigin(2, "old-2", settings);
    nodes.startOrigin(1, "new-1", settings);

    assertForSeconds(
        2,
        () ->
            assertThat(root.resolve("new-1").resolve(DataDirectory.IDENTITY_FILE))
                .content()
                .doesNotContain("history_id"));
    nodes.startOrigin(0, "new-0", settings);
    nodes.stopNode(2);
    nodes.startOrigin(2, "new-2", settings);

    waitUntilServed(1, KEY, "saved");
  }

  @Test
  void edgeIgnoresALoneForeignReplica() throws Exception {
    String settings =
        "shards: [%s]\nseeds: %s"
            .formatted(nodes.formatAddresses(0, 1, 2), nodes.formatAddresses(3));
    startReplicas("staging", settings + STAGING);
    writeValue(0, KEY, "staging");
    nodes.rebootHosts();
    startReplicas("production", settings);
    writeValue(0, KEY, "production");

    nodes.rebootHosts();

    nodes.startOrigin(0, "staging-0", settings + STAGING);
    nodes.startEdge(3, settings);
    assertForSeconds(2, () -> assertThat(nodes.get(3, KEY).statusCode()).isEqualTo(503));
    nodes.startOrigin(1, "production-1", settings);
    nodes.startOrigin(2, "production-2", settings);
    nodes.stopNode(0);
    nodes.startOrigin(0, "empty", settings);

    waitUntilServed(3, KEY, "production");
  }

  @Test
  void noReplicaOfARolledBackShardGivesABackup() throws Exception {
    String settings =
        "shards: [%s]\nseeds: %s"
            .formatted(nodes.formatAddresses(0, 1, 2), nodes.formatAddresses(3));
    startReplicas("mounted", settings);
    nodes.startEdge(3, settings);
    writeValue(0, KEY, "saved");
    waitUntilServed(3, KEY, "saved");
    nodes.rebootHosts(List.of(0, 1, 2));

    nodes.initializeStore(0, "unmounted-0", settings);
    for (int replica = 0; replica < 3; replica++) {
      nodes.startOrigin(replica, "unmounted-" + replica, settings);
    }

    for (int replica : List.of(0, 1, 2)) {
      waitUntilAsserted(() -> assertThat(nodes.get(replica, KEY).body()).contains("rolled_back"));
      assertThat(nodes.getAdmin(replica, StoreAdmin.BACKUP_PATH).statusCode()).isEqualTo(503);
    }
  }

  @Test
  void copyThatRanAtOtherAddressesIsAStrangerToItsSource() throws Exception {
    String production = "shards: [" + nodes.formatAddresses(0, 1, 2) + "]";
    String staging = "shards: [" + nodes.formatAddresses(3, 4, 5) + "]";
    startReplicas("production", production);
    writeValue(0, KEY, "production");

    nodes.rebootHosts();
    for (int replica = 0; replica < 3; replica++) {
      String source = root.resolve("production-" + replica).toString();
      Candor.run(new ProcessBuilder("cp", "-R", source, root + "/staging-" + replica));
      nodes.adoptStore(3 + replica, "staging-" + replica, staging);
      nodes.startOrigin(3 + replica, "staging-" + replica, staging);
    }
    waitUntilServed(3, KEY, "production");
    writeValue(3, KEY, "staging");

    nodes.stopNode(3);

    startReplicas("production", production);
    nodes.stopNode(0);
    assertThatThrownBy(() -> nodes.startOrigin(0, "staging-0", production))
        .hasMessageContaining("last ran at");
    nodes.startOrigin(3, "staging-0", staging);
    waitUntilAsserted(() -> assertThat(nodes.getAdmin(3, "/readyz").statusCode()).isEqualTo(200));
    nodes.stopNode(3);

    nodes.adoptStore(0, "staging-0", production);
    nodes.startOrigin(0, "staging-0", production);
    assertReplicaIsRefused(0);
    waitUntilServed(1, KEY, "production");
  }

  @Test
  void singleCopyWithoutItsDatabaseServesNothingAlthoughNoEdgeRuns() throws Exception {
    String settings =
        "shards: [%s, %s]\nroutes: [{path: /**, access: public, placement: {shard: 1}}]"
            .formatted(nodes.formatAddresses(0), nodes.formatAddresses(1));
    nodes.startOrigin(0, "shard-0", settings);
    nodes.startOrigin(1, "shard-1", settings);
    writeValue(1, KEY, "saved");

    // Origins report their positions once a second.
    Thread.sleep(2_500);
    nodes.stopNode(1);

    nodes.startOrigin(1, "empty", settings);
    waitUntilAsserted(() -> assertThat(nodes.get(1, KEY).body()).contains("accept-loss"));
    nodes.stopNode(1);

    Files.move(root.resolve("shard-1/store"), root.resolve("removed"));
    assertThatThrownBy(() -> nodes.startOrigin(1, "shard-1", settings))
        .hasMessageContaining("its database is missing");
  }

  @Test
  void foreignEdgeOnASeedsAddressIsRefused() throws Exception {
    String seeds = "\nseeds: " + nodes.formatAddresses(2);
    String production = "shards: [" + nodes.formatAddresses(0) + "]" + seeds;
    String staging = "shards: [" + nodes.formatAddresses(1) + "]" + seeds + STAGING;
    nodes.startOrigin(0, "production", production);
    nodes.startOrigin(1, "staging", staging);
    writeValue(0, KEY, "production");
    writeValue(1, KEY, "staging");
    nodes.startEdge(2, staging);
    waitUntilServed(2, KEY, "staging");

    nodes.startEdge(3, production);
    waitUntilServed(3, KEY, "production");
    assertThat(nodes.getAdmin(3, "/metrics").body()).containsPattern("refused_peer\"} [1-9]");
    assertThat(nodes.get(2, KEY).body()).isEqualTo("staging");
  }

  @Test
  void originWithReversedShardsOrAForeignStoreAcknowledgesNothing() throws Exception {
    String template =
        "shards: [%s, %s]\nroutes: [{path: /**, access: public, placement: {shard: 0}}]";
    String settings = template.formatted(nodes.formatAddresses(0), nodes.formatAddresses(1));
    String reversed = template.formatted(nodes.formatAddresses(1), nodes.formatAddresses(0));
    for (String cluster : List.of("staging", "production")) {
      nodes.rebootHosts();
      String ownSettings = settings + (cluster.equals("staging") ? STAGING : "");
      nodes.startOrigin(0, cluster + "-0", ownSettings);
      nodes.startOrigin(1, cluster + "-1", ownSettings);
      writeValue(0, KEY, cluster);
    }

    nodes.stopNode(1);
    nodes.startOrigin(1, "empty", reversed);
    assertWritesAreRefused(1, "in another order");
    writeValue(0, KEY, "unaffected");

    nodes.stopNode(1);
    nodes.startOrigin(1, "production-1", settings);
    waitUntilAsserted(() -> assertThat(nodes.getAdmin(1, "/readyz").statusCode()).isEqualTo(200));
    nodes.stopNode(0);
    nodes.startOrigin(0, "staging-0", settings + STAGING);
    assertWritesAreRefused(0, "belongs to cluster");
    assertThat(nodes.get(0, KEY).statusCode()).isEqualTo(503);
    assertThat(nodes.getAdmin(1, "/readyz").statusCode()).isEqualTo(200);
  }

  static final class TmpfsDirectoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "candor-test");
    }
  }

  private void assertWritesAreRefused(int nodeIndex, String reason) {
    Set<Integer> statusCodes = new HashSet<>();
    waitUntilAsserted(
        () -> {
          var response = nodes.put(nodeIndex, KEY, "lost");
          statusCodes.add(response.statusCode());
          assertThat(response.body()).contains("cluster_conflict", reason);
        });
    assertThat(statusCodes).containsOnly(503);
  }

  private void assertReplicaIsRefused(int nodeIndex) throws Exception {
    for (int reporter : List.of(nodeIndex, 1)) {
      waitUntilAsserted(
          () ->
              assertThat(nodes.getAdmin(reporter, "/status").body())
                  .contains("belongs to another cluster or to another restore"));
    }
    assertThat(nodes.getAdmin(nodeIndex, "/readyz").statusCode()).isEqualTo(503);
    assertThat(nodes.get(nodeIndex, KEY).statusCode()).isEqualTo(503);
  }

  private void startReplicas(String directoryPrefix, String settings) throws IOException {
    for (int replica = 0; replica < 3; replica++) {
      nodes.startOrigin(replica, directoryPrefix + "-" + replica, settings);
    }
    for (int replica : List.of(0, 1, 2)) {
      waitUntilAsserted(
          () -> assertThat(nodes.getAdmin(replica, "/readyz").statusCode()).isEqualTo(200));
    }
  }

  private void writeValue(int nodeIndex, String key, String value) {
    waitUntilAsserted(
        () -> assertThat(nodes.put(nodeIndex, key, value).statusCode()).isEqualTo(204));
  }

  private void waitUntilServed(int nodeIndex, String key, String value) {
    waitUntilAsserted(() -> assertThat(nodes.get(nodeIndex, key).body()).isEqualTo(value));
  }
}
