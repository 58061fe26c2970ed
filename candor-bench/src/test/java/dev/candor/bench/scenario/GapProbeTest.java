package dev.candor.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.Interval;
import org.junit.jupiter.api.Test;

class GapProbeTest {
  private final GapProbe.Gaps gaps = new GapProbe.Gaps(new Interval(100, 1000));

  @Test
  void repeatedOrOlderValueDoesNotEndAGap() {
    gaps.recordSequence(1, 50);
    gaps.recordSequence(3, 200);
    gaps.recordSequence(3, 400);
    gaps.recordSequence(2, 600);
    gaps.recordSequence(4, 900);
    assertThat(gaps.getLongestNanos()).isEqualTo(700);
  }

  @Test
  void outageThatNeverEndsLastsUntilTheEndOfTheInterval() {
    assertThat(gaps.getLongestNanos()).isEqualTo(900);
    gaps.recordSequence(1, 300);
    assertThat(gaps.getLongestNanos()).isEqualTo(700);
    gaps.recordSequence(2, 5000);
    assertThat(gaps.getLongestNanos()).isEqualTo(700);
  }
}
