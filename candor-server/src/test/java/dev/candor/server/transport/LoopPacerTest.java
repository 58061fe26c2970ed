package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An event loop on a virtual clock, for 20 s. */
class LoopPacerTest {
  private static final long MICROSECOND = 1_000;
  private static final long DURATION_NANOS = 20_000_000 * MICROSECOND;

  private final LoopPacer pacer = new LoopPacer();
  private long nowNanos;

  @Test
  void frequentMissesArePolledInBatches() {
    int missCount = (int) (DURATION_NANOS / (200 * MICROSECOND));
    assertThat(countPolls(200 * MICROSECOND, true)).isLessThan(missCount / 4);
  }

  @Test
  void rareMissesAndFrequentHitsAreNotDelayed() {
    assertThat(countPolls(4_000 * MICROSECOND, true)).isEqualTo(5_000);
    assertThat(countPolls(200 * MICROSECOND, false)).isEqualTo(100_000);
    assertThat(pacer.isActive()).isFalse();
  }

  @Test
  void clientThatAwaitsEachAnswerKeepsItsRate() {
    int pollCount = 0;
    for (; nowNanos < DURATION_NANOS; pollCount++) {
      for (int connection = 0; connection < 16; connection++) {
        pacer.recordRequest();
        pacer.recordFillEvent();
      }
      nowNanos += 500 * MICROSECOND;
      nowNanos += pacer.computeSleepNanos(nowNanos);
    }
    assertThat(pollCount).isGreaterThan(39_000);
  }

  /** Runs an open-loop load with one request in each {@code gapNanos}. */
  private int countPolls(long gapNanos, boolean areMisses) {
    int pollCount = 0;
    long endNanos = nowNanos + DURATION_NANOS;
    for (long arrivalNanos = nowNanos + gapNanos; arrivalNanos <= endNanos; pollCount++) {
      nowNanos = Math.max(nowNanos, arrivalNanos);
      for (; arrivalNanos <= nowNanos; arrivalNanos += gapNanos) {
        pacer.recordRequest();
        if (areMisses) {
          pacer.recordFillEvent();
        }
      }
      nowNanos += pacer.isActive() ? pacer.computeSleepNanos(nowNanos) : 0;
    }
    return pollCount;
  }
}
