package dev.candor.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.candor.cli.Browser;
import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.cli.page.ScriptedApplication;
import dev.candor.client.TrustStores;
import dev.candor.server.admin.ResourceStack;
import dev.candor.server.transport.LinkRule;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the shipped HAProxy and nginx settings, with only their addresses and files replaced. */
class LoadBalancerIT {
  private static final Path SETTINGS = Path.of("../packaging/load-balancers");

  @TempDir Path directory;
  private final List<Process> balancers = new ArrayList<>();
  private final List<URI> urls = new ArrayList<>();
  @AutoClose private final ResourceStack resources = new ResourceStack();
  private LocalCluster cluster;

  @AfterEach
  void stopProcesses() {
    balancers.forEach(Process::destroy);
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void hideAFailedEdgeAndKeepUpstreamRoutesWithEveryShardDown() throws Exception {
    File haproxy = Browser.findProgram("haproxy");
    File nginx = Browser.findProgram("nginx");
    try (ScriptedApplication application = new ScriptedApplication();
        PortReservation ports = PortReservation.reserve(2)) {
      application.addCounter("/app/live", "Cache-Control", "no-store");
      startCluster(application.getUrl());
      startBalancer(haproxy.getPath(), "-f", writeSettings("haproxy.cfg", ports.getMeshPort(0)));
      startBalancer(nginx.getPath(), "-e", "stderr", "-c", writeNginxMain(ports.getMeshPort(1)));
      assertThat(
              Candor.run("put", "/keys/a", "1", "--data-dir", cluster.getDataDirectory())
                  .exitCode())
          .isZero();
      await()
          .atMost(Duration.ofSeconds(30))
          .ignoreException(UncheckedIOException.class)
          .untilAsserted(() -> assertStatus("/keys/a", 200));
      assertWatchIsNotBuffered();
      assertTruncationIsVisible(application);

      // The client's address selects one edge, so each of them has to fail.
      for (ClusterManifest.Node edge : cluster.getEdges()) {
        for (String sender :
            List.of("origin-0", edge.name().equals("edge-0-0") ? "edge-1-0" : "edge-0-0")) {
          cluster
              .getControl()
              .shapeLink(sender, edge.name(), new LinkRule(true, Duration.ZERO, 0, 0));
        }
        await().until(() -> cluster.getAdmin(edge, "/readyz").statusCode() == 503);
        assertStatus("/keys/a", 200);
        cluster.getControl().healLinks();
        waitUntilServed(edge);
        cluster.getControl().killNode(edge.name());
        assertStatus("/keys/a", 200);
        cluster.getControl().startNode(edge.name());
        waitUntilServed(edge);
      }

      cluster.getControl().killNode("origin-0");
      await()
          .atMost(Duration.ofSeconds(30))
          .until(
              () ->
                  Files.readString(directory.resolve("balancers.log"))
                      .contains("'ready_edges' has no server"));
      assertStatus("/keys/a", 503);
      assertStatus("/app/live", 200);
    }
  }

  @Test
  @ExpectedToFail(
      value = "nginx.conf leaves proxy_buffering on",
      withExceptions = AssertionError.class)
  void nginxPassesOnEachEventOfAnApplication() throws Exception {
    CountDownLatch testEnd = new CountDownLatch(1);
    try (ScriptedApplication application = new ScriptedApplication()) {
      application.addPath(
          "/app/events",
          (exchange, _) -> {
            exchange.getResponseHeaders().add("Content-Type", "text/event-stream");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("data: first\n\n".getBytes(StandardCharsets.UTF_8));
            exchange.getResponseBody().flush();
            testEnd.await();
          });

      assertFirstLineThroughNginx(application.getUrl(), "/app/events", "data: first");
    } finally {
      testEnd.countDown();
    }
  }

  @Test
  @ExpectedToFail(
      value = "An edge forwards a 103 over HTTP/1.1, which nginx takes for the final response",
      withExceptions = AssertionError.class)
  void nginxPassesOnAPageWithEarlyHints() throws Exception {
    String version =
        Candor.run(new ProcessBuilder(Browser.findProgram("nginx").getPath(), "-v")).stderr();
    assumeTrue(version.contains("nginx/1.22."), "later versions may know interim responses");
    try (var application = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                try (Socket edge = application.accept()) {
                  var _ = edge.getInputStream().read();
                  edge.getOutputStream()
                      .write(
                          "HTTP/1.1 103 Early Hints\r\nLink: </a.css>; rel=preload\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\npage\n"
                              .getBytes(StandardCharsets.UTF_8));
                  return edge.getInputStream().readAllBytes();
                }
              }));

