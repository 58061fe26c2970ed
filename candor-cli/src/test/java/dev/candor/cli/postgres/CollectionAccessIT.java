package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.SeparateEdge;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.Version;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * One rollout opens the routes of three collections and a table. It removes one collection, and
 * narrows another and the table, which the third lists. It also replaces a table and opens that.
 */
@Timeout(180)
class CollectionAccessIT {
  private static final String SETTINGS =
      """
        tables:
          - table: orders
            key: /accounts/{account}/orders/{id}
            collections: [{key: '/books/{symbol}', columns: [%1$s]}]
          - table: users
            key: /users/{team}/{id}
            columns: [%5$s]
            collections: [{key: '/teams/{team}'}]
          - {table: %6$s, key: '/people/{id}'}
      access: {jwt: {jwks_file: %2$s, issuer: login, audience: candor}}
      routes:
        - {path: '/carts/{user}', access: %3$s, collection: %4$s}
        - {path: '/carts/{user}/*', access: jwt}
        - {path: '/accounts/{id}/**', access: jwt}
        - {path: '/books/{symbol}', access: %3$s}
        - {path: '/users/{team}/*', access: %3$s}
        - {path: '/teams/{team}', access: %3$s}
        - {path: '/people/{id}', access: %3$s}
      """;

  @Test
  void openedRouteNeverServesTheFormerDefinition(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Path keyFile = writeKeyFile(directory);
    try (var server = new PostgresServer()) {
      TestDatabase database = server.createDatabase("access");
      database.execute(
          """
          CREATE TABLE orders (account text, id int, symbol text, price int, PRIMARY KEY (account, id));
          INSERT INTO orders VALUES ('secret', 1, 'A', 5);
          CREATE TABLE users (id int, team int, email text, PRIMARY KEY (team, id));
          INSERT INTO users VALUES (1, 1, 'secret');
          CREATE TABLE staff (id int PRIMARY KEY, name text);
          INSERT INTO staff VALUES (1, 'secret');
          CREATE TABLE authors (id int PRIMARY KEY, name text);
          INSERT INTO authors VALUES (1, 'known')
          """);
      List<TestDatabase> databases = List.of(database);
      String privateSettings =
          SETTINGS.formatted("account, price", keyFile, "jwt", true, "id, team, email", "staff");
      Path config = PostgresCluster.writeConfig(directory, databases, "postgres", privateSettings);
      try (var cluster = PostgresCluster.start(config, 1, 1);
          var edge =
              SeparateEdge.start(cluster.nodes(), "region: other\n" + Files.readString(config))) {
        LocalCluster nodes = cluster.nodes();
        assertThat(nodes.put("/carts/alice/1", "secret").statusCode()).isEqualTo(204);
        cluster.awaitAllTables();
        assertThat(edge.get("/books/A").statusCode()).isEqualTo(401);

        String publicSettings =
            SETTINGS.formatted("price", keyFile, "public", false, "id, team", "authors");
        PostgresCluster.writeConfig(directory, databases, "postgres", publicSettings);
        edge.writeSettings("region: other\n" + Files.readString(config));
        edge.sendSighup();
        await().until(() -> edge.readLog().contains("Reloaded 7 routes"));
        // The origin's routes hold at the edge until it has the new ones too.
        assertThat(List.of("/books/A", "/carts/alice", "/users/1/1", "/teams/1", "/people/1"))
            .map(key -> edge.get(key).statusCode())
            .containsOnly(401);

        // A reload replaces an origin's routes, but not its tables.
        ClusterManifest.Node origin = nodes.getOrigin(0);
        Candor.run(new ProcessBuilder("sh", "-c", "kill -HUP " + origin.pid()));
        await().until(() -> nodes.readLog(origin.name()).contains("Reloaded 7 routes"));
        await()
            .atMost(PostgresCluster.TIMEOUT)
            .failFast(() -> edge.get("/carts/alice").body().contains("secret"))
            .until(() -> edge.get("/carts/alice").statusCode() == 404);
        assertSoftly(
            softly -> {
              for (String key : List.of("/books/A", "/users/1/1", "/teams/1", "/people/1")) {
                softly.check(() -> assertRefusedOnEveryPath(edge, key));
              }
            });

        await()
            .atMost(PostgresCluster.TIMEOUT)
            .untilAsserted(
                () -> {
                  assertRefused(edge.get("/people/1"));
                  assertThat(nodes.getAdmin(origin, "/cluster").body())
                      .contains("reads refused in other", "row_withheld", "\"failing\"");
                });
        assertRefused(nodes.get(origin, "/books/A"));
        assertRefused(nodes.get(origin, "/users/1/1"));
        assertRefused(nodes.get(origin, "/people/1"));

        nodes.getControl().stopNode(origin.name());
        nodes.getControl().startNode(origin.name());
        HttpResponse<String> book = awaitServed(edge, "/books/A");
        assertThat(book.body()).isEqualTo("[{\"price\":5}]");
        assertThat(book.headers().firstValue("Content-Type"))
            .contains("application/json; candor=collection");
        assertThat(awaitServed(edge, "/people/1").body()).contains("known");
        assertThat(edge.get("/carts/alice").statusCode()).isEqualTo(404);
        assertThat(awaitServed(edge, "/users/1/1").body()).isEqualTo("{\"id\":1,\"team\":1}");
        assertThat(awaitServed(edge, "/teams/1").body()).isEqualTo("[{\"id\":1,\"team\":1}]");
      }
    }
  }

