package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class PostgresManyPartitionsIT {
  /** Each fence needs a query of the catalog, so a quadratic one leaves no lease. */
  @Test
  void tableWithThousandsOfPartitionsIsFollowed(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (var server =
        new PostgresServer(
            "max_locks_per_transaction = 1024", "log_min_duration_statement = 100")) {
      TestDatabase database = server.createDatabase("shard0");
      database.execute(
          """
          CREATE TABLE items (id int PRIMARY KEY, value varchar(9)) PARTITION BY LIST (id);
          DO $$ BEGIN FOR id IN 1..6000 LOOP
            EXECUTE format('CREATE TABLE items_%1$s PARTITION OF items FOR VALUES IN (%1$s)', id);
          END LOOP; END $$;
          ANALYZE pg_class, pg_index, pg_inherits
          """);
      database.installTrigger();
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(database), "postgres", PostgresCluster.ITEM_SETTINGS);
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        database.execute("INSERT INTO items VALUES (6000, 'new')");
        cluster.assertFresh("/items/6000", PostgresCluster.formatItem(6000, "new"));
      }
    }
  }

  /** Each query delays the stream by a round trip. The open writer keeps the table withheld. */
  @Test
  void writeToEveryPartitionOfAWithheldTableNeedsNoQueryForEach(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (var server = new PostgresServer("log_statement = all")) {
      TestDatabase database = server.createDatabase("shard0");
      database.execute(
          """
          CREATE TABLE items (id int PRIMARY KEY, value text) PARTITION BY LIST (id);
          CREATE TABLE items_1 PARTITION OF items DEFAULT;
          CREATE TABLE events (id int PRIMARY KEY, value text, removed text) PARTITION BY LIST (id);
          DO $$ BEGIN FOR id IN 0..200 LOOP
            EXECUTE format('CREATE TABLE events_%1$s PARTITION OF events FOR VALUES IN (%1$s)', id);
          END LOOP; END $$
          """);
      Set<String> partitionOids =
          Set.of(
              database
                  .queryText(
                      "SELECT string_agg(inhrelid::text, ',') FROM pg_inherits WHERE inhparent = 'events'::regclass")
                  .split(","));
      database.installTrigger();
      Path config =
          PostgresCluster.writeConfig(
              directory,
              List.of(database),
              "postgres",
              "  tables: [{table: items, key: '/items/{id}'}, {table: events, key: '/events/{id}'}]");
      try (var cluster = PostgresCluster.start(config, 1, 1);
          Connection writer = database.openConnection()) {
        cluster.nodes().getControl().pauseNode("origin-0");
        database.execute("ALTER TABLE events DROP removed");
        TestDatabase.execute(writer, "BEGIN; INSERT INTO events VALUES (0)");
        cluster.nodes().getControl().resumeNode("origin-0");
        cluster.awaitCopyThatWaitsForWriters("events");
        database.execute(
            "INSERT INTO events SELECT generate_series(1, 200); INSERT INTO items VALUES (1, 'last')");
        cluster.assertFresh("/items/1", PostgresCluster.formatItem(1, "last"));
        assertThat(cluster.getCounter("table_copies")).isOne();
        try (Stream<String> lines =
            Files.lines(server.getDataDirectory().resolveSibling("server.log"))) {
          assertThat(lines.filter(line -> countOids(line, partitionOids) == 1).count())
              .as("logged statements and parameters that name a single partition")
              .isLessThan(20);
        }
      }
    }
  }

  /** The process ID in a line's prefix is in brackets, and does not count. */
  private static long countOids(String line, Set<String> oids) {
    return Stream.of(line.split("[^0-9\\[]+")).filter(oids::contains).distinct().count();
  }
}
