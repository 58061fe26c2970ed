package dev.candor.cli.page;

import static dev.candor.cli.page.PageCluster.getField;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Browser;
import dev.candor.cli.LocalCluster;
import dev.candor.client.CandorClient;
import dev.candor.client.CandorException;
import dev.candor.client.Entry;
import dev.candor.client.Session;
import dev.candor.client.Snapshot;
import dev.candor.client.VersionVector;
import dev.candor.client.Watch;
import dev.candor.examples.portfolio.PortfolioServer;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Watches, reads from other origins and compressed values, on real processes. */
@ExtendWith(PageCluster.Resolver.class)
@Timeout(90)
class BrowserClientIT {
  /** Records each snapshot's values, {@code stale}, and the cause of a failure. */
  private static final class EventLog implements Watch.Listener {
    final List<String> events = new CopyOnWriteArrayList<>();

    @Override
    public void onSnapshot(Snapshot snapshot) {
      events.add(snapshot.entries().stream().map(Entry::getText).collect(Collectors.joining(" ")));
    }

    @Override
    public void onStale() {
      events.add("stale");
    }

    @Override
    public void onFailure(CandorException failure) {
      events.add(failure.getProblemCause());
    }

    void awaitLast(String expected) {
      await().untilAsserted(() -> assertThat(events).last().isEqualTo(expected));
    }
  }

  private final PageCluster pages;
  private final LocalCluster cluster;
  @AutoClose private final CandorClient client;

  BrowserClientIT(PageCluster pages) {
    this.pages = pages;
    cluster = pages.cluster;
    client = createBuilder().build();
  }

  @Test
  void watchNeverShowsAnEffectWithoutItsCause() {
    List<String> keys = List.of(cluster.findKey("/cause/", 0), cluster.findKey("/effect/", 1));
    Session writer = client.openSession();
    keys.forEach(key -> writer.put(key, "100"));
    EventLog log = new EventLog();
    try (var _ = client.openSession(writer.getVersions()).watchKeys(keys, log)) {
      log.awaitLast("100 100");
      for (int round = 101; round <= 140; round++) {
        for (String key : keys) {
          writer.put(key, Integer.toString(round));
        }
      }
      log.awaitLast("140 140");
    }
    assertThat(log.events)
        .filteredOn(event -> !event.equals("stale"))
        .isSorted()
        .allSatisfy(
            event -> assertThat(event.substring(0, 3)).isGreaterThanOrEqualTo(event.substring(4)));
  }

  @Test
  void writeWaitsForAFenceThatIsBuiltFromTheAnswerToAProbe() {
    String key = cluster.findKey("/fenced/", 0);
    var probe =
        cluster.send("PUT", cluster.getOrigin(0).url().resolve(key), "1", "Candor-Ticks", "1-0");
    assertThat(getField(probe, "Candor-Shard-Count")).isEqualTo("2");
    long fenceTick = Long.parseLong(getField(probe, "Candor-Tick")) + 500;

    Session session =
        client.openSession(
            VersionVector.parse("0:%1$d:999999999, 1:%1$d:999999999".formatted(fenceTick)));
    assertThat(session.putIfAbsent(key, new byte[] {'2'}, "").tick()).isGreaterThan(fenceTick);
    assertThat(session.get(key).getText()).isEqualTo("2");
  }

  @Test
  void watchAuthorizesEachKeyAndEndsWithItsJwt() throws Exception {
    String version = getField(cluster.put("/accounts/carol/balance", "7"), "Candor-Version");
    String authorization = pages.createAuthorization("carol", 4);
    assertThat(
            pages
                .get(
                    "/_candor/watch?checks_age&key=/accounts/carol/balance&key=/accounts/bob/balance",
                    "Authorization",
                    authorization)
                .statusCode())
        .isEqualTo(403);
    EventLog log = new EventLog();
    try (CandorClient reader =
        createBuilder().bearerToken(authorization.replace("Bearer ", "")).build()) {
      reader
          .openSession(VersionVector.parse(version))
          .watchKeys(List.of("/accounts/carol/balance"), log);
      log.awaitLast("invalid_token");
    }
    assertThat(log.events).endsWith("7", "stale", "invalid_token");
  }

