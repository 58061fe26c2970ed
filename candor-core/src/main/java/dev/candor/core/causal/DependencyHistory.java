package dev.candor.core.causal;

import dev.candor.core.lease.Stamps;
import java.util.Arrays;

/**
 * For each shard, what the received deltas of the other shards have depended on. That bounds the
 * past of a write more tightly than its tick does, also on a shard whose stream has stopped.
 */
public final class DependencyHistory {
  private final ShardStream[] streams;
  private final long[] highestTicks;

  /** The part of {@link #highestTicks} that this edge had seen sealed when a delta named it. */
  private final long[] sealedTicks;

  /** When a delta last named a tick above {@link #sealedTicks}. */
  private final long[] increaseNanos;

  /** The highest ticks that the rows since {@link #finishRows} have named. */
  private final long[] namedTicks;

  DependencyHistory(ShardStream[] streams) {
    this.streams = streams;
    namedTicks = new long[streams.length];
    highestTicks = new long[streams.length];
    sealedTicks = new long[streams.length];
    increaseNanos = new long[streams.length];
    Arrays.fill(increaseNanos, Stamps.NONE);
  }

  /**
   * Returns whether a delta that arrived at or after {@code sinceNanos} may depend on a write that
   * {@code shard} made at or after that time.
   */
  public boolean hasNewDependency(int shard, long sinceNanos) {
    return increaseNanos[shard] >= sinceNanos;
  }

  /**
   * Returns an upper bound of the ticks of {@code shard} that other shards' writes name within the
   * past of received writes up to {@code maxTick}.
   */
  public long findDependencyTick(int shard, long maxTick) {
    for (int other = 0; other < streams.length; other++) {
      if (streams[other].receivedTick < Math.min(maxTick, highestTicks[other])) {
        return maxTick;
      }
    }
    return Math.min(maxTick, highestTicks[shard]);
  }

  /**
   * Records a row with new ticks through {@code toTick}, and its {@code dependencies[0, count)}.
   *
   * @param isJoin whether the stream begins with it, so that earlier dependencies are unknown
   */
  void addRow(long toTick, long[] dependencies, int count, boolean isJoin) {
    for (int shard = 0; isJoin && shard < namedTicks.length; shard++) {
      namedTicks[shard] = Math.max(namedTicks[shard], toTick);
    }
    for (int index = 0; index < count; index++) {
      int shard = (int) dependencies[index];
      if (shard < namedTicks.length) {
        // Whether a dependency is the highest is unpredictable, so the maximum takes no branch.
        long excess = toTick - (dependencies[index] >> Integer.SIZE) - namedTicks[shard];
        namedTicks[shard] += excess & ~(excess >> 63);
      }
    }
  }

  /** Follows the rows of one update, which had all arrived by {@code nowNanos}. */
  void finishRows(long nowNanos) {
    for (int shard = 0; shard < namedTicks.length; shard++) {
      long tick = namedTicks[shard];
      namedTicks[shard] = 0;
      if (tick > sealedTicks[shard]) {
        highestTicks[shard] = Math.max(highestTicks[shard], tick);
        sealedTicks[shard] = Math.min(tick, streams[shard].highestTick);
        increaseNanos[shard] = nowNanos;
      }
    }
  }
}
