package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PushIntervalTest {
  private static final long MILLISECOND = 1_000_000;

  private final PushInterval interval = new PushInterval();

  private long recordTimers(int count, long latenessNanos) {
    for (int index = 0; index < count; index++) {
      interval.recordTimer(latenessNanos);
    }
    return interval.getNanos();
  }

  @Test
  void intervalRisesWhileTimersAreLateAndThenReturnsToZero() {
    interval.setHostEdgeCount(64);

    assertThat(recordTimers(40, 0)).isZero();
    assertThat(recordTimers(1, 10_000 * MILLISECOND)).isLessThan(10 * MILLISECOND);
    assertThat(recordTimers(20, 51 * MILLISECOND)).isEqualTo(100 * MILLISECOND);
    assertThat(interval.scaleDown(9)).isOne();
    assertThat(recordTimers(40, 0)).isZero();
    assertThat(interval.scaleDown(9)).isEqualTo(9);
  }

  @Test
  void hostWithVeryManyEdgesKeepsAMinimumWhileTimersAreOnTime() {
    interval.setHostEdgeCount(164);
    assertThat(recordTimers(40, 0)).isEqualTo(30 * MILLISECOND);

    interval.setHostEdgeCount(1_332);
    assertThat(recordTimers(40, 0)).isEqualTo(40 * MILLISECOND);
    assertThat(recordTimers(20, 51 * MILLISECOND)).isEqualTo(100 * MILLISECOND);
  }

  @Test
  void intervalSettlesAtTwiceTheLateness() {
    interval.setHostEdgeCount(64);

    assertThat(recordTimers(60, 10 * MILLISECOND)).isBetween(15 * MILLISECOND, 25 * MILLISECOND);
    assertThat(interval.isSaturated()).isFalse();
    assertThat(recordTimers(60, 40 * MILLISECOND)).isBetween(75 * MILLISECOND, 85 * MILLISECOND);
    assertThat(interval.isSaturated()).isTrue();
  }

  @Test
  void edgeThatIsAloneOnItsHostRequestsEveryPush() {
    interval.setHostEdgeCount(0);

    assertThat(recordTimers(100, 50 * MILLISECOND)).isZero();
  }
}
