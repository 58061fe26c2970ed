package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class IdempotencyLogTest {
  private static final long MAX_KEY_COUNT = 1_300;

  private final MemoryStore store = new MemoryStore();
  private long tick;

  /** The log has room for 10 writes a second. */
  @Test
  @ExpectedToFail(
      value = "A new epoch restarts the retention of every stored key",
      withExceptions = AssertionError.class)
  void changeOfLeaderRefusesNoWriteBelowTheSustainableRate() {
    assertThat(IntStream.of(runEpoch(), runEpoch()))
        .as("refusals in each epoch")
        .containsExactly(0, 0);
  }

  /** Makes 8 writes a second for 200 s, and returns the number that the log has no room for. */
  private int runEpoch() {
    var log = new IdempotencyLog(0, MAX_KEY_COUNT * IdempotencyLog.BYTES_PER_KEY);
    int refusalCount = 0;
    for (long nowMillis = 0; nowMillis < 200_000; nowMillis += 125) {
      tick += 125;
      Mutations mutations = new Mutations();
      log.begin(store.openSnapshot(), tick, TimeUnit.MILLISECONDS.toNanos(nowMillis), mutations);
      if (log.isFull()) {
        refusalCount++;
      } else {
        log.recordResult(new IdempotencyKey(tick, tick, 0), new Version(0, tick, 0));
      }
      log.finish(tick, mutations);
      store.apply(mutations);
    }
    return refusalCount;
  }
}
