package dev.candor.cli.page;

import static dev.candor.cli.page.PageCluster.getField;
import static dev.candor.cli.page.ScriptedApplication.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import dev.candor.cli.LocalCluster;
import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.page.PurgeKeys;
import dev.candor.server.transport.LinkRule;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The order of a page against purges and against the client's entity tags, on real processes. */
@ExtendWith(PageCluster.Resolver.class)
@Timeout(60)
class PageOrderIT {

  private final PageCluster pages;
  private final LocalCluster cluster;

  PageOrderIT(PageCluster pages) {
    this.pages = pages;
    cluster = pages.cluster;
  }

  @ParameterizedTest
  @CsvSource({
    "public, 0, 0",
    "public, 1, 0",
    "private, 0, 0",
    "private, 1, 0",
    "no-transform, 0, 300"
  })
  void pageShowsNoInputWithoutThePurgeInItsPast(
      String cacheControl, int inputShard, int otherTagCount) {
    String otherTags =
        IntStream.range(0, otherTagCount)
            .mapToObj(index -> " other-" + index)
            .collect(Collectors.joining());
    String tag = "price-" + cacheControl + inputShard;
    String key = cluster.findKey("/balances/" + tag + "/", inputShard);
    AtomicInteger price = new AtomicInteger(1);
    String firstVersion =
        getField(cluster.put(key, "1", "Candor-After", pages.purgeTags(tag)), "Candor-Version");
    await().until(() -> pages.get(key, "Candor-After", firstVersion).statusCode() == 200);
    pages.application.addPath(
        "/pages/" + tag,
        (exchange, number) -> {
          int renderedPrice = price.get();
          String after = exchange.getRequestHeaders().getFirst("Candor-After");
          if (number == 1) {
            price.set(2);
            after +=
                ", "
                    + getField(
                        cluster.put(key, "2", "Candor-After", pages.purgeTags(tag)),
                        "Candor-Version");
          }
          String inputs =
              getField(
                  pages.get("/_candor/snapshot?key=" + key, "Candor-After", after),
                  "Candor-Inputs");
          send(
              exchange,
              200,
              "price " + renderedPrice,
              "Candor-Inputs",
              inputs,
              "Surrogate-Key",
              tag + otherTags,
              "Cache-Control",
              cacheControl);
        });
    assertThat(pages.get("/pages/" + tag).body()).isEqualTo("price 2");
  }

  @Test
  void pageIsServedAlthoughAnUnrelatedPurgePrecedesAWriteInEveryRender() {
    String key = cluster.findKey("/busy/", 1 - Keys.getShard(PurgeKeys.forTag("busy"), 2));
    pages.application.addPath(
        "/pages/busy",
        (exchange, _) -> {
          String purged = pages.purgeTags("busy");
          await()
              .pollInSameThread()
              .pollDelay(Duration.ZERO)
              .until(() -> pages.get(key, "Candor-After", purged).statusCode() != 503);
          String after = purged + ", " + getField(cluster.put(key, "1"), "Candor-Version");
          String inputs =
              getField(
                  pages.get("/_candor/snapshot?key=" + key, "Candor-After", after),
                  "Candor-Inputs");
          send(exchange, 200, "page", "Candor-Inputs", inputs, "Surrogate-Key", "busy");
        });
    assertThat(pages.get("/pages/busy").statusCode()).isEqualTo(200);
  }

  @Test
  @ExpectedToFail(
      value = "No render is consistent, and only the application can change the order of its reads",
      withExceptions = AssertionError.class)
  void pageIsServedAlthoughAPurgeIsInThePastOfItsInputInEveryRender() {
    addPathPurgingRenders("/pages/always", cluster.findKey("/always/", 0), Integer.MAX_VALUE);
    assertThat(pages.get("/pages/always").statusCode()).isEqualTo(200);
  }

  @Test
  void pageShowsNoInputWithoutThePurgeOfItsPathInItsPast() {
    AtomicInteger renderCount =
        addPathPurgingRenders("/pages/by-path", cluster.findKey("/by-path/", 0), 1);
    await().until(() -> pages.get("/pages/by-path").statusCode() == 200);
    assertThat(renderCount).hasValueGreaterThan(1);
  }

  @Test
  void pageIsOrderedAfterThePurgeOfItsPathOnAnUnreachableShard() throws Exception {
    String path = cluster.findKey("/pages/cut-path/", 0);
    addPathPurgingRenders(path, cluster.findKey("/cut-path/", 1), Integer.MAX_VALUE);
    try {
      cutEdgesFromFirstShard();
      for (int attempt = 0; attempt < 5; attempt++) {
        Thread.sleep(1_500);
        assertThat(pages.get(path).statusCode()).isNotEqualTo(200);
      }
    } finally {
      pages.healLinks();
    }
  }

