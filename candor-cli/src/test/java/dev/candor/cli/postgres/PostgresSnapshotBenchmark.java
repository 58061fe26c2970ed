package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.Snapshot;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Commits a price on one shard and then a balance on another, with no Candor call, and prints the
 * latency and the inversions of snapshot reads. It runs only when named (docs/postgres.md).
 */
class PostgresSnapshotBenchmark {
  private static final int SHARD_COUNT = 4;
  private static final int SECONDS = Integer.getInteger("postgres.seconds", 20);
  private static final int READS_PER_SECOND = 100;

  /** Rows from this ID on are never updated. */
  private static final int FIRST_STABLE_ID = 100;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile boolean isWriting = true;

  @ParameterizedTest
  @ValueSource(strings = {"0ms", "150ms"})
  void measureSnapshots(String roundTrip, @TempDir Path directory) throws Exception {
    try (var server = new PostgresServer()) {
      List<TestDatabase> databases = new ArrayList<>();
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        databases.add(server.createDatabase("shard" + shard));
        databases
            .getLast()
            .execute(
                PostgresCluster.ITEM_SCHEMA
                    + "INSERT INTO items SELECT generate_series(%d, 199, %d), '0'"
                        .formatted(shard, SHARD_COUNT));
      }
      Path config =
          PostgresCluster.writeConfig(
              directory, databases, "postgres", PostgresCluster.ITEM_SETTINGS);
      try (var cluster =
              PostgresCluster.start(
                  config, SHARD_COUNT, 2, "--origin-regions=2", "--round-trip=" + roundTrip);
          threads) {
        Future<?> writer = threads.submit(() -> writeRounds(databases));
        try {
          measureReads(cluster, 0, 5);
          System.out.println(
              "round trip " + roundTrip + ", changing rows: " + measureReads(cluster, 0, SECONDS));
          measureReads(cluster, FIRST_STABLE_ID, 1);
          System.out.println(
              "round trip "
                  + roundTrip
                  + ", stable rows: "
                  + measureReads(cluster, FIRST_STABLE_ID, SECONDS / 4));
        } finally {
          isWriting = false;
        }
        writer.get();
      }
    }
  }

  /**
   * Writes each round's number to the rows 0 to 3 in turn, so a later row never has a higher one.
   */
  private Void writeRounds(List<TestDatabase> databases) throws Exception {
    List<Connection> connections = new ArrayList<>();
    for (TestDatabase database : databases) {
      connections.add(database.openConnection());
    }
    for (int round = 1; isWriting; round++) {
      for (int id = 0; id < SHARD_COUNT; id++) {
        TestDatabase.execute(
            connections.get(id),
            "UPDATE items SET value = '%d' WHERE id = %d".formatted(round, id));
        Thread.sleep(1);
      }
    }
    for (Connection connection : connections) {
      connection.close();
    }
    return null;
  }

  private String measureReads(PostgresCluster cluster, int firstId, int seconds) throws Exception {
    String target =
        IntStream.range(firstId, firstId + SHARD_COUNT)
            .mapToObj(id -> "key=/items/" + id)
            .collect(Collectors.joining("&", "/_candor/snapshot?", ""));
    List<ClusterManifest.Node> edges = cluster.nodes().getEdges();
    Histogram micros = new SynchronizedHistogram(3);
    AtomicInteger refusalCount = new AtomicInteger();
    List<Future<Boolean>> reads = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < seconds * READS_PER_SECOND; index++) {
      // The random offset keeps the reads from following the ticks.
      long dueNanos =
          startNanos
              + (long)
                  ((index + ThreadLocalRandom.current().nextDouble()) * 1e9 / READS_PER_SECOND);
      ClusterManifest.Node edge = edges.get(index % edges.size());
      Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      reads.add(
          threads.submit(
              () -> {
                HttpResponse<String> response = cluster.nodes().get(edge, target);
                micros.recordValue((System.nanoTime() - dueNanos) / 1_000);
                if (response.statusCode() == 503) {
                  refusalCount.incrementAndGet();
                  return true;
                }
                assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
                List<Integer> rounds =
                    Snapshot.parse(response.body().getBytes(StandardCharsets.UTF_8), "")
                        .entries()
                        .stream()
                        .map(entry -> Integer.parseInt(entry.getText().replaceAll(".*:\"|\"}", "")))
                        .toList();
                return rounds.equals(rounds.stream().sorted(Comparator.reverseOrder()).toList())
                    && rounds.getFirst() <= rounds.getLast() + 1;
              }));
    }
    int inversionCount = 0;
    for (Future<Boolean> read : reads) {
      inversionCount += read.get() ? 0 : 1;
    }
    return "p50 %.1f ms, p99 %.1f ms; %d refused and %d inverted of %d"
        .formatted(
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3,
            refusalCount.get(),
            inversionCount,
            reads.size());
  }
}
