package dev.candor.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  private static long[] listRuns(Backoff backoff, long startNanos, long endNanos) {
    return LongStream.range(startNanos, endNanos).filter(now -> backoff.tryRun(10, now)).toArray();
  }

  @Test
  void delayDoublesDuringABurstAndIsResetAfterIt() {
    Backoff backoff = new Backoff();

    assertThat(listRuns(backoff, 0, 300)).containsExactly(0, 10, 30, 70, 150, 230);
    assertThat(listRuns(backoff, 400, 440)).containsExactly(400, 410, 430);
  }

  @Test
  void backoffAtItsMaximumStillRunsTheFirstActionAtOnce() {
    assertThat(listRuns(Backoff.createAtMaximum(), 0, 200)).containsExactly(0, 80, 160);
  }
}
