package dev.candor.server.http;

import static dev.candor.server.http.RawClient.formatHead;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class HttpLimitsTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private final TestServers servers = new TestServers();
  private final TestHandler handler = new TestHandler();

  @Test
  void namesEachExceededSizeLimit() throws IOException {
    String filler = "x".repeat(2 << 20);
    servers
        .connectClient(handler)
        .sendRequest("GET /" + filler)
        .assertProblem(414, "target_too_long");
    servers
        .connectClient(handler)
        .sendRequest("GET /", "A: " + filler)
        .assertProblem(431, "headers_too_large");

    RawClient client = servers.connectClient(handler);
    client.sendText(formatHead("PUT /echo", "Content-Length: " + filler.length()) + filler);
    client.readResponse().assertProblem(413, "body_too_large");
    client.sendText(
        formatHead("PUT /echo", "Transfer-Encoding: chunked")
            + "200000\r\n"
            + filler
            + "\r\n0\r\n\r\n");
    client.readResponse().assertProblem(413, "body_too_large");
    assertThat(client.sendRequest("GET /next").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "not http\r\n\r\n",
        "GET /direct HTTP/1.1\r\n\r\n",
        "GET /direct HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n",
        "GET /direct HTTP/1.0\r\nHost: a\r\nHost: b\r\n\r\n",
        "GET /direct HTTP/1.1\r\nHost: a\r\nAuthorization: a\r\nAuthorization: b\r\n\r\n",
        "PUT /echo HTTP/1.1\r\nHost: a\r\nContent-Length : 1\r\n\r\nx",
        "PUT /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nxy",
        "PUT /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        "PUT /echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip\r\n\r\n",
        "PUT /echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
        "PUT /echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"
      })
  void rejectsMalformedRequestAndCloses(String request) throws IOException {
    RawClient client = servers.connectClient(handler);
    client.sendText(request);
    client.readResponse().assertProblem(400, "malformed_request");
    assertThat(client.readUntilClosed()).isEmpty();
  }

  @Test
  void newConnectionReplacesLongestIdleOne() throws Exception {
    HttpServer server = startServer(3, LONG_TIMEOUT, LONG_TIMEOUT);
    RawClient busy = servers.connectClient(server);
    busy.sendText(formatHead("GET /held"));
    HttpExchange held = handler.heldExchanges.take();
    RawClient recent = servers.connectClient(server);
    RawClient oldest = servers.connectClient(server);
    assertThat(oldest.sendRequest("GET /").status()).isEqualTo(200);
    Thread.sleep(1_000);
    assertThat(recent.sendRequest("GET /direct").status()).isEqualTo(200);
    Thread.sleep(1_500);

    waitUntilNewClientIsServed(server);

    assertThat(oldest.readUntilClosed()).isEmpty();
    assertThat(recent.sendRequest("GET /").status()).isEqualTo(200);
    held.respond(TestHandler.createText(""));
    assertThat(busy.readResponse().status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "GET / HTTP/1.1\r\nHo"})
  void newConnectionReplacesOneWithoutCompleteRequest(String text) throws IOException {
    HttpServer server = startServer(1, LONG_TIMEOUT, LONG_TIMEOUT);
    RawClient silent = servers.connectClient(server);
    silent.sendText(text);

    waitUntilNewClientIsServed(server);

    assertThat(silent.readUntilClosed()).isEmpty();
  }

  @Test
  void newConnectionReplacesOneWhoseClientClosedDuringItsRequest() throws Exception {
    HttpServer server = startServer(1, LONG_TIMEOUT, LONG_TIMEOUT);
    RawClient first = servers.connectClient(server);
    first.sendText(formatHead("GET /held"));
    var _ = handler.heldExchanges.take();
    first.shutDownOutput();

    waitUntilNewClientIsServed(server);

    assertThat(first.readUntilClosed()).isEmpty();
  }

  @Test
  void writeWhoseClientClosedItsSideKeepsItsConnection() throws Exception {
    HttpServer server = startServer(1, LONG_TIMEOUT, LONG_TIMEOUT);
    RawClient writer = servers.connectClient(server);
    writer.sendText(formatHead("POST /held"));
    HttpExchange held = handler.heldExchanges.take();
    writer.shutDownOutput();
    Thread.sleep(1_500);

    servers.connectClient(server).sendRequest("GET /").assertProblem(503, "too_many_connections");
    held.respond(TestHandler.createText(""));
    assertThat(writer.readResponse().status()).isEqualTo(200);
  }

  private void waitUntilNewClientIsServed(HttpServer server) {
    await().until(() -> servers.connectClient(server).sendRequest("GET /").status() == 200);
  }

  @Test
  void refusesConnectionsAboveLimitUntilOneCloses() throws Exception {
    HttpServer server = startServer(1, LONG_TIMEOUT, LONG_TIMEOUT);
    RawClient first = servers.connectClient(server);
    first.sendText(formatHead("GET /held"));
    HttpExchange held = handler.heldExchanges.take();
    Thread.sleep(1_500);
    servers.connectClient(server).sendRequest("GET /").assertProblem(503, "too_many_connections");
    held.respond(TestHandler.createText(""));
    assertThat(first.readResponse().status()).isEqualTo(200);

    first.close();
    await().until(() -> server.getConnectionCount() == 0);
    assertThat(servers.connectClient(server).sendRequest("GET /").status()).isEqualTo(200);
  }

  @Test
  void refusesBodiesAboveSharedLimitUntilOneCompletes() throws Exception {
    HttpServer server = startServer(2, LONG_TIMEOUT, LONG_TIMEOUT);
    RawClient first = servers.connectClient(server);
    RawClient second = servers.connectClient(server);
    String body = "x".repeat(40_000);
    first.sendText(formatHead("PUT /overlapped", "Content-Length: 80000") + body + body);
    HttpExchange held = handler.heldExchanges.take();
    String request = formatHead("PUT /echo", "Content-Length: 40000") + body;
    second.sendText(request);
    second.readResponse().assertProblem(503, "overloaded");

    held.respond(TestHandler.createText(""));
    assertThat(first.readResponse().status()).isEqualTo(200);
    second.sendText(request);
    assertThat(second.readResponse().body()).isEqualTo(body);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET / HTTP/1.1\r\nA: ",
        "PUT /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 9999\r\n\r\n"
      })
  void closesClientThatSendsOneByteAtATime(String prefix) throws IOException {
    RawClient client = servers.connectClient(startServer(1, SHORT_TIMEOUT, LONG_TIMEOUT));
    client.sendText(prefix);
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 500; i++) {
                client.sendText("x");
                Thread.sleep(20);
              }
            })
        .isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /large", "GET /direct"})
  void stopsServingAndThenClosesClientThatDoesNotRead(String request) throws IOException {
    HttpServer server = startServer(1, SHORT_TIMEOUT, LONG_TIMEOUT, Integer.MAX_VALUE);
    servers.connectClient(server).sendText(formatHead(request).repeat(1_000));

    await().until(() -> handler.requestCount.get() > 0 && server.getConnectionCount() == 0);
    assertThat(handler.requestCount).hasValueLessThan(500);
  }

  @Test
  void closesIdleConnectionButNotOneWithSlowHandler() throws Exception {
    HttpServer server = startServer(2, LONG_TIMEOUT, SHORT_TIMEOUT.multipliedBy(3));
    RawClient waitingClient = servers.connectClient(server);
    waitingClient.sendText(formatHead("GET /held"));
    HttpExchange held = handler.heldExchanges.take();

    assertThat(servers.connectClient(server).readUntilClosed()).isEmpty();
    held.respond(TestHandler.createText("late"));
    assertThat(waitingClient.readResponse().body()).isEqualTo("late");
  }

  @Test
  void answersPrefixOfPipelineAboveLimitAndCloses() throws Exception {
    RawClient client = servers.connectClient(startServer(1, LONG_TIMEOUT, LONG_TIMEOUT, 5_000));
    client.sendText(formatHead("GET /held") + formatHead("GET /queued").repeat(50));
    handler.heldExchanges.take().respond(TestHandler.createText("first"));
    assertThat(client.readResponse().body()).isEqualTo("first");
    assertThat(client.readUntilClosed().split("GET /queued", -1)).hasSizeBetween(2, 20);
  }

  @Test
  void cachedBodiesOfSlowReadersCountOnceEach() throws IOException {
    byte[] shared = new byte[24 << 20];
    HttpServer server =
        servers.startServer(
            new HttpOptions(8, 64 << 20, LONG_TIMEOUT, LONG_TIMEOUT, null),
            exchange ->
                exchange.respondFromCache(
                    Responses.create(
                        HttpResponseStatus.OK,
                        "text/plain",
                        exchange.getPath().equals("/shared") ? shared : shared.clone())));
    List<RawClient> slowReaders =
        List.of(servers.connectClient(server), servers.connectClient(server));
    for (RawClient reader : slowReaders) {
      reader.sendText(formatHead("GET /shared"));
      assertThat(reader.readHead().status()).isEqualTo(200);
    }
    RawClient other = servers.connectClient(server);
    other.sendRequest("GET /other").assertProblem(503, "overloaded");
    for (RawClient reader : slowReaders) {
      reader.close();
    }
    await().until(() -> other.sendRequest("HEAD /other").status() == 200);
  }

  @Test
  void newClientDisplacesBusyConnectionsOfTheLargestOneUpToHalfOfItsCount() throws Exception {
    HttpServer server = startServer(9, LONG_TIMEOUT, LONG_TIMEOUT);
    RawClient oldest = holdConnection(server, "127.0.0.2");
    Thread.sleep(2 * ConnectionLimiter.TICK_INTERVAL.toMillis());
    for (int index = 1; index < 9; index++) {
      var _ = holdConnection(server, "127.0.0.2");
    }
    assertIsRefused(server, "127.0.0.2");

    for (int index = 0; index < 3; index++) {
      var _ = holdConnection(server, "127.0.0.3");
      await().until(() -> server.getConnectionCount() == 9);
    }

    assertThat(oldest.readUntilClosed()).isEmpty();
    assertIsRefused(server, "127.0.0.3");
    assertIsRefused(server, "127.0.0.2");
  }

  private RawClient holdConnection(HttpServer server, String localHost) throws Exception {
    RawClient client = servers.connectClient(server, localHost);
    client.sendText(formatHead("GET /held"));
    assertThat(handler.heldExchanges.poll(10, TimeUnit.SECONDS)).isNotNull();
    return client;
  }

  private void assertIsRefused(HttpServer server, String localHost) throws IOException {
    servers
        .connectClient(server, localHost)
        .sendRequest("GET /")
        .assertProblem(503, "too_many_connections");
  }

  private HttpServer startServer(int maxConnections, Duration clientTimeout, Duration idleTimeout) {
    return startServer(maxConnections, clientTimeout, idleTimeout, 100_000);
  }

  private HttpServer startServer(
      int maxConnections, Duration clientTimeout, Duration idleTimeout, int maxBufferedBytes) {
    return servers.startServer(
        new HttpOptions(maxConnections, maxBufferedBytes, clientTimeout, idleTimeout, null),
        handler);
  }
}
