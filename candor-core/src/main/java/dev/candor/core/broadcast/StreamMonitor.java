package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Samples how one stripe's shards advance. Its verdicts cause probes, and never a change of
 * upstream by themselves.
 */
final class StreamMonitor {
  /**
   * A usual lease age rises by this fraction of the elapsed time, so a longer path becomes usual.
   */
  static final int AGE_GROWTH_DIVISOR = 50;

  /** An older lease is about to lapse, so its age matters in the choice of an upstream. */
  private static final long OLD_LEASE_NANOS = Stamps.LEASE_NANOS * 2 / 3;

  /** Exceeds what a tick and one translation add to the age of a stamp. */
  private static final long MIN_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  final List<Integer> shards;
  private final EdgeContext context;
  private final ShardReceivers receivers;
  private final long[] usualAgesNanos;

  /** The received ticks at the last sample, and at the one before it. */
  private final long[] sampledTicks;

  private final long[] earlierTicks;

  /** The time of the last sample at which each lease was not old. */
  private final long[] youngLeaseNanos;

  StreamMonitor(EdgeContext context, List<Integer> shards, ShardReceivers receivers) {
    this.context = context;
    this.shards = shards;
    this.receivers = receivers;
    usualAgesNanos = new long[receivers.size()];
    sampledTicks = new long[receivers.size()];
    earlierTicks = new long[receivers.size()];
    youngLeaseNanos = new long[receivers.size()];
    Arrays.fill(usualAgesNanos, Stamps.LEASE_NANOS / 2);
  }

  /** Runs once per silence timeout. */
  void takeSample(long nowNanos) {
    long growthNanos = context.getRoundNanos() / AGE_GROWTH_DIVISOR;
    for (int shard : shards) {
      if (!isOld(context.sink().getStampNanos(shard), nowNanos)) {
        youngLeaseNanos[shard] = nowNanos;
      }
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
    return nowNanos - receivers.advancedNanos[shard]
            > context.getSilenceNanos() + context.settings().silenceNanos()
        || nowNanos - context.sink().getStampNanos(shard)
            > usualAgesNanos[shard] + context.settings().renewNanos() + context.getPushDelayNanos();
  }

  List<Integer> listLaggingShards(long nowNanos) {
    List<Integer> laggingShards = new ArrayList<>();
    for (int shard : shards) {
      if (isLagging(shard, nowNanos)) {
        laggingShards.add(shard);
      }
    }
    return laggingShards;
  }

  /**
   * Returns whether {@code upstream} has delivered what this edge had at the last sample, and could
   * maintain its lease alone.
   */
  boolean isCurrent(Upstream upstream, int shard, long nowNanos) {
    long stampNanos = context.sink().getStampNanos(shard);
    boolean hasWorseStamps =
        Stamps.isFresh(stampNanos, nowNanos)
            && isOld(upstream.stampsNanos[shard], nowNanos)
            && stampNanos - upstream.stampsNanos[shard] > MIN_GAIN_NANOS / 2;
    return (upstream.deliveredTicks[shard] >= sampledTicks[shard] && !hasWorseStamps)
        || sampledTicks[shard] == earlierTicks[shard]
        || (context.pushInterval().isSaturated() && !isOld(upstream.stampsNanos[shard], nowNanos));
  }

  /**
   * Returns whether the lease is old, and a node at {@code tick} would yield a stamp that is later
   * by more than its lead in ticks explains. Deltas can be on time while the clock samples are
   * slow.
   */
  boolean isBetterLease(int shard, long tick, long offeredStampNanos, long nowNanos) {
    long stampNanos = context.sink().getStampNanos(shard);
    long receivedTick = context.sink().getReceivedTick(shard);
    long leadNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, tick - receivedTick));
    return isOld(stampNanos, nowNanos)
        && Stamps.isFresh(offeredStampNanos, nowNanos)
        && receivedTick > earlierTicks[shard]
        && leadNanos < Stamps.LEASE_NANOS / 2
        && offeredStampNanos - stampNanos - MIN_GAIN_NANOS > leadNanos;
  }

  /** Returns the time before which a late tick of {@code shard} justifies no second stream. */
  long getEarliestFailoverNanos(int shard) {
    return context.pushInterval().isSaturated()
        ? context.sink().getStampNanos(shard) + OLD_LEASE_NANOS
        : Stamps.NONE;
  }

  /** Returns for how long the lease of {@code shard} has been old. */
  long getOldLeaseDurationNanos(int shard, long nowNanos) {
    return nowNanos - youngLeaseNanos[shard];
  }

  private static boolean isOld(long stampNanos, long nowNanos) {
    return nowNanos - stampNanos > OLD_LEASE_NANOS;
  }

  /** Returns whether this edge lacks {@code tick}, and awaits no long gap that would bring it. */
  boolean lacksTick(int shard, long tick, long nowNanos) {
    return tick > context.sink().getReceivedTick(shard) && !awaitsLongGap(shard, nowNanos);
  }

  /** Returns whether a long gap is on its way from an upstream other than {@code parents}. */
  boolean awaitsLongGapExceptFrom(List<Address> parents, long nowNanos) {
    return shards.stream()
        .anyMatch(
            shard ->
                awaitsLongGap(shard, nowNanos)
                    && parents.stream().noneMatch(receivers.get(shard)::isRepairSource));
  }

  boolean awaitsLongGap(int shard, long nowNanos) {
    return context.isFarBehind(shard, nowNanos) && receivers.get(shard).isRequestPending(nowNanos);
  }
}
