package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.Candor;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.CandorClient;
import dev.candor.client.Session;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures one shard under pgbench. It runs only when named (docs/postgres.md), prints its figures,
 * and fails only on a wrong answer.
 */
class PostgresBenchmark {
  private static final int ROW_COUNT = Integer.getInteger("postgres.rows", 1_250_000);
  private static final int RATE = Integer.getInteger("postgres.rate", 20_000);
  private static final int BATCH_SIZE = Integer.getInteger("postgres.batch", 10);
  private static final int SECONDS = Integer.getInteger("postgres.seconds", 20);
  private static final int STORM_ROW_COUNT = Integer.getInteger("postgres.storm", 47_000);
  private static final int STORM_COUNT = 3;
  private static final int PROBE_THREAD_COUNT = 2;

  /** A row has about 150 bytes as JSON. */
  private static final String RANDOM_VALUE = "repeat(md5(random()::text), 4)";

  private final ExecutorService threads = Executors.newCachedThreadPool();
  @TempDir Path directory;
  private TestDatabase database;
  private PostgresCluster cluster;

  @Test
  void measureShard() throws Exception {
    try (threads;
        var server = new PostgresServer("shared_buffers = 1GB", "max_wal_size = 4GB")) {
      database = server.createDatabase("shard0");
      database.execute(
          PostgresCluster.ITEM_SCHEMA
              + "ALTER TABLE items SET (fillfactor = 80); INSERT INTO items SELECT id, %s FROM generate_series(%d, %d) id"
                  .formatted(RANDOM_VALUE, -PROBE_THREAD_COUNT, ROW_COUNT));
      database.execute("VACUUM ANALYZE items");
      long startNanos = System.nanoTime();
      try (var started =
          PostgresCluster.start(
              PostgresCluster.writeConfig(
                  directory, List.of(database), "postgres", PostgresCluster.ITEM_SETTINGS),
              1,
              3,
              "--origin-heap=2GiB")) {
        cluster = started;
        System.out.printf(
            "cluster up with a snapshot of %,d rows: %.1f s%n",
            ROW_COUNT, (System.nanoTime() - startNanos) / 1e9);
        measureWindows("warm-up", 5);
        measureWindows("steady", SECONDS);
        Future<Candor.Result> load = startLoad(2 * STORM_COUNT + 1);
        for (int index = 0; index < STORM_COUNT; index++) {
          measureStorm(index);
        }
        load.get();
        compareRows();
      }
    }
  }

  private Future<Candor.Result> startLoad(int seconds) {
    int stride = ROW_COUNT / BATCH_SIZE;
    String ids =
        IntStream.range(0, BATCH_SIZE)
            .mapToObj(index -> ":id + " + index * stride)
            .collect(Collectors.joining(", "));
    String script =
        "\\set id random(1, %d)\nUPDATE items SET value = %s WHERE id IN (%s)"
            .formatted(stride, RANDOM_VALUE, ids);
    return threads.submit(
        () -> {
          Candor.Result result =
              Pgbench.runScript(
                  database,
                  directory,
                  script,
                  "--client=48",
                  "--jobs=4",
                  "--rate=" + RATE / BATCH_SIZE,
                  "--time=" + seconds);
          assertThat(result.exitCode()).as(result.stderr()).isZero();
          return result;
        });
  }

