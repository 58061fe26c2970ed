package dev.candor.server.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.postgres.failover.PhysicalSlots.Slot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PhysicalSlotsTest {
  private static final long POLLED_LSN = 1_000;
  private static final Duration FENCE_INTERVAL = Duration.ofMillis(25);
  private static final Slot IDLE = new Slot("idle", false, 0);

  private PhysicalSlots slots =
      new PhysicalSlots(new PhysicalSlots.State(Map.of(), Set.of()), POLLED_LSN, FENCE_INTERVAL);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"25, 25, false", "25, 200, true", "250, 250, false", "250, 500, true"})
  void newSlotCountsOnlyAfterAGap(int cycleMillis, int lastCycleMillis, boolean isCounted) {
    recordPoll(cycleMillis);
    recordPoll(cycleMillis);
    recordPoll(lastCycleMillis, IDLE);

    assertThat(slots.findProblem() != null).isEqualTo(isCounted);
  }

  @Test
  void slotThatChangedBeforeAGapCountsOnlyIfItAdvancesInOne() {
    recordPoll(25);
    recordPoll(25, IDLE);
    recordPoll(25, new Slot("idle", false, 2_000));
    recordPoll(5_000, new Slot("idle", false, 2_000));
    assertThat(slots.findProblem()).isNull();

    recordPoll(200, new Slot("idle", false, 2_001));
    assertThat(slots.findProblem()).contains("'idle'");

    recordPoll(25, new Slot("idle", true, 2_001));
    assertThat(slots.findProblem()).isNull();
  }

  @Test
  void pauseDuringAQueryIsAGap() {
    recordPoll(25);
    recordPoll(25);
    slots.recordPoll(List.of(IDLE), _ -> false, nowNanos, nowNanos + TimeUnit.SECONDS.toNanos(1));

    assertThat(slots.findProblem()).contains("'idle'");
  }

  @Test
  void firstPollCountsNoSlotOfAnEarlierSessionOrRelease() {
    slots = new PhysicalSlots(PhysicalSlots.State.NONE, POLLED_LSN, FENCE_INTERVAL);
    recordPoll(25, IDLE);
    slots = new PhysicalSlots(slots.getState(), POLLED_LSN, FENCE_INTERVAL);
    recordPoll(25, IDLE);

    assertThat(slots.findProblem()).isNull();
  }

  private void recordPoll(int delayMillis, Slot... queried) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(delayMillis);
    slots.recordPoll(List.of(queried), _ -> false, nowNanos, nowNanos);
  }
}
