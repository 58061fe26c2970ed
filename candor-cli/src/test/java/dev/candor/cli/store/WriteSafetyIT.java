package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.origin.Delivery;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Late, repeated and conditional writes, on two shards of three replica processes. */
class WriteSafetyIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.start(
            directory, "--regions=1", "--edges-per-region=1", "--shards=2", "--replicas=3");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void batchThatWaitedInAPausedFollowersSocketIsRefused() throws Exception {
    String key = cluster.findKey("/late", 0);
    Node follower = findReplica(key, 307);
    URI url = follower.url();
    try (Socket accepted = new Socket(url.getHost(), url.getPort());
        Socket queued = new Socket()) {
      postBatch(follower, formatLine(key, "100", ""));
      cluster.getControl().pauseNode(follower.name());
      queued.connect(accepted.getRemoteSocketAddress());
      String body = formatLine(key, "101", "");
      String head =
          "POST /_candor/batch HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: ";
      for (Socket socket : List.of(accepted, queued)) {
        socket
            .getOutputStream()
            .write((head + body.length() + "\r\n\r\n" + body).getBytes(StandardCharsets.UTF_8));
      }
      write(key, "200");
      Thread.sleep(Duration.ofNanos(Delivery.TIMEOUT_NANOS).plusSeconds(2));
      cluster.getControl().resumeNode(follower.name());

      for (Socket socket : List.of(accepted, queued)) {
        assertThat(socket.getInputStream().readAllBytes())
            .asString()
            .startsWith("HTTP/1.1 503")
            .contains("write_expired");
      }
    }
    assertThat(read(key)).isEqualTo("200");
  }

  @Test
  void failedConditionOfALineStopsOnlyItsShardsPart() {
    String balance = cluster.findKey("/balance", 0);
    String sibling = cluster.findKey("/sibling", 0);
    String remote = cluster.findKey("/remote", 1);
    String stale = write(balance, "100");
    String current = write(balance, "200");
    Node origin = findReplica(balance, 307);
    String others =
        formatLine(sibling, "1", ", \"if_none_match\": \"*\"") + formatLine(remote, "1", "");

    assertThat(
            postBatch(origin, formatLine(balance, "101", ""), "If-Match", "\"" + stale + "\"")
                .body())
        .contains("conditional_batch");
    HttpResponse<String> failed =
        postBatch(origin, others + formatLine(balance, "101", ", \"if_match\": \"" + stale + "\""));
    assertThat(failed.statusCode()).isEqualTo(412);
    assertThat(Version.parse(getVersion(failed)).shard()).isEqualTo(1);
    assertThat(read(balance)).isEqualTo("200");

    String condition = ", \"if_match\": \"\\\"" + current + "\\\"\"";
    assertThat(postBatch(origin, others + formatLine(balance, "201", condition)).statusCode())
        .isEqualTo(200);
    assertThat(read(balance)).isEqualTo("201");
  }

  @Test
  void idempotencyKeysSurviveAFailover() {
    String key = cluster.findKey("/repeated", 1);
    String batch = formatLine(key, "2", "") + formatLine(cluster.findKey("/repeated", 0), "2", "");
    String putVersion = write(key, "1", "Idempotency-Key", "put");
    Node leader = findReplica(key, 200);
    String batchVersions = writeBatch(leader, batch, "Idempotency-Key", "batch");
    write(key, "3");
    cluster.getControl().killNode(leader.name());

    try {
      assertThat(write(key, "1", "Idempotency-Key", "put")).isEqualTo(putVersion);
      Node follower = findReplica(key, 307);
      assertThat(writeBatch(follower, batch, "Idempotency-Key", "batch")).isEqualTo(batchVersions);
      assertThat(
              postBatch(follower, formatLine(key, "4", ""), "Idempotency-Key", "put").statusCode())
          .isEqualTo(422);
      assertThat(read(key)).isEqualTo("3");
    } finally {
      cluster.getControl().startNode(leader.name());
    }
  }

  @Test
  void futureDependencyOnTheOwnShardIsAClientError() {
    String key = cluster.findKey("/future", 0);
    String future = "0:" + (Version.parse(write(key, "1")).tick() + 3_600_000) + ":0";

    HttpResponse<String> response =
        cluster.send(
            "PUT", URI.create(findReplica(key, 200).url() + key), "2", "Candor-After", future);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("unknown_dependency");
  }

  /** Returns a replica of the key's shard that answers a read with one of {@code statuses}. */
  private static Node findReplica(String key, Integer... statuses) {
    List<Node> replicas =
        cluster.getOrigins().stream()
            .filter(node -> node.shard() == Keys.getShard(key, 2))
            .toList();
    AtomicInteger attemptCount = new AtomicInteger();
    return await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .ignoreExceptions()
        .until(
            () -> replicas.get(attemptCount.getAndIncrement() % replicas.size()),
            node -> List.of(statuses).contains(cluster.get(node, key).statusCode()));
  }

  private static String write(String key, String value, String... headers) {
    return getVersion(
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    cluster.send(
                        "PUT", URI.create(findReplica(key, 200, 404).url() + key), value, headers),
                response -> response.statusCode() == 204));
  }

  /** Repeats the batch after 503 and 504, whose {@code Candor-Version} can lack a shard. */
  private static String writeBatch(Node origin, String body, String... headers) {
    HttpResponse<String> response =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> postBatch(origin, body, headers),
                attempt -> !List.of(503, 504).contains(attempt.statusCode()));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return getVersion(response);
  }

  private static String read(String key) {
    return cluster.get(findReplica(key, 200), key).body();
  }

  private static HttpResponse<String> postBatch(Node origin, String body, String... headers) {
    return cluster.send("POST", URI.create(origin.url() + "/_candor/batch"), body, headers);
  }

  private static String formatLine(String key, String value, String members) {
    return "{\"key\": \"%s\", \"value\": \"%s\"%s}\n".formatted(key, value, members);
  }

  private static String getVersion(HttpResponse<String> response) {
    return response
        .headers()
        .firstValue("Candor-Version")
        .orElseThrow(() -> new AssertionError(response.body()));
  }
}