  @ParameterizedTest
  @CsvSource({"public, 0", "private, 0", "public, 500"})
  void renderIsRepeatedIfItsInputFollowsAWriteOnTheUnreachableShardOfItsPath(
      String cacheControl, int bodyDelayMillis) throws Exception {
    String path = cluster.findKey("/pages/repeated-" + cacheControl + bodyDelayMillis + "/", 0);
    String key = cluster.findKey("/repeated/", 1);
    AtomicInteger price = new AtomicInteger(1);
    pages.application.addPath(
        path,
        (exchange, _) -> {
          int renderedPrice = price.getAndSet(2);
          String after =
              renderedPrice == 1
                  ? purgePathAndWrite(path, key)
                  : exchange.getRequestHeaders().getFirst("Candor-After");
          exchange.getResponseHeaders().add("Candor-Inputs", readInputs(key, after));
          exchange.getResponseHeaders().add("Cache-Control", cacheControl);
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().flush();
          Thread.sleep(bodyDelayMillis);
          exchange
              .getResponseBody()
              .write(("price " + renderedPrice).getBytes(StandardCharsets.US_ASCII));
        });
    try {
      cutEdgesFromFirstShard();
      awaitRefusalOfFirstShard();
      assertThat(pages.get(path).body()).isEqualTo("price 2");
    } finally {
      pages.healLinks();
    }
  }

  @Test
  void pageWithABusyInputIsServedWithoutTheShardOfItsPath() throws Exception {
    String path = cluster.findKey("/pages/independent/", 0);
    String key = cluster.findKey("/independent/", 1);
    try {
      cutEdgesFromFirstShard();
      awaitRefusalOfFirstShard();
      String unseenVersion = purgePathAndWrite(path, key);
      pages.application.addPath(
          path,
          (exchange, _) ->
              sendSnapshotPage(
                  exchange,
                  key,
                  getField(
                      cluster.put(key, "1", "Candor-After", unseenVersion), "Candor-Version")));
      assertThat(pages.get(path).body()).isEqualTo("page");
    } finally {
      pages.healLinks();
    }
  }

  @ParameterizedTest
  @CsvSource({"kept, 0", "added, 0", "kept, 300"})
  void renewalShowsNoInputWithoutThePurgeInItsPast(String writtenInput, int lagMillis)
      throws Exception {
    String path = "/pages/renewal-" + writtenInput + "-" + lagMillis;
    String keptKey = "/renewal" + path + "/kept";
    String writtenKey = "/renewal" + path + "/" + writtenInput;
    AtomicInteger price = new AtomicInteger(1);
    pages.application.addPath(
        path,
        (exchange, _) -> {
          boolean isRenewal = exchange.getRequestHeaders().containsKey("If-None-Match");
          String inputs =
              isRenewal && price.compareAndSet(1, 2)
                  ? writeAheadOfFirstEdge(path, writtenKey, lagMillis)
                  : readInputs(keptKey, exchange.getRequestHeaders().getFirst("Candor-After"));
          send(
              exchange,
              isRenewal ? 304 : 200,
              isRenewal ? "" : "price " + price,
              "Candor-Inputs",
              inputs,
              "Balance",
              price.toString(),
              "ETag",
              "\"constant\"",
              "Cache-Control",
              "max-age=1");
        });
    await().until(() -> pages.get(path).statusCode() == 200);
    try {
      HttpResponse<String> renewed =
          await().until(() -> pages.get(path), page -> getField(page, "Balance").equals("2"));
      assertThat(renewed.body()).isEqualTo("price 2");
    } finally {
      pages.healLinks();
    }
  }

  @Test
  void purgesAfterALostResponseDoNotRejectASlowRenderWithABusyInput() throws Exception {
    String key = cluster.findKey("/lost-post/", 0);
    String path = cluster.findKey("/polls/lost-post/", 0);
    pages.application.addPath(
        path,
        (exchange, _) -> {
          if (exchange.getRequestMethod().equals("POST")) {
            throw new IOException("the application crashes before it answers");
          }
          Thread.sleep(700);
          sendSnapshotPage(exchange, key, getField(cluster.put(key, "1"), "Candor-Version"));
        });
    await().until(() -> cluster.send("POST", pages.getUrl(path), "").statusCode() == 502);
    assertThat(pages.get(path).body()).isEqualTo("page");
  }

  @Test
  void pageIsPurgedIfTheApplicationFailsDuringAnUpload() throws IOException {
    AtomicInteger postCount = new AtomicInteger();
    pages.application.addPath(
        "/pages/upload",
        (exchange, _) -> {
          if (exchange.getRequestMethod().equals("POST")) {
            postCount.incrementAndGet();
            throw new IOException("the application commits and crashes before the body ends");
          }
          send(exchange, 200, "posts: " + postCount, "Cache-Control", "max-age=600");
        });
    await().until(() -> pages.get("/pages/upload").body().equals("posts: 0"));
    URI url = pages.getUrl("/pages/upload");
    try (var client = new Socket(url.getHost(), url.getPort())) {
      client
          .getOutputStream()
          .write(
              "POST /pages/upload HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nx"
                  .getBytes(StandardCharsets.US_ASCII));
      await().until(() -> pages.get("/pages/upload").body().equals("posts: 1"));
    }
  }

