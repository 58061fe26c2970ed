package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.lease.LeaseClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickClockTest {
  private static final long START_TICK = 1_000_000;

  private long wallMillis = START_TICK;
  private final LeaseClock leaseClock = new LeaseClock(() -> 0, () -> wallMillis);
  private final TickClock clock = new TickClock(new OriginSettings(0, 0, 10, START_TICK, 0));

  @ParameterizedTest
  @CsvSource({"-60000, 7000", "20, 7000", "33000, 33000", "3600000, 110000"})
  void suspendCountsUpToTheLongestExtrapolation(long suspendMillis, long expectedTicks) {
    clock.setUncountedNanosSource(leaseClock::getUncountedNanos);
    wallMillis += suspendMillis;
    long nowNanos = leaseClock.readNanos();

    assertThat(clock.getNextTickNanos(nowNanos)).isEqualTo(nowNanos + 10_000_000);
    assertThat(clock.getTick(nowNanos)).isEqualTo(START_TICK + expectedTicks);
  }

  @ParameterizedTest
  @CsvSource({
    "700, 20000, 0",
    "60000, 20000, 20000",
    "60000, 90000, 90000",
    "60000, 900000, 110000"
  })
  void epochSkipsTheDowntimeOnlyIfTheCeilingShowsAMissedJump(
      long ceilingLead, long downtimeMillis, long expectedTicks) {
    clock.recordSynchronization(START_TICK);
    clock.advanceTo(START_TICK + 5_000, 0);
    long clockTick = clock.getTick(downtimeMillis * 1_000_000);

    assertThat(clock.computeSkippedTicks(clockTick, START_TICK + ceilingLead))
        .isEqualTo(expectedTicks);
    clock.clearDowntime();
    assertThat(clock.computeSkippedTicks(clockTick, START_TICK + ceilingLead)).isZero();
  }

  @Test
  void reportedTickDoesNotCountASuspendTwice() {
    clock.setUncountedNanosSource(leaseClock::getUncountedNanos);
    wallMillis += 33_000;
    long nowNanos = leaseClock.readNanos();

    clock.advanceTo(START_TICK + 33_000, nowNanos);

    assertThat(clock.getTick(nowNanos)).isEqualTo(START_TICK + 33_000);
  }
}
