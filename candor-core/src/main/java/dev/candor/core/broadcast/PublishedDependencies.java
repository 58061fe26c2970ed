package dev.candor.core.broadcast;

import dev.candor.core.delta.Dependencies;
import dev.candor.core.node.Topology;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * The dependencies that an epoch has published. An edge applies a shard's ticks in order, so each
 * is published once. It covers lower ticks only as far as their shard is known to have sealed them,
 * because any other may still get a write, which an edge must not take for an old one.
 */
final class PublishedDependencies {
  private static final int MAX_UNSEALED_COUNT = 16_384;

  private record ShardTick(int shard, long tick) {}

  private final IntToLongFunction sealedTickByShard;
  private final long[] coveredTicks = new long[Topology.MAX_SHARD_COUNT];
  private final Set<ShardTick> unsealedTicks = new HashSet<>();

  PublishedDependencies(IntToLongFunction sealedTickByShard) {
    this.sealedTickByShard = sealedTickByShard;
  }

  /** Records {@code dependencies}, and returns those that must be published. */
  Dependencies extractNew(Dependencies dependencies) {
    return dependencies.filterEntries(this::addEntry);
  }

  void clear() {
    Arrays.fill(coveredTicks, 0);
    unsealedTicks.clear();
  }

  private boolean addEntry(int shard, long tick) {
    if (tick <= coveredTicks[shard]) {
      return false;
    }
    coveredTicks[shard] = Math.min(tick, sealedTickByShard.applyAsLong(shard));
    if (unsealedTicks.size() == MAX_UNSEALED_COUNT) {
      unsealedTicks.clear();
    }
    return tick == coveredTicks[shard] || unsealedTicks.add(new ShardTick(shard, tick));
  }
}
