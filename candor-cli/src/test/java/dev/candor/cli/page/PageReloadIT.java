package dev.candor.cli.page;

import static dev.candor.cli.page.PageCluster.getField;
import static dev.candor.cli.page.ScriptedApplication.send;
import static dev.candor.cli.page.WebApplicationIT.readHead;
import static dev.candor.cli.page.WebApplicationIT.writeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.SeparateEdge;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What SIGHUP does to the requests that an edge process is proxying. */
@Timeout(60)
class PageReloadIT {
  private static final String UPGRADE = "Connection: Upgrade\r\nUpgrade: websocket\r\n";

  @TempDir static Path directory;
  @AutoClose private static LocalCluster cluster;
  @AutoClose private static SeparateEdge edge;
  private static ECKey signingKey;

  @BeforeAll
  static void startNodes() throws Exception {
    signingKey = new ECKeyGenerator(Curve.P_256).generate();
    Files.writeString(directory.resolve("jwks.json"), new JWKSet(signingKey).toString());
    cluster = LocalCluster.start(directory, "--regions=1", "--edges-per-region=1", "--shards=1");
    edge = SeparateEdge.start(cluster, createSettings(""));
  }

  static List<Arguments> listStreams() {
    return List.of(
        Arguments.of(UPGRADE, "101 Switching Protocols\r\nSec-WebSocket-Accept: key\r\n" + UPGRADE),
        Arguments.of("", "200 OK\r\nContent-Type: text/event-stream\r\n"),
        Arguments.of("", "200 OK\r\nContent-Type: application/jsonl\r\n"));
  }

