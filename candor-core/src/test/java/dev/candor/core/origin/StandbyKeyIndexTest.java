package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.wire.WireWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StandbyKeyIndexTest {
  private final SplittableRandom random = new SplittableRandom(3);
  private final MemoryStore store = new MemoryStore();
  private final StandbyKeyIndex standby = new StandbyKeyIndex(random::nextLong, 1 << 30);
  private final int[] expectedIds = new int[20_000];

  @Test
  void followerHandsOverACompleteIndexAfterEachTermAsLeader() {
    Arrays.fill(expectedIds, KeyIndex.ABSENT);
    for (int term = 0; term < 2; term++) {
      applyCommits(true);
      assertThat(standby.takeIndex()).isNull();
      applyCommits(false);

      KeyIndex index = standby.takeIndex();
      int[] actualIds = new int[expectedIds.length];
      Arrays.setAll(
          actualIds, number -> index.lookUp(StoreKeys.forRecord("/" + number)).getKeyId(0));
      assertThat(actualIds).isEqualTo(expectedIds);
    }
  }

  @Test
  void stormCommitIsIndexedWithoutALoad() {
    Mutations mutations = new Mutations();
    WireWriter record = new WireWriter();
    new KeyRecord(7, 1, 0).encode(record);
    record.writeBytes(new byte[StandbyKeyIndex.STORM_COMMIT_BYTES]);
    mutations.put(StoreKeys.forRecord("/a"), record);
    store.apply(mutations);

    standby.applyCommit(mutations.getEncoded(), store.openSnapshot());

    KeyIndex index = standby.takeIndex();
    assertThat(index.lookUp(StoreKeys.forRecord("/a")).getKeyId(0)).isEqualTo(7);
    assertThat(index.lookUp(StoreKeys.forRecord("/b")).getKeyId(0)).isEqualTo(KeyIndex.UNKNOWN);
  }

  private void applyCommits(boolean isLeader) {
    for (int commitCount = 0; commitCount < 50; commitCount++) {
      Mutations mutations = new Mutations();
      mutations.put(StoreKeys.forEpochChain(), new byte[0]);
      for (int count = 0; count < 500; count++) {
        int number = random.nextInt(expectedIds.length);
        if (random.nextInt(3) == 0) {
          expectedIds[number] = KeyIndex.ABSENT;
          mutations.delete(StoreKeys.forRecord("/" + number));
        } else {
          expectedIds[number] = random.nextInt(1, 1 << 30);
          WireWriter writer = new WireWriter();
          new KeyRecord(expectedIds[number], 1, 0).encode(writer);
          mutations.put(StoreKeys.forRecord("/" + number), writer);
        }
      }
      store.apply(mutations);
      standby.applyCommit(mutations.getEncoded(), isLeader ? null : store.openSnapshot());
    }
  }
}
