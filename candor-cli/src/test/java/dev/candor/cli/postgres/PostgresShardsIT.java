package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How one shard's DDL, misplaced rows and faults affect another shard. */
class PostgresShardsIT {
  private static final String SETTINGS =
      """
        tables:
          - {table: items, key: '/items/{id}'}
          - {table: prices, key: '/prices/{id}'}
          - {table: notes, key: '/notes/{id}'}
          - {table: copied, key: '/copied/{id}'}
      routes:
        - {path: '/*/{id}', access: public, placement: {modulo: id}}
      """;

  private static PostgresServer server;
  private static List<TestDatabase> databases;
  private static PostgresCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    server = new PostgresServer();
    databases = List.of(server.createDatabase("even"), server.createDatabase("odd"));
    for (int shard = 0; shard < databases.size(); shard++) {
      databases
          .get(shard)
          .execute(
              PostgresCluster.ITEM_SCHEMA
                  + "CREATE TABLE prices (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY); CREATE TABLE copied (id int PRIMARY KEY); INSERT INTO items VALUES (%1$d, 'old'); INSERT INTO prices VALUES (%1$d)"
                      .formatted(shard));
    }
    cluster =
        PostgresCluster.start(
            PostgresCluster.writeConfig(directory, databases, "postgres", SETTINGS), 2, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    server.close();
  }

