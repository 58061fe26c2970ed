package dev.candor.cli.page;

import static dev.candor.cli.page.PageCluster.getField;
import static dev.candor.cli.page.ScriptedApplication.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.client.Version;
import dev.candor.core.page.PurgeKeys;
import dev.candor.server.page.Tags;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs, tags and purges, on real processes. */
@ExtendWith(PageCluster.Resolver.class)
class PageInvalidationIT {
  private final PageCluster pages;
  private final LocalCluster cluster;
  private final ScriptedApplication application;

  PageInvalidationIT(PageCluster pages) {
    this.pages = pages;
    cluster = pages.cluster;
    application = pages.application;
  }

  @Test
  void eachWriteToAnInputCausesOneRenderPerRegion() {
    List<String> keys = List.of(cluster.findKey("/once/", 0), cluster.findKey("/once/", 1));
    AtomicInteger renderCount =
        application.addPath("/pages/once", (exchange, _) -> renderSnapshot(exchange, keys, 100));
    for (int round = 1; round <= 4; round++) {
      String value = "value-" + round;
      String version = getField(cluster.put(keys.get(round % 2), value), "Candor-Version");
      assertThat(
              pages.readConcurrently(
                  "/pages/once", 40, _ -> new String[] {"Candor-After", version}))
          .allSatisfy(
              page -> {
                assertThat(page.body()).contains(value);
                assertThat(getField(page, "Candor-Version")).contains(version);
              });
      assertThat(renderCount).hasValue(round * PageCluster.REGION_COUNT);
    }

    HttpResponse<String> hit = pages.get("/pages/once");
    assertThat(getField(hit, "Cache-Status")).isEqualTo("candor; hit");
    assertThat(getField(hit, "Cache-Control")).isEqualTo("no-cache");
    assertThat(getField(hit, "Candor-Inputs")).isEmpty();
    assertThat(getField(hit, "Candor-Version"))
        .isEqualTo(getField(pages.get(toSnapshotTarget(keys)), "Candor-Version"));
    assertThat(pages.get("/pages/once", "If-None-Match", getField(hit, "ETag")).statusCode())
        .isEqualTo(304);
  }