  @Test
  void slowWatcherSkipsToTheLatestSnapshot() throws Exception {
    int writeCount = 40;
    URLConnection connection =
        pages.getUrl("/_candor/watch?checks_age&key=/books/slow").toURL().openConnection();
    try (var reader =
        new BufferedReader(
            new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8))) {
      for (int index = 1; index <= writeCount; index++) {
        String version =
            getField(cluster.put("/books/slow", "x".repeat(400_000) + index), "Candor-Version");
        pages.get("/books/slow", "Candor-After", version);
      }
      assertThat(
              reader
                  .lines()
                  .filter(line -> line.startsWith("data: {\"entries"))
                  .takeWhile(line -> !line.contains("x" + writeCount))
                  .count())
          .isBetween(1L, writeCount / 2L);
    }
  }

  @Test
  void textValueIsCompressedOnBothServingPaths() throws Exception {
    String book = "bid ask ".repeat(5_000);
    String version = client.openSession().put("/books/text", book).toString();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (String fieldName : List.of("If-Match", "X-Direct")) {
        var response =
            http.send(
                HttpRequest.newBuilder(pages.getUrl("/books/text"))
                    .headers("Accept-Encoding", "br, gzip", "Candor-After", version, fieldName, "*")
                    .build(),
                HttpResponse.BodyHandlers.ofInputStream());
        assertThat(getField(response, "Content-Encoding")).isEqualTo("gzip");
        assertThat(getField(response, "Vary")).isEqualTo("accept-encoding");
        assertThat(new GZIPInputStream(response.body())).hasContent(book);
      }
    }
    assertThat(pages.get("/books/text").body()).isEqualTo(book);
  }

  @Test
  void scriptOfAListedOriginReadsWithATokenOrACookie() throws Exception {
    String version = getField(cluster.put("/accounts/dave/balance", "42"), "Candor-Version");
    String authorization = pages.createAuthorization("dave");
    pages.application.addCounter(
        "/login",
        "Content-Type",
        "text/html",
        "Set-Cookie",
        authorization.replace("Bearer ", "session="));
    URI url = pages.getUrl("/accounts/dave/balance");
    try (Browser browser = new Browser(URI.create(pages.application.getUrl() + "/login"))) {
      BiFunction<URI, String, Object> fetch =
          (target, options) ->
              browser.evaluateExpression(
                  "fetch('%s', %s).then(async r => r.ok ? await r.text() + ' ' + r.headers.get('Candor-Version') : String(r.status), () => 'blocked')"
                      .formatted(target, options));
      assertThat(
              fetch.apply(
                  url,
                  "{headers: {Authorization: '%s', 'Candor-After': '%s'}}"
                      .formatted(authorization, version)))
          .isEqualTo("42 " + version);
      assertThat(fetch.apply(url, "{credentials: 'include'}")).isEqualTo("42 " + version);
      assertThat(fetch.apply(url, "{}")).isEqualTo("401");
      assertThat(
              fetch.apply(
                  pages.getUrl("/_candor/snapshot?key=/accounts/dave/balance&key=/other"),
                  "{credentials: 'include'}"))
          .isEqualTo("blocked");
    }
    assertThat(
            cluster
                .send(
                    "OPTIONS",
                    url,
                    "",
                    "Origin",
                    "https://other.example",
                    "Access-Control-Request-Method",
                    "GET")
                .body())
        .contains("origin_not_allowed");
  }

  @Test
  void portfolioPageUpdatesAndTurnsStaleInAPartitionOrPause() throws Exception {
    var edge = pages.edges.getLast();
    try (PortfolioServer portfolio = pages.portfolio) {
      portfolio.start(client);
      try (Browser browser =
          new Browser(URI.create(edge.url() + PortfolioServer.getPagePath("erin", "ETH")))) {
        browser.awaitText("#status", "live");
        cluster.put("/prices/ETH", "<b>first");
        browser.awaitText("table", "<b>first");
        cluster.getControl().partitionRegion(edge.region());
        try {
          browser.awaitText("#status", "stale");
        } finally {
          pages.healLinks();
        }
        browser.awaitText("#status", "live");
        cluster.put("/prices/ETH", "second");
        browser.awaitText("table", "second");

        cluster.getControl().pauseNode(edge.name());
        try {
          browser.awaitText("#status", "stale");
          cluster.put("/prices/ETH", "third");
        } finally {
          cluster.getControl().resumeNode(edge.name());
        }
        browser.awaitText("table", "third");

        // EventSource gives up after any status but 200, as it does after a proxy's 503.
        assertThat(
                browser.evaluateExpression(
                    """
                    new Promise((resolve) => {
                      let count = 0;
                      EventSource = class extends EventSource {
                        constructor(url) {
                          super(url);
                          if (url.startsWith("/_candor/watch?none") && ++count === 2) resolve("reconnected");
                        }
                      };
                      watchKeys("/_candor/watch?none");
                    })"""))
            .isEqualTo("reconnected");
      }
    }
  }

  private CandorClient.Builder createBuilder() {
    return CandorClient.builder()
        .edges(List.of(pages.getUrl("")))
        .origins(List.of(URI.create(cluster.getOrigin(0).url().toString())));
  }
}
