package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import java.util.Arrays;

/**
 * Decides when a gateway has the rows of one tick: once every live shard has delivered one, or
 * {@code bundleNanos} after the first.
 *
 * <p>The shards of a site tick together, and the arrivals of three sites leave a pause of a third
 * of a tick at least. A bundle that starts elsewhere times out, which moves the next one's start,
 * so bundles settle after that pause although no two sites are synchronized.
 */
final class Bundle {
  private final BroadcastSettings settings;

  /** By shard, when the last row arrived. */
  private final long[] rowNanos;

  /** By shard, whether it was live at the last flush and has delivered no row since. */
  private final boolean[] awaitedShards;

  private int awaitedCount;
  private long startNanos = Stamps.NONE;

  Bundle(int shardCount, BroadcastSettings settings) {
    this.settings = settings;
    rowNanos = new long[shardCount];
    awaitedShards = new boolean[shardCount];
    Arrays.fill(rowNanos, Stamps.NONE);
  }

  /** Records a row of {@code shard}, and returns when the bundle is due. */
  long addRow(int shard, long nowNanos) {
    startNanos = startNanos == Stamps.NONE ? nowNanos : startNanos;
    rowNanos[shard] = nowNanos;
    if (awaitedShards[shard]) {
      awaitedShards[shard] = false;
      awaitedCount--;
    }
    return awaitedCount == 0 ? nowNanos : startNanos + settings.bundleNanos();
  }

  /** Starts the next bundle. */
  void finishFlush(long nowNanos) {
    if (startNanos == Stamps.NONE) {
      return;
    }
    startNanos = Stamps.NONE;
    awaitedCount = 0;
    for (int shard = 0; shard < rowNanos.length; shard++) {
      awaitedShards[shard] = nowNanos - rowNanos[shard] < settings.silenceNanos();
      awaitedCount += awaitedShards[shard] ? 1 : 0;
    }
  }
}
