package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.cluster.ClusterManifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
        Path stagingDirectory = directory.resolve("staging");
        Process staging =
            new ProcessBuilder(
                    System.getProperty("candor.launcher"),
                    "cluster",
                    "up",
                    "--data-dir=" + stagingDirectory,
                    "--config=" + config,
                    "--shards=1",
                    "--regions=1",
                    "--edges-per-region=1")
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("staging.log").toFile())
                .start();
        try {
          await()
              .atMost(PostgresCluster.TIMEOUT)
              .ignoreExceptions()
              .until(
                  () ->
                      Files.readString(stagingDirectory.resolve("logs/origin-0.log"))
                          .contains("another cluster follows this database"));
        } finally {
          staging.destroy();
          staging.waitFor();
        }
        source.execute("INSERT INTO items VALUES (1, 'served')");
        production.assertFresh(KEY, PostgresCluster.formatItem(1, "served"));
        assertThat(source.queryText(slotsQuery)).isEqualTo(expectedSlots);
      }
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
}
