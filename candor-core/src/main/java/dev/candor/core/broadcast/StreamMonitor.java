package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import java.util.Arrays;
import java.util.List;

/**
 * Samples how one stripe's shards advance. Its verdicts cause probes, and never a change of
 * upstream by themselves.
 */
final class StreamMonitor {
  /**
   * A usual lease age rises by this fraction of the elapsed time, so a longer path becomes usual.
   */
  static final int AGE_GROWTH_DIVISOR = 50;

  final List<Integer> shards;
  private final EdgeContext context;
  private final List<ShardReceiver> receivers;
  private final long[] usualAgesNanos;

  /** The received ticks at the last sample, and at the one before it. */
  private final long[] sampledTicks;

  private final long[] earlierTicks;

  StreamMonitor(EdgeContext context, List<Integer> shards, List<ShardReceiver> receivers) {
    this.context = context;
    this.shards = shards;
    this.receivers = receivers;
    usualAgesNanos = new long[receivers.size()];
    sampledTicks = new long[receivers.size()];
    earlierTicks = new long[receivers.size()];
    Arrays.fill(usualAgesNanos, Stamps.LEASE_NANOS / 2);
  }

  /** Runs once per silence timeout. */
  void takeSample(long nowNanos) {
    long growthNanos = context.settings().silenceNanos() / AGE_GROWTH_DIVISOR;
    for (int shard : shards) {
      earlierTicks[shard] = sampledTicks[shard];
      sampledTicks[shard] = context.sink().getReceivedTick(shard);
      usualAgesNanos[shard] =
          Math.min(
              Math.min(usualAgesNanos[shard] + growthNanos, Stamps.LEASE_NANOS / 2),
              nowNanos - context.sink().getStampNanos(shard));
    }
  }

  /** Returns whether {@code shard} has stalled, or its lease is much older than usual. */
  boolean isLagging(int shard, long nowNanos) {
    return nowNanos - receivers.get(shard).getAdvancedNanos()
            > 2 * context.settings().silenceNanos()
        || nowNanos - context.sink().getStampNanos(shard)
            > usualAgesNanos[shard] + context.settings().renewNanos();
  }

  List<Integer> listLaggingShards(long nowNanos) {
    return shards.stream().filter(shard -> isLagging(shard, nowNanos)).toList();
  }

  /** Returns whether {@code upstream} has delivered what this edge had at the last sample. */
  boolean isCurrent(Upstream upstream, int shard) {
    return upstream.deliveredTicks[shard] >= sampledTicks[shard]
        || sampledTicks[shard] == earlierTicks[shard];
  }

  /** Returns whether this edge lacks {@code tick}, and awaits no long gap that would bring it. */
  boolean lacksTick(int shard, long tick, long nowNanos) {
    return tick > context.sink().getReceivedTick(shard)
        && !(context.isFarBehind(shard, nowNanos)
            && receivers.get(shard).isRequestPending(nowNanos));
  }
}
