package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.server.http.CandorHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BatchResponseTest {
  @Test
  void bodyListsTheVersionOfEachShard() {
    Map<Integer, ShardOutcome> outcomes =
        new TreeMap<>(
            Map.of(
                0, new ShardOutcome.Written(new Version(0, 5, 1)),
                1, new ShardOutcome.Written(new Version(1, 6, 0))));

    FullHttpResponse response = BatchHandler.createResponse(outcomes, EmptyHttpHeaders.INSTANCE);

    assertThat(response.headers().get("Content-Type")).isEqualTo("application/json");
    assertThat(response.content().toString(StandardCharsets.UTF_8))
        .isEqualTo("{\"versions\":[\"0:5:1\",\"1:6:0\"]}");
  }

  @Test
  void versionFromAFormerShardDoesNotNameAFailedPart() {
    Map<Integer, ShardOutcome> outcomes =
        Map.of(
            0, new ShardOutcome.Written(new Version(1, 5, 0)),
            1, new ShardOutcome.Failed(ShardProblems.createPlacementChanging()));

    FullHttpResponse response = BatchHandler.createResponse(outcomes, EmptyHttpHeaders.INSTANCE);

    assertThat(response.status().code()).isEqualTo(504);
    assertThat(response.headers().get(CandorHeaders.VERSION)).isNull();
  }
}
