package dev.candor.cli.page;

import static dev.candor.cli.page.PageCluster.getField;
import static dev.candor.cli.page.ScriptedApplication.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import dev.candor.cli.Candor;
import dev.candor.server.transport.LinkRule;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Large objects, ranges, prefix purges and routes that need no lease, on real processes. */
@ExtendWith(PageCluster.Resolver.class)
class StaticFileIT {
  private static final String LARGE_BODY = "0123456789".repeat(300_000);

  private final PageCluster pages;
  private final ScriptedApplication application;

  StaticFileIT(PageCluster pages) {
    this.pages = pages;
    application = pages.application;
  }

  @Test
  void eachEdgeRendersAnOversizedBodyOnceUntilItIsPurged() {
    AtomicInteger requestCount =
        application.addPath(
            "/pages/video",
            (exchange, number) -> sendFile(exchange, number + LARGE_BODY, "max-age=600"));

    assertThat(pages.readConcurrently("/pages/video", 12, _ -> new String[0]))
        .allMatch(response -> response.statusCode() == 200 && response.body().endsWith(LARGE_BODY));
    assertThat(requestCount).hasValue(pages.edges.size());

    String version = getField(pages.sendToOrigin("PURGE", "/pages/video"), "Candor-Version");
    assertThat(pages.get("/pages/video", "Candor-After", version).body()).startsWith("5");
  }

  @Test
  void rangesOfAStorableBodyShareOneRender() {
    AtomicInteger requestCount =
        application.addPath(
            "/pages/audio", (exchange, _) -> sendFile(exchange, "0123456789", "max-age=600"));

    List<HttpResponse<String>> parts =
        pages.readConcurrently(
            "/pages/audio", 10, index -> new String[] {"Range", "bytes=" + index + "-" + index});

    assertThat(parts).allMatch(part -> part.statusCode() == 206);
    assertThat(String.join("", parts.stream().map(HttpResponse::body).toList()))
        .isEqualTo("0123456789");
    // Each region sends one range, and then the whole request.
    assertThat(requestCount).hasValue(2 * PageCluster.REGION_COUNT);
  }

