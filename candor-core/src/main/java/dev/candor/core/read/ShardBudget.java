package dev.candor.core.read;

/**
 * A limit on waiting keys that one shard cannot exhaust for another. A shard may always use its
 * equal share of {@code sharedCount}, and more while the total is below {@code sharedCount}. The
 * total therefore stays below twice that.
 */
public final class ShardBudget {
  private final int[] counts;
  private final int sharedCount;
  private int totalCount;

  public ShardBudget(int shardCount, int sharedCount) {
    counts = new int[shardCount];
    this.sharedCount = sharedCount;
  }

  /** Returns whether {@code keyCount} keys may wait. If so, {@link #release} must follow. */
  public boolean tryAcquire(int shard, int keyCount) {
    if (totalCount + keyCount > sharedCount && counts[shard] >= sharedCount / counts.length) {
      return false;
    }
    counts[shard] += keyCount;
    totalCount += keyCount;
    return true;
  }

  public void release(int shard, int keyCount) {
    counts[shard] -= keyCount;
    totalCount -= keyCount;
  }

  /** Returns the shard with more waiting keys. A snapshot counts against its slowest shard. */
  public int selectBusier(int firstShard, int secondShard) {
    return counts[secondShard] > counts[firstShard] ? secondShard : firstShard;
  }

  public int getTotalCount() {
    return totalCount;
  }
}
