package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Deferred responses, which the test completes, among direct ones and exchanges. */
class DirectQueueTest implements HttpHandler {
  @AutoClose private final TestServers servers = new TestServers();
  private final TestHandler others = new TestHandler();
  private final BlockingQueue<DeferredResponse> deferredResponses = new LinkedBlockingQueue<>();
  private RawClient client;

  @Override
  public void handle(HttpExchange exchange) {
    others.handle(exchange);
  }

  @Override
  public void respondDirectly(DirectRequest request, DirectResponse response) {
    if (request.getPath().startsWith("/deferred")) {
      deferredResponses.add(Objects.requireNonNull(response.tryDefer()));
    } else {
      others.respondDirectly(request, response);
    }
  }

  @BeforeEach
  void connectClient() throws IOException {
    client = servers.connectClient(this);
  }

  @Test
  void responsesLeaveInRequestOrder() throws Exception {
    client.sendText(
        formatGets("/deferred1", "/direct2", "/deferred3", "/deferred4", "/plain5", "/direct6"));
    List<DeferredResponse> deferred = takeDeferred(3);
    completeWithPath(deferred.get(2));
    deferred
        .get(1)
        .execute(
            () ->
                deferred
                    .get(1)
                    .completeInExchange(
                        exchange ->
                            exchange.respond(TestHandler.createText(TestHandler.LARGE_BODY))));
    completeWithPath(deferred.get(0));
    assertThat(readBodies(6))
        .containsExactly(
            "/deferred1",
            "/direct2",
            TestHandler.LARGE_BODY,
            "/deferred4",
            "GET /plain5",
            "GET /direct6");
  }

  @Test
  void requestThatAReadSplitsStaysDirect() throws Exception {
    String requests = formatGets("/deferred1", "/deferred2");
    client.sendText(requests.substring(0, requests.length() - 9));
    DeferredResponse first = takeDeferred(1).getFirst();
    client.sendText(requests.substring(requests.length() - 9));
    completeWithPath(takeDeferred(1).getFirst());
    completeWithPath(first);
    assertThat(readBodies(2)).containsExactly("/deferred1", "/deferred2");
  }

  @Test
  void fullPipelineIsNotReadUntilItsFirstResponseLeaves() throws Exception {
    int limit = HttpOptions.MAX_PIPELINED_REQUESTS;
    String[] paths =
        IntStream.range(0, limit + 100)
            .mapToObj(index -> "/deferred" + index)
            .toArray(String[]::new);
    client.sendText(formatGets(paths));
    List<DeferredResponse> deferred = takeDeferred(limit);
    assertThat(deferredResponses.poll(100, TimeUnit.MILLISECONDS)).isNull();
    deferred.forEach(DirectQueueTest::completeWithPath);
    takeDeferred(100).forEach(DirectQueueTest::completeWithPath);
    assertThat(readBodies(paths.length)).containsExactly(paths);
  }

  @Test
  void halfClosedClientGetsEveryResponse() throws Exception {
    String[] paths =
        IntStream.range(0, HttpOptions.MAX_PIPELINED_REQUESTS + 10)
            .mapToObj(index -> (index == 0 ? "/deferred" : "/direct") + index)
            .toArray(String[]::new);
    client.sendText(formatGets(paths));
    client.shutDownOutput();
    completeWithPath(takeDeferred(1).getFirst());
    List<String> bodies = readBodies(paths.length);
    assertThat(bodies.stream().map(body -> body.replace("GET ", ""))).containsExactly(paths);
    assertThat(client.readUntilClosed()).isEmpty();
  }

  @Test
  void failedTaskIsAnInternalErrorOfItsRequestAlone() throws Exception {
    client.sendText(formatGets("/deferred1", "/direct2"));
    takeDeferred(1)
        .getFirst()
        .execute(
            () -> {
              throw new IllegalStateException("defect");
            });
    client.readResponse().assertProblem(500, "internal_error");
    assertThat(readBodies(1)).containsExactly("/direct2");
  }

  private static String formatGets(String... paths) {
    return List.of(paths).stream()
        .map(path -> RawClient.formatHead("GET " + path))
        .collect(Collectors.joining());
  }

  static void completeWithPath(DeferredResponse deferred) {
    deferred.execute(
        () ->
            deferred.tryComplete(
                0,
                (request, response) ->
                    response
                        .append(DirectResponse.encodeFragment("HTTP/1.1 200 OK\r\n"))
                        .finish(DirectResponse.encodeFragment(request.getPath()))));
  }

  private List<DeferredResponse> takeDeferred(int count) throws InterruptedException {
    List<DeferredResponse> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(Objects.requireNonNull(deferredResponses.poll(30, TimeUnit.SECONDS)));
    }
    return taken;
  }

  private List<String> readBodies(int count) throws IOException {
    List<String> bodies = new ArrayList<>();
    while (bodies.size() < count) {
      bodies.add(client.readResponse().body());
    }
    return bodies;
  }
}