  @Test
  void rangeOfAnUnstorableBodyIsRequestedOnce() {
    AtomicInteger requestCount =
        application.addPath(
            "/pages/once", (exchange, _) -> sendFile(exchange, "0123456789", "no-store"));

    assertThat(pages.get("/pages/once", "Range", "bytes=2-3").body()).isEqualTo("23");
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void errorThatARangeCausedIsNotStored() {
    application.addPath(
        "/pages/strict-ranges",
        (exchange, _) ->
            send(
                exchange,
                exchange.getRequestHeaders().containsKey("Range") ? 400 : 200,
                "a",
                "Cache-Control",
                "max-age=600"));

    assertThat(pages.get("/pages/strict-ranges", "Range", "bytes=5-1").statusCode()).isEqualTo(400);
    assertThat(pages.get("/pages/strict-ranges").statusCode()).isEqualTo(200);
  }

  @Test
  void rangeIsNotCutFromACompressedBody() {
    application.addPath(
        "/pages/table",
        (exchange, _) -> {
          exchange.getResponseHeaders().add("Vary", "Accept-Encoding");
          boolean isCompressed =
              !exchange.getRequestHeaders().containsKey("Range")
                  && exchange.getRequestHeaders().getFirst("Accept-Encoding").contains("gzip");
          if (isCompressed) {
            exchange.getResponseHeaders().add("Content-Encoding", "gzip");
          }
          sendFile(exchange, isCompressed ? "compressed" : "0123456789", "max-age=600");
        });
    assertThat(pages.get("/pages/table", "Accept-Encoding", "gzip").body()).isEqualTo("compressed");

    assertThat(
            pages.readEverywhere("/pages/table", "Range", "bytes=2-3", "Accept-Encoding", "gzip"))
        .containsOnly("23");
  }

  @Test
  void rangeLacksTheFieldsThatDescribeTheWholeContent() {
    application.addPath(
        "/pages/digest",
        (exchange, _) ->
            send(
                exchange,
                200,
                "0123456789",
                "Cache-Control",
                "max-age=600",
                "Content-Digest",
                "sha-256=:AA==:",
                "Content-MD5",
                "AA==",
                "Repr-Digest",
                "sha-256=:AA==:"));
    assertThat(getField(pages.get("/pages/digest"), "Content-Digest")).isNotEmpty();

    HttpResponse<String> part = pages.get("/pages/digest", "Range", "bytes=2-3");

    assertThat(part.body()).isEqualTo("23");
    assertThat(part.headers().map())
        .containsKey("repr-digest")
        .doesNotContainKeys("content-digest", "content-md5");
  }

  @Test
  void suffixOfAnEmptyBodyIsTheWholeBody() {
    application.addPath(
        "/pages/empty", (exchange, _) -> send(exchange, 200, "", "Cache-Control", "max-age=600"));

    assertThat(pages.get("/pages/empty", "Range", "bytes=-5").statusCode()).isEqualTo(200);
    assertThat(pages.get("/pages/empty", "Range", "bytes=0-").statusCode()).isEqualTo(416);
  }

  @ParameterizedTest
  @CsvSource({
    "/pages/ann%40example/a, /pages/ann%40example",
    "/pages/BTC%2FUSD/a, /pages/BTC%2FUSD",
    "/pages/new%20york/a, /pages/new%20york",
    "/pages/c%2B%2B/a, /pages/c%252B%252B",
    "/pages/red%2Cblue/a, %2Fpages%2Fred%252Cblue"
  })
  void prefixPurgeTakesAPathAsItIsRequestedOrAsAnEscapedParameter(String path, String parameter) {
    application.addCounter(URI.create(path).getPath(), "Cache-Control", "max-age=600");
    assertThat(pages.get(path).body()).isEqualTo("1");

    String version =
        getField(
            pages.sendToOrigin("POST", "/_candor/purge?prefix=" + parameter), "Candor-Version");

    assertThat(pages.get(path, "Candor-After", version).body()).isEqualTo("2");
  }

  @Test
  void prefixPurgeEndsThePagesBelowItAndNoOthers() {
    List<String> purged =
        List.of(
            "/pages/d+%C3%A9",
            "/pages/d+%C3%A9/",
            "/pages/d+%C3%A9/a",
            "/pages/d+%C3%A9/b/c?x=1",
            "/pages/d+%C3%A9/d",
            "/pages/d+%C3%A9/tagged");
    List<String> kept = List.of("/pages/d+%C3%A9x", "/pages/d");
    AtomicInteger release = new AtomicInteger(1);
    application.addPath(
        "/pages/d",
        (exchange, _) -> {
          if (exchange.getRequestURI().getPath().endsWith("tagged")) {
            exchange.getResponseHeaders().add("Surrogate-Key", "docs");
          }
          send(exchange, 200, release.toString(), "Cache-Control", "max-age=600");
        });
    purged.forEach(pages::readEverywhere);
    kept.forEach(pages::readEverywhere);
    release.set(2);

    Candor.Result result =
        Candor.run(
            "purge", "--prefix", "/pages/d+%C3%A9", "--data-dir", pages.cluster.getDataDirectory());

    assertThat(result.exitCode()).as(result.stderr()).isZero();
    String version = result.stdout().strip();
    assertThat(purged)
        .allSatisfy(
            target ->
                assertThat(pages.readEverywhere(target, "Candor-After", version))
                    .containsOnly("2"));
    assertThat(kept)
        .allSatisfy(
            target ->
                assertThat(pages.readEverywhere(target, "Candor-After", version))
                    .containsOnly("1"));
  }

  @Test
  void edgeWithoutLeasesServesOnlyTtlPagesWithoutTags() throws Exception {
    application.addCounter("/static/logo", "Cache-Control", "max-age=600");
    application.addCounter("/static/outage", "Cache-Control", "max-age=600");
    application.addCounter("/static/tagged", "Cache-Control", "max-age=600", "Surrogate-Key", "a");
    application.addCounter("/static/brief", "Cache-Control", "max-age=1");
    application.addCounter("/static/purged", "Cache-Control", "max-age=600");
    application.addCounter("/pages/logo", "Cache-Control", "max-age=600");
    List.of("/static/logo", "/static/tagged", "/static/brief", "/static/purged", "/pages/logo")
        .forEach(pages::get);
    String version = getField(pages.sendToOrigin("PURGE", "/static/purged"), "Candor-Version");
    pages.readEverywhere("/_candor/snapshot?key=/any", "Candor-After", version);
    try {
      for (var origin : pages.cluster.getOrigins()) {
        for (var edge : pages.edges) {
          pages
              .cluster
              .getControl()
              .shapeLink(origin.name(), edge.name(), new LinkRule(true, Duration.ZERO, 0, 0));
        }
      }
      for (int shard = 0; shard < pages.cluster.getShardCount(); shard++) {
        String key = pages.cluster.findKey("/any/", shard);
        await().until(() -> pages.get(key).body().contains("shard_unreachable"));
      }

      assertThat(
              List.of(
                  pages.get("/static/logo").body(),
                  pages.get("/static/outage").body(),
                  pages.get("/static/outage").body()))
          .containsOnly("1");
      assertThat(pages.get("/static/purged").body()).isEqualTo("2");
      assertThat(pages.get("/static/tagged").statusCode()).isEqualTo(503);
      assertThat(pages.get("/pages/logo").body()).isNotEqualTo("1");
      await().until(() -> !pages.get("/static/brief").body().equals("1"));
    } finally {
      pages.healLinks();
    }

    version = getField(pages.sendToOrigin("PURGE", "/static/outage"), "Candor-Version");
    assertThat(pages.get("/static/outage", "Candor-After", version).body()).isEqualTo("2");
  }

  private static void sendFile(HttpExchange exchange, String body, String cacheControl)
      throws IOException {
    String range = exchange.getRequestHeaders().getFirst("Range");
    if (range == null) {
      send(exchange, 200, body, "Cache-Control", cacheControl);
      return;
    }
    String[] bounds = range.substring("bytes=".length()).split("-", 2);
    String part = body.substring(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]) + 1);
    send(
        exchange,
        206,
        part,
        "Cache-Control",
        cacheControl,
        "Content-Range",
        range.replace('=', ' ') + "/" + body.length());
  }
}
