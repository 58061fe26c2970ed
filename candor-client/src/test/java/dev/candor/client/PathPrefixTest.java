package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Origins whose {@code shards[].url} has a path, as behind one proxy. */
class PathPrefixTest {
  @ParameterizedTest
  @ValueSource(strings = {"/shard-1", "/shard-1/"})
  void forwardedBatchKeepsThePrefix(String prefix) {
    try (ScriptedNode proxy = new ScriptedNode().addVersion(200, "1:5:0");
        HttpClient http = HttpClient.newHttpClient()) {
      ShardClient client = new ShardClient(http, List.of(proxy.getUrl().resolve(prefix)));
      for (int count = 0; count < 2; count++) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
        client.post("/_candor/batch", Map.of(), new byte[1], TickRange.ALL, () -> deadlineNanos);
      }

      assertThat(proxy.requests)
          .extracting("target")
          .containsExactly("/shard-1/_candor/batch", "/shard-1/_candor/batch");
    }
  }

  @Test
  void redirectedWriteKeepsThePrefix() {
    try (ScriptedNode proxy =
            new ScriptedNode()
                .addAnswer(307, "", "Location", "/shard-1/price")
                .addVersion(204, "1:5:0");
        HttpClient http = HttpClient.newHttpClient()) {
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
      new ShardClient(http, List.of(proxy.getUrl()))
          .post("/price", Map.of(), new byte[1], TickRange.ALL, () -> deadlineNanos);

      assertThat(proxy.requests).extracting("target").containsExactly("/price", "/shard-1/price");
    }
  }
}
