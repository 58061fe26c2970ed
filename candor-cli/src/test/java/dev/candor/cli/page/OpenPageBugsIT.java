package dev.candor.cli.page;

import static dev.candor.cli.page.PageCluster.getField;
import static dev.candor.cli.page.ScriptedApplication.send;
import static dev.candor.cli.page.WebApplicationIT.readHead;
import static dev.candor.cli.page.WebApplicationIT.writeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.SeparateEdge;
import dev.candor.server.admin.ResourceStack;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The known issues of one edge's pages. Each test has its own edge, whose heap allows 32 MiB of
 * unfinished bodies and 64 MiB of held ones. Pages under {@code /static} need no lease, so that a
 * busy machine cannot fail a set-up.
 */
@Timeout(120)
class OpenPageBugsIT {
  private static final String[] STORABLE = {"Cache-Control", "max-age=3600"};
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(30);

  @TempDir static Path directory;
  @AutoClose private static LocalCluster cluster;

  @AutoClose private final ResourceStack resources = new ResourceStack();
  private final ScriptedApplication application = resources.push(new ScriptedApplication());
  private SeparateEdge edge;

  OpenPageBugsIT() throws IOException {}

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.start(directory, "--regions=1", "--edges-per-region=1", "--shards=1");
  }

  @Test
  @ExpectedToFail(
      value = "A stored body counts twice against the budget of held bodies",
      withExceptions = AssertionError.class)
  void twoSlowDownloadsOfStoredFilesRefuseNoOtherRead() throws Exception {
    startEdge("");
    addStorablePath("/static/files", 16 << 20);
    addStorablePath("/static/home", 100_000);
    waitUntilHit("/static/files/0", "/static/files/1", "/static/home");
    startStalledDownload("/static/files/0");
    startStalledDownload("/static/files/1");

    assertThat(edge.get("/static/home").statusCode()).isEqualTo(200);
  }

  @Test
  @ExpectedToFail(
      value = "A streamed body keeps its reservation until its client has read it",
      withExceptions = AssertionError.class)
  void slowDownloadsOfUncachedFilesDoNotStopTheStorageOfPages() throws Exception {
    startEdge("");
    Semaphore receivedHeads = new Semaphore(0);
    application.addPath(
        "/static/files",
        (exchange, _) -> {
          startStorableResponse(exchange, 12 << 20);
          receivedHeads.acquire();
          exchange.getResponseBody().write(new byte[(12 << 20) - 1]);
        });
    AtomicInteger renderCount = addStorablePath("/static/home", 500_000);
    for (int index = 0; index < 3; index++) {
      long formerCount = countEndedRenders();
      startStalledDownload("/static/files/" + index);
      receivedHeads.release();
      await().atMost(SETUP_TIMEOUT).until(() -> countEndedRenders() > formerCount);
    }

    IntStream.range(0, 5).forEach(_ -> edge.get("/static/home"));

    assertThat(renderCount).hasValue(1);
  }

  @Test
  @ExpectedToFail(
      value = "The 206 is dropped before the whole body has a reservation",
      withExceptions = AssertionError.class)
  void concurrentRangeMissesGetTheirRanges() throws Exception {
    startEdge("");
    int fileBytes = 10 << 20;
    CountDownLatch firstAnswer = new CountDownLatch(1);
    CountDownLatch wholeRequests = new CountDownLatch(6);
    addFiles(
        fileBytes,
        (exchange, _) -> {
          wholeRequests.countDown();
          var _ = wholeRequests.await(4, TimeUnit.SECONDS);
          startStorableResponse(exchange, fileBytes);
          exchange.getResponseBody().write(new byte[fileBytes - 2]);
          // No body ends, and so frees its reservation, until one has exceeded the budget.
          var _ = firstAnswer.await(4, TimeUnit.SECONDS);
          exchange.getResponseBody().write(0);
        });

    List<Future<String>> heads = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 6; index++) {
        Socket client = sendRequest("/static/files/" + index, "Range: bytes=0-99\r\n");
        heads.add(
            executor.submit(
                () -> {
                  String head = readHead(client);
                  firstAnswer.countDown();
                  return head.lines().findFirst().orElseThrow();
                }));
      }
    }

    assertThat(heads.stream().map(Future::resultNow))
        .allMatch(line -> line.startsWith("HTTP/1.1 206"));
  }

  @Test
  @ExpectedToFail(
      value = "Each range miss fetches the whole body, whether or not the cache keeps it",
      withExceptions = AssertionError.class)
  void rangesOfFilesThatExceedTheCacheDoNotFetchThemRepeatedly() throws Exception {
    startEdge("pages: {cache_size: 8MiB}");
    AtomicInteger wholeCount = new AtomicInteger();
    addFiles(
        1_500_000,
        (exchange, _) -> {
          wholeCount.incrementAndGet();
          send(exchange, 200, "x".repeat(1_500_000), STORABLE);
        });

    for (int index = 0; index < 100; index++) {
      edge.get("/static/files/" + index % 10, "Range", "bytes=0-99");
    }

    assertThat(wholeCount).as("downloads of 10 files").hasValueLessThanOrEqualTo(20);
  }

  @Test
  @ExpectedToFail(
      value = "Only a response that comes from the application has a StreamGuard",
      withExceptions = AssertionError.class)
  void downloadOfAStoredFileEndsWhenAReloadForbidsIt() throws Exception {
    startEdge("");
    addStorablePath("/static/file", 16 << 20);
    waitUntilHit("/static/file");
    Socket client = startStalledDownload("/static/file");

    edge.writeSettings("routes: [{path: /prices/**, access: public}]");
    edge.sendSighup();
    await().atMost(SETUP_TIMEOUT).until(() -> edge.readLog().contains("Reloaded"));
    Thread.sleep(1_500);

    assertThat(client.getInputStream().readNBytes(16 << 20).length)
        .as("received bytes")
        .isLessThan(16 << 20);
  }

  @Test
  @ExpectedToFail(
      value = "Streaming needs a second read, which a write during the render supersedes",
      withExceptions = AssertionError.class)
  void pageIsStreamedAlthoughItsInputIsWrittenDuringTheRender() throws Exception {
    startEdge("");
    CountDownLatch receivedHead = new CountDownLatch(1);
    AtomicBoolean isBodyEnded = new AtomicBoolean();
    application.addPath(
        "/pages/portfolio",
        (exchange, _) -> {
          String inputs =
              getField(waitUntilServed("/_candor/snapshot?key=/prices/hot", ""), "Candor-Inputs");
          waitUntilServed("/prices/hot", writeValue("/prices/hot", "2"));
          exchange.getResponseHeaders().set("Candor-Inputs", inputs);
          startStorableResponse(exchange, 2);
          var _ = receivedHead.await(2, TimeUnit.SECONDS);
          isBodyEnded.set(true);
          exchange.getResponseBody().write(0);
        });
    waitUntilServed("/prices/hot", writeValue("/prices/hot", "1"));

    String head = readHead(sendRequest("/pages/portfolio", ""));
    boolean wasHeldBack = isBodyEnded.get();
    receivedHead.countDown();

    assertThat(head).startsWith("HTTP/1.1 200");
    assertThat(wasHeldBack).as("the head waited for the end of the body").isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "Each page counts the whole weight of its inputs",
      withExceptions = AssertionError.class)
  void smallPagesThatShareALargeInputStayCached() throws Exception {
    startEdge("pages: {cache_size: 2MiB}");
    String version = writeValue("/prices/all", "x".repeat(200_000));
    String inputs =
        getField(waitUntilServed("/_candor/snapshot?key=/prices/all", version), "Candor-Inputs");
    AtomicInteger renderCount = application.addCounter("/pages/products", "Candor-Inputs", inputs);

    readPages("/pages/products/", 30, 3);

    assertThat(renderCount).hasValue(30);
  }

  @Test
  @ExpectedToFail(
      value = "A purged page keeps its slot and its frequency in the cache",
      withExceptions = AssertionError.class)
  void purgedPagesDoNotKeepNewOnesOutOfTheCache() throws Exception {
    startEdge("pages: {cache_size: 2MiB}");
    String body = "x".repeat(50_000);
    application.addPath(
        "/pages/old", (exchange, _) -> send(exchange, 200, body, "Surrogate-Key", "old"));
    AtomicInteger renderCount = addStorablePath("/pages/new", body.length());
    readPages("/pages/old/", 45, 10);
    purgePages("", "Surrogate-Key", "old");

    readPages("/pages/new/", 20, 3);

    assertThat(renderCount).hasValue(20);
  }

  @Test
  @ExpectedToFail(
      value = "A purge of any prefix counts as a purge of each ttl page",
      withExceptions = AssertionError.class)
  void cutOffEdgeServesATtlPageAfterAPurgeOfAnotherPrefix() throws Exception {
    startEdge("");
    addStorablePath("/static/outage", 10);
    waitUntilHit("/static/outage");
    purgePages("?prefix=/pages/docs");
    Thread.sleep(1_000);

    application.close();
    String origin = cluster.getOrigin(0).name();
    cluster.getControl().pauseNode(origin);
    try {
      await().atMost(SETUP_TIMEOUT).until(() -> edge.get("/prices/any").statusCode() == 503);

      assertThat(edge.get("/static/outage").statusCode()).isEqualTo(200);
    } finally {
      cluster.getControl().resumeNode(origin);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Permits are shared by path, and not by client",
      withExceptions = AssertionError.class)
  void stalledPathsOfOneClientLeaveAPermitForAnother() throws Exception {
    startEdge("pages: {max_requests: 8}");
    CountDownLatch testEnd = new CountDownLatch(1);
    AutoCloseable _ = resources.push(testEnd::countDown);
    AtomicInteger stalledCount = application.addPath("/static/stalled", (_, _) -> testEnd.await());
    addStorablePath("/static/home", 10);
    for (int index = 0; index < 8; index++) {
      sendRequest("/static/stalled/" + index, "");
    }
    // A limit for each client would leave some of these requests waiting.
    long endNanos = System.nanoTime() + SETUP_TIMEOUT.toNanos();
    await().forever().until(() -> stalledCount.get() == 8 || System.nanoTime() > endNanos);

    assertThat(readAsOtherClient("/static/home")).startsWith("HTTP/1.1 200");
  }

  @Test
  void watchesOfOneClientLeaveAConnectionForAnother() throws Exception {
    edge = resources.push(SeparateEdge.start(cluster, "http: {max_connections: 16}"));
    for (int index = 0; index < 16; index++) {
      readHead(sendRequest("/_candor/watch?checks_age&key=/prices/any", ""));
    }

    assertThat(readAsOtherClient("/prices/any")).startsWith("HTTP/1.1 404");
  }

  private void startEdge(String settings) throws IOException {
    String routes =
        """
        routes:
          - {path: /static/**, access: public, upstream: '%1$s', consistency: ttl}
          - {path: /pages/**, access: public, upstream: '%1$s'}
          - {path: /prices/**, access: public}
        http: {client_timeout: 60s}
        """
            .formatted(application.getUrl());
    edge =
        resources.push(
            SeparateEdge.start(
                cluster, routes + settings, Map.of("CANDOR_JAVA_OPTS", "-Xms128m -Xmx512m")));
    waitUntilServed("/_candor/snapshot?key=/prices/any", "");
  }

  private AtomicInteger addStorablePath(String path, int bodyBytes) {
    return application.addPath(
        path, (exchange, _) -> send(exchange, 200, "x".repeat(bodyBytes), STORABLE));
  }

  /** Answers ranges with the first 100 bytes, and passes the other requests to {@code script}. */
  private void addFiles(int fileBytes, ScriptedApplication.Script script) {
    application.addPath(
        "/static/files",
        (exchange, number) -> {
          if (exchange.getRequestHeaders().containsKey("Range")) {
            exchange.getResponseHeaders().set("Content-Range", "bytes 0-99/" + fileBytes);
            send(exchange, 206, "x".repeat(100), STORABLE);
          } else {
            script.respond(exchange, number);
          }
        });
  }

  /** Sends the head and the first byte. */
  private static void startStorableResponse(HttpExchange exchange, int bodyBytes)
      throws IOException {
    exchange.getResponseHeaders().set(STORABLE[0], STORABLE[1]);
    exchange.sendResponseHeaders(200, bodyBytes);
    exchange.getResponseBody().write(0);
    exchange.getResponseBody().flush();
  }

  private void waitUntilHit(String... targets) {
    await()
        .atMost(SETUP_TIMEOUT)
        .until(
            () ->
                Stream.of(targets)
                    .allMatch(
                        target -> getField(edge.get(target), "Cache-Status").contains("hit")));
  }

  private HttpResponse<String> waitUntilServed(String target, String after) {
    return await()
        .atMost(SETUP_TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> after.isEmpty() ? edge.get(target) : edge.get(target, "Candor-After", after),
            response -> response.statusCode() == 200);
  }

  private static String writeValue(String key, String value) {
    return waitUntilWritten(() -> cluster.put(key, value));
  }

  /** Returns once the edge has applied the purge. */
  private void purgePages(String query, String... headers) {
    URI url = URI.create(cluster.getOrigin(0).url() + "/_candor/purge" + query);
    waitUntilServed(
        "/_candor/snapshot?key=/prices/any",
        waitUntilWritten(() -> cluster.send("POST", url, "", headers)));
  }

  private static String waitUntilWritten(Callable<HttpResponse<String>> write) {
    return getField(
        await()
            .atMost(SETUP_TIMEOUT)
            .pollDelay(Duration.ZERO)
            .until(write, response -> response.statusCode() == 204),
        "Candor-Version");
  }

  private void readPages(String prefix, int pageCount, int roundCount) {
    for (int index = 0; index < pageCount * roundCount; index++) {
      waitUntilServed(prefix + index % pageCount, "");
    }
  }

  private long countEndedRenders() {
    return edge.getAdmin("/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("candor_edge_upstream_requests_total"))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  /** Returns a client that has read only the head of a 200. */
  private Socket startStalledDownload(String target) throws IOException {
    Socket client = sendRequest(target, "");
    String head = readHead(client);
    if (!head.startsWith("HTTP/1.1 200")) {
      throw new IllegalStateException("the download of " + target + " did not start: " + head);
    }
    return client;
  }

  private String readAsOtherClient(String target) throws IOException {
    return readHead(sendRequest("127.0.0.2", target, ""));
  }

  private Socket sendRequest(String target, String fields) throws IOException {
    return sendRequest("127.0.0.1", target, fields);
  }

  private Socket sendRequest(String clientHost, String target, String fields) throws IOException {
    Socket client = resources.push(new Socket());
    client.setReceiveBufferSize(16 << 10);
    client.bind(new InetSocketAddress(InetAddress.ofLiteral(clientHost), 0));
    client.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), edge.getHttpPort()));
    // A page's key has the Host of SeparateEdge.get.
    writeText(
        client,
        "GET %s HTTP/1.1\r\nHost: 127.0.0.1:%d\r\n%s\r\n"
            .formatted(target, edge.getHttpPort(), fields));
    return client;
  }
}
