package dev.candor.core.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.cache.SlotLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadInterestTest {
  /** A slot of the reference workload is offered 250 kB of pushes a second. */
  @ParameterizedTest
  @CsvSource({"0, 8000, 9000", "31, 8000, 9000", "146, 300000, 400000", "9000, 1390000, 1400000"})
  void pushBudgetOfOneOf64SlotsFollowsItsReadRate(int readsPerSecond, int minBytes, int maxBytes) {
    ReadInterest interest = new ReadInterest();
    long nowNanos = 0;
    for (int count = 0; count < 10 * readsPerSecond; count++) {
      nowNanos += 1_000_000_000L / readsPerSecond;
      interest.recordReads(new SlotLog.Reads(1, 1, 0), nowNanos);
    }

    assertThat(interest.computePushBytesPerSecond(3, 64, nowNanos)).isBetween(minBytes, maxBytes);
  }

  @Test
  void keyThatEveryEdgeReadsAtOnceDoesNotRaiseThePushBudget() {
    ReadInterest interest = new ReadInterest();
    interest.recordReads(new SlotLog.Reads(1_337, 1, 0), 0);

    assertThat(interest.computePushBytesPerSecond(3, 64, 0)).isLessThan(9_000);
    assertThat(interest.getReadsPerSecond(0)).isEqualTo(1_337);
  }
}
