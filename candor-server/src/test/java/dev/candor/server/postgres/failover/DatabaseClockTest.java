package dev.candor.server.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.ClockOffset;
import dev.candor.core.delta.CommitTimes;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class DatabaseClockTest {
  private Instant now = Instant.parse("2000-01-01T00:00:01Z");
  private final DatabaseClock clock = new DatabaseClock(() -> now);

  @Test
  void instantIsTheRunningMaximumAndRecoversFromAClockThatWasAhead() {
    recordSamples(1, 0);
    long first = assignInstant(1_000_000);
    assertThat(assignInstant(999_000)).isEqualTo(first);
    assertThat(assignInstant(3_601_000_000L)).isEqualTo(first + 144_000);
    assertThat(clock.getRecentOffset().minMicros()).isGreaterThan(3_599_000_000L);
    now = now.plusSeconds(1);
    assertThat(assignInstant(2_025_000)).isEqualTo(first + 42);
  }

  @Test
  void wrongOriginClockDoesNotChangeInstants() {
    long expected = new DatabaseClock(() -> now.plusSeconds(5)).assignMicros(6_000_000);
    recordSamples(1, 5_000_000);
    assertThat(clock.assignMicros(6_000_000)).isEqualTo(expected);
  }

  @Test
  void slowFenceProvesNoOffset() {
    long sentMicros = clock.readLocalMicros();
    now = now.plusSeconds(1);
    clock.recordSample(sentMicros, sentMicros + 500_000);
    assertThat(clock.getRecentOffset()).isEqualTo(new ClockOffset(-500_000, 500_000));
    assertThat(clock.getOffsetMicros()).isZero();
  }

  @Test
  void correctedOffsetIsReportedForLongerThanALease() {
    recordSamples(79, 0);
    recordSamples(1, -60_000);
    assertThat(clock.getOffsetMicros()).isEqualTo(-60_000);
    recordSamples(79, 0);
    assertThat(clock.getRecentOffset()).isEqualTo(new ClockOffset(0, -60_000));
    recordSamples(80, 0);
    assertThat(clock.getRecentOffset()).isEqualTo(ClockOffset.ZERO);
  }

  private long assignInstant(long walMicros) {
    return clock.assignMicros(walMicros) / CommitTimes.INSTANT_MICROS;
  }

  private void recordSamples(int count, long offsetMicros) {
    for (int index = 0; index < count; index++) {
      now = now.plusMillis(25);
      clock.recordSample(clock.readLocalMicros(), clock.readLocalMicros() + offsetMicros);
    }
  }
}
