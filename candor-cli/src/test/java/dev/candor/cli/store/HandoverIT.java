package dev.candor.cli.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stops or throttles a leader. The writers follow redirects and never retry. */
class HandoverIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Lets process $1 run for 2 ms of each 100, as a CPU quota does, until standard input ends. */
  private static final String THROTTLE_SCRIPT =
      """
      trap 'kill -CONT $1' EXIT
      wait_seconds() { read -rt "$1"; (($? > 128)); }
      while kill -STOP $1 && wait_seconds 0.098 && kill -CONT $1 && wait_seconds 0.002; do :; done
      """;

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .followRedirects(HttpClient.Redirect.NORMAL)
          .build();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicInteger successCount = new AtomicInteger();
  private final AtomicBoolean isStopped = new AtomicBoolean();

  @Test
  void plannedStopOfALeaderFailsNoWrite(@TempDir Path directory) throws IOException {
    try (var cluster =
            LocalCluster.start(
                directory, "--regions=1", "--edges-per-region=1", "--shards=2", "--replicas=3");
        ExecutorService writers = Executors.newCachedThreadPool()) {
      String key = cluster.findKey("/single", 0);
      String batch =
          "{\"key\": \"%s\", \"value\": \"1\"}\n{\"key\": \"%s\", \"value\": \"1\"}\n"
              .formatted(cluster.findKey("/batch", 0), cluster.findKey("/batch", 1));
      Node leader = findLeader(cluster);
      try {
        for (Node origin : cluster.getOrigins()) {
          if (origin.name().equals(leader.name())) {
            continue;
          }
          await()
              .atMost(TIMEOUT)
              .until(() -> cluster.getAdmin(origin, "/readyz").statusCode() == 200);
          writers.execute(() -> repeatWrite("POST", origin.url().resolve("/_candor/batch"), batch));
          if (origin.shard() == 0) {
            writers.execute(() -> repeatWrite("PUT", origin.url().resolve(key), "1"));
          }
        }
        waitForWrites();
        cluster.getControl().stopNode(leader.name());
        waitForWrites();
      } finally {
        isStopped.set(true);
      }
    }

    assertThat(failures).isEmpty();
  }

  @Test
  void throttledLeaderHandsOver(@TempDir Path directory) throws IOException, InterruptedException {
    try (var cluster =
        LocalCluster.start(
            directory, "--regions=1", "--edges-per-region=1", "--shards=1", "--replicas=3")) {
      Node leader = findLeader(cluster);
      List<Node> followers =
          cluster.getOrigins().stream().filter(node -> !node.name().equals(leader.name())).toList();
      Process throttle =
          new ProcessBuilder(
                  "bash", "-c", THROTTLE_SCRIPT, "throttle", String.valueOf(leader.pid()))
              .start();
      try {
        await()
            .atMost(Duration.ofSeconds(30))
            .until(() -> followers.stream().anyMatch(node -> isServing(cluster, node)));
      } finally {
        throttle.getOutputStream().close();
        throttle.waitFor();
      }
    }
  }

  private static boolean isServing(LocalCluster cluster, Node origin) {
    return cluster.getMetric(origin, "candor_origin_state", "serving") == 1;
  }

  private static Node findLeader(LocalCluster cluster) {
    return await()
        .atMost(TIMEOUT)
        .until(
            () ->
                cluster.getOrigins().stream()
                    .filter(origin -> origin.shard() == 0)
                    .filter(origin -> isServing(cluster, origin))
                    .toList(),
            (List<Node> origins) -> origins.size() == 1)
        .getFirst();
  }

  private void waitForWrites() {
    int expectedCount = successCount.get() + 200;
    await().atMost(TIMEOUT).until(() -> successCount.get() >= expectedCount);
  }

  private void repeatWrite(String method, URI url, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .timeout(TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    while (!isStopped.get()) {
      try {
        HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() / 100 == 2) {
          successCount.incrementAndGet();
        } else {
          failures.add(method + " " + url + ": " + response.body());
        }
      } catch (IOException | InterruptedException e) {
        failures.add(method + " " + url + ": " + e);
      }
    }
  }
}
