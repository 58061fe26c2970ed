package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each response names its path, and whether its connection was on the shared loop. */
@Timeout(30)
class SharedLoopTest {
  private final TestServers servers = new TestServers();
  private final EventLoopGroup group = EventLoops.createGroup("shared", 1);
  private final SharedLoop shared = new SharedLoop(group.next(), target -> !target.equals("/page"));
  private long nowNanos;
  private long cpuNanos;

  @AfterEach
  void stopLoops() throws IOException {
    servers.close();
    EventLoops.shutDown(group);
  }

  @Test
  void connectionFollowsItsMissesAndReturnsWithHits() throws IOException {
    RawClient client = connectGuest(HttpOptions.createDefault());
    assertThat(readRepeatedly(client, "/hit", 40)).isEqualTo("/hit false");
  }

  @Test
  void otherRequestsNeverRunOnTheSharedLoop() throws IOException {
    RawClient client = connectGuest(HttpOptions.createDefault());
    assertThat(client.sendRequest("GET /page").body()).isEqualTo("/page false");
    assertThat(readRepeatedly(client, "/miss", 10)).isEqualTo("/miss false");
    assertThat(connectGuest(HttpOptions.createDefault()).sendRequest("DELETE /miss").body())
        .isEqualTo("/miss false");
  }

  @Test
  void busyOrStarvedLoopHostsNoConnection() throws IOException {
    RawClient client = connectGuest(HttpOptions.createDefault());
    recordSample(1, 0.9);
    assertThat(readRepeatedly(client, "/miss", 10)).isEqualTo("/miss false");
    recordSample(2, 0.1);
    assertThat(readRepeatedly(client, "/miss", 10)).isEqualTo("/miss true");
    recordSample(2, 0.1);
    assertThat(readRepeatedly(client, "/miss", 10)).isEqualTo("/miss false");
  }

  @Test
  void floodLeavesBeforeTheNextSample() throws IOException {
    RawClient client = connectGuest(HttpOptions.createDefault());
    assertThat(readRepeatedly(client, "/miss", SharedLoop.MAX_REQUESTS_PER_SAMPLE))
        .isEqualTo("/miss false");
  }

  @Test
  void pipelinedResponsesKeepTheirOrderAcrossMoves() throws IOException {
    RawClient client = connectGuest(HttpOptions.createDefault());
    for (int round = 0; round < 20; round++) {
      client.sendText(
          IntStream.range(0, 100)
              .mapToObj(index -> RawClient.formatHead("GET /miss/large/" + index))
              .collect(Collectors.joining()));
      for (int index = 0; index < 100; index++) {
        assertThat(client.readResponse().body()).startsWith("/miss/large/" + index + " ");
        if (index % 50 == 0) {
          recordSample(1, round % 2 == index / 50 ? 0.9 : 0.1);
        }
      }
    }
    client.sendText(RawClient.formatHead("GET /miss"));
    client.shutDownOutput();
    assertThat(client.readUntilClosed()).contains("/miss ");
  }

  @Test
  void idleTimeoutAppliesAfterAMove() throws IOException {
    Duration timeout = Duration.ofSeconds(1);
    assertThat(connectGuest(new HttpOptions(8, 1 << 20, timeout, timeout, null)).readUntilClosed())
        .isEmpty();
  }

  private RawClient connectGuest(HttpOptions options) throws IOException {
    RawClient client =
        servers.connectClient(servers.startServer(options.withSharedLoop(shared), this::respond));
    recordSample(1, 0.1);
    assertThat(readRepeatedly(client, "/miss", 10)).isEqualTo("/miss true");
    return client;
  }

  private void respond(HttpExchange exchange) {
    String path = exchange.getPath();
    String body =
        path + " " + shared.loop.inEventLoop() + (path.contains("large") ? "x".repeat(60_000) : "");
    if (path.startsWith("/miss")) {
      exchange.recordMiss();
    }
    exchange.allowPipelining();
    shared.loop.execute(() -> exchange.respond(TestHandler.createText(body)));
  }

  private void recordSample(int periodCount, double utilization) {
    nowNanos += periodCount * SharedLoop.SAMPLE_NANOS;
    cpuNanos += (long) (utilization * periodCount * SharedLoop.SAMPLE_NANOS);
    shared.recordSample(nowNanos, cpuNanos);
  }

  /** Returns the last body. */
  private static String readRepeatedly(RawClient client, String path, int count)
      throws IOException {
    for (int index = 1; index < count; index++) {
      client.sendRequest("GET " + path);
    }
    return client.sendRequest("GET " + path).body();
  }
}
