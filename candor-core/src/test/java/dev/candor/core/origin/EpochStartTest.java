package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(
      value = "Epochs of version 0.2.0 have no base, so their successors' bases differ",
      withExceptions = AssertionError.class)
  void backupFromBeforeALeaderChangeOfAnEarlierVersionIsNoRollback() {
    var backedUp = new EpochChain.Link(8, 1_000, 0);
    saveChain(backedUp, new EpochChain.Link(17, 2_000, 1));
    EpochChain.Link upgraded = beginChain(3_000).links().getLast();
    var seen = new Position(new Lineage(1, upgraded.epoch(), 1), upgraded.startTick());
    saveChain(backedUp);

    assertThat(beginChain(100_000).contradicts(seen)).isFalse();
  }

  /** Replaces the store's chain, and its metadata with that of one write. */
  private void saveChain(EpochChain.Link... links) {
    Mutations mutations = new Mutations();
    WireWriter writer = new WireWriter();
    new EpochChain(1, List.of(links)).encode(writer);
    mutations.put(StoreKeys.forEpochChain(), writer);
    var metadata = new ShardMetadata();
    metadata.writeCount = 1;
    metadata.save(mutations);
    store.apply(mutations);
  }

  private void updatePlacement(String rules) {
    store.apply(StoredPlacement.createUpdate(store.openSnapshot(), rules, List.of()));
  }

  /** Returns its start tick. */
  private long beginEpoch(long clockTick) {
    return beginChain(clockTick).links().getLast().startTick();
  }

  private EpochChain beginChain(long clockTick) {
    long epoch = Lineage.createEpoch(random, 0);
    var plan =
        new EpochStart.Plan(
            0, 1, epoch, clockTick, Position.NONE, 0, Position.NONE, true, epoch, 0, false);
    Mutations mutations = new Mutations();
    EpochStart start =
        EpochStart.build(
            plan,
            new TickClock(new OriginSettings(0, 0, 10, 0, 0)),
            store.openSnapshot(),
            mutations);
    store.apply(mutations);
    return start.chain();
  }
}
