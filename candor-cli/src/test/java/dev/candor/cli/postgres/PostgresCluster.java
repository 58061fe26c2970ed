package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.checker.Promise;
import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.CandorClient;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A {@link LocalCluster} that follows one database per shard. */
record PostgresCluster(LocalCluster nodes) implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /**
   * Maps the table {@code items}, whose row {@code id} belongs to shard {@code id % shardCount}.
   */
  static final String ITEM_SETTINGS =
      """
        tables:
          - table: items
            key: /items/{id}
      routes:
        - path: /items/{id}
          access: public
          placement: {modulo: id}
      """;

  static final String ITEM_SCHEMA = "CREATE TABLE items (id int PRIMARY KEY, value text);";

  /** {@code settings} continues the section {@code postgres}. */
  static Path writeConfig(
      Path directory, List<TestDatabase> databases, String user, String settings)
      throws IOException {
    String shards =
        databases.stream()
            .map(database -> "    - " + database.formatUrl(user) + "\n")
            .collect(Collectors.joining());
    return Files.writeString(
        directory.resolve("postgres.yaml"), "postgres:\n  shards:\n" + shards + settings);
  }

  /**
   * Starts one edge per region, with small heaps unless {@code flags} sets them. The property
   * {@code postgres.cluster} adds flags.
   */
  static PostgresCluster start(Path config, int shardCount, int regionCount, String... flags)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of(flags));
    arguments.addAll(
        List.of(
            "--config=" + config,
            "--shards=" + shardCount,
            "--regions=" + regionCount,
            "--edges-per-region=1",
            "--edge-heap=256MiB"));
    if (arguments.stream().noneMatch(flag -> flag.startsWith("--origin-heap"))) {
      arguments.add("--origin-heap=256MiB");
    }
    Stream.of(System.getProperty("postgres.cluster", "").split(" "))
        .filter(flag -> !flag.isEmpty())
        .forEach(arguments::add);
    return new PostgresCluster(
        LocalCluster.start(config.resolveSibling("cluster"), arguments.toArray(String[]::new)));
  }

  static String formatItem(int id, String value) {
    return "{\"id\":" + id + ",\"value\":\"" + value + "\"}";
  }

  CandorClient.Builder buildClient() {
    return CandorClient.builder()
        .edges(nodes.getEdges().stream().map(ClusterManifest.Node::url).toList())
        .origins(nodes.getOrigins().stream().map(ClusterManifest.Node::url).toList());
  }

  HttpResponse<String> readKey(String key) {
    return nodes.get(nodes.getEdges().getFirst(), key);
  }

  /** Waits until the edge serves {@code expectedBody}, or 404 if that is null. */
  HttpResponse<String> awaitBody(String key, String expectedBody) {
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .untilAsserted(() -> assertBody(readKey(key), expectedBody));
    return readKey(key);
  }

  /** Call after a commit: from 1 s later, the edge may refuse, but serves no other body. */
  void assertFresh(String key, String expectedBody) {
    long deadlineNanos = System.nanoTime() + Promise.FRESHNESS_NANOS;
    await(key + " = " + expectedBody)
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> {
              boolean isDue = System.nanoTime() > deadlineNanos;
              HttpResponse<String> response = readKey(key);
              if (isDue && response.statusCode() != 503) {
                assertBody(response, expectedBody);
              }
              return expectedBody == null
                  ? response.statusCode() == 404
                  : response.body().equals(expectedBody);
            });
  }

  /** Call after a fault: 1 s later, the edge refuses. */
  void assertRefusedAfterLease(String key) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(Promise.FRESHNESS_NANOS));
    assertThat(readKey(key).statusCode()).isEqualTo(503);
  }

  /** Waits until the leader of shard 0 reports a loss of its database, and returns that leader. */
  ClusterManifest.Node awaitLoss(String refusedKey) {
    ClusterManifest.Node leader =
        await("the state rolled_back")
            .atMost(TIMEOUT)
            .ignoreExceptions() // An origin may be starting.
            .until(
                () ->
                    nodes.getOrigins().stream()
                        .filter(
                            origin ->
                                nodes.getAdmin(origin, "/status").body().contains("accept-loss"))
                        .findFirst(),
                Optional::isPresent)
            .orElseThrow();
    await()
        .atMost(TIMEOUT)
        .until(() -> nodes.get(leader, refusedKey).body().contains("rolled_back"));
    return leader;
  }

  /** Asserts that {@code refusedKey} is refused for a loss of the database, and accepts that. */
  void acceptLoss(String refusedKey) throws InterruptedException {
    ClusterManifest.Node leader = awaitLoss(refusedKey);
    assertRefusedAfterLease(refusedKey);
    assertThat(nodes.getMetric(leader, "candor_origin_state", "rolled_back")).isOne();
    Candor.Result result = Candor.run("store", "accept-loss", "--url", leader.adminUrl());
    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(result.stdout()).contains("after a snapshot");
  }

  /** Sums {@code candor_postgres_NAME_total} over the running replicas of shard 0. */
  long getCounter(String name, String... labels) {
    return (long)
        listRunningReplicas(0)
            .mapToDouble(
                origin -> nodes.getMetric(origin, "candor_postgres_" + name + "_total", labels))
            .sum();
  }

  long countCopies() {
    return getCounter("snapshots") + getCounter("table_copies");
  }

  /** Waits until the first origin of shard 0 has streamed a fence that starts after this call. */
  void awaitFence() {
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(
            () ->
                nodes.get(nodes.getOrigin(0), "/_candor/postgres/version?shard=0").statusCode()
                    == 200);
  }

  void awaitAllTables() {
    await("no withheld table")
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(
            () ->
                nodes.getOrigins().stream()
                    .allMatch(
                        origin -> nodes.getMetric(origin, "candor_postgres_withheld_tables") == 0));
  }

  void awaitCopyThatWaitsForWriters(String table) {
    String pattern = "(?s).*table " + table + " [^\n]*waiting for the open.*";
    await().atMost(TIMEOUT).until(() -> nodes.readLog("origin-0").matches(pattern));
  }

  ClusterManifest.Node awaitLeader(int shard) {
    return await("a leader of shard " + shard)
        .atMost(TIMEOUT)
        .until(
            () ->
                listRunningReplicas(shard)
                    .filter(origin -> nodes.getMetric(origin, "candor_origin_state", "serving") > 0)
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  @Override
  public void close() {
    nodes.close();
  }

  private Stream<ClusterManifest.Node> listRunningReplicas(int shard) {
    return nodes.getOrigins().stream()
        .filter(origin -> origin.shard() == shard && origin.state().equals("running"));
  }

  private static void assertBody(HttpResponse<String> response, String expectedBody) {
    assertThat(response.statusCode())
        .as("%s: %.300s", response.uri(), response.body())
        .isEqualTo(expectedBody == null ? 404 : 200);
    if (expectedBody != null) {
      assertThat(response.body()).isEqualTo(expectedBody);
    }
  }
}
