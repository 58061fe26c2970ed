package dev.candor.cli.postgres;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;

/** Three tables, of which {@link #LARGE_UPDATE} changes two and exceeds the buffer. */
final class LargeTransactionFixtures {
  static final int ROW_COUNT = 10_000;
  static final String LARGE_UPDATE =
      "UPDATE items SET amount = amount + 1000; UPDATE totals SET amount = amount + 1";
  static final String MARK_UPDATE = "UPDATE marks SET amount = amount + 1";

  /** Rows 1 to 100 have a TOAST value, which an UPDATE of {@code amount} does not send. */
  private static final String SCHEMA =
      """
      CREATE TABLE items (id int PRIMARY KEY, amount int, note text);
      ALTER TABLE items ALTER note SET STORAGE EXTERNAL;
      CREATE TABLE totals (id int PRIMARY KEY, amount int);
      CREATE TABLE marks (id int PRIMARY KEY, amount int);
      INSERT INTO items SELECT id, 0, repeat('n', CASE WHEN id <= 100 THEN 40000 ELSE 500 END)
        FROM generate_series(%d, 1, -1) id;
      INSERT INTO totals VALUES (1, 0);
      INSERT INTO marks VALUES (1, 0)
      """
          .formatted(ROW_COUNT);

  private static final String SETTINGS =
      """
        transaction_buffer: 3MiB
        tables:
          - {table: items, key: '/items/{id}'}
          - {table: totals, key: '/totals/{id}'}
          - {table: marks, key: '/marks/{id}'}
      """;

  private LargeTransactionFixtures() {}

  static PostgresCluster startCluster(Path directory, TestDatabase database, String... flags)
      throws IOException, SQLException {
    database.execute(SCHEMA);
    database.installTrigger();
    return PostgresCluster.start(
        PostgresCluster.writeConfig(directory, List.of(database), "postgres", SETTINGS),
        1,
        1,
        flags);
  }

  static CommitHistory startHistory(TestDatabase database, PostgresCluster cluster)
      throws SQLException {
    return new CommitHistory(
        database,
        cluster,
        List.of(
            List.of("/marks/1"),
            List.of("/totals/1"),
            List.of("/items/" + ROW_COUNT),
            List.of("/marks/1", "/totals/1", "/items/1", "/items/200", "/items/" + ROW_COUNT)));
  }
}
