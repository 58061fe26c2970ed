package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.server.origin.ReplicaAdmin;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's procedures for a lost majority, a restore and a move, beside running nodes. */
class RecoveryProcedureTest extends DeploymentFixture {
  private static final String KEY = "/price";
  private static final String OTHER_KEY = "/balance";
  private static final String ROUTES =
      """

      routes:
        - {path: /balance, access: public, placement: {shard: 1}}
        - {path: /**, access: public, placement: {shard: 0}}
      """;
  private static final int EDGE = 7;

  @Test
  void resetOfAllSurvivorsKeepsTheWriteThatOnlyOneHas() throws Exception {
    String settings = formatShard(0, 1, 2, 3, 4);
    for (int nodeIndex = 0; nodeIndex < 5; nodeIndex++) {
      nodes.startOrigin(nodeIndex, "replica-" + nodeIndex, settings);
    }
    writeValue(0, KEY, "old");
    waitUntilReady(0, 1, 2, 3, 4);
    nodes.stopNode(0);
    writeValue(1, KEY, "new");
    waitUntilReady(1, 2, 3, 4);
    waitUntilAsserted(
        () ->
            assertThat(List.of(readLogPosition(2), readLogPosition(3), readLogPosition(4)))
                .containsOnly(readLogPosition(1)));
    nodes.rebootHosts();
    nodes.startOrigin(0, "replica-0", settings);
    nodes.startOrigin(1, "replica-1", settings);
    assertThat(readLogPosition(1)).isGreaterThan(readLogPosition(0));
    nodes.rebootHosts();

    String newSettings = formatShard(0, 1, 5);
    for (int survivor : List.of(0, 1, 1)) {
      resetReplicas(survivor, "replica-" + survivor, newSettings);
    }
    assertThat(StoreIdentity.read(root.resolve("replica-1")).getHistoryId())
        .as("the history after a repeated command")
        .isEqualTo(StoreIdentity.read(root.resolve("replica-0")).getHistoryId());
    for (int nodeIndex : List.of(0, 5, 1)) {
      nodes.startOrigin(nodeIndex, "replica-" + nodeIndex, newSettings);
    }

    waitUntilReady(0, 1, 5);
    waitUntilServed(0, KEY, "new");
  }

  @Test
  void runningEdgeFollowsResetReplicas() throws Exception {
    String settings = formatShard(0, 1, 2);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      nodes.startOrigin(nodeIndex, "replica-" + nodeIndex, settings);
    }
    writeValue(0, KEY, "saved");
    waitUntilReady(0, 1, 2);
    List.of(0, 1, 2).forEach(nodes::stopNode);
    nodes.startEdge(EDGE, settings);

    String newSettings = formatShard(3, 4, 2);
    resetReplicas(2, "replica-2", newSettings);
    for (int nodeIndex : List.of(3, 4, 2)) {
      nodes.startUnpreparedOrigin(nodeIndex, "replica-" + nodeIndex, newSettings);
    }
    waitUntilReady(2, 3, 4);
    waitUntilServed(EDGE, KEY, "saved");
    nodes.stopNode(2);

