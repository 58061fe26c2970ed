package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.cluster.ClusterManifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How the stream resumes after a restart or a reconnect. */
class PostgresHandoverIT {
  private static final String KEY = "/items/1";

  /** With few fences, nearly every checkpoint falls on one of the large transactions. */
  @Test
  void reconnectAfterLargeTransactionsOfAnUnmappedTableNeedsNoSnapshot(@TempDir Path directory)
      throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase source = server.createDatabase("events");
      source.execute(
          PostgresCluster.ITEM_SCHEMA
              + "INSERT INTO items VALUES (1, 'old'); CREATE TABLE events (body text)");
      Path config =
          PostgresCluster.writeConfig(
              directory,
              List.of(source),
              "postgres",
              "  fence_interval: 500ms\n" + PostgresCluster.ITEM_SETTINGS);
      try (PostgresCluster cluster = PostgresCluster.start(config, 1, 1);
          Connection writer = source.openConnection()) {
        for (int round = 0; round < 3; round++) {
          for (int count = 0; count < 30; count++) {
            TestDatabase.execute(
                writer,
                "SELECT pg_sleep(0.05); INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, 1200)");
          }
          source.execute(
              "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots");
          source.execute("UPDATE items SET value = '" + round + "'");
          cluster.assertFresh(KEY, PostgresCluster.formatItem(1, Integer.toString(round)));
        }
        assertThat(cluster.getCounter("snapshots")).isOne();
      }
    }
  }

  /** Only the leader keeps the role that the server then rejects. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderThatAloneCannotReachTheDatabaseHandsOver(
      boolean hasSeveralHosts, @TempDir Path directory) throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase source = server.createDatabase("unreachable");
      source.execute(
          PostgresCluster.ITEM_SCHEMA
              + "INSERT INTO items VALUES (1, 'old'); CREATE ROLE rejected LOGIN SUPERUSER");
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(source), "rejected", PostgresCluster.ITEM_SETTINGS);
      if (hasSeveralHosts) {
        Files.writeString(
            config,
            Files.readString(config).replace("//", "//localhost:" + server.getPort() + ","));
      }
      try (PostgresCluster cluster = PostgresCluster.start(config, 1, 1, "--replicas=3")) {
        restartFollowersAsPostgres(cluster, config);
        source.execute("ALTER ROLE rejected NOLOGIN");
        source.execute(
            "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'rejected'; UPDATE items SET value = 'new'");
        cluster.assertFresh(KEY, PostgresCluster.formatItem(1, "new"));
      }
    }
  }

  /** For all that the leader knows, the standby that rejects its role was promoted. */
  @Test
  @ExpectedToFail(
      value = "Only a silent primary lowers the fitness of a replica",
      withExceptions = AssertionError.class)
  void leaderThatAloneCannotReachAListedStandbyHandsOver(@TempDir Path directory) throws Exception {
    try (PostgresServer server = new PostgresServer()) {
      TestDatabase source = server.createDatabase("unreachable");
      source.execute(
          PostgresCluster.ITEM_SCHEMA
              + "INSERT INTO items VALUES (1, 'old'); CREATE ROLE rejected LOGIN SUPERUSER");
      try (PostgresServer standby = server.createStandby()) {
        Path config =
            PostgresCluster.writeConfig(
                directory, List.of(source), "rejected", PostgresCluster.ITEM_SETTINGS);
        Files.writeString(
            config,
            Files.readString(config).replace("//", "//127.0.0.1:" + standby.getPort() + ","));
        // An unplanned election would move the leadership without a handover.
        try (PostgresCluster cluster =
            PostgresCluster.start(
                config, 1, 1, "--replicas=3", "--set=replication.election_timeout=2s")) {
          restartFollowersAsPostgres(cluster, config);
          Path rules = standby.getDataDirectory().resolve("pg_hba.conf");
          Files.writeString(rules, "host all rejected all reject\n" + Files.readString(rules));
          standby.killServer();
          standby.startServer();
          source.execute("UPDATE items SET value = 'new'");
          Thread.sleep(Duration.ofSeconds(10));
          assertThat(cluster.readKey(KEY).body()).isEqualTo(PostgresCluster.formatItem(1, "new"));
        }
      }
    }
  }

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

  /** Leaves only the leader with the role {@code rejected}. */
  private static void restartFollowersAsPostgres(PostgresCluster cluster, Path config)
      throws Exception {
    String leaderName = cluster.awaitLeader(0).name();
    Files.writeString(config, Files.readString(config).replace("=rejected", "=postgres"));
    for (ClusterManifest.Node origin : cluster.nodes().getOrigins()) {
      if (!origin.name().equals(leaderName)) {
        cluster.nodes().getControl().killNode(origin.name());
        cluster.nodes().getControl().startNode(origin.name());
      }
    }
  }
}
