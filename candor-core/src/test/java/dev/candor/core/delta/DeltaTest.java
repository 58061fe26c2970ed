package dev.candor.core.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.lease.Stamps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DeltaTest {
  private static final int SHARD_COUNT = 70;

  /** Returns consecutive deltas of one shard, with stamps that the codec does not round. */
  static List<Delta> createStream(RandomGenerator random) {
    List<Delta> deltas = new ArrayList<>();
    long tick = 1_800_000_000_000L;
    for (int index = random.nextInt(2, 6); index > 0; index--) {
      long toTick = tick + random.nextInt(20);
      long[] dependencies = new long[SHARD_COUNT];
      random
          .ints(random.nextInt(8), 0, SHARD_COUNT)
          .forEach(shard -> dependencies[shard] = toTick - random.nextInt(5_000));
      long stampNanos =
          random.nextInt(5) == 0 ? Stamps.NONE : (long) random.nextInt() << DeltaFrame.STAMP_SHIFT;
      Lineage lineage = new Lineage(1, random.nextInt(1, 3), random.nextInt(100));
      deltas.add(
          new Delta(
              7,
              lineage,
              tick,
              toTick,
              KeySet.of(KeySetTest.createMixedIds(random)),
              Dependencies.of(dependencies),
              stampNanos));
      tick = toTick;
    }
    return deltas;
  }

  private static List<Delta> transcode(List<Delta> deltas) {
    return deltas.stream()
        .map(delta -> DeltaFrameTest.transcode(FrameBuilder.createFrame(delta)).getRow(0).toDelta())
        .toList();
  }

  private static Delta createEmpty(long fromTick, long toTick) {
    return new Delta(0, new Lineage(1, 1, 0), fromTick, toTick, KeySet.EMPTY, Dependencies.NONE, 0);
  }

  @Property(seed = "1", tries = 100)
  void deltasSurviveTheCodec(@ForAll long seed) {
    List<Delta> deltas = createStream(new SplittableRandom(seed));
    assertThat(transcode(deltas)).isEqualTo(deltas);
  }

  @Property(seed = "2", tries = 200)
  void codecNeverMovesAStampLater(@ForAll int stampMicros) {
    long stampNanos = 1_000L * stampMicros;
    assertThat(transcode(List.of(createEmpty(1, 2).withStamp(stampNanos))).getFirst().stampNanos())
        .isBetween(stampNanos - 1_100_000, stampNanos);
  }

  @Property(seed = "3", tries = 100)
  void mergeTakesTheUnionAndTheMaximumInAnyGrouping(@ForAll long seed) {
    List<Delta> deltas = createStream(new SplittableRandom(seed));
    BitSet keyIds = new BitSet();
    long[] ticks = new long[SHARD_COUNT];
    for (Delta delta : deltas) {
      delta.keyIds().forEach(keyIds::set);
      Dependencies dependencies = delta.dependencies();
      for (int index = 0; index < dependencies.size(); index++) {
        int shard = dependencies.getShard(index);
        ticks[shard] = Math.max(ticks[shard], dependencies.getTick(index));
      }
    }
    Delta last = deltas.getLast();
    long stampNanos = deltas.stream().mapToLong(Delta::stampNanos).max().orElseThrow();
    Delta expected =
        new Delta(
            7,
            last.lineage(),
            deltas.getFirst().fromTick(),
            last.toTick(),
            KeySet.of(keyIds),
            Dependencies.of(ticks),
            stampNanos);
    assertThat(Delta.merge(deltas)).isEqualTo(expected);
    if (deltas.stream().allMatch(delta -> delta.fromTick() < delta.toTick())) {
      assertThat(DeltaRow.merge(deltas.stream().map(DeltaRow::of).toList()).toDelta())
          .isEqualTo(expected);
    }
    assertThat(
            Delta.merge(List.of(deltas.getFirst(), Delta.merge(deltas.subList(1, deltas.size())))))
        .isEqualTo(expected);
  }

  @Test
  void mergeRefusesAGap() {
    assertThatThrownBy(() -> Delta.merge(List.of(createEmpty(1, 2), createEmpty(3, 4))))
        .hasMessageContaining("does not continue");
  }

  @Test
  void veryOldDependencyIsRoundedUp() {
    assertThat(Dependencies.of(new long[] {5, 1_000_000_000}).getTick(0))
        .isBetween(5L, 999_000_000L);
  }
}
