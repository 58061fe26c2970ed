package dev.candor.core.fill.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.Report;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateControllerTest {
  private static final int MIN_BYTES_PER_SECOND = 96 << 10;
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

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