  /** One origin of three is no quorum, so only the edge's own settings withhold the collection. */
  @Test
  void openedRouteWithholdsTheCollectionThatItsOriginStillHas(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    String settings =
        """
        access: {jwt: {jwks_file: %s, issuer: login, audience: candor}}
        routes:
          - {path: '/carts/{user}', access: %s, collection: %s, placement: {hash: user}}
          - {path: '/carts/{user}/*', access: jwt, placement: {hash: user}}
        """;
    Path keyFile = writeKeyFile(directory);
    Path config =
        Files.writeString(
            directory.resolve("candor.yaml"), settings.formatted(keyFile, "jwt", true));
    try (var nodes =
            LocalCluster.start(
                directory.resolve("cluster"),
                "--config=" + config,
                "--shards=3",
                "--regions=1",
                "--edges-per-region=1");
        var edge = SeparateEdge.start(nodes, "region: other\n" + Files.readString(config))) {
      String version =
          nodes
              .put("/carts/alice/1", "secret")
              .headers()
              .firstValue("Candor-Version")
              .orElseThrow();
      ClusterManifest.Node missed = nodes.getOrigin(Version.parse(version).shard());

      Files.writeString(config, settings.formatted(keyFile, "public", false));
      edge.writeSettings("region: other\n" + Files.readString(config));
      edge.sendSighup();
      for (ClusterManifest.Node origin : nodes.getOrigins()) {
        if (!origin.equals(missed)) {
          Candor.run(new ProcessBuilder("sh", "-c", "kill -HUP " + origin.pid()));
        }
      }

      assertRefusedOnEveryPath(edge, "/carts/alice");
    }
  }

  private static Path writeKeyFile(Path directory) throws IOException, JOSEException {
    return Files.writeString(
        directory.resolve("jwks.json"),
        new JWKSet(new OctetSequenceKeyGenerator(256).generate()).toString(false));
  }

  private static HttpResponse<String> awaitServed(SeparateEdge edge, String key) {
    return await()
        .atMost(PostgresCluster.TIMEOUT)
        .until(() -> edge.get(key), response -> response.statusCode() != 503);
  }

  /** The first read is a miss, and the later ones find the value in the cache. */
  private static void assertRefusedOnEveryPath(SeparateEdge edge, String key)
      throws IOException, InterruptedException {
    await()
        .atMost(PostgresCluster.TIMEOUT)
        .until(() -> edge.get(key).body().matches("(?s).*(secret|this node's settings).*"));
    URI watchUrl =
        URI.create(
            "http://127.0.0.1:" + edge.getHttpPort() + "/_candor/watch?checks_age&key=" + key);
    try (HttpClient client = HttpClient.newHttpClient();
        Stream<String> lines =
            client
                .send(HttpRequest.newBuilder(watchUrl).build(), HttpResponse.BodyHandlers.ofLines())
                .body()) {
      assertThat(lines.filter(line -> line.startsWith("data:")).findFirst().orElseThrow())
          .contains("row_withheld");
    }
    assertRefused(edge.get(key));
    assertRefused(edge.get(key, "If-Match", "*"));
    assertRefused(edge.get("/_candor/snapshot?key=" + key));
  }

  private static void assertRefused(HttpResponse<String> response) {
    assertThat(response.body())
        .doesNotContain("secret")
        .contains("row_withheld", "this node's settings");
    assertThat(response.statusCode()).isEqualTo(503);
  }
}
