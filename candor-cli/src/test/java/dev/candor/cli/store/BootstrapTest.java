package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.assertForSeconds;
import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.candor.server.config.ClusterId;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.Ports;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.StoreBootstrap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An origin starts on an empty, foreign or moved directory, and no other node can report that. */
class BootstrapTest {
  private static final String KEY = "/price";
  private static final String STAGING = "\ncluster_id: staging";
  private static final List<Integer> REPLICAS = List.of(0, 1, 2);

  @TempDir Path root;
  private Deployment nodes;
  private String singleCopy;
  private String replicas;

  @BeforeEach
  void createDeployment() throws IOException {
    nodes = new Deployment(root);
    singleCopy = "shards: [" + nodes.formatAddresses(0) + "]";
    replicas = "shards: [" + nodes.formatAddresses(0, 1, 2) + "]";
  }

  @AfterEach
  void closeDeployment() {
    nodes.close();
  }

  @Test
  void singleCopyRefusesAnEmptyDirectoryAndAnEdgeFollowsItsReturn() throws Exception {
    nodes.startOrigin(0, "own", singleCopy);
    writeValue(0, "saved");
    nodes.stopNode(0);

    assertRefused(() -> nodes.startUnpreparedOrigin(0, "empty", singleCopy), "holds no shard");
    assertThat(root.resolve("empty").resolve(DataDirectory.IDENTITY_FILE)).doesNotExist();
    assertRefused(() -> nodes.initializeStore(0, "own", singleCopy), "already holds a shard");

    nodes.startEdge(3, singleCopy);
    nodes.startOrigin(0, "own", singleCopy);
    waitUntilServed(3, "saved");
  }

  @Test
  void emptyReplicasCreateNoShardAndCopyTheOneThatReturns() throws Exception {
    for (int replica : REPLICAS) {
      nodes.initializeStore(replica, "mounted-" + replica, replicas);
      nodes.startUnpreparedOrigin(replica, "mounted-" + replica, replicas);
    }
    writeValue(0, "saved");
    int leaderPort = nodes.put(0, KEY, "saved").uri().getPort();
    int leader = (leaderPort - nodes.getMeshPort(0)) / Ports.PORTS_PER_NODE;
    nodes.rebootHosts();

    for (int replica : REPLICAS) {
      nodes.startUnpreparedOrigin(replica, "unmounted-" + replica, replicas);
    }
    assertKeyIsRefused(0);
    assertThat(nodes.getAdmin(0, "/status").body()).contains("has an empty data directory");

    nodes.stopNode(leader);
    nodes.startUnpreparedOrigin(leader, "mounted-" + leader, replicas);
    waitUntilServed(0, "saved");
  }

  @Test
  void foreignDirectoryOfTheSameAddressesIsRefusedUntilItIsAdoptedByName() throws Exception {
    nodes.startOrigin(0, "staging", singleCopy + STAGING);
    writeValue(0, "staging");
    nodes.rebootHosts();
    Path identityFile = root.resolve("staging").resolve(DataDirectory.IDENTITY_FILE);
    String identity = Files.readString(identityFile);

    String problem = "belongs to cluster staging, not to ";
    assertRefused(() -> nodes.startOrigin(0, "staging", singleCopy), problem);
    assertRefused(() -> nodes.startOrigin(0, "staging", replicas), problem);
    assertRefused(() -> nodes.adoptStore(0, "staging", singleCopy), problem);
    var config = nodes.createOriginConfig(0, "staging", singleCopy);
    assertRefused(() -> StoreBootstrap.adopt(config, new ClusterId("third")), problem);
    assertThat(identityFile).hasContent(identity);

    StoreBootstrap.adopt(config, new ClusterId("staging"));
    nodes.startOrigin(0, "staging", singleCopy);
    waitUntilServed(0, "staging");
  }

  @Test
  void directoryAtOtherAddressesIsRefusedUntilItIsAdopted() throws Exception {
    nodes.startOrigin(0, "own", singleCopy);
    writeValue(0, "saved");
    nodes.rebootHosts();
    String moved = "shards: [" + nodes.formatAddresses(1) + "]";

    assertRefused(() -> nodes.startOrigin(1, "own", moved), "last ran at [" + nodes.getAddress(0));

    nodes.adoptStore(1, "own", moved);
    nodes.startOrigin(1, "own", moved);
    waitUntilServed(1, "saved");
  }

  @Test
  void changedListOfShardsWaitsForAnotherShard() throws Exception {
    String original = formatTwoShards(nodes.formatAddresses(0), 1);
    String changed = formatTwoShards(nodes.formatAddresses(0), 2);
    nodes.startOrigin(0, "shard-0", original);
    nodes.startOrigin(1, "shard-1", original);
    writeValue(0, "saved");
    nodes.rebootHosts();

    nodes.startOrigin(0, "shard-0", changed);
    assertKeyIsRefused(0);
    assertThat(nodes.get(0, KEY).body()).contains("cluster_conflict", "'shards' has changed");
    nodes.stopNode(0);
    nodes.startOrigin(0, "shard-0", changed);
    assertThat(nodes.get(0, KEY).body()).as("after a restart").contains("'shards' has changed");

    nodes.adoptStore(2, "shard-1", changed);
    nodes.startOrigin(2, "shard-1", changed);
    waitUntilServed(0, "saved");

    nodes.rebootHosts();
    nodes.startOrigin(0, "shard-0", changed);
    waitUntilServed(0, "saved");
  }

  @Test
  void emptyReplicasDoNotCopyAShardWhoseListHasChanged() throws Exception {
    nodes.initializeStore(0, "own", formatTwoShards(nodes.formatAddresses(0, 1, 2), 3));
    String changed = formatTwoShards(nodes.formatAddresses(0, 4, 5), 3);

    nodes.startOrigin(0, "own", changed);
    nodes.startOrigin(4, "empty-4", changed);
    nodes.startOrigin(5, "empty-5", changed);
    assertKeyIsRefused(4);
    assertThat(nodes.getAdmin(4, "/status").body()).contains("has an empty data directory");

    nodes.startOrigin(3, "shard-1", changed);
    writeValue(4, "confirmed");
  }

  private String formatTwoShards(String firstShard, int otherNodeIndex) {
    return "shards: [%s, %s]\nroutes: [{path: /**, access: public, placement: {shard: 0}}]"
        .formatted(firstShard, nodes.formatAddresses(otherNodeIndex));
  }

  /** A {@link ConfigException} ends a command with the exit code 2. */
  private static void assertRefused(ThrowingCallable action, String expectedProblem) {
    assertThatExceptionOfType(ConfigException.class)
        .isThrownBy(action)
        .withMessageContaining(expectedProblem);
  }

  /** Outlasts the 2 s for which an origin probes the others. */
  private void assertKeyIsRefused(int nodeIndex) {
    assertForSeconds(3, () -> assertThat(nodes.get(nodeIndex, KEY).statusCode()).isEqualTo(503));
  }

  private void writeValue(int nodeIndex, String value) {
    waitUntilAsserted(
        () -> assertThat(nodes.put(nodeIndex, KEY, value).statusCode()).isEqualTo(204));
  }

  private void waitUntilServed(int nodeIndex, String value) {
    waitUntilAsserted(() -> assertThat(nodes.get(nodeIndex, KEY).body()).isEqualTo(value));
  }
}
