package dev.candor.cli.postgres;

import static dev.candor.cli.postgres.LargeTransactionFixtures.LARGE_UPDATE;
import static dev.candor.cli.postgres.LargeTransactionFixtures.MARK_UPDATE;
import static dev.candor.cli.postgres.LargeTransactionFixtures.ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.client.Version;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions above {@code transaction_buffer}, each test under a {@link CommitHistory}. */
class PostgresLargeTransactionIT {
  private static PostgresServer server;
  private static TestDatabase database;
  private static PostgresCluster cluster;
  private CommitHistory history;
  private long copyCount;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    server = new PostgresServer();
    database = server.createDatabase("shard0");
    cluster = LargeTransactionFixtures.startCluster(directory, database);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    server.close();
  }

  @BeforeEach
  void startHistory() throws SQLException {
    history = LargeTransactionFixtures.startHistory(database, cluster);
    copyCount = cluster.countCopies();
  }

  @AfterEach
  void checkHistory() throws Exception {
    history.stopReadsAndCheck();
    history.assertRows("items", ROW_COUNT);
  }

  /** Each later row takes its TOAST value or its existence from an earlier change. */
  @Test
  void laterCommitsOfOtherTablesPassItAndThoseOfItsTablesFollowIt() throws Exception {
    commitUnobserved(
        LARGE_UPDATE + "; UPDATE items SET note = repeat(md5(random()::text), 1000) WHERE id = 1",
        MARK_UPDATE,
        "UPDATE items SET amount = amount + 1 WHERE id IN (1, 200)",
        "DELETE FROM items WHERE id = 200",
        "INSERT INTO items VALUES (200, 7, 'again')");
    history.awaitLastState();
    assertThat(readTick("/marks/1")).isLessThanOrEqualTo(readTick("/items/2"));
    assertThat(cluster.countCopies()).isEqualTo(copyCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "$LARGE | UPDATE items SET amount = amount + 1 WHERE id = 200 | $LARGE | UPDATE totals SET amount = 0",
        "$LARGE; SAVEPOINT undone; DELETE FROM items; UPDATE marks SET amount = -1; ROLLBACK TO undone",
        "UPDATE items SET amount = amount + 1 WHERE id <= 100; UPDATE totals SET amount = amount + 1",
        "$LARGE; COMMENT ON TABLE marks IS 'DDL'; $LARGE",
        "$LARGE | ALTER TABLE items ALTER amount SET DEFAULT 1; UPDATE items SET amount = 5 WHERE id = 1"
      })
  void transactionsNeedNoCopy(String transactions) throws Exception {
    long splitCount = cluster.getCounter("split_transactions");
    commitUnobserved(transactions.replace("$LARGE", LARGE_UPDATE).split("\\|"));
    history.awaitLastState();
    assertThat(cluster.getCounter("split_transactions")).isGreaterThan(splitCount);
    assertThat(cluster.countCopies()).isEqualTo(copyCount);
  }

  /**
   * Each transaction is streamed in blocks, fits the buffer, and is converted before its commit.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT",
        "SAVEPOINT undone; UPDATE items SET amount = -1 WHERE id > 7000; ROLLBACK TO undone",
        "UPDATE items SET id = -id WHERE id > 9000; UPDATE items SET id = -id WHERE id < 0",
        "UPDATE items SET amount = amount + 1 WHERE id BETWEEN 96 AND 200",
        "ALTER TABLE items ALTER amount SET DEFAULT 2"
      })
  void rowsThatWereConvertedEarlyEqualTheCommittedOnes(String statements) throws Exception {
    try (Connection connection = database.openConnection()) {
      connection.setAutoCommit(false);
      TestDatabase.execute(connection, "UPDATE items SET amount = amount + 1 WHERE id > 8000");
      TestDatabase.execute(connection, statements);
      cluster.awaitFence();
      history.commitTransaction(connection);
    }
    history.awaitLastState();
    assertThat(cluster.countCopies()).isEqualTo(copyCount);
  }

  @Test
  void truncateBehindItLeavesNoneOfItsRows() throws Exception {
    commitUnobserved(
        "CREATE TABLE saved AS TABLE items",
        LARGE_UPDATE,
        "TRUNCATE items; INSERT INTO items SELECT * FROM saved WHERE id = 1");
    history.awaitLastState();
    history.assertRows("items", ROW_COUNT);
    history.commitStatements(
        "INSERT INTO items SELECT * FROM saved WHERE id > 1; DROP TABLE saved");
  }

  @Test
  void transactionDuringACopyOfItsTableIsStored() throws Exception {
    history.commitStatements("ALTER TABLE items ALTER amount TYPE int USING amount + 1");
    history.commitStatements(LARGE_UPDATE);
    history.commitStatements(LARGE_UPDATE);
  }

  /** The stream has no fence between {@code transactions}, so no table is released there. */
  private void commitUnobserved(String... transactions) throws SQLException {
    cluster.nodes().getControl().pauseNode("origin-0");
    try {
      for (String statements : transactions) {
        history.commitStatements(statements);
      }
    } finally {
      cluster.nodes().getControl().resumeNode("origin-0");
    }
  }

  private static long readTick(String key) {
    return await()
        .atMost(PostgresCluster.TIMEOUT)
        .until(
            () -> cluster.readKey(key).headers().firstValue("Candor-Version"), Optional::isPresent)
        .map(Version::parse)
        .orElseThrow()
        .tick();
  }
}
