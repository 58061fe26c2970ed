package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.causal.Lineage;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private static final long MILLISECOND = 1_000_000;

  private enum Input {
    NONE,
    FRESH,
    EXPIRED_FROM_PARENT,
    EXPIRED_FROM_ORIGIN
  }

  private final OverloadDetector detector = new OverloadDetector(1);
  private long nowNanos;
  private int idsPerTick = 3;

  /** Returns whether any of the checks reported an overload. */
  private boolean runChecks(int checkCount, int intervalMillis, Input input) {
    boolean isOverloaded = false;
    for (int index = 0; index < checkCount; index++) {
      nowNanos += intervalMillis * MILLISECOND;
      if (input != Input.NONE) {
        long stampNanos = nowNanos - (input == Input.FRESH ? 0 : 1_000 * MILLISECOND);
        long tick = nowNanos / MILLISECOND;
        KeySet keyIds = KeySet.of(IntStream.range(0, idsPerTick * intervalMillis).toArray());
        Delta delta =
            new Delta(
                0,
                new Lineage(1, 1, 0),
                tick - intervalMillis,
                tick,
                keyIds,
                Dependencies.NONE,
                stampNanos);
        detector.recordDelta(delta, input == Input.EXPIRED_FROM_ORIGIN, nowNanos);
      }
      isOverloaded |= detector.checkOverload(nowNanos);
    }
    return isOverloaded;
  }

  private void runHealthy(int seconds) {
    assertThat(runChecks(10 * seconds, 100, Input.FRESH)).isFalse();
  }

  private boolean runStorm() {
    int usualIdsPerTick = idsPerTick;
    idsPerTick = 100;
    boolean isOverloaded = runChecks(2, 1_000, Input.EXPIRED_FROM_ORIGIN);
    idsPerTick = usualIdsPerTick;
    return isOverloaded;
  }

  @Test
  void edgeThatRecoversFromEachStormIsNotOverloaded() {
    runHealthy(31);
    for (int round = 0; round < 5; round++) {
      assertThat(runStorm()).isFalse();
      assertThat(runChecks(8, 1_000, Input.EXPIRED_FROM_ORIGIN)).isFalse();
      runHealthy(5);
    }
  }

  @Test
  void repeatedStormsDoNotHideAnEdgeThatStaysSlow() {
    runHealthy(31);
    for (int round = 0; round < 3; round++) {
      assertThat(runStorm()).isFalse();
      assertThat(runChecks(3, 1_000, Input.EXPIRED_FROM_ORIGIN)).isFalse();
    }
    assertThat(runStorm()).isTrue();
  }

  @Test
  void constantHighRateIsNoStorm() {
    idsPerTick = 100;
    runHealthy(31);
    assertThat(runChecks(3, 1_000, Input.FRESH)).isTrue();
  }

  @Test
  void onePauseIsNoOverloadButTwoAre() {
    runHealthy(31);
    assertThat(runChecks(1, 60_000, Input.FRESH)).isFalse();
    runHealthy(20);
    assertThat(runChecks(1, 5_000, Input.FRESH)).isFalse();
    runHealthy(1);
    assertThat(runChecks(1, 5_000, Input.FRESH)).isTrue();
  }

  @Test
  void stallsDuringStartupAndAHealAreExempt() {
    assertThat(runChecks(30, 1_000, Input.FRESH)).isFalse();
    assertThat(runChecks(600, 100, Input.NONE)).isFalse();
    assertThat(runChecks(15, 1_000, Input.EXPIRED_FROM_ORIGIN)).isFalse();
    assertThat(runChecks(3, 1_000, Input.FRESH)).isTrue();
  }

  @Test
  void expiredStampsCountOnlyOnAGatewayOrALateEdge() {
    runHealthy(31);
    assertThat(runChecks(100, 100, Input.EXPIRED_FROM_PARENT)).isFalse();
    assertThat(runChecks(100, 200, Input.FRESH)).isFalse();
    assertThat(runChecks(15, 200, Input.EXPIRED_FROM_PARENT)).isTrue();
    runHealthy(31);
    assertThat(runChecks(30, 100, Input.EXPIRED_FROM_ORIGIN)).isTrue();
  }

  @Test
  void backoffDoublesWithEachRecurrence() {
    runHealthy(31);
    for (int backoffSeconds : new int[] {60, 120, 240, 480, 960, 960}) {
      assertThat(runChecks(3, 1_000, Input.FRESH)).isTrue();
      runHealthy(backoffSeconds - 1);
      assertThat(detector.hasRecovered(nowNanos)).isFalse();
      runHealthy(1);
      assertThat(detector.hasRecovered(nowNanos)).isTrue();
    }
  }
}
