package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.candor.cli.Candor;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.CandorClient;
import dev.candor.client.CandorException;
import dev.candor.client.Entry;
import dev.candor.client.Snapshot;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.client.Watch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Collections on three replicas, compared with what PostgreSQL's own queries return. */
class PostgresCollectionsIT {
  private static final String SCHEMA =
      """
      CREATE TABLE orders (id int PRIMARY KEY, account text, symbol text, price numeric, placed timestamptz);
      CREATE TABLE revisions (id int PRIMARY KEY, revision int);
      CREATE TABLE notes (id int PRIMARY KEY, topic text, rank text, content text, flag bool);
      CREATE TABLE fills (id int PRIMARY KEY, account int);
      CREATE TABLE bids (id int PRIMARY KEY);
      INSERT INTO revisions VALUES (1, 0);
      INSERT INTO fills SELECT id, id % 1000 FROM generate_series(1, 5000) id
      """;

  private static final String SETTINGS =
      """
        tables:
          - table: orders
            key: /orders/{id}
            collections:
              - {key: "/books/{symbol}", order_by: [price desc, placed], limit: 20, columns: [id, price]}
              - {key: "/accounts/{account}/orders"}
          - {table: revisions, key: "/revisions/{id}"}
          - table: notes
            key: /notes/{topic}/{id}
            collections: [{key: "/topics/{topic}", order_by: [rank], columns: [rank]}, {key: /flags, order_by: [flag]}]
          - table: bids
            key: /bids/{id}
            collections: [{key: /bid-ends/first, limit: 1}, {key: /bid-ends/last, order_by: [id desc], limit: 1}]
          - {table: fills, key: "/fills/{id}"}
      routes:
        - {path: "/lists/*", access: public, collection: true}
        - {path: "/pages/**", access: public, upstream: "http://127.0.0.1:$PORT"}
      """;

  private static final List<String> WATCHED_KEYS =
      List.of("/revisions/1", "/books/A", "/books/B%2FC", "/accounts/1/orders");

  private static final String EXPECTED_QUERY =
      """
      SELECT concat_ws('|', (SELECT row_to_json(r) FROM revisions r), string_agg(book, '|' ORDER BY symbol), (
        SELECT '[' || coalesce(string_agg(row_to_json(o)::text, ',' ORDER BY id), '') || ']' FROM orders o WHERE account = '1'))
      FROM set_config('TimeZone', 'UTC', true) zone, unnest('{A,B/C}'::text[]) s(symbol), LATERAL (
        SELECT '[' || coalesce(string_agg(row_to_json(top)::text, ','), '') || ']' AS book FROM (
          SELECT id, price FROM orders WHERE symbol = s.symbol ORDER BY price DESC, placed, id LIMIT 20) top) b
      """;

