package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EpochChangesTest {
  private static final int HIGHEST_ID = EpochChanges.MAX_ID_COUNT - 1;

  private final EpochChanges changes = new EpochChanges(100);

  @Test
  void findsExactlyTheIdsThatChangedAfterATick() {
    changes.recordChanges(110, new int[] {0, 63, 1_024});
    changes.recordChanges(120, new int[] {63, 64, HIGHEST_ID});

    assertThat(changes.findChangedIds(100).stream()).containsExactly(0, 63, 64, 1_024, HIGHEST_ID);
    assertThat(changes.findChangedIds(110).stream()).containsExactly(63, 64, HIGHEST_ID);
    assertThat(changes.findChangedIds(120).stream()).isEmpty();
  }

  @Test
  void hasNoAnswerFromBeforeTheEpoch() {
    assertThat(changes.findChangedIds(99)).isNull();
  }

  @Test
  void hasNoAnswerAcrossAnUntrackedId() {
    changes.recordChanges(110, new int[] {EpochChanges.MAX_ID_COUNT});
    changes.recordChanges(120, new int[] {7});

    assertThat(changes.findChangedIds(109)).isNull();
    assertThat(changes.findChangedIds(110).stream()).containsExactly(7);
  }
}
