package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(20)
class EdgeWatchTest extends ProxySelector {
  private final BlockingQueue<HttpExchange> exchanges = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> values = new LinkedBlockingQueue<>();
  private final AtomicInteger streamCount = new AtomicInteger();
  private volatile long connectDelayMillis;
  private volatile long wallOffsetSeconds;
  private volatile CompletableFuture<Void> tokenRenewal = CompletableFuture.completedFuture(null);

  @AutoClose private final ScriptedNode edge = new ScriptedNode().addHandler(exchanges::add);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(this).build();

  @AfterEach
  void stopClient() {
    http.shutdownNow();
  }

  @Override
  public List<Proxy> select(URI url) {
    new CompletableFuture<>()
        .completeOnTimeout(url, connectDelayMillis, TimeUnit.MILLISECONDS)
        .join();
    return List.of(Proxy.NO_PROXY);
  }

  @Override
  public void connectFailed(URI url, SocketAddress address, IOException failure) {}

  @Test
  void delayOfEveryMessageCountsAsAge() throws Exception {
    startWatch(60_000);
    HttpExchange exchange = exchanges.take();
    Thread.sleep(1_000);
    exchange.sendResponseHeaders(200, 0);
    sendSnapshot(exchange, 1, 0);
    assertThat(values.poll(200, TimeUnit.MILLISECONDS)).isNull();
    sendSnapshot(exchange, 2, 10_000);
    assertThat(values.take()).isEqualTo("2");
  }

  @Test
  void timeBeforeTheRequestLeavesDoesNotCountAsAge() throws Exception {
    connectDelayMillis = 3_000;
    startWatch(60_000);
    sendSnapshot(acceptStream(), 1, 1_900);
    assertThat(values.take()).isEqualTo("1");
  }

  @Test
  void successorReplacesTheStreamOnceItIsNoOlder() throws Exception {
    startWatch(1_500);
    HttpExchange first = acceptStream();
    sendSnapshot(first, 2, 10_000);
    assertThat(values.take()).isEqualTo("2");
    long currentAtMillis = 10_000;
    while (streamCount.get() == 1) {
      sendText(first, WatchStateTest.formatHeartbeat(currentAtMillis += 1_000));
      Thread.sleep(50);
    }

    HttpExchange second = acceptStream();
    sendSnapshot(second, 1, 10_000);
    assertThat(values.poll(100, TimeUnit.MILLISECONDS)).isNull();
    sendSnapshot(second, 2, 11_000);
    assertThat(values.poll(100, TimeUnit.MILLISECONDS)).isNull();
    sendSnapshot(second, 3, 12_000);
    assertThat(values.take()).isEqualTo("3");
    first.close();
    sendSnapshot(second, 4, 13_000);
    assertThat(values.take()).isEqualTo("4");
  }

  @Test
  void snapshotExpiresWhileTheSuccessorWaitsForItsToken() throws Exception {
    tokenRenewal = new CompletableFuture<>();
    startWatch(100);
    sendSnapshot(acceptStream(), 1, 10_000);
    assertThat(values.poll(5, TimeUnit.SECONDS)).isEqualTo("1");
    assertThat(values.poll(5, TimeUnit.SECONDS)).contains("no fresh snapshot");
    assertThat(streamCount).hasValueGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_600})
  void snapshotThatWaitedThroughASuspendIsNotFresh(long stepBackSeconds) throws Exception {
    startWatch(60_000);
    HttpExchange exchange = acceptStream();
    wallOffsetSeconds = -stepBackSeconds;
    sendSnapshot(exchange, 1, 10_000);
    assertThat(values.take()).isEqualTo("1");

    wallOffsetSeconds = 60 - stepBackSeconds;
    try {
      sendSnapshot(exchange, 2, 11_000);
    } catch (IOException _) {
      // The watch has already left the stream.
    }
    assertThat(values.take()).contains("no fresh snapshot");
  }

  private void startWatch(long renewalIntervalMillis) {
    HttpRequest request =
        HttpRequest.newBuilder(edge.getUrl()).timeout(Duration.ofSeconds(10)).build();
    Thread.startVirtualThread(
        () -> {
          try (var watch =
              new EdgeWatch(
                  () -> {
                    if (streamCount.incrementAndGet() > 1) {
                      tokenRenewal.join();
                    }
                    return WatchStream.open(
                        http,
                        request,
                        () -> Instant.now().plusSeconds(wallOffsetSeconds),
                        _ -> false);
                  },
                  renewalIntervalMillis)) {
            while (true) {
              values.add(watch.awaitChange().entries().getFirst().getText());
            }
          } catch (IOException | InterruptedException e) {
            values.add(e.toString());
          }
        });
  }

  private HttpExchange acceptStream() throws IOException, InterruptedException {
    HttpExchange exchange = exchanges.take();
    exchange.sendResponseHeaders(200, 0);
    return exchange;
  }

  /** A {@code currentAtMillis} in the client's future counts as the heartbeat's arrival. */
  private static void sendSnapshot(HttpExchange exchange, int value, long currentAtMillis)
      throws IOException {
    String json =
        "{\"entries\":[{\"key\":\"/a\",\"version\":\"0:%1$d:0\",\"value\":\"%1$d\"}]}"
            .formatted(value);
    sendText(exchange, WatchStateTest.formatSnapshot(json, currentAtMillis));
  }

  private static void sendText(HttpExchange exchange, String text) throws IOException {
    exchange.getResponseBody().write(text.getBytes(StandardCharsets.UTF_8));
    exchange.getResponseBody().flush();
  }
}
