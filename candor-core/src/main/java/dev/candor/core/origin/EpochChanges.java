package dev.candor.core.origin;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The last tick of each key ID that changed in this epoch. It answers a healing region without a
 * scan of the store (journal/heal.md).
 *
 * <p>Commits write it, and another thread reads it without a lock. A reader sees every sealed
 * commit, because its task was submitted after the seal. It may also see later commits, which only
 * adds IDs to the answer, since ticks only rise.
 */
final class EpochChanges {
  /** The IDs that are tracked, in 32 MiB. A shard with more is answered from its store. */
  static final int MAX_ID_COUNT = 1 << 22;

  private static final int PAGE_ID_COUNT = 1 << 10;

  private final long[] @Nullable [] pages = new long[MAX_ID_COUNT / PAGE_ID_COUNT][];

  /** Every change after this tick is recorded. */
  private volatile long startTick;

  EpochChanges(long startTick) {
    this.startTick = startTick;
  }

  void recordChanges(long tick, int[] keyIds) {
    for (int keyId : keyIds) {
      if (keyId >= MAX_ID_COUNT) {
        startTick = tick;
        continue;
      }
      long[] page = pages[keyId / PAGE_ID_COUNT];
      if (page == null) {
        page = new long[PAGE_ID_COUNT];
        pages[keyId / PAGE_ID_COUNT] = page;
      }
      page[keyId % PAGE_ID_COUNT] = tick;
    }
  }

  /** Returns the IDs that changed after {@code fromTick}, or null if some may be unrecorded. */
  @Nullable BitSet findChangedIds(long fromTick) {
    if (fromTick < startTick) {
      return null;
    }
    int pageCount = pages.length;
    while (pageCount > 0 && pages[pageCount - 1] == null) {
      pageCount--;
    }
    long[] words = new long[pageCount * PAGE_ID_COUNT / Long.SIZE];
    for (int index = 0; index < words.length; index++) {
      long[] page = pages[index * Long.SIZE / PAGE_ID_COUNT];
      if (page != null) {
        words[index] = compareTicks(page, index * Long.SIZE % PAGE_ID_COUNT, fromTick);
      }
    }
    return BitSet.valueOf(words);
  }

  /** Returns one bit for each of 64 ticks, without a branch, which would be unpredictable. */
  private static long compareTicks(long[] ticks, int offset, long fromTick) {
    long word = 0;
    for (int bit = 0; bit < Long.SIZE; bit++) {
      word |= ((fromTick - ticks[offset + bit]) >>> (Long.SIZE - 1)) << bit;
    }
    return word;
  }
}
