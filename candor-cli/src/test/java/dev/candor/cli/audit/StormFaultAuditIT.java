package dev.candor.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterControl;
import dev.candor.cli.cluster.ClusterManifest.Node;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Kills and pauses origins while batches of new keys arrive as fast as they are acknowledged, so
 * that the faults meet flushes, snapshots and their transfers. No key is overwritten, which would
 * hide its loss.
 */
@EnabledIfSystemProperty(named = "audit.rounds", matches = "\\d+")
class StormFaultAuditIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(1);
  private static final int WRITER_COUNT = 6;
  private static final int BATCH_KEY_COUNT = 500;

  /** About 1.3 flushes, so that each fault meets another stage of one. */
  private static final int BATCHES_PER_FAULT = 450;

  private final AtomicInteger batchCount = new AtomicInteger();
  private final Set<Integer> acknowledgedBatches = ConcurrentHashMap.newKeySet();
  private volatile boolean isStopped;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void acknowledgedBatchesSurviveAndNoneIsPartial(int replicaCount, @TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory,
            "--regions=1",
            "--edges-per-region=1",
            "--shards=1",
            "--replicas=" + replicaCount)) {
      try (ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT)) {
        for (int index = 0; index < WRITER_COUNT; index++) {
          writers.execute(() -> writeBatches(cluster));
        }
        try {
          injectFaults(cluster);
        } finally {
          isStopped = true;
        }
      }

      Node leader = findLeader(cluster);
      for (int batch = 0; batch < batchCount.get(); batch++) {
        boolean isStored = isStored(cluster, leader, batch, 0);
        assertThat(isStored || !acknowledgedBatches.contains(batch))
            .as("the acknowledged batch %d is stored", batch)
            .isTrue();
        assertThat(isStored(cluster, leader, batch, BATCH_KEY_COUNT - 1))
            .as("the last key of batch %d is stored like its first", batch)
            .isEqualTo(isStored);
      }
      System.out.printf(
          "%d replicas: %d of %d batches were acknowledged%n",
          replicaCount, acknowledgedBatches.size(), batchCount.get());
    }
  }

  private void injectFaults(LocalCluster cluster) {
    ClusterControl control = cluster.getControl();
    List<Node> origins = cluster.getOrigins();
    Consumer<List<Node>> restart =
        nodes -> {
          nodes.parallelStream().forEach(node -> control.killNode(node.name()));
          nodes.parallelStream().forEach(node -> control.startNode(node.name()));
        };
    List<Consumer<Node>> faults =
        List.of(
            leader -> restart.accept(List.of(leader)),
            leader -> restart.accept(List.of(origins.get((leader.replica() + 1) % origins.size()))),
            leader -> {
              control.pauseNode(leader.name());
              LockSupport.parkNanos(PAUSE_DURATION.toNanos());
              control.resumeNode(leader.name());
            },
            _ -> restart.accept(origins));
    for (int round = 0; round < Integer.getInteger("audit.rounds"); round++) {
      for (Consumer<Node> fault : faults) {
        awaitBatches();
        fault.accept(findLeader(cluster));
      }
    }
    awaitBatches();
  }

  private void awaitBatches() {
    int expectedCount = acknowledgedBatches.size() + BATCHES_PER_FAULT;
    await().atMost(TIMEOUT).until(() -> acknowledgedBatches.size() >= expectedCount);
  }

  private void writeBatches(LocalCluster cluster) {
    while (!isStopped) {
      // A read is redirected to the leader, whereas a follower would forward the batch.
      for (Node origin : cluster.getOrigins()) {
        try {
          while (!isStopped && cluster.get(origin, "/absent").statusCode() == 404) {
            writeBatch(cluster, origin, batchCount.getAndIncrement());
          }
        } catch (UncheckedIOException _) {
          // The origin is down, and the batch's outcome is unknown.
        }
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  private void writeBatch(LocalCluster cluster, Node origin, int batch) {
    StringBuilder body = new StringBuilder();
    for (int index = 0; index < BATCH_KEY_COUNT; index++) {
      String key = formatKey(batch, index);
      body.append("{\"key\":\"" + key + "\",\"value\":\"" + createValue(key) + "\"}\n");
    }
    if (cluster.send("POST", origin.url().resolve("/_candor/batch"), body.toString()).statusCode()
        == 200) {
      acknowledgedBatches.add(batch);
    }
  }

  private static boolean isStored(LocalCluster cluster, Node leader, int batch, int index) {
    String key = formatKey(batch, index);
    HttpResponse<String> response = cluster.get(leader, key);
    if (response.statusCode() == 404) {
      return false;
    }
    assertThat(response.body()).isEqualTo(createValue(key));
    return true;
  }

  private static Node findLeader(LocalCluster cluster) {
    return await()
        .atMost(TIMEOUT)
        .ignoreException(UncheckedIOException.class)
        .until(
            () ->
                cluster.getOrigins().stream()
                    .filter(origin -> cluster.get(origin, "/absent").statusCode() == 404)
                    .toList(),
            leaders -> leaders.size() == 1)
        .getFirst();
  }

  /** Scatters a batch over the store's key order. */
  private static String formatKey(int batch, int index) {
    return "/storm/" + index + "/" + batch;
  }

  private static String createValue(String key) {
    return key.repeat(10);
  }
}
