package dev.candor.server.store;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Sorts entries of a {@link WriteBuffer} by 4 key bytes at a time, as primitive longs, and then
 * each run of equal prefixes.
 *
 * <p>Until the keys differ, they are read in the buffer's order. Each later read misses the cache
 * twice, so a read also keeps the following 4 bytes.
 */
final class KeySort {
  /** An item is a key prefix of 35 bits and an index into {@link #entries}. */
  private static final int INDEX_BITS = 28;

  /**
   * The items in {@code [start, end)}, whose keys share {@code depth} bytes.
   *
   * @param isCached whether {@link #nextPrefixes} has their prefixes at that depth
   */
  private record Range(int start, int end, int depth, boolean isCached) {}

  private final WriteBuffer buffer;
  private final int[] entries;
  private final long[] items;
  private final long[] nextPrefixes;
  private final Deque<Range> ranges = new ArrayDeque<>();

  private KeySort(WriteBuffer buffer, int[] entries) {
    this.buffer = buffer;
    this.entries = entries;
    items = new long[entries.length];
    nextPrefixes = new long[entries.length];
  }

  /** Returns {@code entries}, whose keys must be distinct, in the order of their keys. */
  static int[] sortEntries(WriteBuffer buffer, int[] entries) {
    return new KeySort(buffer, entries).sortItems();
  }

  private int[] sortItems() {
    Arrays.setAll(items, index -> index);
    ranges.push(new Range(0, items.length, 0, false));
    while (!ranges.isEmpty()) {
      sortRange(ranges.pop());
    }
    int[] sorted = new int[items.length];
    Arrays.setAll(sorted, position -> entries[getIndex(items[position])]);
    return sorted;
  }

  private void sortRange(Range range) {
    int nextDepth = range.depth + Integer.BYTES;
    for (int position = range.start; position < range.end; position++) {
      int index = getIndex(items[position]);
      long prefix = nextPrefixes[index];
      if (!range.isCached) {
        prefix = buffer.readKeyPrefix(entries[index], range.depth);
        nextPrefixes[index] = buffer.readKeyPrefix(entries[index], nextDepth);
      }
      items[position] = prefix << INDEX_BITS | index;
    }
    Arrays.sort(items, range.start, range.end);
    int runStart = range.start;
    for (int position = range.start + 1; position <= range.end; position++) {
      if (position == range.end || (items[position] ^ items[runStart]) >>> INDEX_BITS != 0) {
        if (position - runStart > 1) {
          boolean isSplit = position - runStart < range.end - range.start;
          ranges.push(new Range(runStart, position, nextDepth, isSplit && !range.isCached));
        }
        runStart = position;
      }
    }
  }

  private static int getIndex(long item) {
    return (int) item & ((1 << INDEX_BITS) - 1);
  }
}
