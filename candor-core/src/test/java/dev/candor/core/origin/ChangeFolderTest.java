package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ChangeFolderTest {
  private final MemoryStore store = new MemoryStore();
  private final ChangeIndex changeIndex = new ChangeIndex(0);

  @Test
  void logAboveTheLimitIsFoldedInPartsAndLosesNoChange() {
    int[] repeatedIds = new int[ChangeFolder.MAX_WEIGHT / 8];
    for (int tick = 1; tick <= 10; tick++) {
      Arrays.fill(repeatedIds, 5_000 + tick);
      repeatedIds[0] = 7;
      Mutations mutations = new Mutations();
      changeIndex.append(tick, repeatedIds, mutations);
      store.apply(mutations);
    }

    for (int expectedRecordCount : new int[] {2, 0}) {
      ChangeFolder.foldLog(store.openSnapshot(), 1, store::apply);

      assertThat(countLogRecords()).isEqualTo(expectedRecordCount);
      assertThat(ChangeIndex.loadChangedIds(store.openSnapshot(), 6).stream())
          .containsExactly(7, 5_007, 5_008, 5_009, 5_010);
    }
  }

  private int countLogRecords() {
    int[] recordCount = {0};
    ChangeIndex.scanLog(store.openSnapshot(), 0, (_, _) -> ++recordCount[0] > 0);
    return recordCount[0];
  }
}
