package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TickProbeTest {
  private static final String LARGE_VALUE = "x".repeat(100_000);

  @AutoClose private final ScriptedNode node = new ScriptedNode();

  @AutoClose
  private final CandorClient client =
      CandorClient.builder().origins(List.of(node.getUrl())).build();

  @Test
  void largeWriteIsUploadedOnce() {
    node.addVersion(204, "0:40001:0");
    client.openSession().put("/a", LARGE_VALUE);

    assertThat(node.probes)
        .singleElement()
        .satisfies(probe -> assertThat(probe.body().length()).isLessThan(100));
    assertThat(node.requests)
        .map(request -> request.body().length())
        .containsExactly(LARGE_VALUE.length());
  }

  @Test
  void largeWriteSucceedsIfAProxyDropsTheTicks() {
    node.ignoresTicks = true;
    node.addAnswer(412, "").addVersion(204, "0:40001:0");

    assertThat(client.openSession().put("/a", LARGE_VALUE)).hasToString("0:40001:0");
    assertThat(node.requests.getFirst().body())
        .contains("\"if_match\":\"*\"", "\"if_none_match\":\"*\"");
    assertThat(node.requests.getFirst().headers().getFirst("Idempotency-Key")).isNull();
    assertThat(node.requests.getLast().body()).hasSameSizeAs(LARGE_VALUE);
  }
}
