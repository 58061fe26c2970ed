package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.server.http.CandorHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchResponseTest {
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
