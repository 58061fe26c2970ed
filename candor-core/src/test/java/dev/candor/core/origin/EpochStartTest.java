package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EpochStartTest {
  private final MemoryStore store = new MemoryStore();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void placementUpdateOfARestoredStoreInvalidatesAbsentKeysAboveAnEdgesTick() {
    updatePlacement("earlier");
    beginEpoch(1_000);
    // After the backup, the shard went on sealing ticks without a write.
    long edgeTick = 100_000;
    updatePlacement("current");
    long startTick = beginEpoch(200_000);
    beginEpoch(300_000);

    assertThat(ChangeIndex.loadChangedIds(store.openSnapshot(), edgeTick).cardinality())
        .isEqualTo(StoreKeys.FIRST_KEY_ID);
    assertThat(ChangeIndex.loadChangedIds(store.openSnapshot(), startTick).cardinality()).isZero();
  }

  private void updatePlacement(String rules) {
    store.apply(StoredPlacement.createUpdate(store.openSnapshot(), rules, List.of()));
  }

  /** Returns its start tick. */
  private long beginEpoch(long clockTick) {
    long epoch = Lineage.createEpoch(random, 0);
    var plan = new EpochStart.Plan(0, 1, epoch, clockTick, Position.NONE, 0, Position.NONE, true);
    Mutations mutations = new Mutations();
    EpochStart start =
        EpochStart.build(
            plan,
            new TickClock(new OriginSettings(0, 0, 10, 0, 0)),
            store.openSnapshot(),
            mutations);
    store.apply(mutations);
    return start.chain().links().getLast().startTick();
  }
}
