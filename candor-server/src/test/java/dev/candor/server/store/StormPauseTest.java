package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StormPauseTest {
  private final AtomicInteger pollCount = new AtomicInteger();

  @Test
  void pauseEndsWithTheStorm() {
    new StormPause(() -> pollCount.incrementAndGet() < 3).awaitStormEnd();

    assertThat(pollCount).hasValue(3);
  }

  @Test
  void endlessStormDelaysATaskOnlyOnce() {
    var pause = new StormPause(() -> pollCount.incrementAndGet() > 0);

    pause.awaitStormEnd();
    pause.awaitStormEnd();

    assertThat(pollCount)
        .hasValue((int) StormPause.MAX_DURATION.dividedBy(StormPause.POLL_INTERVAL));
  }
}
