package dev.candor.cli.page;

import static dev.candor.cli.page.PageCluster.getField;
import static dev.candor.cli.page.ScriptedApplication.send;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What ordinary web applications and their clients expect of a reverse proxy, on real processes.
 */
@ExtendWith(PageCluster.Resolver.class)
@Timeout(60)
class WebApplicationIT {
  private final PageCluster pages;
  private final ScriptedApplication application;

  WebApplicationIT(PageCluster pages) {
    this.pages = pages;
    application = pages.application;
  }

  @ParameterizedTest
  @CsvSource({
    "/pages/cookies/unmarked, max-age=600, 2",
    "/pages/cookies/public, 'public, max-age=600', 1",
    "/polls/cookies, max-age=600, 1"
  })
  void requestWithCookieSharesOnlyAMarkedPage(
      String path, String cacheControl, String expectedBody) {
    application.addCounter(path, "Cache-Control", cacheControl);
    assertThat(pages.get(path).body()).isEqualTo("1");
    assertThat(pages.get(path, "Cookie", "user=a").body()).isEqualTo(expectedBody);
    assertThat(pages.get(path).body()).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"field", "body", "gzip"})
  void pageThatNamesAnEdgesPortIsNotServedOnAnotherPort(String part) throws IOException {
    String path = "/pages/own-port/" + part;
    application.addPath(
        path,
        (exchange, _) -> {
          String host = exchange.getRequestHeaders().getFirst("Host");
          exchange.getResponseHeaders().set("Cache-Control", "max-age=600");
          exchange
              .getResponseHeaders()
              .set("Link", part.equals("field") ? "<//" + host + ">" : "</>");
          if (part.equals("gzip")) {
            exchange.getResponseHeaders().set("Content-Encoding", "gzip");
            exchange.sendResponseHeaders(200, 0);
            try (var body = new GZIPOutputStream(exchange.getResponseBody())) {
              body.write(host.repeat(100).getBytes(US_ASCII));
            }
          } else {
            send(exchange, 200, part.equals("body") ? host : "constant");
          }
        });
    for (var edge : pages.edges) {
      var connection = URI.create(edge.url() + path).toURL().openConnection();
      try (InputStream body =
          part.equals("gzip")
              ? new GZIPInputStream(connection.getInputStream())
              : connection.getInputStream()) {
        assertThat(connection.getHeaderField("Link") + new String(body.readAllBytes(), US_ASCII))
            .contains(edge.url().getAuthority());
      }
    }
  }

  @Test
  void anotherSpellingOfAVariedFieldIsNotStored() {
    application.addCounter("/pages/spelling", "Cache-Control", "max-age=600", "Vary", "X-Language");
    assertThat(pages.get("/pages/spelling", "X_Language", "de").body()).isEqualTo("1");
    assertThat(pages.get("/pages/spelling").body()).isEqualTo("2");
  }

  @Test
  void dateDoesNotValidateATaggedPage() {
    String date = "Tue, 01 Jan 2019 00:00:00 GMT";
    application.addCounter("/pages/dated", "Surrogate-Key", "dated", "Last-Modified", date);
    pages.get("/pages/dated");
    assertThat(
            pages
                .get(
                    "/pages/dated",
                    "If-Modified-Since",
                    date,
                    "Candor-After",
                    pages.purgeTags("dated"))
                .body())
        .isEqualTo("2");
  }

  @Test
  void oneUsersStalledRequestDoesNotFailTheOthers() {
    AtomicInteger requestCount =
        application.addPath(
            "/pages/inbox",
            (exchange, number) -> {
              Thread.sleep(number == 1 ? 20_000 : 0);
              send(
                  exchange,
                  200,
                  exchange.getRequestHeaders().getFirst("Cookie"),
                  "Cache-Control",
                  "private");
            });
    var stalled =
        CompletableFuture.supplyAsync(
            () -> pages.get("/pages/inbox", "Cookie", "u=stalled"), Thread::startVirtualThread);
    await().until(() -> requestCount.get() == 1);
    assertThat(
            pages.readConcurrently(
                "/pages/inbox", 4, index -> new String[] {"Cookie", "u=" + index}))
        .extracting(HttpResponse::body)
        .containsExactly("u=0", "u=1", "u=2", "u=3");
    assertThat(stalled).isNotDone();
    assertThat(stalled.join().statusCode()).isEqualTo(504);
  }

  @Test
  void storablePageIsStreamedAndThenStored() throws Exception {
    Semaphore release = new Semaphore(0);
    AtomicInteger requestCount =
        application.addPath(
            "/polls/progressive",
            (exchange, _) -> {
              exchange.getResponseHeaders().set("Cache-Control", "max-age=600");
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write('a');
              exchange.getResponseBody().flush();
              release.acquire();
              exchange.getResponseBody().write('b');
            });
    try (InputStream body = pages.getUrl("/polls/progressive").toURL().openStream()) {
      assertThat(body.read()).isEqualTo('a');
      release.release(2);
      assertThat(body).hasContent("b");
    }
    assertThat(pages.get("/polls/progressive").body()).isEqualTo("ab");
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void routeTimeoutAllowsALongPoll() {
    application.addPath(
        "/polls/long",
        (exchange, _) -> {
          Thread.sleep(4_200);
          send(exchange, 200, "event");
        });
    assertThat(pages.get("/polls/long").body()).isEqualTo("event");
  }

  @Test
  void getWithABodyIsForwardedAndNotStored() {
    application.addPath(
        "/pages/search",
        (exchange, _) ->
            send(
                exchange,
                200,
                "q=" + new String(exchange.getRequestBody().readAllBytes(), US_ASCII),
                "Cache-Control",
                "max-age=600"));
    for (String query : List.of("a", "", "b")) {
      assertThat(pages.cluster.send("GET", pages.getUrl("/pages/search"), query).body())
          .isEqualTo("q=" + query);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/raw/a%7Eb, /raw/a%7Eb",
    "/raw/photo[1].jpg, /raw/photo[1].jpg",
    "/raw/a%5Cb\\c, /raw/a%5Cb%5Cc",
    "/raw/a/b/%2e%2e;/..;/c, /raw/a/b/..;/..;/c"
  })
  void pathIsForwardedAsSentUnlessItsSpellingIsAmbiguous(String path, String expectedPath)
      throws IOException {
    try (Socket client = sendHead("GET " + path, "");
        Socket server = pages.rawApplication.accept()) {
      assertThat(readHead(server)).startsWith("GET " + expectedPath + " ");
      writeText(server, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n");
      assertThat(readHead(client)).startsWith("HTTP/1.1 204");
    }
  }

  @Test
  void bodyThatOnlyWebSocketKeysAnnounceIsRefused() throws IOException {
    AtomicInteger requestCount = application.addCounter("/pages/unframed");
    try (Socket client =
        sendHead(
            "GET /pages/unframed",
            "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key1: 1\r\nSec-WebSocket-Key2: 2\r\n")) {
      writeText(client, "SMUGGLED");
      assertThat(readHead(client)).startsWith("HTTP/1.1 400").contains("connection: close");
    }
    assertThat(requestCount).hasValue(0);
  }

  @Test
  void responseInACompressingTransferCodingIsMalformed() throws IOException {
    try (Socket client = sendHead("GET /raw/coded", "");
        Socket server = pages.rawApplication.accept()) {
      readHead(server);
      writeText(
          server,
          "HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: gzip, chunked\r\n\r\n1\r\na\r\n0\r\n\r\n");
      assertThat(readHead(client)).startsWith("HTTP/1.1 502");
    }
  }

  @Test
  void pathLongerThanAKeyIsStoredAndPurged() {
    String path = "/pages/long/" + "x".repeat(2_100);
    application.addCounter(path, "Cache-Control", "max-age=600");
    assertThat(pages.readEverywhere(path)).containsExactly("1", "1", "2", "2");
    String version = getField(pages.sendToOrigin("PURGE", path), "Candor-Version");
    assertThat(pages.get(path, "Candor-After", version).body()).isEqualTo("3");
  }

  @RepeatedTest(10)
  void refusalOfAnUploadReachesTheClient() throws Exception {
    byte[] upload = new byte[20 << 20];
    try (Socket client =
        sendHead("POST /raw/upload", "Content-Length: " + upload.length + "\r\n")) {
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                client.getOutputStream().write(upload);
                return true;
              }));
      try (Socket server = pages.rawApplication.accept()) {
        readHead(server);
        server.getInputStream().skipNBytes(200_000);
        writeText(server, "HTTP/1.1 413 Content Too Large\r\nContent-Length: 3\r\n\r\nbig");
      }
      assertThat(readHead(client)).startsWith("HTTP/1.1 413");
      assertThat(client.getInputStream().readNBytes(3)).asString(US_ASCII).isEqualTo("big");
    }
  }

  @Test
  void webSocketIsRelayedBothWaysUntilOneSideCloses() throws IOException {
    String upgrade = "Connection: keep-alive, Upgrade\r\nUpgrade: websocket\r\n";
    try (Socket client = sendHead("GET /raw/socket", upgrade);
        Socket server = pages.rawApplication.accept()) {
      assertThat(readHead(server)).containsIgnoringCase("upgrade: websocket");
      writeText(
          server,
          "HTTP/1.1 101 Switching Protocols\r\nSec-WebSocket-Accept: key\r\n"
              + upgrade
              + "\r\nhello");
      assertThat(readHead(client)).startsWith("HTTP/1.1 101").contains("Sec-WebSocket-Accept: key");
      assertThat(client.getInputStream().readNBytes(5)).asString(US_ASCII).isEqualTo("hello");
      writeText(client, "reply");
      client.shutdownOutput();
      assertThat(server.getInputStream()).hasContent("reply");
      assertThat(client.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void webSocketEndsWithItsJwt() throws Exception {
    String upgrade = "Connection: Upgrade\r\nUpgrade: websocket\r\n";
    String authorization = "Authorization: " + pages.createAuthorization("alice", 3) + "\r\n";
    try (Socket client = sendHead("GET /raw/members/socket", upgrade + authorization);
        Socket server = pages.rawApplication.accept()) {
      readHead(server);
      writeText(
          server,
          "HTTP/1.1 101 Switching Protocols\r\nSec-WebSocket-Accept: key\r\n"
              + upgrade
              + "\r\nhello");
      assertThat(readHead(client)).startsWith("HTTP/1.1 101");
      assertThat(client.getInputStream()).hasContent("hello");
      assertThat(server.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void redirectAfterPostLeadsToAFreshPage() {
    application.addCounter("/pages/item", "Cache-Control", "max-age=600");
    application.addPath(
        "/pages/edit",
        (exchange, _) -> send(exchange, 303, "", "Location", exchange.getRequestURI().getQuery()));
    int renderCount = Integer.parseInt(pages.get("/pages/item").body());
    for (String location :
        List.of("/pages/item", "item?saved", pages.getUrl("/pages/item").toString())) {
      assertThat(
              pages.cluster.send("POST", pages.getUrl("/pages/edit?" + location), "").statusCode())
          .isEqualTo(303);
      assertThat(pages.get("/pages/item").body()).isEqualTo(Integer.toString(++renderCount));
    }
  }

  @Test
  void unsafeRequestSucceedsOnlyWithADurablePurge() throws Exception {
    var edge = pages.edges.getLast();
    URI url = URI.create(edge.url() + "/pages/order");
    AtomicInteger requestCount =
        application.addPath(
            "/pages/order",
            (exchange, _) -> {
              pages.cluster.getControl().partitionRegion(edge.region());
              send(exchange, 200, "saved");
            });
    try {
      assertThat(pages.cluster.send("POST", url, "").body())
          .contains("\"status\":504", "purge_unconfirmed");
      assertThat(pages.cluster.send("POST", url, "").body())
          .contains("\"status\":503", "not forwarded");
      assertThat(requestCount).hasValue(1);
    } finally {
      pages.healLinks();
    }
  }

  @Test
  void jwtCookieAuthorizesOnlyReads() throws Exception {
    application.addCounter("/members/cookie", "Cache-Control", "public, max-age=600");
    String cookie = pages.createAuthorization("alice").replace("Bearer ", "session=");
    assertThat(getField(pages.get("/members/cookie", "Cookie", cookie), "Cache-Control"))
        .isEqualTo("no-cache, private");
    assertThat(pages.get("/members/cookie", "Cookie", cookie).body()).isEqualTo("1");
    assertThat(
            pages
                .cluster
                .send("POST", pages.getUrl("/members/cookie"), "", "Cookie", cookie)
                .statusCode())
        .isEqualTo(401);
    try (Socket client =
        sendHead(
            "GET /members/cookie",
            "Connection: Upgrade\r\nUpgrade: websocket\r\nOrigin: https://other.example\r\nCookie: "
                + cookie
                + "\r\n")) {
      assertThat(readHead(client)).startsWith("HTTP/1.1 401");
    }
  }

  @Test
  void spellingsOfAcceptEncodingShareOneCompressedPage() throws Exception {
    String text = "bid ask ".repeat(5_000);
    AtomicInteger requestCount =
        application.addPath(
            "/pages/book",
            (exchange, _) ->
                send(
                    exchange,
                    200,
                    text,
                    "Content-Type",
                    "text/html",
                    "Surrogate-Key",
                    "book",
                    "Vary",
                    "Accept-Encoding"));
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (String spelling :
          List.of("gzip", "gzip, deflate, br", "br;q=1.0, GZIP;q=0.8", "deflate,gzip", "*")) {
        var response =
            client.send(
                HttpRequest.newBuilder(pages.getUrl("/pages/book"))
                    .header("Accept-Encoding", spelling)
                    .build(),
                HttpResponse.BodyHandlers.ofInputStream());
        assertThat(new GZIPInputStream(response.body())).hasContent(text);
        assertThat(
                pages
                    .get(
                        "/pages/book",
                        "Accept-Encoding",
                        spelling,
                        "If-None-Match",
                        getField(response, "ETag"))
                    .statusCode())
            .isEqualTo(304);
      }
    }
    assertThat(requestCount).hasValue(1);
    assertThat(pages.get("/pages/book", "Accept-Encoding", "gzip;q=0, *").body()).isEqualTo(text);
  }

  private Socket sendHead(String methodAndTarget, String fields) throws IOException {
    URI url = pages.getUrl("/");
    Socket client = new Socket(url.getHost(), url.getPort());
    client.setSoTimeout(10_000);
    pages.rawApplication.setSoTimeout(10_000);
    writeText(client, methodAndTarget + " HTTP/1.1\r\nHost: test\r\n" + fields + "\r\n");
    return client;
  }

  static void writeText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }

  static String readHead(Socket socket) throws IOException {
    socket.setSoTimeout(10_000);
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int code = socket.getInputStream().read();
      assertThat(code).as("the byte after %s", head).isNotNegative();
      head.append((char) code);
    }
    return head.toString();
  }
}
