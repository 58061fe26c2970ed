package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredHistoryTest {
  private static final long NOW_TICK = 1_800_000_000_000L;
  private static final long DAY_TICKS = 86_400_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryStore store = new MemoryStore();
  private MemoryStore copy;

  @BeforeEach
  void copyStoreAfterAWrite() {
    beginEpoch(store, NOW_TICK, 0);
    write(store);
    copy = store.createCopy();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, EpochChain.MAX_LINK_COUNT - 1, EpochChain.MAX_LINK_COUNT, 100})
  void copyPrecedesItsStoreAfterAnyNumberOfEpochs(int epochCount) {
    for (int count = 0; count < epochCount; count++) {
      write(store);
      beginEpoch(store, NOW_TICK, 0);
    }

    assertThat(mayPrecede(copy, store)).isTrue();
    assertThat(holdsLastWrite(store, copy)).isTrue();
    assertThat(mayPrecede(new MemoryStore(), store)).isTrue();
  }

  @Test
  void copyPrecedesItsStoreAfterAcceptedLosses() {
    for (int lossId = 1; lossId <= 3; lossId++) {
      beginEpoch(store, NOW_TICK + lossId * DAY_TICKS, lossId);

      assertThat(mayPrecede(copy, store)).isTrue();
      assertThat(mayPrecede(store, copy)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastCommitMayBeMissingOnlyIfItWasUndone(boolean isUndone) {
    long tick = write(copy);
    if (isUndone) {
      Mutations inverse = new Mutations();
      CommitOutcome.recordUndo(tick, inverse);
      store.apply(inverse);
    }

    beginEpoch(store, NOW_TICK + DAY_TICKS, 0);

    assertThat(mayPrecede(copy, store)).isEqualTo(isUndone);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forkIsFoundAlthoughTheOtherTicksAreAhead(boolean hasWrite) {
    beginEpoch(store, NOW_TICK + DAY_TICKS, 0);
    write(store);
    beginEpoch(copy, NOW_TICK, 0);
    if (hasWrite) {
      write(copy);
    }
    assertThat(mayPrecede(copy, store)).isFalse();

    beginEpoch(copy, NOW_TICK + 2 * DAY_TICKS, 0);

    assertThat(holdsLastWrite(store, copy)).isEqualTo(!hasWrite);
  }

  /** A barrier of the PostgreSQL source raises only the tick, and a placement only the count. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitWithoutChangedKeysIsNoLastWrite(boolean isBarrier) {
    write(store);
    for (int count = 0; count < 2; count++) {
      beginEpoch(copy, NOW_TICK, 0);
      ShardMetadata metadata = ShardMetadata.load(copy.openSnapshot());
      if (isBarrier) {
        metadata.lastWriteTick = ++metadata.ceilingTick;
      } else {
        metadata.writeCount++;
      }
      saveMetadata(copy, metadata);

      assertThat(holdsLastWrite(store, copy)).isTrue();
    }
  }

  @Test
  void copyPrecedesAnAcceptedLossWhoseTickLacksTheDowntime() {
    beginEpoch(store, NOW_TICK + DAY_TICKS, 0);
    copy = store.createCopy();
    long witnessTick = NOW_TICK + EpochChain.LOSS_JUMP_TICKS;
    beginEpoch(store, witnessTick, 0);

    beginEpoch(store, witnessTick, 1);

    assertThat(mayPrecede(copy, store)).isTrue();
  }

  private static boolean mayPrecede(MemoryStore earlier, MemoryStore later) {
    return StoredHistory.mayPrecede(earlier.openSnapshot(), later.openSnapshot());
  }

  private static boolean holdsLastWrite(MemoryStore holder, MemoryStore writer) {
    return StoredHistory.load(holder.openSnapshot())
        .mayHavePassed(StoredHistory.load(writer.openSnapshot()).findLastWrite());
  }

  private void beginEpoch(MemoryStore target, long clockTick, long acceptedLossId) {
    long epoch = Lineage.createEpoch(random, 0);
    var plan =
        new EpochStart.Plan(
            0,
            1,
            epoch,
            clockTick,
            Position.NONE,
            acceptedLossId,
            Position.NONE,
            true,
            1,
            0,
            false);
    Mutations mutations = new Mutations();
    EpochStart.build(
        plan, new TickClock(new OriginSettings(0, 0, 10, 0, 0)), target.openSnapshot(), mutations);
    target.apply(mutations);
  }

  /** Returns the tick of the write, which is not sealed yet. */
  private static long write(MemoryStore target) {
    ShardMetadata metadata = ShardMetadata.load(target.openSnapshot());
    metadata.writeCount++;
    metadata.lastWriteTick = ++metadata.ceilingTick;
    saveMetadata(target, metadata);
    return metadata.lastWriteTick;
  }

  private static void saveMetadata(MemoryStore target, ShardMetadata metadata) {
    Mutations mutations = new Mutations();
    metadata.save(mutations);
    target.apply(mutations);
  }
}