  /** Alternates SQL and HTTP writes, so that their difference is what the WAL path adds. */
  private void measureWindows(String label, int seconds) throws Exception {
    long changeCount = cluster.getCounter("row_changes");
    Future<Candor.Result> load = startLoad(seconds);
    Histogram commitMicros = new SynchronizedHistogram(3);
    Histogram putMicros = new SynchronizedHistogram(3);
    List<Future<?>> probers = new ArrayList<>();
    for (int index = 1; index <= PROBE_THREAD_COUNT; index++) {
      int id = -index;
      var rowProbe = new WindowProbe(cluster.nodes(), cluster.nodes().getEdges(), "/items/" + id);
      var keyProbe = new WindowProbe(cluster.nodes(), rowProbe.edges(), "/unmapped/" + id);
      probers.add(
          threads.submit(
              () -> {
                try (Connection connection = database.openConnection()) {
                  while (!load.isDone()) {
                    commitMicros.recordValue(
                        rowProbe.measureWindow(
                            () ->
                                TestDatabase.execute(
                                    connection,
                                    "UPDATE items SET value = "
                                        + RANDOM_VALUE
                                        + " WHERE id = "
                                        + id)));
                    putMicros.recordValue(
                        keyProbe.measureWindow(
                            () ->
                                cluster.nodes().put(keyProbe.key(), UUID.randomUUID().toString())));
                  }
                }
                return null;
              }));
    }
    for (Future<?> prober : probers) {
      prober.get();
    }
    load.get();
    System.out.printf(
        "%s: %,d row changes/s; %,d probes; window p50/p99/max from COMMIT %s, from PUT %s; added p99 %.1f ms%n",
        label,
        (cluster.getCounter("row_changes") - changeCount) / seconds,
        commitMicros.getTotalCount(),
        formatWindows(commitMicros),
        formatWindows(putMicros),
        (commitMicros.getValueAtPercentile(99) - putMicros.getValueAtPercentile(99)) / 1e3);
  }

  private void measureStorm(int index) throws Exception {
    // Rows are locked in ascending order, as by the load, so the two do not deadlock.
    Future<Long> update =
        threads.submit(
            () -> {
              database.execute(
                  "SET enable_bitmapscan = off; SET enable_seqscan = off; UPDATE items SET value = %s WHERE id = ANY (ARRAY(SELECT generate_series(0, %d) * %d + %d))"
                      .formatted(
                          RANDOM_VALUE, STORM_ROW_COUNT - 1, ROW_COUNT / STORM_ROW_COUNT, index));
              return System.nanoTime();
            });
    List<ClusterManifest.Node> edges = cluster.nodes().getEdges();
    double maxAgeSeconds = 0;
    Future<Long> pauseNanos = threads.submit(() -> measurePause(update));
    while (!pauseNanos.isDone()) {
      for (ClusterManifest.Node edge : edges) {
        maxAgeSeconds =
            Math.max(
                maxAgeSeconds, cluster.nodes().getMetric(edge, "candor_edge_lease_age_seconds"));
      }
    }
    System.out.printf(
        "UPDATE of %,d rows: highest lease age %.0f ms (it lapses at 900 ms); longest pause of reads %d ms%n",
        STORM_ROW_COUNT, maxAgeSeconds * 1e3, pauseNanos.get() / 1_000_000);
  }

  /** Returns the longest time between two served reads, until 1.5 s after {@code update}. */
  private long measurePause(Future<Long> update) throws Exception {
    long servedNanos = System.nanoTime();
    long pauseNanos = 0;
    while (!update.isDone() || servedNanos - update.get() < 1_500_000_000) {
      Thread.sleep(2);
      if (cluster.readKey("/items/-1").statusCode() == 200) {
        pauseNanos = Math.max(pauseNanos, System.nanoTime() - servedNanos);
        servedNanos = System.nanoTime();
      }
    }
    return pauseNanos;
  }

  private static String formatWindows(Histogram micros) {
    return "%.1f/%.1f/%.1f ms"
        .formatted(
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3,
            micros.getMaxValue() / 1e3);
  }

  private void compareRows() throws SQLException {
    try (CandorClient client = cluster.buildClient().build();
        Connection connection = database.openConnection();
        Statement statement = connection.createStatement()) {
      Session session = client.openSession();
      session.recordCommits(connection);
      ResultSet rows =
          statement.executeQuery(
              "SELECT id, row_to_json(items) FROM items ORDER BY random() LIMIT 1000");
      while (rows.next()) {
        assertThat(session.get("/items/" + rows.getInt(1)).getText()).isEqualTo(rows.getString(2));
      }
    }
  }
}