  @Test
  void lostEntityTagDoesNotDiscardAValidOne() throws Exception {
    String key = cluster.findKey("/tagged/", 1);
    pages.application.addCounter("/pages/two-tags", "Surrogate-Key", "two-tags");
    var lagging = pages.edges.getLast();
    String lostVersion = createLostVersion();
    String oldBody = pages.readEverywhere("/pages/two-tags").getLast();
    try {
      cluster.getControl().partitionRegion(lagging.region());
      pages.purgeTags("two-tags");
      String version = getField(cluster.put(key, "1"), "Candor-Version");
      String tags = formatTag(lostVersion) + ", " + formatTag(version);
      assertThat(cluster.get(lagging, "/pages/two-tags", "If-None-Match", tags).body())
          .isNotEqualTo(oldBody);
    } finally {
      pages.healLinks();
    }
  }

  @Test
  void entityTagDoesNotHideALostCandorAfter() {
    pages.application.addCounter("/pages/lost", "Surrogate-Key", "lost");
    String lostVersion = createLostVersion();
    String tag =
        formatTag(getField(cluster.put(cluster.findKey("/tagged/", 0), "1"), "Candor-Version"));
    assertThat(pages.get("/pages/lost", "If-None-Match", tag, "Candor-After", lostVersion).body())
        .contains("lost_version");
    assertThat(pages.get("/pages/lost", "If-None-Match", formatTag(lostVersion)).statusCode())
        .isEqualTo(200);
  }

  /**
   * Adds a page during whose first {@code count} renders its path is purged, and {@code key} is
   * written after that.
   */
  private AtomicInteger addPathPurgingRenders(String path, String key, int count) {
    return pages.application.addPath(
        path,
        (exchange, number) -> {
          String after = exchange.getRequestHeaders().getFirst("Candor-After");
          if (number <= count) {
            after = purgePathAndWrite(path, key);
          }
          sendSnapshotPage(exchange, key, after);
        });
  }

  /** Returns the version of a write to {@code key} that depends on a purge of {@code path}. */
  private String purgePathAndWrite(String path, String key) {
    String purged = getField(pages.sendToOrigin("PURGE", path), "Candor-Version");
    return getField(cluster.put(key, "1", "Candor-After", purged), "Candor-Version");
  }

  /** Returns the inputs of the write at the last edge, while the first one's region lags. */
  private String writeAheadOfFirstEdge(String path, String key, int lagMillis) {
    var rule = new LinkRule(false, Duration.ofMillis(lagMillis), 0, 0);
    for (var edge : pages.edges) {
      if (edge.region().equals(pages.edges.getFirst().region())) {
        for (var sender : cluster.getManifest().listNodes()) {
          if (!sender.equals(edge)) {
            cluster.getControl().shapeLink(sender.name(), edge.name(), rule);
          }
        }
      }
    }
    String version = purgePathAndWrite(path, key);
    return getField(
        cluster.get(pages.edges.getLast(), "/_candor/snapshot?key=" + key, "Candor-After", version),
        "Candor-Inputs");
  }

  private String readInputs(String key, String after) {
    return getField(
        pages.get("/_candor/snapshot?key=" + key, "Candor-After", after), "Candor-Inputs");
  }

  private void cutEdgesFromFirstShard() {
    for (var edge : pages.edges) {
      cluster
          .getControl()
          .shapeLink(
              cluster.getOrigin(0).name(), edge.name(), new LinkRule(true, Duration.ZERO, 0, 0));
    }
  }

  private void awaitRefusalOfFirstShard() {
    String key = cluster.findKey("/any/", 0);
    await().until(() -> pages.get(key).body().contains("shard_unreachable"));
  }

  private void sendSnapshotPage(HttpExchange exchange, String key, String after)
      throws IOException {
    HttpResponse<String> snapshot =
        pages.get("/_candor/snapshot?key=" + key, "Candor-After", after);
    send(
        exchange,
        snapshot.statusCode(),
        "page",
        "Candor-Inputs",
        getField(snapshot, "Candor-Inputs"));
  }

  /** Returns a version of shard 0 that every edge knows to be from another start of its store. */
  private String createLostVersion() {
    String key = cluster.findKey("/lost/", 0);
    Version written = Version.parse(getField(cluster.put(key, "1"), "Candor-Version"));
    pages.readEverywhere("/_candor/snapshot?key=" + key, "Candor-After", written.toString());
    long otherTag = written.index() / Version.MAX_WRITES_PER_TICK == 1 ? 2 : 1;
    return new Version(0, written.tick(), otherTag * Version.MAX_WRITES_PER_TICK).toString();
  }

  private static String formatTag(String version) {
    return "\"-candor-at_" + version + "\"";
  }
}
