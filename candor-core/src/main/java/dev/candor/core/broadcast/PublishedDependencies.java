package dev.candor.core.broadcast;

import dev.candor.core.delta.Dependencies;
import dev.candor.core.node.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The dependencies that an epoch has published. An edge applies a shard's ticks in order, so each
 * is published once, but only as far as its shard is known to have sealed it. Any other tick may
 * still get a write, which an edge must not take for an old one.
 */
final class PublishedDependencies {
  /** A shard that reaches this origin reports its position every 1,000 ticks. */
  private static final long SILENCE_TICKS = 2_000;

  private final IntToLongFunction reportedTickByShard;
  private final long[] coveredTicks = new long[Topology.MAX_SHARD_COUNT];
  private final long[] highestTicks = new long[Topology.MAX_SHARD_COUNT];
  private final long[] edgeSeenTicks = new long[Topology.MAX_SHARD_COUNT];

  PublishedDependencies(IntToLongFunction reportedTickByShard) {
    this.reportedTickByShard = reportedTickByShard;
  }

  /** Records {@code dependencies}, and returns those that must be published. */
  Dependencies extractNew(Dependencies dependencies) {
    return dependencies.filterEntries(this::addEntry);
  }

  /** Records that an edge has seen {@code shard} seal {@code tick}. */
  void recordSealedTick(int shard, long tick) {
    edgeSeenTicks[shard] = Math.max(edgeSeenTicks[shard], tick);
  }

  /**
   * Returns the shards that are silent at {@code nowTick}, and are not known to have sealed a
   * published dependency.
   */
  List<Integer> listUnconfirmedShards(long nowTick) {
    return IntStream.range(0, highestTicks.length)
        .filter(shard -> highestTicks[shard] > 0 && highestTicks[shard] > getSealedTick(shard))
        .filter(shard -> nowTick - reportedTickByShard.applyAsLong(shard) > SILENCE_TICKS)
        .boxed()
        .toList();
  }

  void clear() {
    Arrays.fill(coveredTicks, 0);
  }

  private boolean addEntry(int shard, long tick) {
    if (tick <= coveredTicks[shard]) {
      return false;
    }
    coveredTicks[shard] = Math.min(tick, getSealedTick(shard));
    highestTicks[shard] = Math.max(highestTicks[shard], tick);
    return true;
  }

  private long getSealedTick(int shard) {
    return Math.max(reportedTickByShard.applyAsLong(shard), edgeSeenTicks[shard]);
  }
}
