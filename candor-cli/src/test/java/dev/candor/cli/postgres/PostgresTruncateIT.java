package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A TRUNCATE of more rows than one write deletes, each test under a {@link CommitHistory}. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PostgresTruncateIT {
  /** With its collections, one write deletes about 500 rows. They are deleted in key order. */
  private static final int ROW_COUNT = 9_999;

  /** An INSERT reads the stored row of its key, because another partition may have that key. */
  private static final String SCHEMA =
      """
      CREATE TABLE lots (id int, part int, note text, PRIMARY KEY (id, part)) PARTITION BY LIST (part);
      CREATE TABLE lots_0 PARTITION OF lots FOR VALUES IN (0);
      CREATE TABLE lots_1 PARTITION OF lots FOR VALUES IN (1);
      CREATE UNIQUE INDEX ON lots_0 (id);
      CREATE UNIQUE INDEX ON lots_1 (id);
      CREATE TABLE marks (id int PRIMARY KEY, amount int);
      INSERT INTO marks VALUES (1, 0)
      """;

  private static final String SETTINGS =
      """
        transaction_buffer: 1MiB
        tables:
          - {table: marks, key: '/marks/{id}'}
          - table: lots
            key: /lots/{id}
            collections:
              - {key: /ends/first, order_by: [id], limit: 3, columns: [id]}
              - {key: /ends/last, order_by: [id desc], limit: 3, columns: [id]}
      """;

  private static final String TRUNCATE = "TRUNCATE lots; UPDATE marks SET amount = amount + 1";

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
    database.execute(SCHEMA);
    database.installTrigger();
    Path config = PostgresCluster.writeConfig(directory, List.of(database), "postgres", SETTINGS);
    cluster = PostgresCluster.start(config, 1, 1, "--replicas=3");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    server.close();
  }

  @BeforeEach
  void loadRowsAndStartHistory() throws SQLException {
    database.execute(
        "DELETE FROM lots; INSERT INTO lots SELECT generate_series(1, %d), 0, 'old'"
            .formatted(ROW_COUNT));
    cluster.awaitBody("/lots/5000", "{\"id\":5000,\"part\":0,\"note\":\"old\"}");
    cluster.awaitBody("/ends/last", "[{\"id\":9999},{\"id\":9998},{\"id\":9997}]");
    history =
        new CommitHistory(
            database,
            cluster,
            List.of(
                List.of("/lots/9999"),
                List.of("/marks/1", "/lots/1", "/lots/9997", "/lots/9998", "/lots/9999")));
    copyCount = cluster.countCopies();
  }

  @AfterEach
  void checkHistory() throws Exception {
    history.stopReadsAndCheck();
    history.assertRows("lots", ROW_COUNT);
    cluster.awaitBody(
        "/ends/last",
        database.queryText(
            """
            SELECT '[' || coalesce(string_agg(row_to_json(last)::text, ',' ORDER BY id DESC), '') || ']'
            FROM (SELECT id FROM lots ORDER BY id DESC LIMIT 3) last
            """));
  }

  @Test
  @Order(1)
  void tableAndCollectionsAreServedWithTheLaterRowsWhileTheEarlierOnesAreDeleted()
      throws Exception {
    history.commitStatements(TRUNCATE + "; INSERT INTO lots VALUES (9999, 1, 'same transaction')");
    history.commitStatements("INSERT INTO lots VALUES (9998, 1, 'next transaction')");
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              String book = cluster.readKey("/ends/first").body();
              assertThat(book + cluster.readKey("/lots/9999").body()).doesNotContain("withheld");
              return book.equals("[{\"id\":9998},{\"id\":9999}]") && countStoredKeys() < 20;
            });
    assertThat(cluster.countCopies()).isEqualTo(copyCount);
  }

  @Test
  @Order(2)
  void secondTruncateDeletesTheRowsSinceTheFirst() throws Exception {
    history.commitStatements(TRUNCATE + "; INSERT INTO lots VALUES (9999, 1, 'first')");
    history.commitStatements(TRUNCATE + "; INSERT INTO lots VALUES (9998, 1, 'second')");
    history.awaitLastState();
    assertThat(cluster.countCopies()).isEqualTo(copyCount);
  }

  @Test
  @Order(3)
  void largeTransactionAfterItRestoresNoEarlierRow() throws Exception {
    history.commitStatements(
        TRUNCATE + "; INSERT INTO lots SELECT generate_series(1, 2000), 1, 'reloaded'");
  }

  /** Row 9997 returns with its former body, which the copy finds stored. */
  @Test
  @Order(4)
  void leaderChangeRestoresNoEarlierRow() throws Exception {
    String leader = cluster.awaitLeader(0).name();
    history.commitStatements(TRUNCATE);
    cluster.awaitBody("/lots/9999", null);
    cluster.nodes().getControl().killNode(leader);
    history.commitStatements("INSERT INTO lots VALUES (9997, 0, 'old')");
  }

  private static double countStoredKeys() {
    return cluster.nodes().getMetric(cluster.awaitLeader(0), "candor_origin_keys");
  }
}
