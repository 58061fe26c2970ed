package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** New enum labels in a table whose other columns have user-defined types. */
class PostgresEnumLabelsIT {
  private static final String SCHEMA =
      """
      CREATE TYPE state AS ENUM ('a "b"', 'NULL');
      CREATE TYPE grade AS ENUM ('low');
      CREATE TYPE grades AS RANGE (subtype = grade);
      CREATE TYPE floats AS RANGE (subtype = float8);
      CREATE TABLE items (id int PRIMARY KEY, states state[], grades grades, floats floats)
      """;

  private static PostgresServer server;
  private static TestDatabase database;
  private static PostgresCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    server = new PostgresServer();
    database = server.createDatabase("shard0");
    database.execute(SCHEMA);
    cluster =
        PostgresCluster.start(
            PostgresCluster.writeConfig(
                directory, List.of(database), "postgres", PostgresCluster.ITEM_SETTINGS),
            1,
            1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    server.close();
  }

  @Test
  void addedLabelNeedsNoCopy() throws Exception {
    long copyCount = cluster.countCopies();
    executeUnobserved(
        1,
        "ALTER TYPE state ADD VALUE 'added'",
        "INSERT INTO items VALUES (1, ARRAY['a \"b\"', 'NULL', NULL, 'added']::state[], '[low,)', '[1,2)')");
    assertThat(cluster.countCopies()).isEqualTo(copyCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"2 | state | states | {NULL,temporary}", "3 | grade | grades | [temporary,)"})
  void renamedLabelInsideAValueIsCorrected(int id, String type, String column, String value)
      throws Exception {
    executeUnobserved(
        id,
        "ALTER TYPE " + type + " ADD VALUE 'temporary'",
        "INSERT INTO items (id, %s) VALUES (%d, '%s')".formatted(column, id, value),
        "ALTER TYPE " + type + " RENAME VALUE 'temporary' TO 'renamed'");
  }

  /** Commits while the origin is paused, and then compares the row {@code id}. */
  private static void executeUnobserved(int id, String... transactions) throws Exception {
    cluster.nodes().getControl().pauseNode("origin-0");
    try {
      for (String statements : transactions) {
        database.execute(statements);
      }
    } finally {
      cluster.nodes().getControl().resumeNode("origin-0");
    }
    cluster.assertFresh(
        "/items/" + id,
        database.queryText("SELECT row_to_json(items) FROM items WHERE id = " + id));
  }
}
