package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SessionTest {
  private static final byte[] BODY = {1};
  private static final Version EXPECTED = new Version(0, 1, 0);

  @AutoClose private final ScriptedNode first = new ScriptedNode();
  @AutoClose private final ScriptedNode second = new ScriptedNode();
  @AutoClose private final CandorClient client = configureClient().build();
  private final Session session = client.openSession();

  @Test
  void sendsEverythingItHasSeenAsCandorAfter() {
    first.addVersion(204, "1:5:0").addVersion(404, "0:7:2").addVersion(204, "1:9:0");
    session.put("/a", "x");
    assertThat(session.get("/b").isPresent()).isFalse();
    session.delete("/a");
    assertThat(first.requests)
        .extracting(request -> request.headers().getFirst("Candor-After"))
        .containsExactly(null, "1:5:0", "0:7:2, 1:5:0");
    assertThat(session.getVersions()).hasToString("0:7:2, 1:9:0");
  }

  @Test
  void textWithAnUnpairedSurrogateIsNotWritten() {
    first.addVersion(204, "0:5:0");
    assertThatThrownBy(() -> session.put("/a", "\uD83D"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("unpaired surrogate");
    assertThat(first.requests).isEmpty();
  }

  @Test
  void watchDoesNotMoveReadsToAnotherEdge() throws InterruptedException {
    first.addHandler(_ -> {}).addVersion(404, "0:1:0");
    second.addVersion(404, "0:2:0");
    session.watchKeys(
        List.of("/a"),
        new Watch.Listener() {
          @Override
          public void onSnapshot(Snapshot snapshot) {}

          @Override
          public void onStale() {}

          @Override
          public void onFailure(CandorException failure) {}
        });
    while (first.requests.isEmpty()) {
      Thread.sleep(10);
    }
    Thread.sleep(600);

    try {
      assertThat(session.get("/a").version()).hasToString("0:1:0");
    } finally {
      first.close();
    }
  }

  @Test
  void followsRedirectWithBodyAndTokenAndRemembersLeader() {
    first.addAnswer(307, "", "Location", second.getUrl() + "/a");
    second.addVersion(204, "0:5:0");
    session.put("/a", "one");
    session.put("/a", "two");
    assertThat(first.requests).hasSize(1);
    assertThat(second.requests)
        .extracting(ScriptedNode.ReceivedRequest::body)
        .containsExactly("one", "two");
    assertThat(second.requests.getFirst().headers().getFirst("Authorization"))
        .isEqualTo("Bearer token");
  }

  @Test
  void retriesWriteThatCertainlyHadNoEffect() {
    first.close();
    second.addAnswer(503, "").addVersion(204, "0:5:0");
    assertThat(session.put("/a", "x")).hasToString("0:5:0");
  }

  @Test
  void everyAttemptOfAWriteHasTheSameIdempotencyKey() {
    first.addHandler(HttpExchange::close).addAnswer(503, "upstream connect error");
    second.addAnswer(504, "").addVersion(204, "0:5:0");

    assertThat(session.putIfAbsent("/a", BODY, "")).hasToString("0:5:0");
    session.delete("/a");

    String key = first.requests.getFirst().headers().getFirst("Idempotency-Key");
    assertThat(Stream.concat(first.requests.stream(), second.requests.stream()))
        .map(request -> key.equals(request.headers().getFirst("Idempotency-Key")))
        .containsExactly(true, true, true, true, false);
  }

  @Test
  void no503ProvesThatNothingWasWritten() {
    second.close();
    first.addAnswer(503, "{\"cause\":\"overloaded\"}").addAnswer(401, "");
    first.addAnswer(503, "upstream connect error").addAnswer(401, "");

    assertThatThrownBy(() -> session.put("/a", "x")).isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> session.put("/a", "x")).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void repeatsAPathThatAProxyMayChange() {
    first.addVersion(404, "0:1:0");

    Stream.of("/a%2Fb", "/a//b", "/a/b").forEach(session::get);

    assertThat(first.requests)
        .map(request -> request.headers().getFirst("Candor-Path"))
        .containsExactly("/a%2Fb", "/a//b", null);
  }

  @Test
  void repeatsConditionalWriteWithUnknownOutcome() {
    first.addAnswer(504, "");
    second.addVersion(204, "0:5:0");
    assertThat(session.putIfMatch("/a", BODY, "", EXPECTED)).hasToString("0:5:0");
    assertThat(second.requests.getFirst().headers().getFirst("If-Match")).isEqualTo("\"0:1:0\"");
  }

  @Test
  void followsTheShardsTicksButNeverRetriesBeyondTheRetentionOfTheKey() {
    String refusal = "{\"cause\":\"write_expired\"}";
    first
        .addAnswer(503, refusal, "Candor-Tick", "50000")
        .addAnswer(503, refusal, "Candor-Tick", "900000");
    second.addAnswer(504, "").addVersion(204, "0:50000:0");

    session.put("/a", "x");

    TickRange unanswered = getTicks(second.requests.getFirst());
    assertThat(unanswered.maxTick()).isBetween(50_000L, 60_000L);
    assertThat(getTicks(second.requests.getLast()).maxTick())
        .isEqualTo(getTicks(first.requests.getFirst()).minTick() + TickRange.IDEMPOTENCY_TICKS);
  }

  @Test
  void nextWriteIsOrderedAfterEveryAttemptWithUnknownOutcome() {
    first.addAnswer(504, "");
    second.addAnswer(401, "").addVersion(204, "0:5:0");

    assertThatThrownBy(() -> session.put("/a", "x")).isInstanceOf(OutcomeUnknownException.class);
    session.put("/a", "y");

    assertThat(getTicks(second.requests.getLast()).minTick())
        .isGreaterThan(getTicks(first.requests.getFirst()).maxTick());
  }

  @Test
  void repeatsWriteAtAnotherOriginAfterSilence() {
    first.addHandler(_ -> {});
    second.addVersion(204, "0:5:0");

    try (CandorClient other = configureClient().attemptTimeout(Duration.ofMillis(500)).build()) {
      assertThat(other.openSession().put("/a", "x")).hasToString("0:5:0");
    }
  }

  @Test
  void reportsConflictOfARepeatBecauseItIsTheFirstAttemptsAnswer() {
    first.addAnswer(412, "").addAnswer(504, "");
    second.addAnswer(412, "");
    assertThatThrownBy(() -> session.putIfAbsent("/a", BODY, ""))
        .isInstanceOf(ConflictException.class);
    assertThatThrownBy(() -> session.deleteIfMatch("/a", EXPECTED))
        .isInstanceOf(ConflictException.class);
    assertThat(second.requests.getFirst().headers().getFirst("Idempotency-Key"))
        .isNotNull()
        .isEqualTo(first.requests.getLast().headers().getFirst("Idempotency-Key"));
  }

  @Test
  void failsOverFromEdgeThatStallsInBody() {
    first.addHandler(
        exchange -> {
          exchange.sendResponseHeaders(200, 10);
          exchange.getResponseBody().flush();
        });
    second.addAnswer(200, "x", "Candor-Version", "0:5:0");
    try (CandorClient other = configureClient().attemptTimeout(Duration.ofMillis(500)).build()) {
      assertThat(other.openSession().get("/a").getText()).isEqualTo("x");
    }
  }

  @Test
  void reportsCauseOfRefusalAfterTimeout() {
    first.addAnswer(503, "{\"detail\":\"shard 3 is unreachable\"}");
    second.close();
    try (CandorClient other = configureClient().timeout(Duration.ofSeconds(2)).build()) {
      assertThatThrownBy(() -> other.openSession().get("/a"))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("shard 3 is unreachable");
    }
  }

  @Test
  void doesNotTakeUnversioned404ForAbsentKey() {
    first.addAnswer(404, "<html>");
    assertThatThrownBy(() -> session.get("/a")).hasMessageContaining("HTTP 404");
    assertThat(second.requests).isEmpty();
  }

  @Test
  void escapesSnapshotKeysAndDecodesEachKindOfValue() {
    first.addAnswer(
        200,
        """
        {"entries": [{"key": "/a&b+%20", "version": "0:1:0", "value": "é"},
                     {"key": "/b", "version": "1:2:0", "value_base64": "/w=="},
                     {"key": "/c", "version": "0:3:0", "value": null}]}
        """,
        "Candor-Inputs",
        "opaque");
    Snapshot snapshot = session.getSnapshot(List.of("/a&b+%20", "/b", "/c"));
    assertThat(first.requests.getFirst().target())
        .startsWith("/_candor/snapshot?key=%2Fa%26b%2B%2520&key=");
    assertThat(snapshot.entries().getFirst().getText()).isEqualTo("é");
    assertThat(snapshot.getEntry("/b").body()).containsExactly(0xFF);
    assertThat(snapshot.getEntry("/c").isPresent()).isFalse();
    assertThat(snapshot.inputs()).isEqualTo("opaque");
    assertThat(session.getVersions()).hasToString("0:3:0, 1:2:0");
  }

  @Test
  void rejectsTagThatWouldSplitIntoTwo() {
    assertThatThrownBy(() -> session.purgeTags(List.of("a b"))).hasMessageContaining("\"a b\"");
  }

  private static TickRange getTicks(ScriptedNode.ReceivedRequest request) {
    return TickRange.parse(request.headers().getFirst(TickRange.HEADER));
  }

  private CandorClient.Builder configureClient() {
    List<URI> urls = List.of(first.getUrl(), second.getUrl());
    return CandorClient.builder().edges(urls).origins(urls).bearerToken("token\n");
  }
}