    writeValue(3, KEY, "later");
    waitUntilServed(EDGE, KEY, "later");
  }

  @Test
  void resetBesideARunningMajorityNeverServes() throws Exception {
    String seeds = "\nseeds: " + nodes.formatAddresses(EDGE);
    String settings = formatShard(0, 1, 2) + seeds;
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      nodes.startOrigin(nodeIndex, "replica-" + nodeIndex, settings);
    }
    nodes.startEdge(EDGE, settings);
    writeValue(0, KEY, "old");
    waitUntilReady(0, 1, 2);
    nodes.stopNode(2);
    writeValue(0, KEY, "new");
    waitUntilServed(EDGE, KEY, "new");

    resetReplicas(2, "replica-2", formatShard(2) + seeds);
    nodes.startOrigin(2, "replica-2", formatShard(2) + seeds);

    waitUntilAsserted(
        () -> {
          assertThat(nodes.put(2, KEY, "lost").statusCode()).isEqualTo(503);
          assertThat(nodes.getAdmin(2, "/status").body()).contains("former origins serve");
        });
    writeValue(0, KEY, "later");
    waitUntilServed(EDGE, KEY, "later");
  }

  @Test
  void shardWithTheFormerListRevealsARestoreAtANewAddress() throws Exception {
    String settings = formatTwoShards(0, 1);
    nodes.startOrigin(0, "lost", settings);
    nodes.startOrigin(1, "witness", settings);
    // The witness then holds an announcement, which outranks that of the restored shard.
    moveSingleCopy(0, 2, formatTwoShards(2, 1));
    Path backup = saveBackupBeforeAWrite(2);
    nodes.waitUntilWitnessed("witness", 2);
    nodes.stopNode(2);

    nodes.restoreBackup(backup, "restored");
    nodes.adoptStore(3, "restored", formatTwoShards(3, 1));
    nodes.startOrigin(3, "restored", formatTwoShards(3, 1));

    waitUntilAsserted(() -> assertThat(nodes.get(3, KEY).body()).contains("rolled_back"));
    waitUntilAsserted(() -> assertThat(nodes.acceptLoss(3).statusCode()).isEqualTo(200));
    waitUntilServed(1, KEY, "old");
  }

  @Test
  void edgeFindsARestoreAtTheAddressInItsSettings() throws Exception {
    nodes.startOrigin(0, "first", formatShard(0));
    nodes.startEdge(EDGE, formatShard(0));
    moveSingleCopy(0, 1, formatShard(1));
    Path backup = saveBackupBeforeAWrite(1);
    waitUntilServed(EDGE, KEY, "new");
    Version lost = readVersion(EDGE);
    nodes.stopNode(1);

    nodes.restoreBackup(backup, "restored");
    nodes.adoptStore(0, "restored", formatShard(0));
    nodes.startOrigin(0, "restored", formatShard(0));

    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).contains("rolled_back"));
    waitUntilAsserted(() -> assertThat(nodes.acceptLoss(0).statusCode()).isEqualTo(200));
    waitUntilServed(EDGE, KEY, "old");
    assertThat(readVersion(EDGE)).isGreaterThan(lost);
  }

  @Test
  void runningEdgeGetsTheRaisedVersionsOfARestoreThatLostNothing() throws Exception {
    String settings = formatShard(0);
    nodes.startOrigin(0, "first", settings);
    nodes.startEdge(EDGE, settings);
    writeValue(0, KEY, "saved");
    waitUntilServed(EDGE, KEY, "saved");
    Version saved = readVersion(EDGE);
    nodes.saveBackup(0, root.resolve("backup.zip"));
    nodes.stopNode(0);

    nodes.restoreBackup(root.resolve("backup.zip"), "restored");
    nodes.startOrigin(0, "restored", settings);

    waitUntilServed(0, KEY, "saved");
    assertThat(readVersion(0)).isGreaterThan(saved);
    waitUntilAsserted(() -> assertThat(readVersion(EDGE)).isEqualTo(readVersion(0)));
  }

  @Test
  void unwitnessedRestoreExceedsTheJumpsOfEarlierOnesOnItsHost(
      @TempDir(factory = ForeignDataTest.TmpfsDirectoryFactory.class) Path memoryRoot)
      throws Exception {
    nodes.close();
    nodes = new Deployment(root, memoryRoot);
    nodes.startOrigin(0, "first", formatShard(0));
    Path firstBackup = saveBackupBeforeAWrite(0);
    Path secondBackup = root.resolve("second.zip");
    Version previous = readVersion(0);

    for (Path backup : List.of(firstBackup, secondBackup, firstBackup)) {
      nodes.stopNode(0);
      nodes.restoreBackup(backup, "restored-" + previous.tick());
      nodes.startOrigin(0, "restored-" + previous.tick(), formatShard(0));
      waitUntilServed(0, KEY, "old");
      assertThat(readVersion(0)).isGreaterThan(previous);
      previous = readVersion(0);
      nodes.saveBackup(0, secondBackup);
    }
  }

  @Test
  void shardsThatMoveTogetherFindEachOther() throws Exception {
    nodes.startOrigin(0, "first-0", formatTwoShards(0, 1));
    nodes.startOrigin(1, "first-1", formatTwoShards(0, 1));
    moveSingleCopy(0, 2, formatTwoShards(2, 1));
    moveSingleCopy(1, 3, formatTwoShards(2, 3));
    writeValue(2, OTHER_KEY, "saved");
    writeValue(3, KEY, "saved");
    nodes.rebootHosts();

    String settings = formatTwoShards(4, 5);
    nodes.adoptStore(4, "moved-2", settings);
    nodes.adoptStore(5, "moved-3", settings);
    nodes.startOrigin(4, "moved-2", settings);
    nodes.startOrigin(5, "moved-3", settings);

    waitUntilServed(4, OTHER_KEY, "saved");
    waitUntilServed(5, KEY, "saved");
  }

  /** Replaces the only replica of a running shard, as {@code candor shard} does. */
  private void moveSingleCopy(int formerIndex, int newIndex, String settings) throws IOException {
    waitUntilReady(formerIndex);
    nodes.startUnpreparedOrigin(newIndex, "moved-" + newIndex, settings + "\norigin: {join: true}");
    waitUntilChanged(formerIndex, "POST", "address=" + nodes.getAddress(newIndex));
    waitUntilAsserted(
        () ->
            assertThat(nodes.getAdmin(formerIndex, ReplicaAdmin.PATH).body())
                .contains(nodes.getAddress(newIndex))
                .doesNotContain("learner"));
    waitUntilChanged(newIndex, "DELETE", "replica=" + nodes.getAddress(formerIndex));
    nodes.stopNode(formerIndex);
  }

  private void waitUntilChanged(int nodeIndex, String method, String query) {
    waitUntilAsserted(
        () ->
            assertThat(nodes.changeReplicas(nodeIndex, method, query).statusCode()).isEqualTo(200));
  }

  private Path saveBackupBeforeAWrite(int nodeIndex) {
    Path backup = root.resolve("backup.zip");
    writeValue(nodeIndex, KEY, "old");
    nodes.saveBackup(nodeIndex, backup);
    writeValue(nodeIndex, KEY, "new");
    return backup;
  }

  private void resetReplicas(int nodeIndex, String directoryName, String settings)
      throws IOException {
    StoreBootstrap.resetReplicas(
        nodes.createOriginConfig(nodeIndex, directoryName, settings), null);
  }

  private String readLogPosition(int nodeIndex) throws Exception {
    Matcher matcher =
        Pattern.compile("\"log_position\" ?: ?\"([\\d:]+)\"")
            .matcher(nodes.getAdmin(nodeIndex, "/status").body());
    assertThat(matcher.find()).as("log_position in /status").isTrue();
    return matcher.group(1);
  }

  private Version readVersion(int nodeIndex) throws Exception {
    var response = nodes.get(nodeIndex, KEY);
    assertThat(response.statusCode()).isEqualTo(200);
    return Version.parse(response.headers().firstValue("Candor-Version").orElseThrow());
  }

  private String formatShard(int... nodeIndexes) {
    return "shards: [%s]\nroutes: [{path: /**, access: public}]"
        .formatted(nodes.formatAddresses(nodeIndexes));
  }

  private String formatTwoShards(int firstIndex, int secondIndex) {
    return "shards: [%s, %s]%s"
        .formatted(nodes.formatAddresses(firstIndex), nodes.formatAddresses(secondIndex), ROUTES);
  }

  private void waitUntilReady(int... nodeIndexes) {
    for (int nodeIndex : nodeIndexes) {
      waitUntilAsserted(
          () -> assertThat(nodes.getAdmin(nodeIndex, "/readyz").statusCode()).isEqualTo(200));
    }
  }

  private void waitUntilServed(int nodeIndex, String key, String value) {
    waitUntilAsserted(() -> assertThat(nodes.get(nodeIndex, key).body()).isEqualTo(value));
  }

  private void writeValue(int nodeIndex, String key, String value) {
    waitUntilAsserted(
        () -> assertThat(nodes.put(nodeIndex, key, value).statusCode()).isEqualTo(204));
  }
}
