package dev.candor.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MachineTimesTest {
  @Test
  void sharesCoverTheTimeBetweenTwoReadings() {
    MachineTimes before = MachineTimes.parseLine("cpu  1 1 1 1 1 1 1 1 0 0");
    MachineTimes after = MachineTimes.parseLine("cpu  31 11 21 16 6 3 9 11 7 0");

    assertThat(after.subtract(before).computeShares())
        .isEqualTo(new MachineTimes.Shares(40, 20, 10, 5, 10, 15));
  }
}
