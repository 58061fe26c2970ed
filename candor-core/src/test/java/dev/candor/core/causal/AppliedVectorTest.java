package dev.candor.core.causal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class AppliedVectorTest {
  private static final int SHARD_COUNT = 5;

  @Property(seed = "1", tries = 100)
  void equalsTheFixpointOverAllDeltas(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    CausalState state = new CausalState(SHARD_COUNT, 0);
    List<Delta> deltas = new ArrayList<>();
    int queryPeriod = random.nextInt(1, 100);
    for (int step = 1; step <= 600; step++) {
      // Shard 0 is silent in the middle third, so constraints accumulate.
      int shard = random.nextInt(step / 200 == 1 ? 1 : 0, SHARD_COUNT);
      long fromTick = state.getStream(shard).getReceivedTick();
      long toTick = Math.max(fromTick + 1, step + random.nextLong(10));
      long[] dependencyTicks = new long[SHARD_COUNT];
      for (int count = random.nextInt(3); count > 0; count--) {
        dependencyTicks[random.nextInt(SHARD_COUNT)] = Math.max(0, toTick - random.nextInt(10));
      }
      deltas.add(
          new Delta(
              shard,
              new Lineage(1, 1, 0),
              fromTick,
              toTick,
              KeySet.EMPTY,
              Dependencies.of(dependencyTicks),
              0));
      state.advance(DeltaRow.of(deltas.getLast()), new int[0], 0, 0, 0);
      state.finishRows(0);
      if (random.nextInt(100) == 0) {
        state.raiseFloor(toTick - random.nextInt(30));
      }
      if (step % queryPeriod == 0) {
        assertThat(IntStream.range(0, SHARD_COUNT).mapToLong(state::getAppliedTick).toArray())
            .isEqualTo(computeFixpoint(state, deltas));
      }
    }
  }

  private static long[] computeFixpoint(CausalState state, List<Delta> deltas) {
    long[] ticks = IntStream.range(0, SHARD_COUNT).mapToLong(state::getRequiredTick).toArray();
    for (boolean isLowered = true; isLowered; ) {
      isLowered = false;
      for (Delta delta : deltas) {
        Dependencies dependencies = delta.dependencies();
        long closedTick = Math.max(delta.fromTick(), state.getFloor());
        if (closedTick < ticks[delta.shard()]
            && IntStream.range(0, dependencies.size())
                .anyMatch(
                    index -> dependencies.getTick(index) > ticks[dependencies.getShard(index)])) {
          ticks[delta.shard()] = closedTick;
          isLowered = true;
        }
      }
    }
    return ticks;
  }
}
