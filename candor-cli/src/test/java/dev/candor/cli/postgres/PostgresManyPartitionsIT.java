package dev.candor.cli.postgres;

import java.nio.file.Path;
import java.util.List;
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
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(database), "postgres", PostgresCluster.ITEM_SETTINGS);
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        database.execute("INSERT INTO items VALUES (6000, 'new')");
        cluster.assertFresh("/items/6000", PostgresCluster.formatItem(6000, "new"));
      }
    }
  }
}
