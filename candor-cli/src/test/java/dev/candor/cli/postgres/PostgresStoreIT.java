package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.cli.store.Deployment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A single copy whose store no longer matches its settings or its slot. */
class PostgresStoreIT {
  private static final String KEY = "/items/1";

  @Test
  void secondClusterWithTheSameNameIsRefusedAndTakesNoSlot(@TempDir Path directory)
      throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase source = server.createDatabase("shared");
      source.execute(PostgresCluster.ITEM_SCHEMA);
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(source), "postgres", PostgresCluster.ITEM_SETTINGS);
      try (PostgresCluster production = PostgresCluster.start(config, 1, 1)) {
        String slotsQuery = "SELECT array_agg((slot_name, active_pid)) FROM pg_replication_slots";
        String expectedSlots = source.queryText(slotsQuery);
        assertClusterIsRefused(config, directory.resolve("staging"), "pg_drop_replication_slot");
        source.execute("INSERT INTO items VALUES (1, 'served')");
        production.assertFresh(KEY, PostgresCluster.formatItem(1, "served"));
        assertThat(source.queryText(slotsQuery)).isEqualTo(expectedSlots);
      }
    }
  }

  @Test
  void clusterIsRefusedBesideAnotherSlotOrAfterAnotherClustersFailover(@TempDir Path directory)
      throws Exception {
    try (PostgresServer primary = new PostgresServer()) {
      TestDatabase source = primary.createDatabase("shared");
      source.execute(PostgresCluster.ITEM_SCHEMA);
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(source), "postgres", PostgresCluster.ITEM_SETTINGS);
      PostgresCluster.start(config, 1, 1).close();
      // A directory that has been adopted by another cluster sees its earlier slot like this.
      source.execute(
          "SELECT pg_copy_logical_replication_slot(slot_name, slot_name || 'x'), pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
      assertClusterIsRefused(config, directory.resolve("cluster"), "pg_drop_replication_slot");
      source.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
      try (PostgresServer standby = primary.createStandby()) {
        TestDatabase promoted = new TestDatabase(standby, "shared");
        promoted.execute("SELECT pg_promote()");
        PostgresCluster.writeConfig(
            directory, List.of(promoted), "postgres", PostgresCluster.ITEM_SETTINGS);
        assertClusterIsRefused(config, directory.resolve("staging"), "COMMENT ON PUBLICATION");
      }
    }
  }

  @Test
  void shardIsServedBeforeEveryOriginOfANewClusterHasStarted(@TempDir Path directory)
      throws Exception {
    try (PostgresServer server = new PostgresServer();
        Deployment nodes = new Deployment(directory)) {
      List<TestDatabase> databases =
          List.of(server.createDatabase("even"), server.createDatabase("odd"));
      databases
          .getFirst()
          .execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (0, 'row')");
      databases.getLast().execute(PostgresCluster.ITEM_SCHEMA);
      String settings =
          Files.readString(
                  PostgresCluster.writeConfig(
                      directory, databases, "postgres", PostgresCluster.ITEM_SETTINGS))
              + "shards: [%s, %s]".formatted(nodes.formatAddresses(0), nodes.formatAddresses(1));
      nodes.startOrigin(0, "shard-0", settings);
      Deployment.waitUntilAsserted(
          () ->
              assertThat(nodes.get(0, "/items/0").body())
                  .isEqualTo(PostgresCluster.formatItem(0, "row")));

      nodes.startOrigin(1, "shard-1", settings);
      nodes.stopNode(0);
      databases.getFirst().execute("UPDATE items SET value = 'new'");
      nodes.startOrigin(0, "shard-0", settings);
      Deployment.waitUntilAsserted(
          () ->
              assertThat(nodes.get(0, "/items/0").body())
                  .isEqualTo(PostgresCluster.formatItem(0, "new")));
      assertThat(
              databases
                  .getFirst()
                  .queryText("SELECT count(*) FROM pg_replication_slots WHERE database = 'even'"))
          .isEqualTo("1");
    }
  }

  @Test
  void changedMappingDeletesTheOldKeys(@TempDir Path directory) throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      List<TestDatabase> databases = List.of(server.createDatabase("remapped"));
      databases
          .getFirst()
          .execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1, 'row')");
      PostgresCluster.start(
              PostgresCluster.writeConfig(
                  directory, databases, "postgres", PostgresCluster.ITEM_SETTINGS),
              1,
              1)
          .close();
      String settings = PostgresCluster.ITEM_SETTINGS.replace("key: /items/", "key: /renamed/");
      try (PostgresCluster remapped =
          PostgresCluster.start(
              PostgresCluster.writeConfig(directory, databases, "postgres", settings), 1, 1)) {
        assertThat(remapped.readKey("/renamed/1").body())
            .isEqualTo(PostgresCluster.formatItem(1, "row"));
        assertThat(remapped.readKey(KEY).statusCode()).isEqualTo(404);
        assertThat(remapped.nodes().put(KEY, "ordinary").statusCode()).isEqualTo(204);
      }
    }
  }

  @Test
  void settingsThatWouldDeleteAStoredKeyOrMoveARowAreRefused(@TempDir Path directory)
      throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      List<TestDatabase> databases =
          List.of(server.createDatabase("own"), server.createDatabase("other"));
      databases
          .getFirst()
          .execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1, 'row')");
      Path config =
          PostgresCluster.writeConfig(
              directory,
              databases,
              "postgres",
              PostgresCluster.ITEM_SETTINGS.replace("modulo: id", "shard: 0"));
      String settings = Files.readString(config);
      try (PostgresCluster cluster = PostgresCluster.start(config, 2, 1)) {
        String httpKey = cluster.nodes().findKey("/saved/", 0);
        assertThat(cluster.nodes().put(httpKey, "saved").statusCode()).isEqualTo(204);
        cluster.nodes().getControl().killNode("origin-0");
        Files.writeString(config, settings.replace("key: /items/", "key: /saved/"));
        assertStartIsRefused(cluster, "stores the key " + httpKey + " from an HTTP write");
        Files.writeString(config, settings.replace("shard: 0", "shard: 1"));
        assertStartIsRefused(cluster, "stores the key " + KEY);
        Files.writeString(config, settings);
        cluster.nodes().getControl().startNode("origin-0");
        cluster.awaitBody(httpKey, "saved");
      }
    }
  }

  @Test
  void changedMappingTakesEffectWithAMajorityOfTheReplicas(@TempDir Path directory)
      throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      List<TestDatabase> databases = List.of(server.createDatabase("rollout"));
      databases
          .getFirst()
          .execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1, 'row')");
      Path config =
          PostgresCluster.writeConfig(
              directory, databases, "postgres", PostgresCluster.ITEM_SETTINGS);
      String oldSettings = Files.readString(config);
      try (PostgresCluster cluster = PostgresCluster.start(config, 1, 1, "--replicas=3")) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "row"));
        String oldReplica = cluster.awaitLeader(0).name();
        Files.writeString(config, oldSettings.replace("key: /items/", "key: /renamed/"));
        for (ClusterManifest.Node origin : cluster.nodes().getOrigins()) {
          if (!origin.name().equals(oldReplica)) {
            cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "row"));
            cluster.nodes().getControl().killNode(origin.name());
            cluster.nodes().getControl().startNode(origin.name());
          }
        }
        cluster.awaitBody("/renamed/1", PostgresCluster.formatItem(1, "row"));
        cluster.awaitBody(KEY, null);
      }
    }
  }

  @Test
  void transactionBufferAsLargeAsTheHeapEndsNoOrigin(@TempDir Path directory) throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase source = server.createDatabase("buffered");
      source.execute(PostgresCluster.ITEM_SCHEMA);
      Path config =
          PostgresCluster.writeConfig(
              directory,
              List.of(source),
              "postgres",
              "  transaction_buffer: 256MiB\n" + PostgresCluster.ITEM_SETTINGS);
      try (PostgresCluster cluster = PostgresCluster.start(config, 1, 1, "--origin-heap=256MiB")) {
        source.execute("INSERT INTO items SELECT generate_series(1, 2400), repeat('x', 100000)");
        cluster.assertFresh("/items/2400", PostgresCluster.formatItem(2400, "x".repeat(100_000)));
        assertThat(cluster.getCounter("split_transactions")).isOne();
      }
    }
  }

  @Test
  void emptySingleCopyIsRefilledOnceTheLossIsAccepted(@TempDir Path directory) throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase source = server.createDatabase("refilled");
      source.execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1, 'cached')");
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(source), "postgres", PostgresCluster.ITEM_SETTINGS);
      try (PostgresCluster single = PostgresCluster.start(config, 1, 1)) {
        single.awaitBody(KEY, PostgresCluster.formatItem(1, "cached"));
        ClusterManifest.Node origin = single.nodes().getOrigin(0);
        single.nodes().getControl().killNode(origin.name());
        Files.move(Path.of(origin.dataDir()), directory.resolve("lost"));
        single.nodes().initializeStore(origin);
        source.execute("UPDATE items SET value = 'missed'");
        single.nodes().getControl().startNode(origin.name());
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .until(
                () ->
                    Candor.run("store", "accept-loss", "--url", origin.adminUrl()).exitCode() == 0);
        single.assertFresh(KEY, PostgresCluster.formatItem(1, "missed"));
      }
    }
  }

  @Test
  void removedTableLeavesNoMarkerOnAnotherShard(@TempDir Path directory) throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      List<TestDatabase> databases =
          List.of(server.createDatabase("holder"), server.createDatabase("owner"));
      databases.getFirst().execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1)");
      String settings =
          PostgresCluster.ITEM_SETTINGS.replace("table: items", "table: items\n      shards: [0]");
      Path config = PostgresCluster.writeConfig(directory, databases, "postgres", settings);
      try (PostgresCluster cluster = PostgresCluster.start(config, 2, 1)) {
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .until(() -> cluster.readKey(KEY).body().contains("misplaced"));
      }
      Files.writeString(config, Files.readString(config).replace("key: /items/", "key: /renamed/"));
      try (PostgresCluster cluster = PostgresCluster.start(config, 2, 1)) {
        assertThat(cluster.readKey(KEY).statusCode()).isEqualTo(404);
      }
    }
  }

  @Test
  void lastTableCanBeRemoved(@TempDir Path directory) throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase source = server.createDatabase("emptied");
      source.execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1, 'row')");
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(source), "postgres", PostgresCluster.ITEM_SETTINGS);
      PostgresCluster.start(config, 1, 1).close();
      PostgresCluster.writeConfig(directory, List.of(source), "postgres", "  tables: []");
      try (PostgresCluster cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, null);
        assertThat(cluster.nodes().put(KEY, "ordinary").statusCode()).isEqualTo(204);
        cluster.assertFresh(KEY, "ordinary");
        assertThat(source.queryText("SELECT tablename FROM pg_publication_tables")).isNull();
      }
    }
  }

  @Test
  void followerWhoseTemplateMatchesAnHttpKeyIsNotReadyUntilTheKeyIsDeleted(@TempDir Path directory)
      throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase source = server.createDatabase("conflicting");
      source.execute(PostgresCluster.ITEM_SCHEMA);
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(source), "postgres", PostgresCluster.ITEM_SETTINGS);
      try (PostgresCluster cluster = PostgresCluster.start(config, 1, 1, "--replicas=3")) {
        LocalCluster nodes = cluster.nodes();
        assertThat(nodes.put("/saved/1", "saved").statusCode()).isEqualTo(204);
        String leaderName = cluster.awaitLeader(0).name();
        ClusterManifest.Node follower =
            nodes.getOrigins().stream()
                .filter(origin -> !origin.name().equals(leaderName))
                .findFirst()
                .orElseThrow();
        Files.writeString(config, Files.readString(config).replace("key: /items/", "key: /saved/"));
        nodes.getControl().killNode(follower.name());
        var start = CompletableFuture.runAsync(() -> nodes.getControl().startNode(follower.name()));
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .ignoreExceptions()
            .until(() -> nodes.getAdmin(follower, "/status").body().contains("from an HTTP write"));
        assertThat(nodes.getAdmin(follower, "/readyz").statusCode()).isEqualTo(503);

        assertThat(nodes.delete("/saved/1").statusCode()).isEqualTo(204);
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .until(() -> nodes.getAdmin(follower, "/readyz").statusCode() == 200);
        start.join();
      }
    }
  }

  private static void assertClusterIsRefused(Path config, Path dataDirectory, String expectedFix)
      throws IOException, InterruptedException {
    Process launcher =
        Candor.createProcessBuilder(
                List.of(
                    "cluster",
                    "up",
                    "--data-dir=" + dataDirectory,
                    "--config=" + config,
                    "--shards=1",
                    "--regions=1",
                    "--edges-per-region=1"))
            .redirectErrorStream(true)
            .redirectOutput(dataDirectory.resolveSibling("refused.log").toFile())
            .start();
    try {
      await()
          .atMost(PostgresCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(dataDirectory.resolve("logs/origin-0.log"))
                      .content()
                      .contains("another cluster follows this database", expectedFix));
    } finally {
      launcher.destroy();
      launcher.waitFor();
    }
  }

  private static void assertStartIsRefused(PostgresCluster cluster, String expectedMessage) {
    assertThatThrownBy(() -> cluster.nodes().getControl().startNode("origin-0"))
        .hasMessageContainingAll("exited with code 2", expectedMessage);
  }
}
