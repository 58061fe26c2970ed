package dev.candor.core.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A loop that starts one fetch in each millisecond. Some of them are never answered. */
class FetchWindowTest {
  private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);

  private final FetchWindow window = new FetchWindow();
  private long nowNanos;

  /** As the fetches of the versions that only a paused former owner holds. */
  @Test
  void fewStuckFetchesBlockNoOthers() {
    assertThat(countStartedFetches(2_000, 10)).isEqualTo(2_000);
  }

  @Test
  void holderThatLeavesHalfUnansweredClosesTheWindow() {
    assertThat(countStartedFetches(2_000, 2)).isLessThan(100);
  }

  @Test
  void holderThatFallsSilentGetsABoundedNumberOfFetches() {
    assertThat(countStartedFetches(10_000, Integer.MAX_VALUE)).isEqualTo(10_000);

    assertThat(countStartedFetches(2_000, 1)).isLessThan(100);
  }

  /** Stops at the first fetch that must wait. Every {@code stuckInterval}th becomes overdue. */
  private int countStartedFetches(int maxCount, int stuckInterval) {
    int count = 0;
    while (count < maxCount && window.isOpen(nowNanos)) {
      boolean measuresPath = window.recordStart();
      nowNanos += MILLISECOND;
      if (++count % stuckInterval == 0) {
        var _ = window.recordOverdue();
      } else {
        window.recordEnd(FetchWindow.FetchState.TIMELY);
        window.recordAnswer(MILLISECOND, measuresPath, 0, nowNanos);
      }
    }
    return count;
  }
}