  @Test
  void inputThatChangesDuringEveryRenderDoesNotStarveThePage() throws Exception {
    AtomicInteger renderCount =
        application.addPath(
            "/pages/hot",
            (exchange, _) -> renderSnapshot(exchange, List.of("/hot/price", "/hot/other"), 1_100));
    try (var writer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          writer.scheduleWithFixedDelay(
              () -> cluster.put("/hot/price", "1"), 0, 1, TimeUnit.MILLISECONDS);
      assertThat(pages.readConcurrently("/pages/hot", 40, _ -> new String[0]))
          .extracting(HttpResponse::statusCode)
          .containsOnly(200);
    }
    assertThat(renderCount).hasValueLessThanOrEqualTo(4 * PageCluster.REGION_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"public", "private"})
  void pageThatJoinsSnapshotsShowsNoEffectWithoutItsCause(String directive) {
    String cause = cluster.findKey("/joined/" + directive, 0);
    String effect = cluster.findKey("/joined/" + directive, 1);
    String path = "/pages/joined/" + directive;
    cluster.put(cause, "old");
    application.addPath(
        path,
        (exchange, number) -> {
          String after = exchange.getRequestHeaders().getFirst("Candor-After");
          HttpResponse<String> first =
              pages.get(toSnapshotTarget(List.of(cause, "/joined/a")), "Candor-After", after);
          if (number == 1) {
            String version = getField(cluster.put(cause, "cause"), "Candor-Version");
            after =
                getField(cluster.put(effect, "effect", "Candor-After", version), "Candor-Version");
          }
          HttpResponse<String> second =
              pages.get(toSnapshotTarget(List.of(effect, "/joined/b")), "Candor-After", after);
          send(
              exchange,
              200,
              first.body() + second.body(),
              "Cache-Control",
              directive,
              "Candor-Inputs",
              getField(first, "Candor-Inputs"),
              "Candor-Inputs",
              getField(second, "Candor-Inputs"));
        });
    assertThat(pages.get(path).body()).contains("\"effect\"", "\"cause\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"public", "private"})
  void applicationsEntityTagIsNotTrustedAcrossVersions(String directive) {
    String key = "/constant/" + directive;
    String path = "/pages" + key;
    application.addPath(
        path,
        (exchange, _) -> {
          if (exchange.getRequestMethod().equals("PUT")) {
            send(exchange, 200, exchange.getRequestHeaders().getFirst("If-Match"));
            return;
          }
          exchange.getResponseHeaders().set("ETag", "\"constant\"");
          exchange.getResponseHeaders().set("Cache-Control", directive);
          renderSnapshot(exchange, List.of(key), 0);
        });
    String tag = getField(pages.get(path), "ETag");
    assertThat(pages.get(path, "If-None-Match", tag).statusCode()).isEqualTo(304);
    String version = getField(cluster.put(key, "new value"), "Candor-Version");
    assertThat(pages.get(path, "If-None-Match", tag, "Candor-After", version).body())
        .contains("new value");
    assertThat(cluster.send("PUT", pages.getUrl(path), "", "If-Match", tag).body())
        .isEqualTo("\"constant\"");
  }

  @Test
  void entityTagOrdersReadsAcrossEdges() throws Exception {
    List<String> keys = List.of(cluster.findKey("/ordered/", 0), cluster.findKey("/ordered/", 1));
    application.addPath("/pages/ordered", (exchange, _) -> renderSnapshot(exchange, keys, 0));
    pages.readEverywhere("/pages/ordered");
    var lagging = pages.edges.getLast();
    String tag;
    try {
      cluster.getControl().partitionRegion(lagging.region());
      String version = getField(cluster.put(keys.getLast(), "new value"), "Candor-Version");
      tag = getField(pages.get("/pages/ordered", "Candor-After", version), "ETag");
      assertThat(cluster.get(lagging, "/pages/ordered", "If-None-Match", tag).statusCode())
          .isEqualTo(503);
    } finally {
      pages.healLinks();
    }
    assertThat(cluster.get(lagging, "/pages/ordered", "If-None-Match", tag).statusCode())
        .isEqualTo(304);
    String unknownTag = tag.replaceAll("_1:[0-9]+", "_1:999999999999999");
    assertThat(cluster.get(lagging, "/pages/ordered", "If-None-Match", unknownTag).body())
        .contains("new value");
  }

  @ParameterizedTest
  @CsvSource({
    "private, 1, tag",
    "private, 1, path",
    "public, 1100000, tag",
    "public, 1100000, path"
  })
  void purgeChangesTheEntityTagOfAPageThatIsNotStored(
      String directive, int length, String purgeKind) {
    String tag = "unstored-" + directive + "-" + purgeKind;
    String path = "/pages/" + tag;
    application.addPath(
        path,
        (exchange, _) ->
            send(
                exchange,
                200,
                "x".repeat(length),
                "ETag",
                "\"constant\"",
                "Cache-Control",
                directive,
                "Surrogate-Key",
                tag));
    String entityTag = getField(pages.get(path), "ETag");
    assertThat(cluster.get(pages.edges.getLast(), path, "If-None-Match", entityTag).statusCode())
        .isEqualTo(304);

    String version = purgeKind.equals("tag") ? pages.purgeTags(tag) : purgePath(path);
    assertThat(pages.get(path, "If-None-Match", entityTag, "Candor-After", version).statusCode())
        .isEqualTo(200);
  }

  @Test
  void purgeChangesTheEntityTagOfAnUnstoredPageThatLosesThePurgedTag() {
    // On one shard, the version of the kept tag hides that of the other.
    int prefixLength = PurgeKeys.forTag("").length();
    String keptTag = cluster.findKey(PurgeKeys.forTag("kept-"), 0).substring(prefixLength);
    String deletedTag = cluster.findKey(PurgeKeys.forTag("deleted-"), 0).substring(prefixLength);
    application.addPath(
        "/pages/shrinking",
        (exchange, number) -> {
          String tags = number == 1 ? keptTag + " " + deletedTag : keptTag;
          send(
              exchange,
              200,
              tags,
              "ETag",
              "\"constant\"",
              "Cache-Control",
              "private",
              "Surrogate-Key",
              tags);
        });
    String keptVersion = pages.purgeTags(keptTag + " " + deletedTag);
    String entityTag = getField(pages.get("/pages/shrinking", "Candor-After", keptVersion), "ETag");
    String version = pages.purgeTags(deletedTag);
    assertThat(
            pages
                .get("/pages/shrinking", "If-None-Match", entityTag, "Candor-After", version)
                .body())
        .isEqualTo(keptTag);
  }

  @ParameterizedTest
  @CsvSource({"quoted, \"constant\"", "unquoted, constant"})
  void readWithABodyIsNotConfirmedAfterAPurge(String name, String applicationTag) {
    String path = "/pages/search-" + name;
    application.addPath(
        path,
        (exchange, number) -> {
          boolean isMatch =
              applicationTag.equals(exchange.getRequestHeaders().getFirst("If-None-Match"));
          send(
              exchange,
              isMatch ? 304 : 200,
              isMatch ? "" : "render " + number,
              "ETag",
              applicationTag,
              "Surrogate-Key",
              "search");
        });
    URI url = pages.getUrl(path);
    String entityTag = getField(cluster.send("GET", url, "query"), "ETag");
    String version = pages.purgeTags("search");
    assertThat(
            cluster
                .send("GET", url, "query", "If-None-Match", entityTag, "Candor-After", version)
                .body())
        .isEqualTo("render 2");
  }

  @Test
  void locationWithUserInformationIsPurged() {
    application.addCounter("/pages/located", "Cache-Control", "max-age=600");
    application.addCounter(
        "/pages/locating",
        "Content-Location",
        "http://user:secret@" + pages.getUrl("/").getAuthority() + "/pages/located");
    assertThat(pages.get("/pages/located").body()).isEqualTo("1");
    assertThat(cluster.send("POST", pages.getUrl("/pages/locating"), "").statusCode())
        .isEqualTo(200);
    assertThat(pages.get("/pages/located").body()).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource({"dotted, 127.0.0.1., 2", "foreign, other.example, 1", "sharp-s, fa%C3%9F.test, 2"})
  void locationIsPurgedIfItHasTheHostOfTheRequest(String name, String host, String expectedBody) {
    String path = "/pages/host-" + name;
    application.addCounter(path, "Cache-Control", "max-age=600");
    application.addCounter("/pages/edit-" + name, "Location", "http://" + host + path);
    assertThat(pages.get(path).body()).isEqualTo("1");
    assertThat(cluster.send("POST", pages.getUrl("/pages/edit-" + name), "").statusCode())
        .isEqualTo(200);
    assertThat(pages.get(path).body()).isEqualTo(expectedBody);
  }

  /** The application sends each character of {@code location} as one byte. */
  @ParameterizedTest
  @CsvSource({
    "latin, /pages/latin\u00e9, %E9",
    "utf8, /pages/utf8\u00c3\u00a9, %C3%A9",
    "slash, \\pages\\slash\\a, /a",
    "escape, /pages/escape\\a, %5Ca"
  })
  void locationIsPurgedAsClientsRequestIt(String name, String location, String suffix) {
    String path = "/pages/" + name + suffix;
    application.addCounter(URI.create(path).getPath(), "Cache-Control", "max-age=600");
    application.addCounter("/pages/edit-" + name, "Location", location);
    assertThat(pages.get(path).body()).isEqualTo("1");
    assertThat(cluster.send("POST", pages.getUrl("/pages/edit-" + name), "").statusCode())
        .isEqualTo(200);
    assertThat(pages.get(path).body()).isEqualTo("2");
  }

  @Test
  void rangeOfATaggedPageIsResumedOnlyUntilItsPurge() {
    application.addPath(
        "/pages/video",
        (exchange, _) -> {
          boolean isPartial =
              "\"constant\"".equals(exchange.getRequestHeaders().getFirst("If-Range"));
          send(
              exchange,
              isPartial ? 206 : 200,
              isPartial ? "b" : "ab",
              "ETag",
              "\"constant\"",
              "Cache-Control",
              "private",
              "Surrogate-Key",
              "video");
        });
    String entityTag = getField(pages.get("/pages/video"), "ETag");
    assertThat(pages.get("/pages/video", "Range", "bytes=1-", "If-Range", entityTag).body())
        .isEqualTo("b");
    assertThat(
            pages
                .get(
                    "/pages/video",
                    "Range",
                    "bytes=1-",
                    "If-Range",
                    entityTag,
                    "Candor-After",
                    pages.purgeTags("video"))
                .body())
        .isEqualTo("ab");
  }

  @Test
  void privatePageWithoutAnEntityTagGetsOneThatOnlyOrdersReads() {
    application.addPath(
        "/pages/untagged-inputs",
        (exchange, _) -> {
          exchange.getResponseHeaders().set("Cache-Control", "private");
          renderSnapshot(exchange, List.of("/untagged/price"), 0);
        });
    String version = getField(cluster.put("/untagged/price", "1"), "Candor-Version");
    String entityTag =
        getField(pages.get("/pages/untagged-inputs", "Candor-After", version), "ETag");
    assertThat(entityTag).contains(version);
    assertThat(pages.get("/pages/untagged-inputs", "If-None-Match", entityTag).statusCode())
        .isEqualTo(200);
  }

  @Test
  void versionsOfATaggedPageCoverThePurgeOfItsPath() {
    application.addCounter("/pages/path-version", "Surrogate-Key", "path-version");
    String version = purgePath("/pages/path-version");
    HttpResponse<String> page = pages.get("/pages/path-version", "Candor-After", version);
    assertThat(getField(page, "Candor-Version")).contains(version);
    assertThat(getField(page, "ETag")).contains(version);
  }

  @ParameterizedTest
  @CsvSource({"GET, stale_render", "POST, inputs_unconfirmed"})
  void requestWithABodyGetsTheEdgesTicksAndHasItsInputsChecked(
      String method, String expectedCause) {
    String key = "/with-body/" + method;
    String outdatedInputs = getField(pages.get(toSnapshotTarget(List.of(key))), "Candor-Inputs");
    pages.get(key, "Candor-After", getField(cluster.put(key, "new value"), "Candor-Version"));
    AtomicInteger requestCount =
        application.addCounter("/pages/outdated" + key, "Candor-Inputs", outdatedInputs);
    application.addPath(
        "/pages/current" + key, (exchange, _) -> renderSnapshot(exchange, List.of(key), 0));

    assertThat(cluster.send(method, pages.getUrl("/pages/outdated" + key), "query").body())
        .contains(expectedCause);
    assertThat(requestCount).hasValue(1);
    assertThat(cluster.send(method, pages.getUrl("/pages/current" + key), "query").body())
        .contains("new value");
  }

  @Test
  void inputWithAVersionThatItsKeyNeverHadIsRefused() {
    Version version = Version.parse(getField(cluster.put("/foreign/price", "1"), "Candor-Version"));
    Version foreign = new Version(version.shard(), version.tick(), version.index() + 1);
    application.addCounter(
        "/pages/foreign", "Candor-Inputs", "\"/foreign/price\";v=\"" + foreign + '"');
    assertThat(pages.get("/pages/foreign").body()).contains("\"status\":502", "malformed_inputs");
  }

  @Test
  void applicationThatKeepsAnOldSnapshotIsRefused() {
    cluster.put("/kept/price", "old");
    application.addCounter(
        "/pages/kept",
        "Candor-Inputs",
        getField(pages.get(toSnapshotTarget(List.of("/kept/price"))), "Candor-Inputs"));
    String version = getField(cluster.put("/kept/price", "new"), "Candor-Version");

    HttpResponse<String> response = pages.get("/pages/kept", "Candor-After", version);

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains("stale_render");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Surrogate-Key | x %s y",
        "xkey | x, %s y",
        "Cache-Tag | x,%s",
        "Cache-Groups | \"x\", \"%s\""
      })
  void tagPurgeRemovesEveryVariantEverywhere(String field, String format) {
    String path = "/pages/tagged/" + field;
    AtomicInteger renderCount =
        application.addCounter(path, field, format.formatted(field), "Vary", "X-Language");
    assertThat(pages.readEverywhere(path, "X-Language", "en")).containsExactly("1", "1", "2", "2");
    assertThat(pages.readEverywhere(path, "X-Language", "de")).containsExactly("3", "3", "4", "4");
    pages.readEverywhere(path, "X-Language", "en", "Candor-After", pages.purgeTags("unrelated"));
    assertThat(renderCount).hasValue(4);

    String version = pages.purgeTags("a b c d " + field);

    assertThat(pages.readEverywhere(path, "X-Language", "en", "Candor-After", version))
        .containsExactly("5", "5", "6", "6");
    assertThat(pages.readEverywhere(path, "X-Language", "de", "Candor-After", version))
        .containsExactly("7", "7", "8", "8");
  }

  @Test
  void purgeCommandRemovesEveryQueryOfAPath() throws Exception {
    String path = cluster.findKey("/pages/by-path/", 1);
    application.addCounter(path, "Cache-Control", "max-age=600");
    assertThat(pages.readEverywhere(path + "?a")).containsExactly("1", "1", "2", "2");
    assertThat(pages.readEverywhere(path + "?b")).containsExactly("3", "3", "4", "4");

    Process command =
        Candor.createProcessBuilder(
                List.of("purge", path, "--data-dir", cluster.getDataDirectory().toString()))
            .start();
    String version = command.inputReader().readLine();

    assertThat(command.waitFor()).isZero();
    assertThat(pages.readEverywhere(path + "?a", "Candor-After", version))
        .containsExactly("5", "5", "6", "6");
    assertThat(pages.readEverywhere(path + "?b", "Candor-After", version))
        .containsExactly("7", "7", "8", "8");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 304})
  void purgeBeatsASlowResponseThatBeganBeforeIt(int slowStatus) {
    String path = "/pages/slow/" + slowStatus;
    String tag = "slow-" + slowStatus;
    AtomicReference<String> content = new AtomicReference<>("old");
    Semaphore release = new Semaphore(0);
    AtomicInteger blockedCount = new AtomicInteger();
    // The ETag never changes, so any conditional request would bring the old body back.
    application.addPath(
        path,
        (exchange, number) -> {
          String body = content.get();
          int status = exchange.getRequestHeaders().containsKey("If-None-Match") ? 304 : 200;
          if (status == slowStatus && blockedCount.getAndIncrement() == 0) {
            release.acquire();
          }
          String lifetime =
              slowStatus == 304 && number == 1
                  ? "max-age=0"
                  : "max-age=600, stale-while-revalidate=600";
          send(
              exchange,
              status,
              status == 200 ? body : "",
              "ETag",
              "\"1\"",
              "Cache-Control",
              lifetime,
              "Surrogate-Key",
              tag);
        });
    if (slowStatus == 304) {
      assertThat(pages.get(path).body()).isEqualTo("old");
    }
    var slowRead = CompletableFuture.supplyAsync(() -> pages.get(path), Thread::startVirtualThread);
    await().until(() -> blockedCount.get() == 1);

    content.set("new");
    String version = pages.purgeTags(tag);
    release.release();

    assertThat(slowRead.join().statusCode()).isEqualTo(200);
    assertThat(pages.readEverywhere(path, "Candor-After", version)).containsOnly("new");
  }

  @Test
  void pageWithTooManyTagsIsServedButNotStored() {
    String tags =
        IntStream.range(0, Tags.MAX_COUNT)
            .mapToObj(index -> "t" + index)
            .collect(Collectors.joining(" "));
    application.addCounter("/pages/limit", "Surrogate-Key", tags);
    application.addCounter(
        "/pages/excess", "Surrogate-Key", tags + " more", "Cache-Control", "max-age=600");

    assertThat(pages.readEverywhere("/pages/limit")).containsExactly("1", "1", "2", "2");
    assertThat(pages.readEverywhere("/pages/excess")).containsExactly("1", "2", "3", "4");
    assertThat(getField(pages.get("/pages/excess"), "Cache-Control")).isEqualTo("no-cache");
    assertThat(pages.sendToOrigin("POST", "/_candor/purge", "Surrogate-Key", tags + " more").body())
        .contains("257 tags");
    assertThat(pages.sendToOrigin("POST", "/_candor/purge").body()).contains("missing_tags");
  }

  @Test
  void successfulUnsafeRequestPurgesItsPathAndGroupsEverywhere() {
    AtomicReference<String> content = new AtomicReference<>("old");
    application.addCounter("/pages/list", "Cache-Groups", "\"the list\"");
    application.addPath(
        "/pages/form",
        (exchange, _) -> {
          if (exchange.getRequestMethod().equals("POST")) {
            content.set(
                new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
          }
          send(
              exchange,
              200,
              content.get(),
              "Cache-Control",
              "max-age=600",
              "Cache-Group-Invalidation",
              "\"the list\"");
        });
    assertThat(pages.readEverywhere("/pages/list")).containsExactly("1", "1", "2", "2");
    assertThat(pages.readEverywhere("/pages/form")).containsOnly("old");

    String version =
        getField(cluster.send("POST", pages.getUrl("/pages/form"), "new"), "Candor-Version");

    assertThat(pages.get("/pages/form").body()).isEqualTo("new");
    assertThat(pages.readEverywhere("/pages/form", "Candor-After", version)).containsOnly("new");
    assertThat(pages.readEverywhere("/pages/list", "Candor-After", version))
        .containsExactly("3", "3", "4", "4");
  }

  @ParameterizedTest
  @CsvSource({"many, '', 200", "malformed, ', \"unterminated', 502"})
  void everyInvalidatedTagIsPurged(String name, String suffix, int expectedStatus) {
    String path = "/pages/invalidated-" + name;
    String tags =
        IntStream.rangeClosed(0, Tags.MAX_COUNT)
            .mapToObj(index -> '"' + name + index + '"')
            .collect(Collectors.joining(", "));
    application.addCounter(path, "Surrogate-Key", name + Tags.MAX_COUNT);
    application.addCounter("/pages/edit-" + name, "Cache-Group-Invalidation", tags + suffix);
    assertThat(pages.get(path).body()).isEqualTo("1");

    int status = cluster.send("POST", pages.getUrl("/pages/edit-" + name), "").statusCode();
    assertThat(pages.get(path).body()).isEqualTo("2");
    assertThat(status).isEqualTo(expectedStatus);
  }

  @Test
  void wildcardPurgeIsRefusedAndAnEscapedAsteriskIsLiteral() {
    Candor.Result result =
        Candor.run("purge", "/pages/*", "--data-dir", cluster.getDataDirectory());
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.stderr()).contains("the path /pages/* has a *", "no wildcard");
    assertThat(pages.sendToOrigin("PURGE", "/pages/*.html").body()).contains("wildcard_purge");

    application.addCounter("/pages/A*", "Cache-Control", "max-age=600");
    assertThat(pages.get("/pages/A*").body()).isEqualTo("1");
    assertThat(pages.get("/pages/A*", "Candor-After", purgePath("/pages/A%2a")).body())
        .isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot", "watch"})
  void pathOfAPageIsNotReportedAbsent(String endpoint) {
    URI url = pages.getUrl("/_candor/" + endpoint + "?key=/pages/live");
    assertThat(cluster.send("HEAD", url, "").statusCode()).isEqualTo(403);
    assertThat(cluster.send("GET", url, "").body()).contains("no_route", "has an upstream");
  }

  @Test
  void staleDirectivesDoNotOverrideALapsedLease() throws Exception {
    application.addCounter(
        "/pages/lease",
        "Cache-Control",
        "max-age=600, stale-if-error=600",
        "Surrogate-Key",
        "lease");
    application.addCounter("/pages/untagged", "Cache-Control", "max-age=600, stale-if-error=600");
    var edge = pages.edges.getLast();
    assertThat(cluster.get(edge, "/pages/lease").body()).isEqualTo("1");

    assertThat(cluster.get(edge, "/pages/untagged").body()).isEqualTo("1");

    cluster.getControl().partitionRegion(edge.region());
    try {
      Thread.sleep(1_100);
      assertThat(cluster.get(edge, "/pages/lease", "Cache-Control", "max-stale").statusCode())
          .isEqualTo(503);
      assertThat(cluster.get(edge, "/pages/untagged").body()).isEqualTo("2");
      assertThat(cluster.get(edge, "/pages/untagged").body()).isEqualTo("3");
    } finally {
      pages.healLinks();
    }
    assertThat(cluster.get(edge, "/pages/lease").body()).isEqualTo("1");
  }

  private String purgePath(String path) {
    return getField(pages.sendToOrigin("PURGE", path), "Candor-Version");
  }

  private void renderSnapshot(HttpExchange exchange, List<String> keys, long delayMillis)
      throws Exception {
    HttpResponse<String> snapshot =
        pages.get(
            toSnapshotTarget(keys),
            "Candor-After",
            exchange.getRequestHeaders().getFirst("Candor-After"));
    Thread.sleep(delayMillis);
    send(
        exchange,
        snapshot.statusCode(),
        snapshot.body(),
        "Candor-Inputs",
        getField(snapshot, "Candor-Inputs"));
  }

  private static String toSnapshotTarget(List<String> keys) {
    return "/_candor/snapshot?key=" + String.join("&key=", keys);
  }
}
