package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TickEstimateTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final TickEstimate estimate = new TickEstimate();
  private final long startNanos = System.nanoTime();

  @Test
  void isConfirmedOnlyByARecentAnswer() {
    assertThat(estimate.isConfirmed(startNanos)).isFalse();
    estimate.recordTick(5_000, startNanos);
    assertThat(estimate.isConfirmed(startNanos + 59 * SECOND_NANOS)).isTrue();
    assertThat(estimate.isConfirmed(startNanos + 60 * SECOND_NANOS)).isFalse();
  }

  @Test
  void commitCorrectsOnlyAnEstimateThatItContradicts() {
    estimate.recordTick(5_000, startNanos);
    estimate.recordCommit(5_010, startNanos, startNanos + 3 * SECOND_NANOS);
    assertThat(estimate.getTick(startNanos)).isEqualTo(5_000);

    long sentNanos = startNanos + 50 * SECOND_NANOS;
    estimate.recordCommit(54_000, sentNanos, sentNanos + SECOND_NANOS);
    assertThat(estimate.getTick(sentNanos)).isEqualTo(54_000);
  }
}
