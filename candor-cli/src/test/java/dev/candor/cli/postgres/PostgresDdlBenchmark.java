package dev.candor.cli.postgres;

import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs routine work beside a large table, and prints the refusals of the changed table and of
 * another one, and when the change is visible. It runs only when named (docs/postgres.md).
 */
class PostgresDdlBenchmark {
  private static final int ROW_COUNT = Integer.getInteger("postgres.rows", 2_000_000);
  private static final String SCHEMA =
      PostgresCluster.ITEM_SCHEMA
          + """
      CREATE TABLE balances (id int PRIMARY KEY, amount int);
      CREATE TABLE small (id int PRIMARY KEY);
      CREATE TABLE trades (id int, month int, UNIQUE (id, month)) PARTITION BY LIST (month);
      CREATE TABLE trades_1 PARTITION OF trades FOR VALUES IN (1);
      ALTER TABLE trades_1 REPLICA IDENTITY FULL;
      INSERT INTO balances VALUES (1, 1);
      INSERT INTO small VALUES (1), (2);
      INSERT INTO trades VALUES (1, 1);
      INSERT INTO items SELECT id, repeat(md5(id::text), 4) FROM generate_series(1, %d) id
      """
              .formatted(ROW_COUNT);

  private TestDatabase database;
  private PostgresCluster cluster;
  private volatile boolean isMeasuring;

  @Test
  void measureRefusals(@TempDir Path directory) throws Exception {
    try (var server = new PostgresServer("shared_buffers = 1GB", "max_wal_size = 4GB")) {
      database = server.createDatabase("shard0");
      database.execute(SCHEMA);
      database.installTrigger();
      database.execute("VACUUM ANALYZE");
      String settings =
          Stream.of("items", "balances", "small", "trades")
              .map(table -> "    - {table: %1$s, key: '/%1$s/{id}'}\n".formatted(table))
              .collect(Collectors.joining("", "  tables:\n", ""));
      try (var started =
              PostgresCluster.start(
                  PostgresCluster.writeConfig(directory, List.of(database), "postgres", settings),
                  1,
                  1,
                  "--origin-heap=2GiB");
          Connection other = new TestDatabase(server, "postgres").openConnection()) {
        cluster = started;
        other.setAutoCommit(false);
        TestDatabase.execute(other, "SELECT pg_current_xact_id()");
        measureAction(
            "empty partition",
            "trades",
            "CREATE TABLE trades_2 PARTITION OF trades FOR VALUES IN (2); ALTER TABLE trades_2 REPLICA IDENTITY FULL");
        measureAction("ADD COLUMN on 2 rows", "small", "ALTER TABLE small ADD note text");
        measureAction("SET DEFAULT", "items", "ALTER TABLE items ALTER value SET DEFAULT 'none'");
        measureAction(
            "partition without identity, fixed after 2 s",
            "trades",
            "CREATE TABLE trades_3 PARTITION OF trades FOR VALUES IN (3)",
            "SELECT pg_sleep(2)",
            "ALTER TABLE trades_3 REPLICA IDENTITY FULL");
        for (int rowCount : List.of(47_000, 47_000, 47_000, 47_000, 470_000, 470_000, 470_000)) {
          measureAction(
              "UPDATE of " + rowCount + " rows",
              "items",
              "UPDATE items SET value = repeat(md5(random()::text), 4) WHERE id <= " + rowCount);
        }
        measureAction(
            "ADD COLUMN on " + ROW_COUNT + " rows", "items", "ALTER TABLE items ADD note text");
        measureAction(
            "TRUNCATE of " + ROW_COUNT + " rows",
            "items",
            "TRUNCATE items; INSERT INTO items VALUES (1)");
      }
    }
  }

  private void measureAction(String label, String table, String... transactions) throws Exception {
    try (var threads = Executors.newCachedThreadPool()) {
      isMeasuring = true;
      Future<String> own = threads.submit(() -> measureReads("/" + table + "/1"));
      Future<String> other = threads.submit(() -> measureReads("/balances/1"));
      long visibleNanos;
      try {
        for (String transaction : transactions) {
          database.execute(transaction);
        }
        long commitNanos = System.nanoTime();
        String expectedBody =
            database.queryText("SELECT row_to_json(%1$s) FROM %1$s WHERE id = 1".formatted(table));
        cluster.assertFresh("/" + table + "/1", expectedBody);
        visibleNanos = System.nanoTime() - commitNanos;
        Thread.sleep(Duration.ofSeconds(2));
        cluster.awaitAllTables();
        cluster.assertFresh("/" + table + "/1", expectedBody);
      } finally {
        isMeasuring = false;
      }
      System.out.printf(
          "%s: visible after %d ms; its table %s; another %s%n",
          label, visibleNanos / 1_000_000, own.get(), other.get());
    }
  }

  private String measureReads(String key) throws InterruptedException {
    long servedNanos = System.nanoTime();
    long pauseNanos = 0;
    int refusalCount = 0;
    for (boolean isServed = true; isMeasuring || !isServed; ) {
      Thread.sleep(2);
      isServed = cluster.readKey(key).statusCode() == 200;
      pauseNanos = Math.max(pauseNanos, System.nanoTime() - servedNanos);
      servedNanos = isServed ? System.nanoTime() : servedNanos;
      refusalCount += isServed ? 0 : 1;
    }
    return refusalCount + " refusals, pause " + pauseNanos / 1_000_000 + " ms";
  }
}
