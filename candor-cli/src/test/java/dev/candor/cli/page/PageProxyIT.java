package dev.candor.cli.page;

import static dev.candor.cli.page.PageCluster.getField;
import static dev.candor.cli.page.ScriptedApplication.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The edge as a shared HTTP cache and reverse proxy, on real processes. */
@ExtendWith(PageCluster.Resolver.class)
class PageProxyIT {
  private static final int LARGE_BODY_MEBIBYTES = 400;

  private final PageCluster pages;
  private final ScriptedApplication application;

  PageProxyIT(PageCluster pages) {
    this.pages = pages;
    application = pages.application;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "private    | X-User        | Cache-Control | private, max-age=600",
        "set-cookie | X-User        | Set-Cookie    | session=1",
        "authorized | Authorization | Cache-Control | public, s-maxage=600",
        "cookie     | Cookie        | Cache-Control | max-age=30",
        "vary       | X-User        | Vary          | x-user",
        "vary-all   | X-User        | Vary          | *"
      })
  void personalResponseReachesOnlyItsUser(
      String name, String userField, String field, String value) {
    String path = "/pages/personal/" + name + "/";
    AtomicInteger requestCount =
        application.addPath(
            path,
            (exchange, _) -> {
              Thread.sleep(100);
              send(
                  exchange,
                  200,
                  exchange.getRequestHeaders().getFirst(userField),
                  field,
                  value,
                  "Surrogate-Key",
                  "personal");
            });
    List<String> users = IntStream.range(0, 24).mapToObj(index -> "user=" + index).toList();

    assertThat(
            pages.readConcurrently(
                path, users.size(), index -> new String[] {userField, users.get(index)}))
        .extracting(HttpResponse::body)
        .isEqualTo(users);
    assertThat(requestCount).hasValue(users.size());
    assertThat(pages.readEverywhere(path, userField, "user=later")).containsOnly("user=later");
  }

  @Test
  void privateRouteStoresOnePageForEachPrincipal() throws Exception {
    application.addCounter("/members/home", "Cache-Control", "public, max-age=600");
    String alice = pages.createAuthorization("alice");

    assertThat(pages.readEverywhere("/members/home", "Authorization", alice))
        .containsExactly("1", "1", "2", "2");
    assertThat(
            pages.readEverywhere(
                "/members/home", "Authorization", pages.createAuthorization("bob")))
        .containsExactly("3", "3", "4", "4");
    assertThat(pages.get("/members/home").statusCode()).isEqualTo(401);
    assertThat(pages.get("/pages/../members/home").statusCode()).isEqualTo(401);
    HttpResponse<String> hit = pages.get("/members/home", "Authorization", alice);
    assertThat(hit.body()).isEqualTo("1");
    assertThat(getField(hit, "Cache-Control")).isEqualTo("no-cache, private");
  }

  @Test
  void hitHasTheSameFieldsOnBothServingPaths() {
    application.addCounter(
        "/pages/fields", "Surrogate-Key", "fields", "Link", "</a>", "Link", "</b>");
    pages.get("/pages/fields");

    var direct = new TreeMap<>(pages.get("/pages/fields").headers().map());
    var general =
        new TreeMap<>(pages.get("/pages/fields", "If-None-Match", "\"other\"").headers().map());

    assertThat(direct.remove("age")).hasSize(1);
    assertThat(general.remove("age")).hasSize(1);
    assertThat(direct)
        .isEqualTo(general)
        .containsEntry("link", List.of("</a>", "</b>"))
        .doesNotContainKey("surrogate-key");
  }

  @Test
  void expiredPageIsRenewedByAConditionalRequest() {
    application.addPath(
        "/pages/expiring",
        (exchange, _) -> {
          boolean isConditional =
              "\"1\"".equals(exchange.getRequestHeaders().getFirst("If-None-Match"));
          send(
              exchange,
              isConditional ? 304 : 200,
              isConditional ? "" : "0123456789",
              "ETag",
              "\"1\"",
              "Cache-Control",
              isConditional ? "max-age=600" : "max-age=2");
        });

    await()
        .until(
            () ->
                getField(pages.get("/pages/expiring"), "Cache-Status").contains("fwd-status=304"));

    HttpResponse<String> part = pages.get("/pages/expiring", "Range", "bytes=-3");
    assertThat(part.body()).isEqualTo("789");
    assertThat(getField(part, "Cache-Status")).isEqualTo("candor; hit");
    assertThat(getField(part, "Cache-Control")).isEqualTo("max-age=600");
    assertThat(pages.get("/pages/expiring", "Range", "bytes=10-").statusCode()).isEqualTo(416);
    assertThat(
            getField(
                pages.cluster.send("HEAD", pages.getUrl("/pages/expiring"), ""), "Content-Length"))
        .isEqualTo("10");
  }

  @Test
  void renewalKeepsTheFieldsThatSelectedTheStoredBody() {
    application.addPath(
        "/pages/renewed",
        (exchange, _) -> {
          if (exchange.getRequestHeaders().containsKey("If-None-Match")) {
            send(exchange, 304, "", "Vary", "Origin", "Cache-Control", "max-age=600");
          } else {
            send(
                exchange,
                200,
                exchange.getRequestHeaders().getFirst("X-Language"),
                "Vary",
                "Origin, X-Language",
                "ETag",
                "\"1\"",
                "Cache-Control",
                "max-age=0");
          }
        });
    pages.get("/pages/renewed", "X-Language", "de");
    assertThat(getField(pages.get("/pages/renewed", "X-Language", "de"), "Cache-Status"))
        .contains("fwd-status=304");
    assertThat(pages.get("/pages/renewed", "X-Language", "en").body()).isEqualTo("en");
  }

  @ParameterizedTest
  @EnumSource(HttpClient.Version.class)
  void bodiesLargerThanTheHeapAreStreamedBothWays(HttpClient.Version version) throws Exception {
    String path = "/pages/large/" + version;
    List<byte[]> chunks = Collections.nCopies(LARGE_BODY_MEBIBYTES, new byte[1 << 20]);
    AtomicInteger writtenCount = new AtomicInteger();
    application.addPath(
        path,
        (exchange, _) -> {
          if (exchange.getRequestMethod().equals("PUT")) {
            send(
                exchange,
                200,
                Long.toString(
                    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream())));
            return;
          }
          exchange.getResponseHeaders().set("Cache-Control", "max-age=600");
          exchange.sendResponseHeaders(200, 0);
          for (byte[] chunk : chunks) {
            exchange.getResponseBody().write(chunk);
            writtenCount.incrementAndGet();
          }
        });
    HttpRequest.Builder request = HttpRequest.newBuilder(pages.getUrl(path));
    try (HttpClient client = HttpClient.newBuilder().version(version).build();
        InputStream body =
            client.send(request.build(), HttpResponse.BodyHandlers.ofInputStream()).body()) {
      Thread.sleep(500);
      assertThat(writtenCount).hasValueLessThan(100);
      long byteCount = body.transferTo(OutputStream.nullOutputStream());
      assertThat(byteCount).isEqualTo((long) LARGE_BODY_MEBIBYTES << 20);
      HttpRequest upload = request.PUT(HttpRequest.BodyPublishers.ofByteArrays(chunks)).build();
      assertThat(client.send(upload, HttpResponse.BodyHandlers.ofString()).body())
          .isEqualTo(Long.toString(byteCount));
    }
  }

  @Test
  void responseThatIsTruncatedAtOnceIsA502AndNotStored() throws IOException {
    pages.rawApplication.setSoTimeout(10_000);
    for (var edge : pages.edges) {
      var response =
          CompletableFuture.supplyAsync(
              () -> pages.cluster.get(edge, "/raw/truncated"), Thread::startVirtualThread);
      try (Socket server = pages.rawApplication.accept()) {
        WebApplicationIT.readHead(server);
        WebApplicationIT.writeText(
            server,
            "HTTP/1.1 200 OK\r\nCache-Control: max-age=600\r\nTransfer-Encoding: chunked\r\n\r\n4\r\npart\r\n");
      }
      assertThat(response.join().body()).contains("\"status\":502");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"max-age=600", "no-store"})
  void responseThatIsTruncatedWhileStreamedIsAbortedAndNotStored(String directive)
      throws Exception {
    String path = "/pages/truncated/" + directive;
    Semaphore headReceived = new Semaphore(0);
    application.addPath(
        path,
        (exchange, number) -> {
          if (number > 1) {
            send(exchange, 200, "complete");
            return;
          }
          exchange.getResponseHeaders().set("Cache-Control", directive);
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(new byte[100]);
          exchange.getResponseBody().flush();
          headReceived.acquire();
          throw new IOException("the render fails");
        });
    try (HttpClient client = HttpClient.newHttpClient()) {
      var response =
          client.send(
              HttpRequest.newBuilder(pages.getUrl(path)).build(),
              HttpResponse.BodyHandlers.ofInputStream());
      headReceived.release();
      assertThat(response.statusCode()).isEqualTo(200);
      assertThatThrownBy(response.body()::readAllBytes).isInstanceOf(IOException.class);
    }
    assertThat(pages.readEverywhere(path)).containsOnly("complete");
  }

  @Test
  void stalledApplicationTimesOutOnceForAllWaitingReads() {
    AtomicInteger requestCount =
        application.addPath("/pages/stalled", (_, _) -> Thread.sleep(20_000));

    assertThat(pages.readConcurrently("/pages/stalled", 20, _ -> new String[0]))
        .allSatisfy(
            response -> assertThat(response.body()).contains("\"status\":504", "upstream_timeout"));
    assertThat(requestCount).hasValue(PageCluster.REGION_COUNT);
  }

  @Test
  void requestsBeyondTheLimitAreRefusedWhileHitsContinue() {
    Semaphore release = new Semaphore(0);
    AtomicInteger requestCount =
        application.addPath(
            "/pages/busy",
            (exchange, _) -> {
              release.acquire();
              send(exchange, 200, "done");
            });
    application.addCounter("/pages/cached", "Cache-Control", "max-age=600");
    pages.get("/pages/cached");
    var reads =
        IntStream.range(0, 32)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () -> pages.get("/pages/busy/" + index), Thread::startVirtualThread))
            .toList();
    await().until(() -> requestCount.get() == reads.size());

    assertThat(pages.get("/pages/busy?excess").body())
        .contains("\"status\":503", "upstream_overloaded");
    assertThat(pages.get("/pages/cached").body()).isEqualTo("1");

    release.release(reads.size() + 1);
    assertThat(reads).extracting(read -> read.join().body()).containsOnly("done");
    assertThat(pages.get("/pages/busy?excess").body()).isEqualTo("done");
  }

  @Test
  void malformedInputsAreReported() {
    application.addCounter("/pages/malformed", "Candor-Inputs", "/prices/a");

    assertThat(pages.get("/pages/malformed").body()).contains("\"status\":502", "malformed_inputs");
  }

  @Test
  void applicationSeesNoUnkeyedUrlOverride() {
    application.addPath(
        "/pages/echo",
        (exchange, _) ->
            send(
                exchange,
                200,
                exchange.getRequestURI() + " " + exchange.getRequestHeaders().entrySet()));

    assertThat(
            pages
                .get(
                    "/pages/x/../%65cho?q=%65",
                    "X-Forwarded-Host",
                    "other.example",
                    "X_Forwarded_Host",
                    "other.example",
                    "X.Forwarded.Proto",
                    "other.example",
                    "X-Forwarded-Proto",
                    "https, http")
                .body())
        .startsWith("/pages/echo?q=%65 ")
        .contains(
            "X-forwarded-for=[127.0.0.1]",
            "Via=[1.1 candor]",
            "X-forwarded-proto=[https]",
            "Host=[" + pages.getUrl("/").getAuthority())
        .doesNotContain("other.example");
  }
}
