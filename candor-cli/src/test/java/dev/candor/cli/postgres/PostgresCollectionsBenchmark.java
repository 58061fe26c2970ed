package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;

/**
 * An order book under 10,000 changes a second, alternately without and with its collection: the
 * stale window of the book and of a row, and the cost for the database and the origin. It runs only
 * when named (docs/postgres.md), prints its figures, and fails only on a wrong answer.
 */
class PostgresCollectionsBenchmark {
  private static final int ROUND_COUNT = Integer.getInteger("postgres.rounds", 3);
  private static final String ROW_COUNTS = System.getProperty("postgres.rows", "100000,1000000");
  private static final int TRANSACTION_COUNT = 1_500;
  private static final int UNPACED_TRANSACTION_COUNT = 1_000;
  private static final int CHANGES_PER_TRANSACTION = 100;
  private static final long INTERVAL_NANOS = 10_000_000;
  private static final String BOOK_KEY = "/books/A";

  /** The best order, so one commit changes it and the book. */
  private static final String ROW_KEY = "/orders/-1";

  private TestDatabase database;
  private PostgresCluster cluster;
  private int rowCount;
  private int nextId;
  private int probeSize = 1_000;

  static List<Arguments> listRuns() {
    List<Arguments> runs = new ArrayList<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (String rowCount : ROW_COUNTS.split(",", -1)) {
        runs.add(Arguments.of(Integer.parseInt(rowCount), false));
        runs.add(Arguments.of(Integer.parseInt(rowCount), true));
      }
    }
    return runs;
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void measureBook(int rowCount, boolean hasCollection, @TempDir Path directory) throws Exception {
    this.rowCount = rowCount;
    nextId = rowCount + 100;
    // A checkpoint or a vacuum would add WAL to some runs only.
    try (var server =
            new PostgresServer("shared_buffers = 256MB", "max_wal_size = 4GB", "autovacuum = off");
        var threads = Executors.newCachedThreadPool()) {
      database = server.createDatabase("book");
      database.execute(
          """
          CREATE TABLE orders (id int PRIMARY KEY, symbol text, price numeric, size int);
          INSERT INTO orders SELECT id, 'A', (random() * 10000)::numeric(9, 2), 1 FROM generate_series(0, %d) id;
          INSERT INTO orders VALUES (-1, 'A', 20000, 0); ANALYZE
          """
              .formatted(rowCount));
      String settings =
          "  tables: [{table: orders, key: '/orders/{id}', collections: [%s]}]\n"
              .formatted(
                  hasCollection
                      ? "{key: '/books/{symbol}', order_by: [price desc], limit: 50}"
                      : "");
      Path config = PostgresCluster.writeConfig(directory, List.of(database), "postgres", settings);
      List<String> keys = hasCollection ? List.of(ROW_KEY, BOOK_KEY) : List.of(ROW_KEY);
      try (var started = PostgresCluster.start(config, 1, 1, "--origin-heap=1GiB");
          Connection writer = database.openConnection()) {
        cluster = started;
        await()
            .atMost(Duration.ofMinutes(5))
            .until(() -> cluster.readKey(keys.getLast()).statusCode() == 200);
        TestDatabase.execute(writer, "SELECT setseed(0.5)");
        measureLoad(writer, threads, keys); // The warm-up.
        System.out.printf(
            "%d rows, %s the collection: %s",
            rowCount, hasCollection ? "with" : "without", measureLoad(writer, threads, keys));
        System.out.printf(
            "  unpaced: %.0f changes/s%n", writeChanges(writer, UNPACED_TRANSACTION_COUNT, 0));
        if (hasCollection) {
          cluster.awaitBody(
              BOOK_KEY,
              database.queryText(
                  """
                  SELECT '[' || string_agg(row_to_json(best)::text, ',' ORDER BY price DESC, id) || ']'
                  FROM (SELECT * FROM orders ORDER BY price DESC, id LIMIT 50) best
                  """));
        }
      }
    }
  }

  private String measureLoad(Connection writer, ExecutorService threads, List<String> keys)
      throws Exception {
    long[] pids = {
      writer.unwrap(PGConnection.class).getBackendPID(),
      Long.parseLong(database.queryText("SELECT pid FROM pg_stat_replication")),
      cluster.nodes().getOrigin(0).pid()
    };
    long[] startCpuNanos = readCpuNanos(pids);
    long startWalBytes = readWalBytes();
    Future<Double> rate =
        threads.submit(() -> writeChanges(writer, TRANSACTION_COUNT, INTERVAL_NANOS));
    var probe = new PairedWindowProbe(cluster, threads, keys);
    try (Connection connection = database.openConnection()) {
      while (!rate.isDone()) {
        // Otherwise each commit would have the same offset from a tick.
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(20_000_000));
        keys.forEach(cluster::readKey);
        TestDatabase.execute(
            connection, "UPDATE orders SET size = %d WHERE id = -1".formatted(++probeSize));
        probe.measureWindows("\"size\":" + probeSize + "}");
      }
    }
    long[] endCpuNanos = readCpuNanos(pids);
    double changeCount = (double) TRANSACTION_COUNT * CHANGES_PER_TRANSACTION;
    assertThat(probe.getProbeCount()).isPositive();
    return ("%.0f changes/s, %d probes%n"
            + "  a change: %.1f WAL bytes; CPU of the writer %.1f us, the WAL sender %.1f us, the origin %.1f us%n%s")
        .formatted(
            rate.get(),
            probe.getProbeCount(),
            (readWalBytes() - startWalBytes) / changeCount,
            (endCpuNanos[0] - startCpuNanos[0]) / 1e3 / changeCount,
            (endCpuNanos[1] - startCpuNanos[1]) / 1e3 / changeCount,
            (endCpuNanos[2] - startCpuNanos[2]) / 1e3 / changeCount,
            probe.formatResults());
  }

  private static long[] readCpuNanos(long[] pids) {
    long[] cpuNanos = new long[pids.length];
    for (int index = 0; index < pids.length; index++) {
      ProcessHandle process = ProcessHandle.of(pids[index]).orElseThrow();
      cpuNanos[index] = process.info().totalCpuDuration().orElseThrow().toNanos();
    }
    return cpuNanos;
  }

  private long readWalBytes() throws SQLException {
    return Long.parseLong(database.queryText("SELECT pg_current_wal_lsn() - '0/0'"));
  }

  /**
   * Returns the changes a second. Half of them reprice rows anywhere, and the others add and remove
   * the best ones.
   */
  private double writeChanges(Connection writer, int transactionCount, long intervalNanos)
      throws SQLException {
    long startNanos = System.nanoTime();
    for (int index = 0; index < transactionCount; index++, nextId += 25) {
      LockSupport.parkNanos(startNanos + index * intervalNanos - System.nanoTime());
      TestDatabase.execute(
          writer,
          """
          UPDATE orders SET price = (random() * 10000)::numeric(9, 2)
            WHERE id = ANY (ARRAY(SELECT (random() * %1$d)::int FROM generate_series(1, 50)));
          INSERT INTO orders SELECT id, 'A', 10000 + id %% 97, 1 FROM generate_series(%2$d, %2$d + 24) id;
          DELETE FROM orders WHERE id BETWEEN %2$d - 25 AND %2$d - 1
          """
              .formatted(rowCount, nextId));
    }
    return 1e9 * transactionCount * CHANGES_PER_TRANSACTION / (System.nanoTime() - startNanos);
  }
}
