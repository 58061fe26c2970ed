package dev.candor.core.origin;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.ShardReader;
import java.util.Arrays;
import java.util.BitSet;

/** Computes deltas that end at {@code seal}, off the mesh thread. */
record GapDeltaFactory(int shard, int shardCount, ShardReader.Seal seal, long lastWriteTick) {
  Delta createDelta(long fromTick, BitSet changedIds) {
    // Dependencies are not stored. By Lamport's rule none is above the tick of the last write.
    long[] dependencyTicks = new long[shardCount];
    if (lastWriteTick > fromTick) {
      Arrays.fill(dependencyTicks, lastWriteTick);
      dependencyTicks[shard] = 0;
    }
    return new Delta(
        shard,
        seal.lineage(),
        Math.min(fromTick, seal.tick()),
        seal.tick(),
        KeySet.of(changedIds),
        Dependencies.of(dependencyTicks),
        seal.stampNanos());
  }
}