  /** The pause puts the next transaction of shard 1, a fence, several instants after the read. */
  @Test
  void commitWithOnlyDdlPrecedesALaterCommitOfAnotherShard() throws Exception {
    String target = "/_candor/snapshot?key=/items/0&key=/prices/1";
    cluster.awaitBody("/prices/1", "{\"id\":1}");
    cluster.readKey(target);
    CompletableFuture<HttpResponse<String>> snapshot;
    try (Connection even = databases.getFirst().openConnection();
        Connection odd = databases.getLast().openConnection()) {
      cluster.nodes().getControl().pauseNode("origin-1");
      TestDatabase.execute(odd, "ALTER TABLE prices ADD added int DEFAULT 1");
      TestDatabase.execute(even, "UPDATE items SET value = 'migrated'");
      cluster.awaitBody("/items/0", PostgresCluster.formatItem(0, "migrated"));
      snapshot = CompletableFuture.supplyAsync(() -> cluster.readKey(target));
      Thread.sleep(Duration.ofMillis(100));
    } finally {
      cluster.nodes().getControl().resumeNode("origin-1");
    }
    assertThat(snapshot.join())
        .satisfiesAnyOf(
            response -> assertThat(response.statusCode()).isEqualTo(503),
            response -> assertThat(response.body()).contains("added"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE notes", "ALTER TABLE notes ADD added int; DELETE FROM notes"})
  void refusalEndsWhenTheMisplacedRowIsRemovedWithoutAMessage(String statements) throws Exception {
    databases.getFirst().execute("INSERT INTO notes VALUES (1)");
    awaitMisplacement("/notes/1");
    databases.getFirst().execute(statements);
    cluster.awaitBody("/notes/1", null);
  }

  @Test
  void rowThatMovesToAnotherDatabaseIsRefused() throws Exception {
    databases.getLast().execute("INSERT INTO items VALUES (3, 'moved')");
    cluster.awaitBody("/items/3", PostgresCluster.formatItem(3, "moved"));
    // The refusal of the second key shows that shard 1 has heard of both.
    databases.getFirst().execute("INSERT INTO items VALUES (3, 'moved'), (5, 'misplaced')");
    awaitMisplacement("/items/5");
    databases.getLast().execute("DELETE FROM items WHERE id = 3");
    awaitMisplacement("/items/3");
  }

  @Test
  void scanDoesNotSendTheKeysOfAReferenceTable() throws Exception {
    String insert = "INSERT INTO copied SELECT generate_series(1001, 9999, 2);";
    TestDatabase odd = databases.getLast();
    odd.execute(insert);
    odd.execute("SELECT pg_create_logical_replication_slot('observer', 'pgoutput')");
    // The DDL causes a copy, after which only the scan reports the rows.
    databases
        .getFirst()
        .execute(
            "ALTER TABLE copied ADD added int;" + insert + "INSERT INTO copied VALUES (10001)");
    awaitMisplacement("/copied/10001");
    String byteCount =
        odd.queryText(
            "SELECT sum(length(data)) FROM pg_logical_slot_get_binary_changes('observer', NULL, NULL, 'proto_version', '1', 'publication_names', 'candor_main_1', 'messages', 'true') WHERE position('+/copied/' IN data) > 0");
    assertThat(Integer.parseInt(byteCount)).isLessThan(2_000);
  }

  @Test
  void unissuedVersionOfASilentShardDoesNotStopTheStream() throws Exception {
    try (var _ = pauseFirstShard()) {
      commitWithDependency("0:99999999999999:0");
    }
  }

  @Test
  void malformedDependencyBesideASilentShardRefusesNoRead() throws Exception {
    try (var _ = pauseFirstShard()) {
      databases.getLast().execute("SELECT pg_logical_emit_message(true, 'candor.after', 'None')");
      // The second commit falls into the wait for the first, and the two waits must not add up.
      Thread.sleep(Duration.ofMillis(500));
      assertThat(commitWithDependency("None")).containsOnly(200);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Beside a silent shard, each invalid dependency delays the stream for over a lease",
      withExceptions = AssertionError.class)
  void frequentMalformedDependenciesBesideASilentShardRefuseNoRead() throws Exception {
    try (var _ = pauseFirstShard();
        Connection writer = databases.getLast().openConnection()) {
      var statuses =
          CompletableFuture.supplyAsync(
              () ->
                  Stream.generate(() -> cluster.readKey("/prices/1").statusCode())
                      .limit(3)
                      .toList(),
              CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS));
      while (!statuses.isDone()) {
        TestDatabase.execute(
            writer, "SELECT pg_sleep(0.01), pg_logical_emit_message(true, 'candor.after', 'None')");
      }
      commitWithDependency("last");
      assertThat(statuses.join()).containsOnly(200);
    }
  }

  /** The stream dates such a commit like the previous fence, which a long interval makes early. */
  @ParameterizedTest
  @CsvSource({
    "small, SELECT",
    "streamed, 'CREATE TABLE staging (body text); INSERT INTO staging SELECT repeat(chr(120), 1000) FROM generate_series(1, 1200)'"
  })
  void commitWithAReplicationOriginFollowsAnEarlierCommitOfAnotherShard(
      String name, String firstStatements, @TempDir Path directory) throws Exception {
    List<TestDatabase> sources =
        List.of(server.createDatabase(name + "0"), server.createDatabase(name + "1"));
    for (int shard = 0; shard < sources.size(); shard++) {
      sources
          .get(shard)
          .execute(PostgresCluster.ITEM_SCHEMA + "INSERT INTO items VALUES (" + shard + ", 'old')");
    }
    Path config =
        PostgresCluster.writeConfig(
            directory,
            sources,
            "postgres",
            "  fence_interval: 500ms\n" + PostgresCluster.ITEM_SETTINGS);
    try (PostgresCluster other = PostgresCluster.start(config, 2, 1);
        Connection imported = sources.getFirst().openConnection();
        Connection plain = sources.getLast().openConnection()) {
      TestDatabase.execute(imported, "SELECT pg_replication_origin_create(current_database())");
      TestDatabase.execute(
          imported, "SELECT pg_replication_origin_session_setup(current_database())");
      TestDatabase.execute(imported, "SELECT pg_replication_origin_xact_setup('0/1', now())");
      TestDatabase.execute(imported, "BEGIN; " + firstStatements);
      // Fences start at multiples of their interval. This commit closes the last one's instant.
      Thread.sleep(560 - System.currentTimeMillis() % 500);
      TestDatabase.execute(plain, "UPDATE items SET value = 'closing'");
      other.awaitBody("/items/1", PostgresCluster.formatItem(1, "closing"));
      other.nodes().getControl().pauseNode("origin-1");
      TestDatabase.execute(plain, "UPDATE items SET value = 'cause'");
      TestDatabase.execute(imported, "UPDATE items SET value = 'effect'; COMMIT");
      other.awaitBody("/items/0", PostgresCluster.formatItem(0, "effect"));
      var snapshot =
          CompletableFuture.supplyAsync(
              () -> other.readKey("/_candor/snapshot?key=/items/0&key=/items/1"));
      Thread.sleep(Duration.ofMillis(100));
      other.nodes().getControl().resumeNode("origin-1");
      assertThat(snapshot.join())
          .satisfiesAnyOf(
              response -> assertThat(response.statusCode()).isEqualTo(503),
              response -> assertThat(response.body()).contains("cause"));
    }
  }

  private static AutoCloseable pauseFirstShard() {
    cluster.nodes().getControl().pauseNode("origin-0");
    return () -> {
      cluster.nodes().getControl().resumeNode("origin-0");
      cluster.awaitBody("/prices/0", "{\"id\":0}");
    };
  }

  /** Returns the statuses of the reads of shard 1 until it shows the commit. */
  private static Set<Integer> commitWithDependency(String version) throws SQLException {
    databases
        .getLast()
        .execute(
            "SELECT pg_logical_emit_message(true, 'candor.after', '%1$s'); UPDATE items SET value = '%1$s' WHERE id = 1"
                .formatted(version));
    Set<Integer> statuses = ConcurrentHashMap.newKeySet();
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              HttpResponse<String> response = cluster.readKey("/items/1");
              statuses.add(response.statusCode());
              return response.body().equals(PostgresCluster.formatItem(1, version));
            });
    return statuses;
  }

  private static void awaitMisplacement(String key) {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.readKey(key).body()).contains("misplaced in the database"));
  }
}
