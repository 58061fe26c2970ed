package dev.candor.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.SeparateEdge;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A reload that an edge cannot apply restricts it meanwhile, and shows in its status. */
@Timeout(120)
class PendingReloadIT {
  private static final String KEY = "/orders/alice/1";
  private static final String PUBLIC_ROUTES = "routes: [{path: /**, access: public}]\n";
  private static final String PRIVATE_ROUTES =
      "routes: [{path: '/orders/{id}/**', access: jwt}, {path: /**, access: public}]\n";
  private static final String TABLES =
      """
      postgres:
        shards: ['jdbc:postgresql://127.0.0.1:1/unused']
        tables: [{table: orders, key: '/orders/{account}/{id}', collections: [{key: /book, COLUMNS}]}]
      """;

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static String jwtSettings;

  @BeforeAll
  static void startCluster() throws Exception {
    Path keysFile = Files.writeString(directory.resolve("jwks.json"), "{\"keys\": []}");
    jwtSettings =
        "access: {jwt: {jwks_file: %s, issuer: login, audience: candor}}\n".formatted(keysFile);
    cluster = LocalCluster.start(directory, "--regions=1", "--edges-per-region=1", "--shards=1");
    cluster.put(KEY, "private");
    cluster.put("/news", "public");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void routeClosesAlthoughTheReloadFails() throws Exception {
    try (SeparateEdge edge = startEdge("region: failing\n" + PUBLIC_ROUTES)) {
      reloadSettings(edge, jwtSettings + PRIVATE_ROUTES);
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> edge.get(KEY).body().contains("reload_pending"));
      assertThat(edge.get("/news").body()).isEqualTo("public");
      assertThat(edge.getAdmin("/status").body()).contains("access.jwt");
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> edge.getAdmin("/cluster").body().contains("are not applied at 1 edge"));

      reloadSettings(edge, PUBLIC_ROUTES);
      await().atMost(Duration.ofSeconds(60)).until(() -> edge.get(KEY).statusCode() == 200);
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> !edge.getAdmin("/cluster").body().contains("are not applied at 1 edge"));
    }
  }

  @Test
  void invalidFileRestrictsTheEdgeAndIsReadAgain() throws Exception {
    try (SeparateEdge edge = startEdge("region: invalid\n" + jwtSettings + PUBLIC_ROUTES)) {
      reloadSettings(edge, "regoin: invalid\n" + jwtSettings + PRIVATE_ROUTES);
      await().atMost(Duration.ofSeconds(60)).until(() -> edge.get(KEY).statusCode() == 401);
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> edge.getAdmin("/metrics").body().contains("candor_reload_failed 1"));

      edge.writeSettings(jwtSettings + PRIVATE_ROUTES);
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> edge.getAdmin("/metrics").body().contains("candor_reload_failed 0"));
      assertThat(edge.get(KEY).statusCode()).isEqualTo(401);
    }
  }

  @Test
  void pendingRouteEndsADownload() throws Exception {
    CompletableFuture<Void> testEnd = new CompletableFuture<>();
    HttpServer application =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    application.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().set("Cache-Control", "no-store");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write('x');
          exchange.getResponseBody().flush();
          testEnd.join();
        });
    application.start();
    String settings =
        jwtSettings
            + "routes: [{path: /export, access: ACCESS, upstream: 'http://127.0.0.1:%d', response_timeout: 100s}, {path: /**, access: public}]\n"
                .formatted(application.getAddress().getPort());
    try (SeparateEdge edge =
            startEdge("region: download\n" + settings.replace("ACCESS", "public"));
        Socket client = new Socket(InetAddress.getLoopbackAddress(), edge.getHttpPort())) {
      client.setSoTimeout(30_000);
      client.getOutputStream().write("GET /export HTTP/1.1\r\nHost: site\r\n\r\n".getBytes(UTF_8));
      assertThat(new String(client.getInputStream().readNBytes(12), UTF_8)).endsWith("200");

      reloadSettings(edge, "regoin: download\n" + settings.replace("ACCESS", "jwt"));

      Throwable error = catchThrowable(() -> client.getInputStream().readAllBytes());
      assertThat(error instanceof SocketTimeoutException).as("the connection is open").isFalse();
    } finally {
      testEnd.complete(null);
      application.stop(0);
    }
  }

  @Test
  void edgeChecksNewRoutesAgainstTheNewTables() throws Exception {
    String prefix = "region: tables\n" + jwtSettings;
    try (SeparateEdge edge =
        startEdge(prefix + PUBLIC_ROUTES + TABLES.replace("COLUMNS", "limit: 9"))) {
      reloadSettings(edge, prefix + PRIVATE_ROUTES + TABLES.replace("COLUMNS", "columns: [price]"));
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(() -> assertThat(edge.readLog()).contains("Reloaded 2 routes"));
      assertThat(edge.get(KEY).statusCode()).isEqualTo(401);
    }
  }

  @Test
  void sighupDuringTheStartDoesNotEndTheEdge() throws Exception {
    try (SeparateEdge edge =
        SeparateEdge.launch(cluster, "region: early\n" + jwtSettings + PUBLIC_ROUTES)) {
      await().pollInterval(Duration.ofMillis(1)).until(edge::isJvmStarted);
      reloadSettings(edge, jwtSettings + PRIVATE_ROUTES + "region: early\n");
      edge.awaitReadiness();
      await().atMost(Duration.ofSeconds(60)).until(() -> edge.get(KEY).statusCode() == 401);
    }
  }

  @Test
  void edgeWithoutASignalRefusesWhatItsNeighborHasClosed() throws Exception {
    String prefix = "region: missed\n" + jwtSettings;
    try (SeparateEdge missed = startEdge(prefix + PUBLIC_ROUTES);
        SeparateEdge neighbor =
            startEdge(
                prefix
                    + PRIVATE_ROUTES.replace("/orders/", "/other/")
                    + "seeds: ['127.0.0.1:"
                    + (missed.getHttpPort() - Ports.HTTP_OFFSET)
                    + "']")) {
      reloadSettings(neighbor, prefix + PRIVATE_ROUTES);
      await().until(() -> neighbor.get(KEY).statusCode() == 401);
      await()
          .atMost(Duration.ofSeconds(60))
          .until(() -> missed.getAdmin("/cluster").body().contains("The routes differ"));
      await().atMost(Duration.ofSeconds(60)).until(() -> missed.get(KEY).statusCode() == 401);
      assertThat(missed.get("/news").body()).isEqualTo("public");
    }
  }

  private static SeparateEdge startEdge(String settings) throws IOException {
    SeparateEdge edge = SeparateEdge.start(cluster, settings);
    await().atMost(Duration.ofSeconds(60)).until(() -> edge.get(KEY).statusCode() == 200);
    return edge;
  }

  private static void reloadSettings(SeparateEdge edge, String settings) throws IOException {
    edge.writeSettings(settings);
    edge.sendSighup();
  }
}
