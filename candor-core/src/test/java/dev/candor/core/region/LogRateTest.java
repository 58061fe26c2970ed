package dev.candor.core.region;

import static dev.candor.core.region.RegionFixture.KEY;
import static dev.candor.core.region.RegionFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.Report;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rate that an owner grants to its log when the round trip of its reports rises by 150 ms. */
class LogRateTest {
  private static final int STEP_COUNT = 10;

  private final RegionFixture region = new RegionFixture(1);
  private final RegionFixture.Edge owner = region.getOwner();
  private int initialBytesPerSecond;
  private int keyCount;

  @BeforeEach
  void activateLog() {
    region.assertReads(owner, KEY, 100);
    initialBytesPerSecond = getGrantedBytesPerSecond();
  }

  @Test
  void longStepsOfTheOwnerKeepTheRate() {
    for (int step = 0; step < STEP_COUNT; step++) {
      region.isDelayed = RegionFixture.matchLink(owner.peer(), ORIGIN);
      readNewKeys(150);
      region.runMillis(10);
      region.pauseEdge(owner);
      region.isDelayed = _ -> false;
      region.runMillis(140);
      region.resumeEdge(owner);
    }

    assertThat(getGrantedBytesPerSecond()).isEqualTo(initialBytesPerSecond);
  }

  @Test
  void queueOnThePathLowersTheRate() {
    for (int elapsedMillis = 0; elapsedMillis < STEP_COUNT * 150; elapsedMillis += 10) {
      long nowNanos = region.getNowNanos();
      region.isDelayed =
          envelope ->
              envelope.message() instanceof Report report
                  && nowNanos - report.sentNanos() < 140_000_000;
      readNewKeys(10);
      region.runMillis(10);
    }

    assertThat(getGrantedBytesPerSecond()).isLessThan(initialBytesPerSecond / 4);
  }

  /** Keeps the log busy. An idle one ignores its round trip. */
  private void readNewKeys(int count) {
    for (int index = 0; index < count; index++) {
      region.startRead(owner, "/key/" + keyCount++);
    }
  }

  private int getGrantedBytesPerSecond() {
    return region.deliveredMessages.reversed().stream()
        .filter(Report.class::isInstance)
        .map(message -> ((Report) message).receipt().bytesPerSecond())
        .findFirst()
        .orElseThrow();
  }
}
