package dev.candor.server.edge.http;

import dev.candor.core.read.ShardBudget;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys that the large watches of all loops of one edge may read at a time. A watch that waits
 * for it needs another round trip and can go stale, so it has three quarters of the keys that may
 * wait on the control thread (journal/bugs/large-watches-refuse-each-other.md). Thread-safe.
 */
final class LargeReadBudget {
  static final int MAX_KEY_COUNT = 49_152;

  private final ShardBudget budget;

  LargeReadBudget(int shardCount) {
    budget = new ShardBudget(shardCount, MAX_KEY_COUNT);
  }

  /**
   * Acquires {@code keyCount} keys of the busiest of {@code shards}. Returns the action that
   * releases them, or null if the read must wait.
   *
   * @param blockedShards the shards for which an earlier read waits, which this one must not
   *     overtake. A failure adds its shard.
   */
  synchronized @Nullable Runnable tryAcquire(int[] shards, int keyCount, BitSet blockedShards) {
    int shard = selectBusiestShard(shards);
    if (blockedShards.get(shard) || !budget.tryAcquire(shard, keyCount)) {
      blockedShards.set(shard);
      return null;
    }
    return () -> releaseKeys(shard, keyCount);
  }

  private int selectBusiestShard(int[] shards) {
    int busiestShard = shards[0];
    for (int shard : shards) {
      busiestShard = budget.selectBusier(busiestShard, shard);
    }
    return busiestShard;
  }

  private synchronized void releaseKeys(int shard, int keyCount) {
    budget.release(shard, keyCount);
  }
}
