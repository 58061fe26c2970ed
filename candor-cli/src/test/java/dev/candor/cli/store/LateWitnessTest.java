package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.causal.EpochChain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas serve copies of their directories until another shard, which starts later, objects. */
class LateWitnessTest {
  private static final String KEY = "/price";
  private static final List<Integer> REPLICAS = List.of(0, 1, 2);
  private static final int WITNESS = 3;

  @TempDir Path root;

  @TempDir(factory = ForeignDataTest.TmpfsDirectoryFactory.class)
  Path memoryRoot;

  @ParameterizedTest
  @CsvSource({
    "false, false, false, current value",
    "true, false, false, none holds entry",
    "true, true, false, none holds entry",
    "false, false, true, current value",
    "true, true, true, none holds entry"
  })
  void hostsRememberTheCopiesOnlyIfThoseTookAWrite(
      boolean hasWrite, boolean isRebooted, boolean isWitnessAhead, String expectedText)
      throws Exception {
    try (Deployment nodes = new Deployment(root, memoryRoot)) {
      String settings =
          """
          shards: [%s, %s]
          routes:
            - {path: /other, access: public, placement: {shard: 1}}
            - {path: /**, access: public, placement: {shard: 0}}
          """
              .formatted(nodes.formatAddresses(0, 1, 2), nodes.formatAddresses(WITNESS));
      nodes.startOrigin(WITNESS, "witness", settings);
      startReplicas(nodes, "current", settings);
      writeValue(nodes, "copied value");
      waitUntilReadinessIs(nodes, 200);
      REPLICAS.forEach(nodes::stopNode);
      for (int replica : REPLICAS) {
        nodes.snapshotDisk("current-" + replica, "copy-" + replica);
      }
      startReplicas(nodes, "current", settings);
      if (isWitnessAhead) {
        advanceTicks(nodes, settings);
      }
      writeValue(nodes, "current value");
      nodes.waitUntilWitnessed("witness", 2);
      nodes.rebootHosts();

      startReplicas(nodes, "copy", settings);
      waitUntilReadinessIs(nodes, 200);
      if (hasWrite) {
        writeValue(nodes, "acknowledged value");
      }
      nodes.startOrigin(WITNESS, "witness", settings);
      waitUntilRolledBack(nodes);
      if (hasWrite) {
        if (isRebooted) {
          nodes.rebootHosts(REPLICAS);
        } else {
          REPLICAS.forEach(nodes::stopNode);
        }
        startReplicas(nodes, "copy", settings);
        waitUntilRolledBack(nodes);
      }
      REPLICAS.forEach(nodes::stopNode);
      startReplicas(nodes, "current", settings);

      waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).contains(expectedText));
    }
  }

  /** Accepts a loss on the witness's shard, so that the ticks of both shards jump by years. */
  private void advanceTicks(Deployment nodes, String settings) throws IOException {
    nodes.stopNode(WITNESS);
    nodes.snapshotDisk("witness", "lost-witness");
    nodes.startOrigin(WITNESS, "lost-witness", settings);
    waitUntilAsserted(
        () -> assertThat(nodes.put(WITNESS, "/other", "lost").statusCode()).isEqualTo(204));
    for (int replica : REPLICAS) {
      nodes.waitUntilWitnessed(
          "current-" + replica, 1, position -> position.lineage().writeCount() > 0);
    }
    nodes.stopNode(WITNESS);
    nodes.startOrigin(WITNESS, "witness", settings);
    waitUntilAsserted(() -> assertThat(nodes.acceptLoss(WITNESS).statusCode()).isEqualTo(200));
    long minTick = System.currentTimeMillis() + EpochChain.LOSS_JUMP_TICKS / 2;
    waitUntilAsserted(
        () -> {
          var version = nodes.put(0, KEY, "later value").headers().firstValue("Candor-Version");
          assertThat(version.map(text -> Version.parse(text).tick()).orElse(0L))
              .isGreaterThan(minTick);
        });
    nodes.waitUntilWitnessed("witness", 0, position -> position.tick() > minTick);
  }

  private static void waitUntilRolledBack(Deployment nodes) {
    waitUntilAsserted(() -> assertThat(nodes.get(0, KEY).body()).contains("rolled_back"));
    Deployment.assertForSeconds(1, () -> waitUntilReadinessIs(nodes, 503));
  }

  private static void waitUntilReadinessIs(Deployment nodes, int readinessStatus) {
    for (int replica : REPLICAS) {
      waitUntilAsserted(
          () ->
              assertThat(nodes.getAdmin(replica, "/readyz").statusCode())
                  .isEqualTo(readinessStatus));
    }
  }

  private static void startReplicas(Deployment nodes, String directoryPrefix, String settings)
      throws IOException {
    for (int replica : REPLICAS) {
      nodes.startOrigin(replica, directoryPrefix + "-" + replica, settings);
    }
  }

  private static void writeValue(Deployment nodes, String value) {
    waitUntilAsserted(() -> assertThat(nodes.put(0, KEY, value).statusCode()).isEqualTo(204));
  }
}
