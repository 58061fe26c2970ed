package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.assertForSeconds;
import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.client.Keys;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreKeys;
import dev.candor.server.store.BackupArchive;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.SingleCopyStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Origins restart with settings that give their stores another meaning. */
class StoredSettingsTest {
  private static final String RULE =
      "\nroutes: [{path: /moved/**, access: public, placement: {shard: 0}}]";
  private static final String MOVED_KEY = findKeyOfShard1("/moved/");
  private static final String OTHER_KEY = findKeyOfShard1("/other/");

  @TempDir Path root;
  private Deployment nodes;
  private String settings;

  @BeforeEach
  void startCluster() throws IOException {
    nodes = new Deployment(root);
    settings = "shards: [%s, %s]".formatted(nodes.formatAddresses(0), nodes.formatAddresses(1));
    nodes.startOrigin(0, "shard-0", settings);
    nodes.startOrigin(1, "shard-1", settings);
    waitUntilAsserted(() -> assertThat(nodes.put(1, OTHER_KEY, "1").statusCode()).isEqualTo(204));
    waitUntilAsserted(
        () ->
            assertThat(root.resolve("shard-1").resolve(DataDirectory.IDENTITY_FILE))
                .content()
                .contains("cluster_id"));
  }

  @AfterEach
  void stopCluster() {
    nodes.close();
  }

  @Test
  void placementThatMovesAStoredKeyIsRefused() throws Exception {
    assertThat(nodes.put(1, MOVED_KEY, "saved").statusCode()).isEqualTo(204);
    nodes.rebootHosts();
    assertThatThrownBy(() -> nodes.startOrigin(1, "shard-1", settings + RULE))
        .hasMessageContainingAll(MOVED_KEY, "placement");
    nodes.startOrigin(0, "shard-0", settings + RULE);
    waitUntilAsserted(() -> assertThat(nodes.getAdmin(0, "/readyz").statusCode()).isEqualTo(200));
    assertThat(nodes.get(0, MOVED_KEY).statusCode()).isEqualTo(503);
    assertThat(nodes.put(0, MOVED_KEY, "lost").body()).contains("placement_changing");

    restartOrigin(0, settings);
    nodes.startOrigin(1, "shard-1", settings);
    waitUntilAsserted(() -> assertThat(nodes.get(0, MOVED_KEY).body()).isEqualTo("saved"));
  }

  @Test
  void placementOfAnEmptyPrefixRollsOutNodeByNode() throws Exception {
    String edgeSettings = settings + "\nseeds: " + nodes.formatAddresses(2);
    nodes.startEdge(2, edgeSettings);
    waitUntilAsserted(() -> assertThat(nodes.get(2, MOVED_KEY).statusCode()).isEqualTo(404));
    for (int shard : List.of(0, 1)) {
      restartOrigin(shard, settings + RULE);
      waitUntilAsserted(
          () -> assertThat(nodes.put(1, OTHER_KEY, "after " + shard).statusCode()).isEqualTo(204));
      waitUntilAsserted(
          () -> assertThat(nodes.get(2, OTHER_KEY).body()).isEqualTo("after " + shard));
    }
    waitUntilAsserted(() -> assertThat(nodes.put(0, MOVED_KEY, "new").statusCode()).isEqualTo(204));
    assertThat(nodes.get(2, MOVED_KEY).statusCode())
        .as("the edge with the old rules")
        .isEqualTo(503);

    nodes.startEdge(3, edgeSettings + RULE);
    waitUntilAsserted(() -> assertThat(nodes.get(3, OTHER_KEY).body()).isEqualTo("after 1"));
    assertThat(nodes.get(3, MOVED_KEY).statusCode()).isIn(200, 503);
    nodes.stopNode(2);
    nodes.startEdge(2, edgeSettings + RULE);
    for (int edge : List.of(2, 3)) {
      waitUntilAsserted(() -> assertThat(nodes.get(edge, MOVED_KEY).body()).isEqualTo("new"));
    }
  }

  @Test
  void shardThatLosesAKeyRefusesItUntilTheOtherHasTheRule() throws Exception {
    restartOrigin(1, settings + RULE);
    waitUntilAsserted(() -> assertThat(nodes.put(1, OTHER_KEY, "2").statusCode()).isEqualTo(204));

    assertThat(nodes.put(0, MOVED_KEY, "1").body()).contains("placement_changing");
  }

  @Test
  void storeFromBeforeAPlacementChangeServesOnlyOnceEveryShardHasItsRules() throws Exception {
    Path backup = root.resolve("backup.zip");
    nodes.saveBackup(1, backup);
    restartOrigin(0, settings + RULE);
    restartOrigin(1, settings + RULE);
    waitUntilAsserted(() -> assertThat(nodes.get(0, MOVED_KEY).statusCode()).isEqualTo(404));
    nodes.rebootHosts();
    try (DataDirectory directory = DataDirectory.lock(root.resolve("restored"))) {
      BackupArchive.restore(backup, directory);
    }
    nodes.startOrigin(0, "shard-0", settings + RULE);
    waitUntilAsserted(() -> assertThat(nodes.get(0, MOVED_KEY).statusCode()).isEqualTo(404));

    nodes.startOrigin(1, "restored", settings);

    assertForSeconds(
        3, () -> assertThat(nodes.put(1, MOVED_KEY, "lost").statusCode()).isEqualTo(503));
    assertThat(nodes.get(1, MOVED_KEY).body()).contains("settings_conflict", "shard 0 has other");
    assertThat(nodes.get(0, MOVED_KEY).statusCode()).isEqualTo(404);
    restartOrigin(0, settings);
    waitUntilAsserted(
        () -> assertThat(nodes.put(1, MOVED_KEY, "saved").statusCode()).isEqualTo(204));
  }

  @Test
  void storeWithDatabaseRowsNeedsItsPostgresSettings() throws Exception {
    nodes.stopNode(1);
    try (DataDirectory directory = DataDirectory.lock(root.resolve("shard-1"));
        SingleCopyStore store = SingleCopyStore.open(directory, 1 << 20)) {
      Mutations mutations = new Mutations();
      mutations.put(StoreKeys.forSourcePosition(), new byte[] {1});
      store.append(mutations);
    }
    assertThatThrownBy(() -> nodes.startOrigin(1, "shard-1", settings))
        .hasMessageContaining("no 'postgres' settings");
  }

  private void restartOrigin(int shard, String newSettings) throws IOException {
    nodes.stopNode(shard);
    nodes.startOrigin(shard, "shard-" + shard, newSettings);
  }

  private static String findKeyOfShard1(String prefix) {
    return IntStream.range(0, 100)
        .mapToObj(index -> prefix + index)
        .filter(key -> Keys.getShard(key, 2) == 1)
        .findFirst()
        .orElseThrow();
  }
}