      assertFirstLineThroughNginx(
          "http://127.0.0.1:" + application.getLocalPort(), "/app/page", "page");
    }
  }

  @Test
  @ExpectedToFail(
      value = "nginx.conf has no HTTP/2, and a browser opens six HTTP/1.1 connections to a host",
      withExceptions = AssertionError.class)
  void browserReadsThroughNginxBesideSixWatches() throws Exception {
    try (ScriptedApplication application = new ScriptedApplication();
        Browser browser = new Browser(startNginx(application.getUrl()).resolve("/keys/a"))) {
      browser.evaluateExpression(
          """
          Promise.all(["a", "b", "c", "d", "e", "f"].map((name) => fetch(`/_candor/watch?checks_age&key=/keys/${name}`)))
            .then((responses) => void (window.watches = responses))
          """);

      assertThat(
              browser.evaluateExpression(
                  "fetch('/keys/b', {signal: AbortSignal.timeout(3000)}).then(({status}) => status, String)"))
          .isEqualTo(404L);
    }
  }

  private void assertFirstLineThroughNginx(String upstream, String path, String expected)
      throws Exception {
    HttpRequest request = HttpRequest.newBuilder(startNginx(upstream).resolve(path)).build();
    HttpClient client = createClient();
    try {
      assertThat(
              client
                  .sendAsync(request, HttpResponse.BodyHandlers.ofLines())
                  .thenApplyAsync(response -> response.body().findFirst().orElse("")))
          .succeedsWithin(Duration.ofSeconds(3))
          .isEqualTo(expected);
    } finally {
      client.shutdownNow();
    }
  }

  /** Starts a cluster behind nginx, and returns its URL once it serves. */
  private URI startNginx(String upstream) throws IOException {
    File nginx = Browser.findProgram("nginx");
    startCluster(upstream);
    startBalancer(
        nginx.getPath(),
        "-e",
        "stderr",
        "-c",
        writeNginxMain(resources.push(PortReservation.reserve(1)).getMeshPort(0)));
    URI url = urls.getFirst();
    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreException(UncheckedIOException.class)
        .until(() -> cluster.send("GET", url.resolve("/keys/a"), "").statusCode() == 404);
    return url;
  }

  private void startCluster(String upstream) throws IOException {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            "--secure",
            "--regions=2",
            "--edges-per-region=1",
            "--shards=1",
            "--set=admin.warm_up=0s",
            "--set=routes=[{path: /keys/**, access: public}, {path: /app/**, access: public, upstream: '%s'}]"
                .formatted(upstream));
    Path credentials = cluster.getDataDirectory().resolve("credentials");
    Files.writeString(
        directory.resolve("site.pem"),
        Files.readString(credentials.resolve("edge.crt"))
            + Files.readString(credentials.resolve("edge.key")));
    Files.copy(credentials.resolve("ca.crt"), directory.resolve("ca.crt"));
  }

  /** Also waits until HAProxy's last word on the edge is that it is ready. */
  private void waitUntilServed(ClusterManifest.Node edge) {
    String server = "ready_edges/edge-" + (edge.name().equals("edge-0-0") ? 1 : 2) + " is ";
    await()
        .atMost(Duration.ofSeconds(30))
        .during(Duration.ofSeconds(1))
        .until(
            () -> {
              String log = Files.readString(directory.resolve("balancers.log"));
              return cluster.get(edge, "/keys/a").statusCode() == 200
                  && log.lastIndexOf(server + "UP") >= log.lastIndexOf(server + "DOWN");
            });
  }

  private void assertStatus(String path, int expected) {
    for (URI url : urls) {
      for (int attempt = 0; attempt < 3; attempt++) {
        HttpResponse<String> response = cluster.send("GET", url.resolve(path), "");
        assertThat(response.statusCode())
            .as("%s%s: %s", url, path, response.body())
            .isEqualTo(expected);
      }
    }
  }

  /** The client offers HTTP/2, as a browser does. The body fails once the client has its head. */
  private void assertTruncationIsVisible(ScriptedApplication application) throws Exception {
    Semaphore receivedHeads = new Semaphore(0);
    application.addPath(
        "/app/truncated",
        (exchange, _) -> {
          exchange.getResponseHeaders().add("X-Accel-Buffering", "no");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write('a');
          exchange.getResponseBody().flush();
          receivedHeads.acquire();
          throw new IOException("the application crashes within its body");
        });
    try (HttpClient client = createClient()) {
      for (URI url : urls) {
        var request =
            HttpRequest.newBuilder(url.resolve("/app/truncated"))
                .timeout(Duration.ofSeconds(20))
                .build();
        InputStream body = client.send(request, HttpResponse.BodyHandlers.ofInputStream()).body();
        assertThat(body.read()).isEqualTo('a');
        receivedHeads.release();
        assertThatIOException().as("%s", url).isThrownBy(body::readAllBytes);
      }
    }
  }

  private HttpClient createClient() throws Exception {
    return HttpClient.newBuilder()
        .sslContext(TrustStores.createContext(directory.resolve("ca.crt")))
        .build();
  }

  private void assertWatchIsNotBuffered() throws Exception {
    HttpClient client = createClient();
    try {
      for (URI url : urls) {
        var request =
            HttpRequest.newBuilder(url.resolve("/_candor/watch?checks_age&key=/keys/a")).build();
        var event =
            client
                .sendAsync(request, HttpResponse.BodyHandlers.ofLines())
                .thenApplyAsync(response -> response.body().anyMatch("event: snapshot"::equals));
        assertThat(event.get(10, TimeUnit.SECONDS)).isTrue();
      }
    } finally {
      client.shutdownNow();
    }
  }

  private String writeSettings(String name, int port) throws IOException {
    String text =
        Files.readString(SETTINGS.resolve(name))
            .replaceAll(":?443 ssl", "127.0.0.1:" + port + " ssl")
            .replace("/etc/candor", directory.toString())
            .replace("edges.example.com", "localhost");
    for (int index = 0; index < 2; index++) {
      ClusterManifest.Node edge = cluster.getEdges().get(index);
      String server = "edge-us-" + (index + 1) + ".example.com:7501";
      text =
          text.replace(server + " port 7502", server + " port " + edge.adminUrl().getPort())
              .replace(server, edge.url().getAuthority());
    }
    urls.add(URI.create("https://127.0.0.1:" + port));
    return Files.writeString(directory.resolve(name), text).toString();
  }

  private String writeNginxMain(int port) throws IOException {
    String temporaryPaths =
        Stream.of("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
            .map(kind -> kind + "_temp_path " + directory.resolve(kind) + ";")
            .collect(Collectors.joining());
    String text =
        "daemon off; master_process off; pid %s/nginx.pid; events {} http { access_log off; %s include %s; }"
            .formatted(directory, temporaryPaths, writeSettings("nginx.conf", port));
    return Files.writeString(directory.resolve("main.conf"), text).toString();
  }

  private void startBalancer(String... command) throws IOException {
    balancers.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("balancers.log").toFile()))
            .start());
  }
}
