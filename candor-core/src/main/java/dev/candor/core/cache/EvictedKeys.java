package dev.candor.core.cache;

import dev.candor.core.fill.Copy;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Remembers, approximately, the keys that this edge held for its region and evicted, so that asking
 * for one again is counted under that reason. The leader drops the reason unless the fill is a
 * repeat.
 */
public final class EvictedKeys {
  private final BitSet[] bitsByShard;

  EvictedKeys(int shardCount) {
    bitsByShard = new BitSet[shardCount];
    Arrays.setAll(bitsByShard, _ -> new BitSet(0));
  }

  void addKey(int shard, String key) {
    bitsByShard[shard].set(getBitIndex(key));
  }

  public boolean contains(int shard, String key) {
    return bitsByShard[shard].get(getBitIndex(key));
  }

  /** Returns the modifiable set of {@code shard}, which moves with the slot's values. */
  public BitSet getBits(int shard) {
    return bitsByShard[shard];
  }

  private int getBitIndex(String key) {
    return Math.floorMod(key.hashCode(), Copy.EVICTED_BIT_COUNT / bitsByShard.length);
  }
}
