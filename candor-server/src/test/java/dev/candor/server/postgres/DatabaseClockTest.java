package dev.candor.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class DatabaseClockTest {
  private Instant now = Instant.parse("2000-01-01T00:00:01Z");
  private final DatabaseClock clock = new DatabaseClock(() -> now);

  @Test
  void instantIsTheRunningMaximumAndRecoversFromAClockThatWasAhead() {
    long first = clock.assignInstant(1_000_000);
    assertThat(clock.assignInstant(999_000)).isEqualTo(first);
    assertThat(clock.assignInstant(3_600_000_000L)).isEqualTo(first + 4);
    now = now.plusSeconds(1);
    assertThat(clock.assignInstant(2_000_000)).isEqualTo(first + 40);
  }

  @Test
  void onlyAProvenOffsetEndsTheTrust() {
    long sentMicros = clock.readLocalMicros();
    now = now.plusSeconds(1);
    clock.recordSample(sentMicros, sentMicros + 500_000);
    assertThat(clock.isTrusted()).isTrue();
    for (long offsetMicros : new long[] {-200_000, 1_200_000}) {
      clock.recordSample(sentMicros, sentMicros + offsetMicros);
      assertThat(clock.isTrusted()).isFalse();
    }
  }
}
