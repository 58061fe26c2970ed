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
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Origins restart with settings that give their stores another meaning. */
class StoredSettingsTest {
  private static final String RULE =
      "\nroutes: [{path: /moved/**, access: public, placement: {shard: 0}}]";
  private static final String MOVED_KEY = findKey("/moved/", 1);
  private static final String OTHER_KEY = findKey("/other/", 1);
  private static final String SHARD_0_KEY = findKey("/other/", 0);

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
    for (String name : List.of("shard-0", "shard-1")) {
      waitUntilAsserted(() -> assertThat(StoreIdentity.read(root.resolve(name)).isNew()).isFalse());
    }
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
  void confirmationOfAPlacementFailsNoWriteOfAnotherKey() throws Exception {
    restartOrigin(0, settings + RULE);
    waitUntilAsserted(() -> assertThat(nodes.put(0, SHARD_0_KEY, "1").statusCode()).isEqualTo(204));
    Set<String> answers = ConcurrentHashMap.newKeySet();
    AtomicBoolean isConfirmed = new AtomicBoolean();

    try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int count = 0; count < 8; count++) {
        var _ =
            writers.submit(
                () -> {
                  while (!isConfirmed.get()) {
                    var response = nodes.put(0, SHARD_0_KEY, "2");
                    answers.add(response.statusCode() + response.body());
                  }
                  return true;
                });
      }
      try {
        restartOrigin(1, settings + RULE);
        waitUntilAsserted(() -> assertThat(nodes.get(0, MOVED_KEY).statusCode()).isEqualTo(404));
      } finally {
        isConfirmed.set(true);
      }
    }

    assertThat(answers).containsExactly("204");
  }

  @Test
  void shardThatLosesAKeyRefusesItUntilTheOtherHasTheRule() throws Exception {
    restartOrigin(1, settings + RULE);
    waitUntilAsserted(() -> assertThat(nodes.put(1, OTHER_KEY, "2").statusCode()).isEqualTo(204));

    assertThat(nodes.put(0, MOVED_KEY, "1").body()).contains("placement_changing");
  }

  @Test
  void repeatedDeleteOfAMovedKeyGetsItsFirstVersion() throws Exception {
    var first = nodes.sendKeyedWrite(1, "DELETE", MOVED_KEY, "", "delete");
    assertThat(first.statusCode()).isEqualTo(204);
    restartOrigin(0, settings + RULE);
    restartOrigin(1, settings + RULE);
    waitUntilAsserted(() -> assertThat(postBatch("new", MOVED_KEY, OTHER_KEY)).isEqualTo(200));

    var repeat = nodes.sendKeyedWrite(0, "DELETE", MOVED_KEY, "", "delete");
    assertThat(repeat.headers().firstValue("Candor-Version"))
        .isEqualTo(first.headers().firstValue("Candor-Version"));

    nodes.stopNode(1);
    restartOrigin(0, settings + RULE);
    waitUntilAsserted(() -> assertThat(nodes.get(0, MOVED_KEY).body()).isEqualTo("new"));
    assertThat(nodes.sendKeyedWrite(0, "DELETE", MOVED_KEY, "", "delete").body())
        .contains("placement_changing");
    assertThat(nodes.get(0, MOVED_KEY).body()).isEqualTo("new");
  }

  @Test
  void partialBatchIsCompletedAfterAPlacementChange() throws Exception {
    nodes.stopNode(1);
    int firstStatus = postBatch("1", SHARD_0_KEY, MOVED_KEY);
    nodes.startOrigin(1, "shard-1", settings + RULE);
    restartOrigin(0, settings + RULE);
    waitUntilAsserted(
        () ->
            assertThat(nodes.sendKeyedWrite(0, "DELETE", MOVED_KEY, "", "delete").statusCode())
                .isEqualTo(204));

    assertThat(List.of(firstStatus, postBatch("1", SHARD_0_KEY, MOVED_KEY)))
        .containsExactly(504, 200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void repeatAfterAPlacementChangeWritesOnlyTheMissingLines(int stoppedShard) throws Exception {
    int runningShard = 1 - stoppedShard;
    List<String> keys = List.of(SHARD_0_KEY, OTHER_KEY, MOVED_KEY);
    String body = formatBatch("first", SHARD_0_KEY, OTHER_KEY, MOVED_KEY);
    waitUntilAsserted(() -> assertThat(nodes.get(0, SHARD_0_KEY).statusCode()).isEqualTo(404));
    nodes.stopNode(stoppedShard);
    assertThat(sendBatch(runningShard, body).statusCode()).isEqualTo(504);
    nodes.startOrigin(stoppedShard, "shard-" + stoppedShard, settings);
    Map<String, String> expected = new HashMap<>();
    for (String key : keys) {
      boolean isWritten = Keys.getShard(key, 2) == runningShard;
      expected.put(key, isWritten ? "absent" : "first");
      deleteKey(key);
    }
    changePlacement();

    for (int receiver : List.of(0, 1, 0)) {
      assertThat(sendBatch(receiver, body).statusCode()).isEqualTo(200);
      for (String key : keys) {
        var response = nodes.get(0, key);
        assertThat(response.statusCode() == 404 ? "absent" : response.body())
            .as(key)
            .isEqualTo(expected.put(key, "absent"));
        deleteKey(key);
      }
    }
    assertThat(sendBatch(1, body.replace("first", "other")).statusCode()).isEqualTo(422);
  }

  @Test
  void batchThatARolloutInterruptsIsCompleted() throws Exception {
    restartOrigin(0, settings + RULE);
    waitUntilAsserted(() -> assertThat(postBatch("1", OTHER_KEY, MOVED_KEY)).isEqualTo(504));
    assertThat(nodes.put(1, OTHER_KEY, "later").statusCode()).isEqualTo(204);
    changePlacement();

    assertThat(postBatch("1", OTHER_KEY, MOVED_KEY)).isEqualTo(200);
    assertThat(nodes.get(0, MOVED_KEY).body()).isEqualTo("1");
    assertThat(nodes.get(1, OTHER_KEY).body()).isEqualTo("later");
  }

  @Test
  void completedLineIsNotWrittenAgainAfterItMovesBack() throws Exception {
    nodes.stopNode(1);
    waitUntilAsserted(() -> assertThat(postBatch("1", SHARD_0_KEY, MOVED_KEY)).isEqualTo(504));
    nodes.startOrigin(1, "shard-1", settings);
    changePlacement();
    assertThat(postBatch("1", SHARD_0_KEY, MOVED_KEY)).isEqualTo(200);
    deleteKey(MOVED_KEY);
    restartOrigin(0, settings);
    restartOrigin(1, settings);
    deleteKey(MOVED_KEY);

    assertThat(postBatch("1", SHARD_0_KEY, MOVED_KEY)).isEqualTo(504);
    assertThat(nodes.get(1, MOVED_KEY).statusCode()).isEqualTo(404);
  }

  @Test
  void failedConditionOfAMovedLineDoesNotDenyTheWrittenOnes() throws Exception {
    String body =
        formatBatch("1", SHARD_0_KEY)
            + "\n{\"key\": \"%s\", \"value\": \"1\", \"if_match\": \"*\"}".formatted(MOVED_KEY);
    waitUntilAsserted(() -> assertThat(sendBatch(0, body).statusCode()).isEqualTo(412));
    changePlacement();

    assertThat(sendBatch(0, body).body()).contains("partial_batch");
    assertThat(nodes.get(0, MOVED_KEY).statusCode()).isEqualTo(404);
  }

  @Test
  void storeFromBeforeAPlacementChangeServesOnlyOnceEveryShardHasItsRules() throws Exception {
    Path backup = root.resolve("backup.zip");
    nodes.saveBackup(1, backup);
    restartOrigin(0, settings + RULE);
    restartOrigin(1, settings + RULE);
    waitUntilAsserted(() -> assertThat(nodes.get(0, MOVED_KEY).statusCode()).isEqualTo(404));
    nodes.rebootHosts();
    // Otherwise the rollback check would stop the restored shard as well.
    Files.deleteIfExists(root.resolve("shard-0/seen-positions"));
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
  void backupWithAKeyThatMovedLaterServesOnceThatIsDeleted() throws Exception {
    Path backup = root.resolve("backup.zip");
    assertThat(nodes.put(1, MOVED_KEY, "deleted").statusCode()).isEqualTo(204);
    nodes.saveBackup(1, backup);
    deleteKey(MOVED_KEY);
    changePlacement();
    assertThat(nodes.put(0, MOVED_KEY, "moved").statusCode()).isEqualTo(204);
    nodes.rebootHosts();
    try (DataDirectory directory = DataDirectory.lock(root.resolve("restored"))) {
      BackupArchive.restore(backup, directory);
    }

    nodes.startOrigin(1, "restored", settings);
    waitUntilAsserted(() -> assertThat(nodes.acceptLoss(1).statusCode()).isEqualTo(200));
    waitUntilAsserted(
        () ->
            assertThat(nodes.sendKeyedWrite(1, "DELETE", MOVED_KEY, "", "delete").statusCode())
                .isEqualTo(204));
    nodes.stopNode(1);
    nodes.startOrigin(0, "shard-0", settings + RULE);
    nodes.startOrigin(1, "restored", settings + RULE);

    waitUntilAsserted(
        () -> {
          if (nodes.get(1, OTHER_KEY).body().contains("rolled_back")) {
            nodes.acceptLoss(1);
          }
          assertThat(nodes.get(1, OTHER_KEY).body()).isEqualTo("1");
          assertThat(nodes.get(1, MOVED_KEY).body()).isEqualTo("moved");
        });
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

  @Test
  void savedBatchIsRepeatedAfterASecondPlacementChange() throws Exception {
    String secondRule = ", {path: /unrelated/**, access: public, placement: {shard: 0}}]";
    for (String rules : List.of(RULE, RULE.replace("]", secondRule))) {
      restartOrigin(0, settings + rules);
      restartOrigin(1, settings + rules);

      waitUntilAsserted(() -> assertThat(postBatch("1", MOVED_KEY, OTHER_KEY)).isEqualTo(200));
    }
  }

  private int postBatch(String value, String... keys) throws IOException, InterruptedException {
    return sendBatch(0, formatBatch(value, keys)).statusCode();
  }

  private HttpResponse<String> sendBatch(int nodeIndex, String body)
      throws IOException, InterruptedException {
    return nodes.sendKeyedWrite(nodeIndex, "POST", "/_candor/batch", body, "batch");
  }

  private static String formatBatch(String value, String... keys) {
    return Arrays.stream(keys)
        .map(key -> "{\"key\": \"%s\", \"value\": \"%s\"}".formatted(key, value))
        .collect(Collectors.joining("\n"));
  }

  private void deleteKey(String key) {
    waitUntilAsserted(
        () -> {
          var response = nodes.sendKeyedWrite(0, "DELETE", key, "", UUID.randomUUID().toString());
          assertThat(response.statusCode()).isEqualTo(204);
        });
  }

  /** Returns once both shards have confirmed {@link #RULE}. */
  private void changePlacement() throws IOException {
    restartOrigin(0, settings + RULE);
    restartOrigin(1, settings + RULE);
    waitUntilAsserted(() -> assertThat(nodes.get(0, MOVED_KEY).statusCode()).isEqualTo(404));
    waitUntilAsserted(() -> assertThat(nodes.get(1, MOVED_KEY).statusCode()).isEqualTo(404));
  }

  private void restartOrigin(int shard, String newSettings) throws IOException {
    nodes.stopNode(shard);
    nodes.startOrigin(shard, "shard-" + shard, newSettings);
  }

  private static String findKey(String prefix, int shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> prefix + index)
        .filter(key -> Keys.getShard(key, 2) == shard)
        .findFirst()
        .orElseThrow();
  }
}
