package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Connections send far more requests than their handler finishes. */
@EnabledOnOs(OS.LINUX)
class PipelinedFloodTest implements HttpHandler {
  private static final int CLIENT_COUNT = 4;
  private static final int REQUEST_COUNT = 2 * HttpOptions.MAX_PIPELINED_REQUESTS;

  @AutoClose private final TestServers servers = new TestServers();
  private final List<BlockingQueue<DeferredResponse>> deferredByClient =
      IntStream.range(0, CLIENT_COUNT)
          .<BlockingQueue<DeferredResponse>>mapToObj(_ -> new LinkedBlockingQueue<>())
          .toList();
  private final BlockingQueue<HttpExchange> exchanges = new LinkedBlockingQueue<>();
  private final AtomicInteger shedCount = new AtomicInteger();

  @Override
  public void handle(HttpExchange exchange) {
    exchanges.add(exchange);
  }

  @Override
  public void respondDirectly(DirectRequest request, DirectResponse response) {
    DeferredResponse deferred = response.tryDefer();
    if (deferred == null) {
      response
          .append(DirectResponse.encodeFragment("HTTP/1.1 200 OK\r\n"))
          .finish(DirectResponse.encodeFragment(request.getPath()));
    } else {
      deferredByClient.get(request.getPath().charAt(1) - '0').add(deferred);
    }
  }

  @Override
  public void recordShedRequests(int count) {
    shedCount.addAndGet(count);
  }

  @Test
  void requestsThatWaitInTheSocketsAreRefusedInOrder() throws Exception {
    List<RawClient> clients = startFlood("GET");
    // At this rate, the last request would start after 20 s.
    for (int step = 0; step < REQUEST_COUNT / 4 && shedCount.get() == 0; step++) {
      TimeUnit.MILLISECONDS.sleep(20);
      for (BlockingQueue<DeferredResponse> deferred : deferredByClient) {
        DirectQueueTest.completeWithPath(
            Objects.requireNonNull(deferred.poll(30, TimeUnit.SECONDS)));
      }
    }
    assertThat(shedCount).hasPositiveValue();

    int refusedCount = 0;
    for (int clientIndex = 0; clientIndex < CLIENT_COUNT; clientIndex++) {
      Thread completer = startCompleter(deferredByClient.get(clientIndex));
      for (int index = 0; index < REQUEST_COUNT; index++) {
        var response = clients.get(clientIndex).readResponse();
        if (!response.body().equals("/" + clientIndex + "/" + index)) {
          response.assertProblem(503, "overloaded");
          refusedCount++;
        }
      }
      completer.interrupt();
    }
    assertThat(shedCount).hasValue(refusedCount);
  }

  @Test
  @ExpectedToFail("Only requests that are answered directly are shed")
  void requestsThatNeedAnExchangeAreRefusedToo() throws Exception {
    startFlood("HEAD");
    for (int step = 0; step < 100 && shedCount.get() == 0; step++) {
      TimeUnit.MILLISECONDS.sleep(20);
      HttpExchange exchange = Objects.requireNonNull(exchanges.poll(30, TimeUnit.SECONDS));
      exchange.execute(() -> exchange.respond(TestHandler.createText("")));
    }
    assertThat(shedCount).hasPositiveValue();
  }

  private List<RawClient> startFlood(String method) throws IOException {
    HttpServer server = servers.startServer(HttpOptions.createDefault().withShortReads(true), this);
    List<RawClient> clients = new ArrayList<>();
    for (int clientIndex = 0; clientIndex < CLIENT_COUNT; clientIndex++) {
      String prefix = method + " /" + clientIndex + "/";
      clients.add(servers.connectClient(server));
      clients
          .getLast()
          .sendText(
              IntStream.range(0, REQUEST_COUNT)
                  .mapToObj(index -> RawClient.formatHead(prefix + index))
                  .collect(Collectors.joining()));
    }
    return clients;
  }

  private static Thread startCompleter(BlockingQueue<DeferredResponse> deferred) {
    return Thread.ofVirtual()
        .start(
            () -> {
              try {
                while (true) {
                  DirectQueueTest.completeWithPath(deferred.take());
                }
              } catch (InterruptedException _) {
                // The client has read every response.
              }
            });
  }
}
