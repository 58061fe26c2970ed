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

  DependencyHistory(ShardStream[] streams) {
    this.streams = streams;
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
  void addRow(long toTick, long[] dependencies, int count, boolean isJoin, long nowNanos) {
    for (int shard = 0; isJoin && shard < streams.length; shard++) {
      addDependency(shard, toTick, nowNanos);
    }
    for (int index = 0; index < count; index++) {
      int shard = (int) dependencies[index];
      if (shard < streams.length) {
        addDependency(shard, toTick - (dependencies[index] >> Integer.SIZE), nowNanos);
      }
    }
  }

  private void addDependency(int shard, long tick, long nowNanos) {
    if (tick > sealedTicks[shard]) {
      highestTicks[shard] = Math.max(highestTicks[shard], tick);
      sealedTicks[shard] = Math.min(tick, streams[shard].highestTick);
      increaseNanos[shard] = nowNanos;
    }
  }
}
