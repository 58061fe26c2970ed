package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A planned restart of the replica that streams from the database. */
class PostgresHandoverIT {
  private static final String KEY = "/items/1";

  /** The delay stands for a server that decodes again from a large open transaction. */
  @Test
  @ExpectedToFail(
      value = "A successor opens its stream only after the leader has closed its own",
      withExceptions = AssertionError.class)
  void restartRefusesNoReadIfANewStreamStartsSlowly(@TempDir Path directory) throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase source = server.createDatabase("handover");
      source.execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (1, 'old')");
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(source), "postgres", PostgresCluster.ITEM_SETTINGS);
      try (PostgresCluster cluster = PostgresCluster.start(config, 1, 1, "--replicas=3");
          Connection connection = source.openConnection()) {
        cluster.awaitBody(KEY, PostgresCluster.formatItem(1, "old"));
        TestDatabase.execute(connection, "ALTER SYSTEM SET post_auth_delay = 1");
        TestDatabase.execute(connection, "SELECT pg_reload_conf()");
        String leaderName = cluster.awaitLeader(0).name();
        var stop =
            CompletableFuture.runAsync(() -> cluster.nodes().getControl().stopNode(leaderName));
        Set<Integer> statuses = ConcurrentHashMap.newKeySet();
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .pollInterval(Duration.ofMillis(10))
            .during(Duration.ofSeconds(3))
            .until(
                () -> {
                  statuses.add(cluster.readKey(KEY).statusCode());
                  return stop.isDone();
                });
        stop.join();
        assertThat(statuses).containsOnly(200);
      }
    }
  }
}
