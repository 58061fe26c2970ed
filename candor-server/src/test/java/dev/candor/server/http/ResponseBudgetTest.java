package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.cache.MemoryBudget;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ResponseBudgetTest {
  @AutoClose private final TestServers servers = new TestServers();

  @Test
  void responseAboveTheLimitIsReplacedOnlyForARead() throws IOException {
    RawClient client = servers.connectClient(startServer(100_000, new TestHandler()));
    client.sendRequest("GET /large").assertProblem(503, "overloaded");
    assertThat(client.sendRequest("POST /large").status()).isEqualTo(200);
    client.sendRequest("GET /large").assertProblem(503, "overloaded");
  }

  @Test
  void sharedChunkIsNotCopiedWholeForEachSlowReader() throws IOException {
    byte[] chunk = new byte[32 << 20];
    HttpServer server =
        startServer(
            1 << 30,
            exchange -> {
              exchange.startResponse(Responses.create(HttpResponseStatus.OK));
              var _ = exchange.writeSharedChunk(chunk);
            });
    var memory = ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
    long initialBytes = memory.usedDirectMemory();
    for (int index = 0; index < 4; index++) {
      RawClient client = servers.connectClient(server);
      client.sendText(RawClient.formatHead("GET /"));
      assertThat(client.readHead().status()).isEqualTo(200);
    }
    assertThat(memory.usedDirectMemory() - initialBytes).isLessThan(chunk.length);
  }

  @Test
  void smallPartsOfALargeSharedChunkCountOnce() {
    byte[][] parts = {new byte[60_000], new byte[300_000], new byte[10]};
    var budget = new ByteBudget(new MemoryBudget(400_000));
    for (int index = 0; index < 10; index++) {
      assertThat(budget.tryRetainAll(parts)).isTrue();
    }
    assertThat(budget.tryRetainAll(new byte[][] {new byte[30_000], new byte[300_000]})).isFalse();
    for (int index = 0; index < 10; index++) {
      budget.releaseAll(parts);
    }
    assertThat(budget.tryReserve(400_000)).isTrue();
    assertThat(budget.tryReserve(1)).isFalse();
  }

  private HttpServer startServer(int maxBufferedBytes, HttpHandler handler) {
    Duration timeout = Duration.ofMinutes(1);
    return servers.startServer(
        new HttpOptions(8, maxBufferedBytes, timeout, timeout, null), handler);
  }
}
