package dev.candor.server.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Sorts entries of a {@link WriteBuffer} by 4 key bytes at a time, as primitive longs, and then
 * each run of equal prefixes. A read of the buffer misses the cache, so it copies a window of the
 * key that lasts for several such steps (journal/commit-cost.md).
 */
final class KeySort {
  /** A multiple of 4. */
  private static final int WINDOW_BYTES = 24;

  /** An item is a key prefix of 35 bits and an index into {@link #entries}. */
  private static final int INDEX_BITS = 28;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final WriteBuffer buffer;
  private final int[] entries;
  private final int[] keyLengths;
  private final byte[] windows;
  private final long[] items;

  /** Triples of a start and an end in {@link #items}, and the number of equal key bytes there. */
  private final IntArrayList ranges = new IntArrayList();

  private KeySort(WriteBuffer buffer, int[] entries) {
    this.buffer = buffer;
    this.entries = entries;
    keyLengths = new int[entries.length];
    windows = new byte[Math.multiplyExact(entries.length, WINDOW_BYTES)];
    items = new long[entries.length];
  }

  /** Returns {@code entries}, whose keys must be distinct, in the order of their keys. */
  static int[] sortEntries(WriteBuffer buffer, int[] entries) {
    return new KeySort(buffer, entries).sortItems();
  }

  private int[] sortItems() {
    Arrays.setAll(items, index -> index);
    pushRange(0, items.length, 0);
    while (!ranges.isEmpty()) {
      int depth = ranges.popInt();
      int end = ranges.popInt();
      int start = ranges.popInt();
      if (depth % WINDOW_BYTES == 0) {
        loadWindows(start, end, depth);
      }
      sortRange(start, end, depth);
    }
    int[] sorted = new int[items.length];
    Arrays.setAll(sorted, position -> entries[getIndex(items[position])]);
    return sorted;
  }

  private void loadWindows(int start, int end, int depth) {
    for (int position = start; position < end; position++) {
      int index = getIndex(items[position]);
      keyLengths[index] =
          buffer.copyKeyPart(entries[index], depth, windows, index * WINDOW_BYTES, WINDOW_BYTES);
    }
  }

  private void sortRange(int start, int end, int depth) {
    int windowOffset = depth % WINDOW_BYTES;
    for (int position = start; position < end; position++) {
      int index = getIndex(items[position]);
      // The prefix is the 4 bytes, padded with zeros, and the number of them that the key has.
      int length = Math.min(Integer.BYTES, keyLengths[index] - depth);
      long bytes =
          Integer.toUnsignedLong((int) INTS.get(windows, index * WINDOW_BYTES + windowOffset));
      long prefix = (bytes & (-1L << (Integer.SIZE - Byte.SIZE * length))) << 3 | length;
      items[position] = prefix << INDEX_BITS | index;
    }
    Arrays.sort(items, start, end);
    int runStart = start;
    for (int position = start + 1; position <= end; position++) {
      if (position == end || (items[position] ^ items[runStart]) >>> INDEX_BITS != 0) {
        pushRange(runStart, position, depth + Integer.BYTES);
        runStart = position;
      }
    }
  }

  private void pushRange(int start, int end, int depth) {
    if (end - start > 1) {
      ranges.addInt(start);
      ranges.addInt(end);
      ranges.addInt(depth);
    }
  }

  private static int getIndex(long item) {
    return (int) item & ((1 << INDEX_BITS) - 1);
  }
}
