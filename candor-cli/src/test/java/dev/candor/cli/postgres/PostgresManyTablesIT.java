package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Counts the statements that read a catalog row of each table, whose cost grows with them. */
class PostgresManyTablesIT {
  private static final int TABLE_COUNT = 20;
  private static final int OPERATION_COUNT = 30;

  @Test
  void fencesAndWithTheTriggerAlsoCommitsReadNoTablesCatalogRows(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (var server = new PostgresServer("log_statement = all", "autovacuum = off")) {
      TestDatabase database = server.createDatabase("shard0");
      database.execute(
          formatForEachTable("CREATE TABLE t%d (id int PRIMARY KEY, value text)", ";"));
      String settings = formatForEachTable("{table: t%1$d, key: '/t%1$d/{id}'}", ",");
      Path config =
          PostgresCluster.writeConfig(
              directory, List.of(database), "postgres", "  tables: [" + settings + "]");
      try (var cluster = PostgresCluster.start(config, 1, 1)) {
        insertRow(database, cluster, 0);
        long queryCount = countCatalogQueries(server);
        IntStream.range(0, OPERATION_COUNT).forEach(_ -> cluster.awaitFence());
        assertThat(countCatalogQueries(server)).isEqualTo(queryCount);

        database.installTrigger();
        insertRow(database, cluster, -1);
        queryCount = countCatalogQueries(server);
        for (int id = 1; id <= OPERATION_COUNT; id++) {
          insertRow(database, cluster, id);
        }
        assertThat(countCatalogQueries(server)).isEqualTo(queryCount);
        assertThat(cluster.getCounter("table_copies")).isZero();

        checkTruncateOfAllTables(server, database, cluster);
      }
    }
  }

  /** A full check of each table would delay the fences. One that has changed otherwise needs it. */
  private static void checkTruncateOfAllTables(
      PostgresServer server, TestDatabase database, PostgresCluster cluster) throws Exception {
    long checkCount = countQueries(server, "has_column_privilege");
    database.execute(
        "ALTER TABLE t1 ENABLE ROW LEVEL SECURITY; ALTER TABLE t2 ADD note text; TRUNCATE "
            + formatForEachTable("t%d", ",")
            + "; INSERT INTO t2 VALUES (1, 'new', 'a')");

    cluster.awaitBody("/t2/1", "{\"id\":1,\"value\":\"new\",\"note\":\"a\"}");
    assertThat(cluster.readKey("/t0/1").statusCode()).isEqualTo(404);
    assertThat(countQueries(server, "has_column_privilege") - checkCount)
        .isBetween(2L, TABLE_COUNT / 2L);
  }

  private static void insertRow(TestDatabase database, PostgresCluster cluster, int id)
      throws SQLException {
    database.execute("INSERT INTO t0 VALUES (" + id + ", 'new')");
    cluster.assertFresh("/t0/" + id, PostgresCluster.formatItem(id, "new"));
    cluster.awaitFence();
  }

  private static String formatForEachTable(String format, String delimiter) {
    return IntStream.range(0, TABLE_COUNT)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(delimiter));
  }

  private static long countCatalogQueries(PostgresServer server) throws IOException {
    return countQueries(server, "pg_attribute");
  }

  private static long countQueries(PostgresServer server, String text) throws IOException {
    return Files.readAllLines(server.getDataDirectory().resolveSibling("server.log")).stream()
        .filter(line -> line.contains(text))
        .count();
  }
}
