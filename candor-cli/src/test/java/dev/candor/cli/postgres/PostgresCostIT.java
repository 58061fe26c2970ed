package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that cost an origin with a heap of 256 MiB much more than their size suggests. */
class PostgresCostIT {
  private static final int COLUMN_COUNT = 40;

  private static final String SCHEMA =
      """
      CREATE TABLE wide (%1$s, id int PRIMARY KEY);
      ALTER TABLE wide REPLICA IDENTITY FULL;
      CREATE TABLE listed (%1$s, note text, id int PRIMARY KEY);
      CREATE TABLE previews (url text PRIMARY KEY);
      CREATE TABLE links (url text PRIMARY KEY);
      CREATE TABLE documents (name text PRIMARY KEY, id int, revision int, content text);
      ALTER TABLE documents ALTER content SET STORAGE EXTERNAL;
      CREATE TABLE titles (id int PRIMARY KEY, title text);
      CREATE TABLE items (id int PRIMARY KEY);
      CREATE TABLE orders (id int PRIMARY KEY, price int);
      """
          .formatted(formatColumns("c%d text"));

  private static final String SETTINGS =
      """
        transaction_buffer: 1MiB
        tables:
          - {table: wide, key: '/wide/{id}'}
          - {table: listed, key: '/listed/{id}', columns: [id, note]}
          - {table: previews, key: '/previews/{url}'}
          - {table: links, key: '/links/{url}'}
          - table: documents
            key: /documents/{name}
            collections: [{key: /revisions, order_by: [revision, id desc], limit: 1, columns: [id, revision]}]
          - table: titles
            key: /titles/{id}
            collections: [{key: /first, order_by: [title], limit: 1, columns: [id]}]
          - table: orders
            key: /orders/{id}
            collections: [{key: /best, order_by: [price desc], limit: 1}]
          - {table: items, key: '/cart/{id}'}
      routes:
        - {path: /cart, access: public, collection: true}
        - {path: '/**', access: public}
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
    database.installTrigger();
    Path config = PostgresCluster.writeConfig(directory, List.of(database), "postgres", SETTINGS);
    cluster = PostgresCluster.start(config, 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    server.close();
  }

  @AfterEach
  void checkHeap() throws Exception {
    assertThat(cluster.nodes().readLog("origin-0")).doesNotContain("OutOfMemoryError");
  }

  /** The key is the last column, and the DELETE has the whole row too. */
  @Test
  void rowOfManyLargeColumnsRefusesOnlyItsKey() throws Exception {
    database.execute(
        "INSERT INTO wide VALUES (%s, 1)".formatted(formatColumns("repeat('x', 3000000)")));
    awaitRefusal("/wide/1", "exceeds");

    database.execute("ALTER TABLE wide ALTER c1 TYPE varchar; INSERT INTO wide (id) VALUES (2)");
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .until(() -> cluster.readKey("/wide/2").statusCode() == 200);
    awaitRefusal("/wide/1", "exceeds");

    database.execute("DELETE FROM wide");
    cluster.awaitBody("/wide/1", null);
  }

  /** Each unlisted value is smaller than the served one, which follows them. */
  @Test
  void largeUnlistedColumnsRefuseNothing() throws Exception {
    database.execute(
        "INSERT INTO listed VALUES (%s, repeat('y', 900000), 1)"
            .formatted(formatColumns("repeat('x', 500000)")));

    cluster.awaitBody("/listed/1", "{\"note\":\"" + "y".repeat(900_000) + "\",\"id\":1}");
  }

  /** The deletes of 1,000 rows fit the buffer for one table, and not for both. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 5_000})
  void truncateOfLongKeysStaysWithinTheBuffer(int rowCount) throws Exception {
    String url = "1" + "x".repeat(600);
    for (String table : List.of("previews", "links")) {
      database.execute(
          "INSERT INTO %s SELECT id || repeat('x', 600) FROM generate_series(1, %d) id"
              .formatted(table, rowCount));
      cluster.awaitBody("/" + table + "/" + url, "{\"url\":\"" + url + "\"}");
    }
    long splitCount = cluster.getCounter("split_transactions");

    database.execute("TRUNCATE previews, links");

    cluster.awaitBody("/previews/" + url, null);
    cluster.awaitBody("/links/" + url, null);
    assertThat(cluster.getCounter("split_transactions")).isEqualTo(splitCount);
  }

  @Test
  void deleteOfMembersWithLongSortKeysCountsTheirNodes() throws Exception {
    database.execute(
        "INSERT INTO titles SELECT id, repeat('x', 1000) FROM generate_series(1, 300) id");
    cluster.awaitBody("/first", "[{\"id\":1}]");

    assertLargeTransaction("DELETE FROM titles", "/first", "[]");
  }

  @Test
  void updateOfInsertedMembersCountsTheirNewSortKeys() throws Exception {
    assertLargeTransaction(
        "INSERT INTO titles SELECT generate_series(1, 300); UPDATE titles SET title = repeat('x', 1000)",
        "/first",
        "[{\"id\":1}]");

    database.execute("DELETE FROM titles");
    cluster.awaitBody("/first", "[]");
  }

  /** Each UPDATE has about 100 bytes in the WAL, and its conversion copies the whole body. */
  @Test
  void repeatedUpdatesOfOneToastRowCountTheirBodies() throws Exception {
    loadDocuments(1);

    assertLargeTransaction(
        "DO $$ BEGIN FOR i IN 1..200 LOOP UPDATE documents SET revision = i; END LOOP; END $$",
        "/revisions",
        "[{\"id\":1,\"revision\":200}]");

    cluster.awaitBody("/documents/1", database.queryText("SELECT row_to_json(d) FROM documents d"));
  }

  @Test
  void membersOfARoutesCollectionCountWithTheirIndex() throws Exception {
    cluster.awaitBody("/cart", "[]");

    assertLargeTransaction(
        "INSERT INTO items SELECT generate_series(1, 3000)", "/cart/3000", "{\"id\":3000}");
  }

  @Test
  void deleteOfWideMembersCountsTheirBodies() throws Exception {
    loadDocuments(200);

    assertLargeTransaction("DELETE FROM documents", "/revisions", "[]");
  }

  /**
   * The stream's thread replays the first 16 MiB of the rows, and passes the others on. Ten rows
   * fill the buffer, so that leaves the fence's own write empty. The last row logs its thread.
   */
  @Test
  void updateBesideUnchangedToastValuesIsStoredBesideTheStream() throws Exception {
    loadDocuments(400);
    long copyCount = cluster.countCopies();

    database.execute(
        "UPDATE documents SET revision = 1; UPDATE documents SET revision = 2 WHERE id < 400; INSERT INTO documents VALUES ('')");

    cluster.awaitBody("/revisions", "[{\"id\":400,\"revision\":1}]");
    for (int id = 1; id < 400; id += 19) {
      cluster.awaitBody(
          "/documents/" + id,
          database.queryText("SELECT row_to_json(d) FROM documents d WHERE id = " + id));
    }
    assertThat(cluster.countCopies()).isEqualTo(copyCount);
    assertThat(cluster.nodes().readLog("origin-0")).containsPattern("postgres-rows.*invalid_key");
  }

  @Test
  void batchWhoseCommitWouldDelayTheFencesIsRefused() throws Exception {
    String lines =
        IntStream.range(0, 160_000)
            .mapToObj("{\"key\":\"/%x\",\"value\":\"\"}\n"::formatted)
            .collect(Collectors.joining());

    HttpResponse<String> response =
        cluster
            .nodes()
            .send("POST", cluster.nodes().getOrigin(0).url().resolve("/_candor/batch"), lines);

    assertThat(response.statusCode()).isEqualTo(413);
    assertThat(response.body()).contains("shard 0 follows PostgreSQL", "about 157286 such lines");
    assertThat(cluster.readKey("/0").statusCode()).isEqualTo(404);
  }

  /** An open writer holds the copy back until the new session has published its definitions. */
  @Test
  void sessionThatStartsWithACopyKeepsTheIndex() throws Exception {
    database.execute("INSERT INTO orders SELECT id, id FROM generate_series(1, 30000) id");
    String bestBody = "[{\"id\":30000,\"price\":30000}]";
    cluster.awaitBody("/best", bestBody);
    cluster.nodes().getControl().pauseNode("origin-0");
    try (Connection writer = database.openConnection()) {
      database.execute("ALTER TABLE orders ALTER price TYPE int USING price + 0");
      writer.setAutoCommit(false);
      TestDatabase.execute(writer, "LOCK orders IN ROW EXCLUSIVE MODE");
      cluster.nodes().getControl().resumeNode("origin-0");
      cluster.awaitCopyThatWaitsForWriters("orders");
      database.execute("SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots");
      cluster.awaitFence();
    }

    await()
        .atMost(PostgresCluster.TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(
            () -> {
              String body = cluster.readKey("/best").body();
              assertThat(body).doesNotContain("being indexed");
              return body.equals(bestBody);
            });
  }

  private static void assertLargeTransaction(String statement, String key, String expectedBody)
      throws Exception {
    long splitCount = cluster.getCounter("split_transactions");
    database.execute(statement);
    cluster.awaitBody(key, expectedBody);
    assertThat(cluster.getCounter("split_transactions")).isEqualTo(splitCount + 1);
  }

  private static void loadDocuments(int rowCount) throws Exception {
    database.execute(
        "DELETE FROM documents; INSERT INTO documents SELECT id, id, 0, repeat(md5(id::text), 2888) FROM generate_series(1, %d) id"
            .formatted(rowCount));
    cluster.awaitBody("/revisions", "[{\"id\":%d,\"revision\":0}]".formatted(rowCount));
  }

  private static void awaitRefusal(String key, String detail) {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.readKey(key).body()).contains("row_withheld", detail));
  }

  private static String formatColumns(String format) {
    return IntStream.range(0, COLUMN_COUNT)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(", "));
  }
}
