package dev.candor.server.http;

import static dev.candor.server.http.RawClient.formatHead;
import static dev.candor.server.http.TestHandler.LARGE_BODY;
import static dev.candor.server.http.TestHandler.createText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class HttpServerTest {
  @AutoClose private final TestServers servers = new TestServers();
  private final TestHandler handler = new TestHandler();
  private HttpServer server;
  private RawClient client;

  @BeforeEach
  void startServer() throws IOException {

    server = servers.startServer(HttpOptions.createDefault(), handler);
    client = servers.connectClient(server);
  }

  @Test
  void servesAnyMethodAndTargetFormOnOneConnection() throws IOException {
    assertThat(client.sendRequest("PURGE /a?b").body()).isEqualTo("PURGE /a?b");
    assertThat(client.sendRequest("GET http://test/a").body()).isEqualTo("GET /a");
    assertThat(client.sendRequest("GET /café").body()).isEqualTo("GET /café");
    assertThat(client.sendRequest("GET /large").body()).isEqualTo(LARGE_BODY);
  }

  @Test
  void answersHeadWithLengthAndNoBody() throws IOException {
    assertThat(client.sendRequest("HEAD /large").fields())
        .containsEntry("content-length", "1048576")
        .containsKey("date");
    assertThat(client.sendRequest("HEAD /stream").status()).isEqualTo(103);
    assertThat(client.readHead().status()).isEqualTo(200);
    assertThat(client.sendRequest("GET /next").body()).isEqualTo("GET /next");
  }

  @Test
  void ordersPipelinedResponsesThatCompleteInReverse() throws Exception {
    client.sendText(formatHead("PUT /overlapped").repeat(3) + formatHead("GET /last"));
    HttpExchange first = handler.heldExchanges.take();
    HttpExchange second = handler.heldExchanges.take();
    handler.heldExchanges.take().respond(createText("third"));
    second.respond(createText(LARGE_BODY));
    first.getEventLoop().submit(() -> {}).sync();
    assertThat(handler.requestCount).as("the GET waits for the PUTs").hasValue(3);
    first.respond(createText("first"));

    for (String expected : List.of("first", LARGE_BODY, "third", "GET /last")) {
      assertThat(client.readResponse().body()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersBatchedResponsesAmongOthers(boolean halfCloses) throws Exception {
    int requestCount = 250;
    int textIndex = 200;
    client.sendText(formatHead("PUT /overlapped").repeat(requestCount));
    await().until(() -> handler.heldExchanges.size() == requestCount);
    if (halfCloses) {
      client.shutDownOutput();
    }
    Runnable respondToAll =
        () -> {
          for (int index = 0; index < requestCount; index++) {
            var response =
                index == textIndex
                    ? createText("text")
                    : Responses.create(HttpResponseStatus.NO_CONTENT);
            response.headers().set("index", index).set("date", "today");
            handler.heldExchanges.remove().respond(response);
          }
        };
    handler.heldExchanges.element().execute(respondToAll);

    for (int index = 0; index < requestCount; index++) {
      RawClient.Response response = client.readResponse();
      if (index == textIndex) {
        assertThat(response.body()).isEqualTo("text");
      } else {
        var expectedFields =
            Map.of("cache-control", "no-cache", "date", "today", "index", Integer.toString(index));
        assertThat(response).isEqualTo(new RawClient.Response(204, expectedFields, ""));
      }
    }
    if (halfCloses) {
      assertThat(client.readUntilClosed()).isEmpty();
    } else {
      assertThat(client.sendRequest("GET /direct/a").body()).isEqualTo("/direct/a");
    }
  }

  @Test
  void doesNotLetDirectResponseOvertakeEarlierRequest() throws Exception {
    client.sendText(formatHead("GET /held") + formatHead("GET /direct"));
    handler.heldExchanges.take().respond(createText("first"));

    assertThat(client.readResponse().body()).isEqualTo("first");
    assertThat(client.readResponse().body()).isEqualTo("GET /direct");
    assertThat(client.sendRequest("GET /direct").body()).hasSize(DirectResponse.MAX_BODY_BYTES);
  }

  @Test
  void doesNotParseDiscardedBodyAsRequest() throws IOException {
    String body = formatHead("GET /direct");
    assertThat(client.sendRequest("PUT /a", "Content-Length: " + body.length()).status())
        .isEqualTo(200);
    client.sendText(body);
    assertThat(client.sendRequest("GET /next").body()).isEqualTo("GET /next");
  }

  @Test
  void sendsContinueOnlyIfHandlerReadsBody() throws IOException {
    String[] fields = {"Expect: 100-continue", "Content-Length: 2"};
    assertThat(client.sendRequest("PUT /echo", fields).status()).isEqualTo(100);
    client.sendText("ok");
    assertThat(client.readResponse().body()).isEqualTo("ok");

    assertThat(client.sendRequest("PUT /a", fields).fields()).containsEntry("connection", "close");
    assertThat(client.readUntilClosed()).isEmpty();
  }

  @Test
  void streamsBothBodiesAfterInterimResponse() throws IOException {
    assertThat(client.sendRequest("POST /stream", "Transfer-Encoding: chunked").fields())
        .containsEntry("link", "</a>");
    client.sendText("2\r\nab\r\n3\r\ncde\r\n0\r\n\r\n");
    assertThat(client.readResponse().body()).isEqualTo("abcde");
  }

  @Test
  void delimitsStreamedResponseByCloseForHttp10() throws IOException {
    client.sendText(
        "POST /stream HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: 2\r\n\r\nab");
    assertThat(client.readHead().fields()).doesNotContainKey("transfer-encoding");
    assertThat(client.readUntilClosed()).isEqualTo("ab");
  }

  @Test
  void answersClientThatHalfCloses() throws Exception {
    client.sendText(formatHead("GET /held") + formatHead("GET /second"));
    client.shutDownOutput();
    handler.heldExchanges.take().respond(createText("first"));
    assertThat(client.readUntilClosed()).contains("first").endsWith("GET /second");
  }

  @Test
  void sendsMoreThanSendBufferAfterHalfClose() throws Exception {
    int responseCount = 16;
    client.sendText(formatHead("GET /held") + formatHead("GET /large").repeat(responseCount));
    client.shutDownOutput();
    HttpExchange held = handler.heldExchanges.take();
    // The delays let the server see the FIN, and then fill its send buffer.
    held.getEventLoop()
        .schedule(() -> held.respond(createText("first")), 100, TimeUnit.MILLISECONDS)
        .sync();
    Thread.sleep(200);

    assertThat(client.readResponse().body()).isEqualTo("first");
    for (int i = 0; i < responseCount; i++) {
      assertThat(client.readResponse().body().length()).isEqualTo(LARGE_BODY.length());
    }
    assertThat(client.readUntilClosed()).isEmpty();
  }

  @Test
  void doesNotOverwriteUnsentDirectResponse() throws IOException {
    client.sendText(formatHead("GET /direct/first") + formatHead("GET /direct/second"));
    assertThat(client.readResponse().body()).isEqualTo("/direct/first");
    assertThat(client.readResponse().body()).isEqualTo("/direct/second");
    assertThat(client.sendRequest("GET /direct/third").body()).isEqualTo("/direct/third");
  }

  @Test
  void rejectsTruncatedBody() throws IOException {
    client.sendText(formatHead("PUT /echo", "Content-Length: 5") + "ab");
    client.shutDownOutput();
    assertThat(client.readUntilClosed()).isEmpty();
  }

  @Test
  void refusesCleartextHttp2() throws IOException {
    client.sendText("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
    client.readResponse().assertProblem(505, "unsupported_http_version");
  }

  @Test
  void hidesHandlerDefectBehind500() throws IOException {
    RawClient.Response response = client.sendRequest("GET /defect");
    response.assertProblem(500, "internal_error");
    assertThat(response.body()).doesNotContain("secret");
  }

  @Test
  void drainFinishesRequestsAndClosesIdleConnections() throws Exception {
    RawClient idleClient = servers.connectClient(server);
    client.sendText(formatHead("GET /held"));
    HttpExchange held = handler.heldExchanges.take();
    await().until(() -> server.getConnectionCount() == 2);

    Thread drainer = Thread.startVirtualThread(() -> server.drain(Duration.ofMinutes(1), () -> {}));
    assertThat(idleClient.readUntilClosed()).isEmpty();
    held.respond(createText("finished"));

    assertThat(client.readUntilClosed())
        .containsIgnoringCase("connection: close")
        .endsWith("finished");
    client.close();
    drainer.join();
  }

  @Test
  void drainAnswersRequestThatIsPipelinedBehindASlowOne() throws Exception {
    client.sendText(formatHead("GET /held") + formatHead("GET /queued"));
    HttpExchange held = handler.heldExchanges.take();
    held.getEventLoop().submit(() -> {}).get();

    Thread drainer = Thread.startVirtualThread(() -> server.drain(Duration.ofMinutes(1), () -> {}));
    await().until(() -> drainer.getState() == Thread.State.TIMED_WAITING);
    held.respond(createText("finished"));

    assertThat(client.readUntilClosed()).contains("finished").endsWith("GET /queued");
    client.close();
    drainer.join();
  }

  @Test
  void namesAddressThatIsInUse() throws Exception {
    client.sendText(formatHead("GET /held"));
    EventLoop loop = handler.heldExchanges.take().getEventLoop();
    assertThatThrownBy(
            () -> HttpServer.start(loop, server.getAddress(), HttpOptions.createDefault(), handler))
        .hasMessageContaining("cannot listen on")
        .hasMessageContaining(":" + server.getAddress().getPort());
  }
}
