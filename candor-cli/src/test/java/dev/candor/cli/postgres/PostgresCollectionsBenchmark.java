package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An order book under 10,000 changes a second: the origin's CPU time, and when a change shows. */
class PostgresCollectionsBenchmark {
  private static final int TRANSACTION_COUNT = 1_500;
  private static final int CHANGES_PER_TRANSACTION = 100;
  private static final long INTERVAL_NANOS = 10_000_000;

  /** Half of the changes reprice rows anywhere, and the others add and remove the best ones. */
  private static String formatTransaction(int rowCount, int firstId) {
    return """
      UPDATE orders SET price = (random() * 10000)::numeric(9, 2)
        WHERE id = ANY (ARRAY(SELECT (random() * %1$d)::int FROM generate_series(1, 50)));
      INSERT INTO orders SELECT id, 'A', 10000 + id %% 97, 1 FROM generate_series(%2$d, %2$d + 24) id;
      DELETE FROM orders WHERE id BETWEEN %2$d - 25 AND %2$d - 1
      """
        .formatted(rowCount, firstId);
  }

  @ParameterizedTest
  @CsvSource({"100000, false", "100000, true", "1000000, false", "1000000, true"})
  void measureBook(int rowCount, boolean hasCollection, @TempDir Path directory) throws Exception {
    try (var server = new PostgresServer();
        var executor = Executors.newSingleThreadExecutor()) {
      TestDatabase database = server.createDatabase("book");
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
      String key = hasCollection ? "/books/A" : "/orders/-1";
      try (var cluster = PostgresCluster.start(config, 1, 1, "--origin-heap=1GiB");
          Connection probe = database.openConnection()) {
        Awaitility.await()
            .atMost(Duration.ofMinutes(5))
            .until(() -> cluster.readKey(key).statusCode() == 200);
        writeChanges(database, rowCount, rowCount + 100);
        ProcessHandle origin = ProcessHandle.of(cluster.nodes().getOrigin(0).pid()).orElseThrow();
        Duration startCpu = origin.info().totalCpuDuration().orElseThrow();
        Future<Double> rate = executor.submit(() -> writeChanges(database, rowCount, 3 * rowCount));
        List<Double> delaysMillis = new ArrayList<>();
        for (int size = 1_000; !rate.isDone(); size++) {
          TestDatabase.execute(probe, "UPDATE orders SET size = %d WHERE id = -1".formatted(size));
          long commitNanos = System.nanoTime();
          while (!cluster.readKey(key).body().contains("\"size\":" + size)) {
            LockSupport.parkNanos(1_000_000);
          }
          delaysMillis.add((System.nanoTime() - commitNanos) / 1e6);
          Thread.sleep(size % 17);
        }
        Duration cpu = origin.info().totalCpuDuration().orElseThrow().minus(startCpu);
        delaysMillis.sort(null);
        assertThat(delaysMillis).hasSizeGreaterThan(100);
        System.out.printf(
            "%d rows, reading %s: %.0f changes/s; origin %.0f us a change; visible after p50 %.1f ms, p99 %.1f ms%n",
            rowCount,
            key,
            rate.get(),
            cpu.toNanos() / 1e3 / TRANSACTION_COUNT / CHANGES_PER_TRANSACTION,
            delaysMillis.get(delaysMillis.size() / 2),
            delaysMillis.get(delaysMillis.size() * 99 / 100));
      }
    }
  }

  /** Returns the changes a second. */
  private static double writeChanges(TestDatabase database, int rowCount, int firstId)
      throws SQLException {
    long startNanos = System.nanoTime();
    try (Connection connection = database.openConnection()) {
      for (int index = 0; index < TRANSACTION_COUNT; index++) {
        LockSupport.parkNanos(startNanos + index * INTERVAL_NANOS - System.nanoTime());
        TestDatabase.execute(connection, formatTransaction(rowCount, firstId + 25 * index));
      }
    }
    return 1e9 * TRANSACTION_COUNT * CHANGES_PER_TRANSACTION / (System.nanoTime() - startNanos);
  }
}