  private static PostgresServer server;
  private static TestDatabase database;
  private static HttpServer application;
  private static Path config;
  private static PostgresCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    server = new PostgresServer();
    database = server.createDatabase("collections");
    database.execute(SCHEMA + "; ALTER TABLE notes REPLICA IDENTITY FULL");
    application = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    application.createContext("/pages/portfolio", PostgresCollectionsIT::renderPortfolio);
    application.start();
    String settings =
        SETTINGS.replace("$PORT", Integer.toString(application.getAddress().getPort()));
    config = PostgresCluster.writeConfig(directory, List.of(database), "postgres", settings);
    cluster = PostgresCluster.start(config, 1, 1, "--replicas=3");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    application.stop(0);
    server.close();
  }

  /** Each transaction raises a revision, so every snapshot must equal the state of its revision. */
  @Test
  void watchShowsOnlyStatesOfTheDatabaseThroughTruncatesCopiesAndFailovers() throws Exception {
    Queue<String> shown = new ConcurrentLinkedQueue<>();
    Map<String, String> bodiesByVersion = new ConcurrentHashMap<>();
    List<String> states = new ArrayList<>(List.of(queryState()));
    Watch.Listener listener =
        new Watch.Listener() {
          @Override
          public void onSnapshot(Snapshot snapshot) {
            shown.add(
                snapshot.entries().stream().map(Entry::getText).collect(Collectors.joining("|")));
            for (Entry entry : snapshot.entries()) {
              String earlier =
                  bodiesByVersion.putIfAbsent(entry.key() + entry.version(), entry.getText());
              if (earlier != null && !earlier.equals(entry.getText())) {
                shown.add("two bodies of " + entry.key() + " at " + entry.version());
              }
            }
          }

          @Override
          public void onStale() {}

          @Override
          public void onFailure(CandorException failure) {
            shown.add(failure.toString());
          }
        };
    SplittableRandom random = new SplittableRandom(1);
    try (CandorClient client = cluster.buildClient().build();
        Connection connection = database.openConnection();
        var _ = client.openSession().watchKeys(WATCHED_KEYS, listener)) {
      for (int revision = 1; revision <= 300; revision++) {
        String statement =
            switch (revision) {
              case 90 -> "TRUNCATE orders";
              case 150 -> "ALTER TABLE orders ALTER price TYPE float8";
              default -> createRandomChange(random);
            };
        if (revision == 210) {
          String leader = cluster.awaitLeader(0).name();
          cluster.nodes().getControl().killNode(leader);
          cluster.nodes().getControl().startNode(leader);
        }
        TestDatabase.execute(
            connection, statement + "; UPDATE revisions SET revision = " + revision);
        states.add(queryState());
        if (revision % 10 == 0) {
          await().atMost(PostgresCluster.TIMEOUT).until(() -> shown.contains(states.getLast()));
        }
      }
    }
    assertThat(shown).isSubsetOf(states);
    assertThat(shown.stream().map(states::indexOf).toList()).isSorted();
  }

  @Test
  void cachedPageThatNamesAnEmptyCollectionShowsItsFirstRow() throws Exception {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        cluster
                            .awaitBody("/pages/portfolio", "[]")
                            .headers()
                            .allValues("Cache-Status"))
                    .anyMatch(status -> status.contains("hit")));
    database.execute("INSERT INTO notes VALUES (100, 'portfolio', NULL)");
    cluster.assertFresh("/pages/portfolio", "[{\"rank\":null}]");
  }

  @Test
  void badRowOrSettingRefusesOnlyItsCollectionAndANewTypeChangesTheOrder() throws Exception {
    database.execute(
        "INSERT INTO notes VALUES (1, 'a', '10'), (2, 'a', '9'); INSERT INTO notes VALUES (3, 'b', '1', repeat('x', 1100000))");
    cluster.awaitBody("/topics/a", "[{\"rank\":\"10\"},{\"rank\":\"9\"}]");
    awaitRefusal("/topics/b", "a member of the collection is withheld");
    awaitRefusal("/flags", "is ordered by the column flag");
    assertThat(Candor.run("postgres", "check", "--config", config).stdout())
        .contains("is ordered by the column flag");

    database.execute(
        "DELETE FROM notes WHERE id = 3; ALTER TABLE notes ALTER rank TYPE int USING rank::int");
    cluster.awaitBody("/topics/a", "[{\"rank\":9},{\"rank\":10}]");
    cluster.awaitBody("/topics/b", "[]");
  }

  @Test
  void rollingRestartAddsACollectionWithoutACopyOrNewVersionsOfItsRows() throws Exception {
    String row = "{\"id\":7,\"account\":7}";
    String version = cluster.awaitBody("/fills/7", row).headers().firstValue("ETag").orElseThrow();
    cluster.awaitBody("/accounts/7/fills", null);
    Files.writeString(
        config,
        Files.readString(config)
            .replace(
                "key: \"/fills/{id}\"",
                "key: \"/fills/{id}\", collections: [{key: '/accounts/{account}/fills', limit: 2, order_by: [id desc]}]"));
    for (ClusterManifest.Node origin : cluster.nodes().getOrigins()) {
      cluster.nodes().getControl().stopNode(origin.name());
      cluster.nodes().getControl().startNode(origin.name());
    }
    cluster.awaitBody(
        "/accounts/7/fills", "[{\"id\":4007,\"account\":7},{\"id\":3007,\"account\":7}]");
    assertThat(cluster.awaitBody("/fills/7", row).headers().firstValue("ETag")).contains(version);
  }

  /** One write of that many index changes would delay the fences of all tables beyond a lease. */
  @Test
  void transactionCountsAsLargeByTheCollectionsThatItChanges() throws Exception {
    long splitCount = cluster.getCounter("split_transactions");
    database.execute("INSERT INTO bids SELECT generate_series(1, 12000)");
    cluster.awaitBody("/bid-ends/last", "[{\"id\":12000}]");
    assertThat(cluster.getCounter("split_transactions")).isGreaterThan(splitCount);

    long copyCount = cluster.getCounter("table_copies");
    database.execute("TRUNCATE bids");
    cluster.awaitBody("/bid-ends/first", "[]");
    assertThat(cluster.getCounter("table_copies")).isEqualTo(copyCount);
  }

  @Test
  void routeListsStoredKeysAndRefusesAWriteOfItsOwnKey() {
    cluster.awaitBody("/lists/a", "[]");
    try (CandorClient client = cluster.buildClient().build()) {
      var session = client.openSession();
      Version version = session.put("/lists/a/1", "one");
      assertThat(session.get("/lists/a").getText())
          .isEqualTo("[{\"key\":\"/lists/a/1\",\"version\":\"%s\",\"value\":\"one\"}]", version);
      assertThatThrownBy(() -> session.put("/lists/a", "[]"))
          .hasFieldOrPropertyWithValue("status", 409)
          .hasFieldOrPropertyWithValue("problemCause", "collection_key");
      assertThatThrownBy(() -> session.putBatch(Map.of("/books/A", new byte[1])))
          .hasMessageContaining("key /books/A is a collection");
      session.delete("/lists/a/1");
      assertThat(session.get("/lists/a").getText()).isEqualTo("[]");
    }
  }

  private static void renderPortfolio(HttpExchange exchange) throws IOException {
    try (exchange;
        CandorClient client = cluster.buildClient().build()) {
      Snapshot snapshot =
          client
              .openSession(
                  VersionVector.parse(exchange.getRequestHeaders().getFirst("Candor-After")))
              .getSnapshot(List.of("/topics/portfolio"));
      byte[] body = snapshot.entries().getFirst().getText().getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Candor-Inputs", snapshot.inputs());
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    } catch (CandorException e) {
      throw new IOException(e);
    }
  }

  private static void awaitRefusal(String key, String reason) {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .untilAsserted(
            () -> {
              HttpResponse<String> response = cluster.readKey(key);
              assertThat(response.statusCode()).isEqualTo(503);
              assertThat(response.body()).contains("row_withheld", reason);
            });
  }

  private static String queryState() throws SQLException {
    return database.queryText(EXPECTED_QUERY);
  }

  private static String createRandomChange(SplittableRandom random) {
    int id = random.nextInt(400);
    return switch (random.nextInt(5)) {
      case 0 -> "DELETE FROM orders WHERE id %% 17 = %d".formatted(id % 17);
      case 1 ->
          "UPDATE orders SET account = '%d', symbol = 'B/C' WHERE id %% 40 = %d"
              .formatted(id % 3, id % 40);
      default ->
          """
          INSERT INTO orders SELECT id, id %% 3, (ARRAY['A', 'B/C', NULL])[1 + id %% 5 %% 3],
            (ARRAY['NaN', '-2.50', '9', '10', '10.0', NULL])[1 + (id * id + %1$d) %% 11 %% 6]::numeric,
            '2027-01-10Z'::timestamptz + id * 7 %% 13 * interval '0.25 s'
          FROM generate_series(%1$d, %1$d + 12) id ON CONFLICT (id) DO UPDATE SET price = excluded.price
          """
              .formatted(id);
    };
  }
}
