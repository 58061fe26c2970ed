package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReserveTurnTest {
  private static final long ROUND_NANOS = 50_000_000;
  private static final int ROUNDS_PER_SECOND = 20;

  /** Returns the probes of a lagging edge whose rounds are {@code intervalNanos} apart. */
  private static long countProbes(
      int rank, int memberCount, boolean isUnanswered, int roundCount, long intervalNanos) {
    ReserveTurn turn = new ReserveTurn();
    turn.setRank(rank, memberCount);
    return IntStream.rangeClosed(1, roundCount)
        .filter(round -> turn.runRound(true, isUnanswered, ROUND_NANOS, round * intervalNanos))
        .count();
  }

  private static long countRegionProbes(int memberCount, int roundCount, long intervalNanos) {
    return IntStream.range(0, memberCount)
        .mapToLong(rank -> countProbes(rank, memberCount, false, roundCount, intervalNanos))
        .sum();
  }

  @Test
  void lastSurvivorOfAnyRegionProbesWithinFiveSeconds() {
    for (int memberCount : new int[] {10, 1_333, 16_384}) {
      assertThat(
              countProbes(memberCount - 1, memberCount, true, 5 * ROUNDS_PER_SECOND, ROUND_NANOS))
          .isPositive();
    }
  }

  @Test
  void probesOfADeadShardDoNotGrowWithTheRegion() {
    assertThat(countRegionProbes(1_333, 10 * ROUNDS_PER_SECOND, ROUND_NANOS))
        .isEqualTo(countRegionProbes(100, 10 * ROUNDS_PER_SECOND, ROUND_NANOS));
  }

  @Test
  void roundsThatAreTwiceAsLateCauseNoMoreProbes() {
    assertThat(countRegionProbes(1_333, 100, 8 * ROUND_NANOS))
        .isEqualTo(countRegionProbes(1_333, 100, 4 * ROUND_NANOS));
  }
}
