package dev.candor.core.fill.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Report;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateControllerTest {
  private static final int MIN_BYTES_PER_SECOND = 96 << 10;
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A grant counts 300 segments of a burst at the end of an idle interval, and overtakes half. */
  @Test
  void firstIntervalWithLossAtMostHalvesTheRate() {
    RateController rate = new RateController();
    for (int index = 0; index < 6; index++) {
      for (int count = 0; index == 5 && count < 150; count++) {
        rate.recordSegment(new LogMessage.Segment(0, 1, count, 0, new byte[1_000]));
      }
      rate.recordRoundTrip(
          1, 0, index == 5 ? 300 : 0, MIN_BYTES_PER_SECOND, index * Report.INTERVAL_NANOS);
    }

    assertThat(rate.getBytesPerSecond()).isEqualTo(RateController.INITIAL_BYTES_PER_SECOND / 2);
  }

  /** A cold leader answers 60% of the reports late for 5 s. */
  @ParameterizedTest
  @ValueSource(longs = {1, 93, 200})
  void stallsOfTheLeaderAreNoStandingQueue(long pathMillis) {
    int collapsedCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RateController rate = new RateController();
      int lowestRate = Integer.MAX_VALUE;
      for (int index = 0; index < 100; index++) {
        rate.recordRoundTrip(
            TimeUnit.MILLISECONDS.toNanos(pathMillis) + (random.nextInt(10) < 6 ? STALL_NANOS : 0),
            0,
            0,
            MIN_BYTES_PER_SECOND,
            index * Report.INTERVAL_NANOS);
        lowestRate = Math.min(lowestRate, rate.getBytesPerSecond());
      }
      collapsedCount += lowestRate < 2 * MIN_BYTES_PER_SECOND ? 1 : 0;
    }
    assertThat(collapsedCount).isLessThan(3);
  }
}