  @ParameterizedTest
  @MethodSource("listStreams")
  void streamEndsOnlyIfTheNewRoutesForbidIt(String requestFields, String responseHead)
      throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var client = new Socket(InetAddress.getLoopbackAddress(), edge.getHttpPort())) {
      String upstream = "http://127.0.0.1:" + listener.getLocalPort();
      reloadRoute("public", upstream);
      writeText(client, "GET /app/stream HTTP/1.1\r\nHost: test\r\n" + requestFields + "\r\n");
      try (Socket server = listener.accept()) {
        readHead(server);
        writeText(server, "HTTP/1.1 " + responseHead + "\r\n");
        readHead(client);

        reloadRoute("public", upstream);
        Thread.sleep(600);
        writeText(server, "allowed\r\n\r\n");
        assertThat(readHead(client)).contains("allowed");

        reloadRoute("jwt", upstream);
        assertThatCode(client.getInputStream()::readAllBytes).doesNotThrowAnyException();
      }
    }
  }

  @Test
  void readThatWaitedDuringAReloadRendersAtTheNewUpstream() throws Exception {
    try (var former = new ScriptedApplication();
        var current = new ScriptedApplication()) {
      String outdatedInputs = getField(edge.get("/_candor/snapshot?key=/price"), "Candor-Inputs");
      String version = getField(cluster.put("/price", "1"), "Candor-Version");
      // The outdated inputs make the edge repeat the render after the reload.
      former.addPath(
          "/app/page",
          (exchange, number) -> {
            if (number == 1) {
              reloadRoute("public", current.getUrl());
              exchange.getResponseHeaders().set("Candor-Inputs", outdatedInputs);
            }
            send(exchange, 200, "former", "Surrogate-Key", "page");
          });
      current.addCounter("/app/page", "Surrogate-Key", "page");
      reloadRoute("public", former.getUrl());

      assertThat(edge.get("/app/page", "Candor-After", version).body()).isEqualTo("1");
      // That read had the former upstream's cache key, so its page was not stored.
      assertThat(edge.get("/app/page").body()).isEqualTo("2");
      assertThat(edge.get("/app/page").body()).isEqualTo("2");
    }
  }

  @Test
  void storedPageOfTheFormerUpstreamIsNotServedAfterAReload() throws Exception {
    try (var former = new ScriptedApplication();
        var current = new ScriptedApplication()) {
      former.addCounter("/app/stored", "Cache-Control", "max-age=600");
      current.addPath("/app/stored", (exchange, _) -> send(exchange, 200, "current"));
      reloadRoute("public", former.getUrl());
      assertThat(edge.get("/app/stored").body()).isEqualTo("1");
      reloadRoute("public", former.getUrl());
      assertThat(edge.get("/app/stored").body()).isEqualTo("1");

      reloadRoute("public", current.getUrl());
      assertThat(edge.get("/app/stored").body()).isEqualTo("current");
    }
  }

  /** A blue-green deployment starts each second release at the same URL. */
  @Test
  void storedPageIsNotServedAfterItsUpstreamHasLeftAndReturned() throws Exception {
    try (var blue = new ScriptedApplication();
        var green = new ScriptedApplication()) {
      blue.addCounter("/app/release", "Cache-Control", "max-age=600");
      reloadRoute("public", blue.getUrl());
      assertThat(edge.get("/app/release").body()).isEqualTo("1");

      reloadRoute("public", green.getUrl());
      reloadRoute("public", blue.getUrl());
      assertThat(edge.get("/app/release").body()).isEqualTo("2");
    }
  }

  @Test
  void storedPageDoesNotReturnWithAnUpstreamThatAnotherRouteHasKept() throws Exception {
    try (var blue = new ScriptedApplication();
        var green = new ScriptedApplication()) {
      blue.addCounter("/app/returning", "Cache-Control", "max-age=600");
      blue.addCounter("/reports/kept", "Cache-Control", "max-age=600");
      String routes =
          "{path: /app/**, access: public, upstream: '%s'}, {path: /reports/**, access: public, upstream: '"
              + blue.getUrl()
              + "'}";
      reloadRoutes(routes.formatted(blue.getUrl()));
      assertThat(edge.get("/app/returning").body()).isEqualTo("1");
      assertThat(edge.get("/reports/kept").body()).isEqualTo("1");

      reloadRoutes(routes.formatted(green.getUrl()));
      reloadRoutes(routes.formatted(blue.getUrl()));

      assertThat(edge.get("/app/returning").body()).isEqualTo("2");
      assertThat(edge.get("/reports/kept").body()).isEqualTo("1");
    }
  }

  @Test
  void pageThatIsPurgedWhileLookupsFailIsNotServedAfterTheNameHasMoved() throws Exception {
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost app.test\n");
    try (var former = new ScriptedApplication();
        var resolving =
            SeparateEdge.start(
                cluster,
                "region: dns\nroutes: [{path: /app/**, access: public, upstream: '%s'}]"
                    .formatted(former.getUrl().replace("127.0.0.1", "app.test")),
                Map.of("CANDOR_JAVA_OPTS", "-Djdk.net.hosts.file=" + hosts))) {
      former.addPath(
          "/app/fees", (exchange, _) -> send(exchange, 200, "former", "Surrogate-Key", "fees"));
      former.addCounter("/app/uncached");
      await().until(() -> resolving.get("/app/fees").body().equals("former"));

      Files.writeString(hosts, "127.0.0.1 localhost\n");
      String version =
          getField(
              cluster.send("PURGE", URI.create(cluster.getOrigin(0).url() + "/app/fees"), ""),
              "Candor-Version");
      resolving.get("/app/fees", "Candor-After", version);
      Files.writeString(hosts, "127.0.0.1 localhost\n127.0.0.2 app.test\n");
      await().until(() -> resolving.get("/app/uncached").statusCode() == 502);
      // The lifetime of a page whose lookup has failed.
      Thread.sleep(1_000);

      assertThat(resolving.get("/app/fees").body()).isNotEqualTo("former");
    }
  }

  @Test
  void downloadOutlastsAReloadAfterItsJwtHasExpired() throws Exception {
    try (var application = new ScriptedApplication()) {
      application.addCounter("/app/other");
      application.addPath(
          "/app/download",
          (exchange, _) -> {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write('a');
            exchange.getResponseBody().flush();
            String authorization = exchange.getRequestHeaders().getFirst("Authorization");
            await()
                .until(
                    () ->
                        edge.get("/app/other", "Authorization", authorization).statusCode() == 401);
            reloadRoute("jwt", application.getUrl());
            Thread.sleep(700);
            exchange.getResponseBody().write('b');
          });
      reloadRoute("jwt", application.getUrl());

      assertThat(
              edge.get(
                      "/app/download",
                      "Authorization",
                      PageCluster.createAuthorization(signingKey, "alice", 4))
                  .body())
          .isEqualTo("ab");
    }
  }

  private static void reloadRoute(String access, String upstream) throws IOException {
    reloadRoutes("{path: /app/**, access: %s, upstream: '%s'}".formatted(access, upstream));
  }

  private static void reloadRoutes(String routes) throws IOException {
    int logLength = edge.readLog().length();
    edge.writeSettings(createSettings(routes));
    edge.sendSighup();
    await().until(() -> edge.readLog().substring(logLength).contains("Reloaded "));
  }

  private static String createSettings(String routes) {
    return """
        region: reload
        access: {jwt: {jwks_file: %s, issuer: test, audience: candor}}
        routes: [%s]
        """
        .formatted(directory.resolve("jwks.json"), routes);
  }
}
