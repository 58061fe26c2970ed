package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ShardClientTest {
  private static final long JUMP_NANOS = TimeUnit.SECONDS.toNanos(7);

  @Test
  void writeIsNotRetriedAfterASuspendHasPassedItsDeadline() {
    AtomicLong deadlineNanos = new AtomicLong();
    try (ScriptedNode node = new ScriptedNode();
        HttpClient http = HttpClient.newHttpClient()) {
      node.addHandler(
              exchange -> {
                deadlineNanos.addAndGet(-JUMP_NANOS);
                byte[] body = "{\"cause\":\"write_expired\"}".getBytes(StandardCharsets.UTF_8);
                exchange.getResponseHeaders().set("Candor-Tick", "60000");
                exchange.sendResponseHeaders(503, body.length);
                exchange.getResponseBody().write(body);
                exchange.close();
              })
          .addVersion(200, "1:60000:0");
      ShardClient client = new ShardClient(http, List.of(node.getUrl()));
      deadlineNanos.set(System.nanoTime() + JUMP_NANOS);

      assertThatThrownBy(
              () -> client.post("/a", Map.of(), new byte[1], TickRange.ALL, deadlineNanos::get))
          .isInstanceOf(UnavailableException.class);
      assertThat(node.requests).hasSize(1);
    }
  }

  @Test
  void longAttemptDoesNotExtrapolateAnOldTick() {
    TickEstimate estimate = new TickEstimate();
    estimate.recordTick(60_000, System.nanoTime() - TimeUnit.SECONDS.toNanos(20));
    long timeoutNanos = TimeUnit.MINUTES.toNanos(10);
    WriteAttempts attempts =
        new WriteAttempts(null, TickRange.ALL, () -> System.nanoTime() + timeoutNanos);

    attempts.createAttempt(Request.createBatch(""), estimate, timeoutNanos);

    assertThat(attempts.isProbe()).isTrue();
  }

  @Test
  void attemptAfterASuspendHasNoFutureTick() {
    TickEstimate estimate = new TickEstimate();
    AtomicLong deadlineNanos = new AtomicLong(System.nanoTime() + TimeUnit.SECONDS.toNanos(4));
    WriteAttempts attempts = new WriteAttempts(null, TickRange.ALL, deadlineNanos::get);
    deadlineNanos.addAndGet(-JUMP_NANOS);
    estimate.recordTick(60_000, System.nanoTime());

    Request attempt = attempts.createAttempt(Request.createBatch(""), estimate, JUMP_NANOS);

    assertThat(TickRange.parse(attempt.headers().get(TickRange.HEADER)).maxTick())
        .isLessThan(60_000);
  }
}
