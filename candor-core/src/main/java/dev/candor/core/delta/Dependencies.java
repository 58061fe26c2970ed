package dev.candor.core.delta;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sparse vector: for some shards, the highest tick that a delta depends on. On the
 * wire, an entry more than 35 minutes behind the delta is rounded up, which is safe. In memory it
 * is exact, so that an origin recognizes one that it has published.
 */
public final class Dependencies {
  public static final Dependencies NONE = new Dependencies(0, new long[0]);

  private static final int LAG_BITS = 52;
  private static final long MAX_LAG = (1L << LAG_BITS) - 1;

  private final long baseTick;

  /** In shard order: {@code shard << LAG_BITS | baseTick - tick}. */
  private final long[] entries;

  private Dependencies(long baseTick, long[] entries) {
    this.baseTick = baseTick;
    this.entries = entries;
  }

  /** Copies a dense vector in which 0 means no dependency. */
  public static Dependencies of(long[] ticksByShard) {
    long highestTick = 0;
    int entryCount = 0;
    for (long tick : ticksByShard) {
      highestTick = Math.max(highestTick, tick);
      entryCount += tick > 0 ? 1 : 0;
    }
    long[] entries = new long[entryCount];
    for (int shard = 0, index = 0; index < entryCount; shard++) {
      if (ticksByShard[shard] > 0) {
        entries[index++] = packEntry(shard, highestTick - ticksByShard[shard]);
      }
    }
    return entryCount == 0 ? NONE : new Dependencies(highestTick, entries);
  }

  /** Returns the entry-wise maximum of {@code vectors}. */
  public static Dependencies merge(List<Dependencies> vectors) {
    int shardCount = 0;
    for (Dependencies vector : vectors) {
      shardCount = Math.max(shardCount, vector.getHighestShard() + 1);
    }
    long[] ticksByShard = new long[shardCount];
    for (Dependencies vector : vectors) {
      for (int index = 0; index < vector.size(); index++) {
        int shard = vector.getShard(index);
        ticksByShard[shard] = Math.max(ticksByShard[shard], vector.getTick(index));
      }
    }
    return of(ticksByShard);
  }

  /** Selects entries. */
  public interface EntryFilter {
    boolean test(int shard, long tick);
  }

  /** Returns the entries that {@code filter} accepts. It is called once for each. */
  public Dependencies filterEntries(EntryFilter filter) {
    long[] kept = new long[entries.length];
    int entryCount = 0;
    for (int index = 0; index < entries.length; index++) {
      if (filter.test(getShard(index), getTick(index))) {
        kept[entryCount++] = entries[index];
      }
    }
    return entryCount == 0 ? NONE : new Dependencies(baseTick, Arrays.copyOf(kept, entryCount));
  }

  private static long packEntry(int shard, long lag) {
    return (long) shard << LAG_BITS | Math.clamp(lag, 0, MAX_LAG);
  }

  public int size() {
    return entries.length;
  }

  public int getShard(int index) {
    return (int) (entries[index] >>> LAG_BITS);
  }

  public long getTick(int index) {
    return baseTick - (entries[index] & MAX_LAG);
  }

  /** Returns the highest shard that has an entry, or -1. */
  public int getHighestShard() {
    return entries.length == 0 ? -1 : getShard(entries.length - 1);
  }

  private Map<Integer, Long> toMap() {
    Map<Integer, Long> ticksByShard = new TreeMap<>();
    for (int index = 0; index < entries.length; index++) {
      ticksByShard.put(getShard(index), getTick(index));
    }
    return ticksByShard;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Dependencies vector && toMap().equals(vector.toMap());
  }

  @Override
  public int hashCode() {
    return toMap().hashCode();
  }

  @Override
  public String toString() {
    return toMap().toString();
  }
}
