package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A single copy's disk refuses the rows that PostgreSQL has committed. */
class PostgresDiskErrorIT {
  private static final String KEY = "/items/1";

  @Test
  void refusalNamesTheDiskAndEndsWithTheError(@TempDir Path directory) throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase source = server.createDatabase("disk_error");
      source.execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1, 'old')");
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(source), "postgres", PostgresCluster.ITEM_SETTINGS);
      try (PostgresCluster cluster = PostgresCluster.start(config, 1, 1)) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        var origin = cluster.awaitLeader(0);
        limitFileSize(origin.pid(), "1");
        try {
          source.execute("UPDATE items SET value = 'new'");

          await()
              .atMost(PostgresCluster.TIMEOUT)
              .untilAsserted(
                  () ->
                      assertThat(cluster.nodes().get(origin, KEY).body()).contains("store_failed"));
        } finally {
          limitFileSize(origin.pid(), "unlimited");
        }
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "new"));
      }
    }
  }

  private static void limitFileSize(long pid, String byteCount) {
    var command = new ProcessBuilder("prlimit", "--pid=" + pid, "--fsize=" + byteCount + ":");
    assertThat(Candor.run(command).exitCode()).isZero();
  }
}
