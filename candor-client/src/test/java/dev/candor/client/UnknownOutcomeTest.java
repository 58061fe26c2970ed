package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnknownOutcomeTest {
  @AutoClose private final ScriptedNode node = new ScriptedNode();
  @AutoClose private final CandorClient client = configureClient().build();
  private final Session session = client.openSession();

  @Test
  void nextWriteDependsOnTheLastPossibleTickOfEveryShard() {
    node.addAnswer(504, "")
        .addAnswer(401, "")
        .addVersion(404, "0:7:0")
        .addVersion(204, "1:60000:0");
    assertThatThrownBy(() -> session.put("/price", "2"))
        .isInstanceOf(OutcomeUnknownException.class);
    long lastTick = TickRange.parse(getHeader(0, "Candor-Ticks")).maxTick();
    String fence = "0:%1$d:999999999999999999, 1:%1$d:999999999999999999".formatted(lastTick);

    assertThat(session.getVersions()).hasToString(fence);
    session.get("/other");
    session.put("/balance", "2");

    assertThat(getHeader(2, "Candor-After")).isNull();
    assertThat(getHeader(3, "Candor-After")).isEqualTo("0:7:0, " + fence);
    assertThat(session.getVersions()).hasToString("0:7:0, 1:60000:0");
  }

  @Test
  void interruptedWriteExportsItsFenceOnlyOnceThatTickHasPassed() {
    Thread caller = Thread.currentThread();
    node.addHandler(_ -> caller.interrupt());
    long startNanos = System.nanoTime();
    assertThatThrownBy(() -> session.put("/price", "2"))
        .isInstanceOf(OutcomeUnknownException.class);

    long fenceTick = session.getVersions().getVersion(0).tick();

    assertThat(Thread.interrupted()).isTrue();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    assertThat(fenceTick).isLessThanOrEqualTo(ScriptedNode.INITIAL_TICK + elapsedMillis + 1);
  }

  @Test
  void fenceDoesNotHideTheVersionOfAWrite() {
    assertThat(
            VersionVector.parse(
                "0:9:999999999999999999, 0:7:0, 0:8:999999999999999999, 0:6:0, 1:4:999999999999999999, 1:5:0"))
        .hasToString("0:7:0, 0:9:999999999999999999, 1:5:0");
    assertThat(VersionVector.parse("0:7:0, 0:9:999999999999999999").getVersion(0))
        .hasToString("0:9:999999999999999999");
  }

  @Test
  void continuedSessionWaitsForAFenceButNotForAnotherFutureVersion() {
    String refusal = "{\"cause\":\"unknown_dependency\"}";
    node.addAnswer(400, refusal).addAnswer(400, refusal).addVersion(204, "0:60000:0");

    assertThatThrownBy(() -> client.openSession(VersionVector.parse("0:50000:0")).put("/a", "x"))
        .isExactlyInstanceOf(CandorException.class);
    assertThat(client.openSession(VersionVector.parse("0:50000:999999999999999999")).put("/a", "x"))
        .hasToString("0:60000:0");
  }

  @Test
  void firstAttemptThatCanTakeEffectHasTheTicksOfTheShard() {
    node.addVersion(204, "0:40000:0");
    session.put("/a", "x");
    assertThat(TickRange.parse(getHeader(0, "Candor-Ticks")).maxTick())
        .isBetween(ScriptedNode.INITIAL_TICK, ScriptedNode.INITIAL_TICK + 10_000);
  }

  @Test
  void attemptWithALongTimeoutCanBeRepeatedAtOnce() {
    node.addAnswer(504, "").addVersion(204, "0:40000:0");
    Duration timeout = Duration.ofMinutes(10);
    try (CandorClient other = configureClient().timeout(timeout).attemptTimeout(timeout).build()) {
      other.openSession().put("/a", "x");
    }

    TickRange first = TickRange.parse(getHeader(0, "Candor-Ticks"));
    TickRange second = TickRange.parse(getHeader(1, "Candor-Ticks"));
    assertThat(second.minTick()).isLessThan(first.minTick() + 30_000).isLessThan(second.maxTick());
    assertThat(first.maxTick()).isLessThan(first.minTick() + TickRange.IDEMPOTENCY_TICKS);
  }

  @Test
  void callEndsOnceNoFurtherAttemptCanTakeEffect() {
    node.addAnswer(504, "")
        .addAnswer(503, "{\"cause\":\"write_expired\"}", "Candor-Tick", "900000");

    assertThatThrownBy(() -> session.put("/a", "x")).isInstanceOf(OutcomeUnknownException.class);

    // The last attempt has an empty range, and could only have got the first one's result.
    assertThat(node.requests).hasSize(3);
  }

  @Test
  void failureOfTheTokenSupplierDoesNotHideAnUnansweredAttempt() {
    node.addAnswer(504, "");
    var failure = new IllegalStateException("the token service is unreachable");
    try (CandorClient other =
        configureClient()
            .bearerTokenSupplier(
                () -> {
                  if (!node.requests.isEmpty()) {
                    throw failure;
                  }
                  return "token";
                })
            .build()) {
      assertThatThrownBy(() -> other.openSession().put("/a", "x"))
          .isInstanceOf(OutcomeUnknownException.class)
          .hasRootCause(failure);
      assertThatThrownBy(() -> other.openSession().put("/a", "x")).isSameAs(failure);
    }
  }

  @Test
  void successWithoutAValidVersionIsAnUnknownOutcome() {
    node.addAnswer(204, "").addVersion(204, "malformed");
    assertThatThrownBy(() -> session.put("/a", "x")).isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> client.openSession().put("/a", "x"))
        .isInstanceOf(OutcomeUnknownException.class);
  }

  /** A proxy has lost the answer to the write, and has repeated it at another origin. */
  @ParameterizedTest
  @ValueSource(ints = {307, 429, 503})
  void answerToARepeatDoesNotProveThatNothingWasWritten(int status) {
    try (ScriptedNode stopped = new ScriptedNode();
        CandorClient other = configureClient().timeout(Duration.ofSeconds(2)).build()) {
      node.addAnswer(status, "{\"cause\":\"no_leader\"}", "Location", stopped.getUrl() + "/a");
      stopped.close();
      Session writer = other.openSession();

      assertThatThrownBy(() -> writer.put("/a", "x")).isInstanceOf(OutcomeUnknownException.class);
      assertThat(writer.getVersions().isEmpty()).isFalse();
    }
  }

  @Test
  void writeThatReachesNoNodeIsUnavailable() {
    try (CandorClient other = configureClient().timeout(Duration.ofSeconds(2)).build()) {
      node.close();

      assertThatThrownBy(() -> other.openSession().put("/a", "x"))
          .isInstanceOf(UnavailableException.class);
    }
  }

  private String getHeader(int requestIndex, String name) {
    return node.requests.get(requestIndex).headers().getFirst(name);
  }

  private CandorClient.Builder configureClient() {
    return CandorClient.builder().edges(List.of(node.getUrl())).origins(List.of(node.getUrl()));
  }
}
