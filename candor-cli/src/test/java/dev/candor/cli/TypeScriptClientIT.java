package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.cli.page.ScriptedApplication;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs clients/typescript/test/cluster-scenario.ts against real nodes, with the client installed
 * from the archive of {@code make typescript-client}.
 */
@Timeout(150)
class TypeScriptClientIT {
  private static final Path BUILD_DIRECTORY = Path.of("../clients/typescript/target");
  private static final Set<String> HOP_FIELDS = Set.of("connection", "content-length", "host");
  private static final String PAGE =
      """
      <!doctype html>
      <script type="importmap">
      {"imports": {"candor-client": "/node_modules/candor-client/dist/index.js"}}
      </script>
      """;

  private static final String WATCH_EVENTS =
      """
      event: snapshot
      data: {"entries":[{"key":"/a","version":"0:1:0","value":"1"}]}

      event: heartbeat
      data: {"current_at_ms":0,"sent_at_ms":0}

      """;

  @TempDir private static Path directory;
  @AutoClose private static LocalCluster cluster;

  @AutoClose
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Serves the page and its modules, and proxies the origins, which allow no other site. */
  private static HttpServer site;

  @BeforeAll
  static void installClientAndStartCluster() throws Exception {
    assumeTrue(Files.exists(BUILD_DIRECTORY), "make typescript-client has not run");
    Files.writeString(directory.resolve("package.json"), "{\"type\": \"module\"}");
    Files.copy(
        BUILD_DIRECTORY.resolve("compiled/test/cluster-scenario.js"),
        directory.resolve("scenario.js"));
    try (Stream<Path> files = Files.list(BUILD_DIRECTORY.toAbsolutePath())) {
      Path archive = files.filter(file -> file.toString().endsWith(".tgz")).findAny().orElseThrow();
      Process npm = startProgram("npm", "install", "--offline", "--no-audit", archive.toString());
      assertThat(npm.waitFor()).as("the exit code of npm install").isZero();
    }

    site = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    site.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    site.createContext("/", SimpleFileServer.createFileHandler(directory));
    site.createContext(
        "/page", HttpHandlers.of(200, Headers.of("Content-Type", "text/html"), PAGE));
    site.start();
    Path config =
        Files.writeString(
            directory.resolve("routes.yaml"),
            "routes: [{path: '/**', access: public, cors_origins: ['%s']}]"
                .formatted(getSiteUrl()));
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            "--regions=1",
            "--edges-per-region=2",
            "--shards=2",
            "--config=" + config);
    for (Node origin : cluster.getOrigins()) {
      site.createContext("/" + origin.name(), exchange -> forwardRequest(exchange, origin.url()));
    }
  }

  @AfterAll
  static void stopSite() {
    if (site != null) {
      site.stop(0);
    }
  }

  @Test
  void clientWorksInNode() throws Exception {
    String script =
        "import {runScenario} from './scenario.js'; await runScenario(%s, '/node', console.log);"
            .formatted(formatOptions(List.of(cluster.getOrigin(0).url().toString())));
    Process node = startProgram("node", "--input-type=module", "--eval", script);
    try {
      superviseScenario(() -> Files.readAllLines(directory.resolve("node.log")));
      assertThat(node.waitFor()).as("the exit code once the client is closed").isZero();
    } finally {
      node.destroyForcibly();
    }
  }

  @Test
  void clientWorksInChromium() throws Exception {
    List<String> origins =
        cluster.getOrigins().stream().map(origin -> getSiteUrl() + "/" + origin.name()).toList();
    try (Browser browser = new Browser(URI.create(getSiteUrl() + "/page"))) {
      browser.evaluateExpression(
          """
          import("/scenario.js").then(({runScenario}) => {
            window.lines = [];
            runScenario(%s, "/browser", (line) => lines.push(line));
          })
          """
              .formatted(formatOptions(origins)));
      superviseScenario(() -> (List<?>) browser.evaluateExpression("lines"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "Candor-Inputs exceeds the 16 KiB that Node.js accepts in a response head",
      withExceptions = AssertionError.class)
  void snapshotOf256KeysWorksInNode() throws Exception {
    String script =
        """
        import {CandorClient} from "candor-client";
        const session = new CandorClient({...%s, timeoutMs: 2000}).openSession();
        const keys = Array.from({length: 256}, () => `/orders/${crypto.randomUUID()}`);
        const readKeys = () => session.getSnapshot(keys).then(({entries}) => entries.length);
        console.log(await readKeys().catch((error) => String(error).slice(-100)));
        """
            .formatted(formatOptions(List.of(getSiteUrl())));
    if (startProgram("node", "--input-type=module", "--eval", script).waitFor() != 0) {
      throw new IllegalStateException(Files.readString(directory.resolve("node.log")));
    }

    assertThat(Files.readAllLines(directory.resolve("node.log"))).containsExactly("256");
  }

  /** The scripted edge answers only its preflights late, and allows the browser to keep them. */
  @Test
  @ExpectedToFail(
      value = "The watch's own preflight counts as age",
      withExceptions = AssertionError.class)
  void preflightDoesNotCountAsAgeInChromium() throws Exception {
    AtomicInteger streamCount = new AtomicInteger();
    try (var edge = new ScriptedApplication();
        Browser browser = new Browser(URI.create(getSiteUrl() + "/page"))) {
      edge.addPath(
          "/",
          (exchange, _) -> {
            Headers fields = exchange.getResponseHeaders();
            fields.set("Access-Control-Allow-Origin", "*");
            fields.set("Access-Control-Allow-Headers", "authorization, candor-after");
            fields.set("Access-Control-Max-Age", "600");
            if (exchange.getRequestMethod().equals("OPTIONS")) {
              Thread.sleep(1_050);
            }
            boolean isStream = exchange.getRequestMethod().equals("GET");
            exchange.sendResponseHeaders(200, isStream ? 0 : -1);
            if (isStream) {
              exchange.getResponseBody().write(WATCH_EVENTS.getBytes(StandardCharsets.UTF_8));
              exchange.getResponseBody().flush();
              Thread.sleep(500);
              streamCount.incrementAndGet();
            }
          });
      browser.evaluateExpression(
          """
          import("candor-client").then(({CandorClient}) => {
            window.snapshotCount = 0;
            new CandorClient({edges: ["%s"], token: "secret", attemptTimeoutMs: 10000})
              .openSession()
              .watchKeys(["/a"], {onSnapshot: () => snapshotCount++, onStale: () => {}});
          })
          """
              .formatted(edge.getUrl()));
      await().atMost(Duration.ofSeconds(60)).until(() -> streamCount.get() >= 2);

      assertThat(browser.evaluateExpression("snapshotCount")).isNotEqualTo(0L);
    }
  }

  private static void superviseScenario(Callable<List<?>> log) throws Exception {
    await().atMost(Duration.ofSeconds(60)).until(() -> !log.call().isEmpty());
    assertThat(log.call().getFirst()).isEqualTo("watching");
    // The watch may have moved, so each edge is paused in turn until it notices.
    for (int index = 0; log.call().size() == 1; index++) {
      String edge = cluster.getEdges().get(index % 2).name();
      cluster.getControl().pauseNode(edge);
      try {
        long endNanos = System.nanoTime() + Duration.ofSeconds(20).toNanos();
        await()
            .atMost(Duration.ofSeconds(60))
            .until(() -> log.call().size() > 1 || System.nanoTime() > endNanos);
      } finally {
        cluster.getControl().resumeNode(edge);
      }
    }
    assertThat(log.call()).isEqualTo(List.of("watching", "passed"));
  }

  private static String formatOptions(List<String> origins) {
    List<String> edges = cluster.getEdges().stream().map(edge -> edge.url().toString()).toList();
    return "{edges: %s, origins: %s}".formatted(formatArray(edges), formatArray(origins));
  }

  private static String formatArray(List<String> urls) {
    return urls.stream().collect(Collectors.joining("', '", "['", "']"));
  }

  private static String getSiteUrl() {
    return "http://127.0.0.1:" + site.getAddress().getPort();
  }

  private static Process startProgram(String... command) throws IOException {
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve(command[0] + ".log").toFile())
        .start();
  }

  private static void forwardRequest(HttpExchange exchange, URI origin) throws IOException {
    try (exchange) {
      String target =
          exchange
              .getRequestURI()
              .toString()
              .substring(exchange.getHttpContext().getPath().length());
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(origin + target))
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      exchange
          .getRequestHeaders()
          .forEach(
              (name, values) -> {
                if (!HOP_FIELDS.contains(name.toLowerCase(Locale.ROOT))) {
                  request.header(name, values.getFirst());
                }
              });
      var response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      exchange.getResponseHeaders().putAll(response.headers().map());
      byte[] body = response.body();
      exchange.sendResponseHeaders(response.statusCode(), body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    } catch (InterruptedException _) {
      throw new InterruptedIOException();
    }
  }
}
