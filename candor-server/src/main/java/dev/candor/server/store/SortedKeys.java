package dev.candor.server.store;

import java.nio.IntBuffer;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * The order of a {@link WriteBuffer}'s keys, as their first entries. A commit sorts nothing: each
 * table, which is a key's first byte, is brought up to date when a scan or the flush reaches it.
 * Thread-safe.
 */
final class SortedKeys {
  static final int TABLE_COUNT = 256;

  /** A sort item is a key prefix of 35 bits and an entry. */
  private static final int ENTRY_BITS = 28;

  /** Inserting a key costs about as much as sorting this many. */
  private static final int INSERTION_COST = 8;

  /** Its monitor guards {@code sortedEntries}, and that of its owner guards {@code newEntries}. */
  private static final class Table {
    IntArrayList newEntries = new IntArrayList();
    IntBuffer sortedEntries = IntBuffer.allocate(0);
  }

  private final WriteBuffer buffer;
  private final Table[] tables = new Table[TABLE_COUNT];

  /** Each lower first entry is in a table. */
  private int nextEntry;

  SortedKeys(WriteBuffer buffer) {
    this.buffer = buffer;
    Arrays.setAll(tables, _ -> new Table());
  }

  static int getTableIndex(byte[] key) {
    return key.length == 0 ? 0 : Byte.toUnsignedInt(key[0]);
  }

  /** Returns the first entries of all visible keys in a table. They are never changed. */
  IntBuffer sortTable(int tableIndex) {
    Table table = tables[tableIndex];
    synchronized (table) {
      int[] added = takeNewEntries(table);
      IntBuffer sorted = table.sortedEntries;
      if (added.length > sorted.capacity() / INSERTION_COST) {
        int[] all = Arrays.copyOf(added, added.length + sorted.capacity());
        sorted.get(0, all, added.length, sorted.capacity());
        table.sortedEntries = IntBuffer.wrap(sortEntries(all));
      } else if (added.length > 0) {
        table.sortedEntries = IntBuffer.wrap(insertEntries(sorted, sortEntries(added)));
      }
      return table.sortedEntries;
    }
  }

  /** Like {@link #sortTable}, for a frozen buffer, whose order is final and leaves the heap. */
  IntBuffer sortFrozenTable(int tableIndex) {
    Table table = tables[tableIndex];
    synchronized (table) {
      IntBuffer sorted = sortTable(tableIndex);
      int count = sorted.capacity();
      if (count > 0 && !sorted.isDirect()) {
        table.sortedEntries =
            buffer.allocateIndex(count * Integer.BYTES).asIntBuffer().put(0, sorted, 0, count);
      }
      return table.sortedEntries;
    }
  }

  /** Returns the first index from {@code startIndex} whose key is at least {@code key}. */
  int findLowerBound(IntBuffer entries, int startIndex, byte[] key) {
    int low = startIndex;
    int high = entries.capacity();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(buffer.copyKey(entries.get(middle)), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private synchronized int[] takeNewEntries(Table table) {
    for (int endEntry = buffer.getVisibleCount(); nextEntry < endEntry; nextEntry++) {
      if (buffer.isFirstEntry(nextEntry)) {
        int firstByte = (int) (buffer.readKeyPrefix(nextEntry, 0) >>> 27);
        tables[firstByte].newEntries.addInt(nextEntry);
      }
    }
    int[] entries = table.newEntries.toIntArray();
    table.newEntries = new IntArrayList();
    return entries;
  }

  private int[] insertEntries(IntBuffer sorted, int[] added) {
    int[] merged = new int[sorted.capacity() + added.length];
    int start = 0;
    for (int index = 0; index < added.length; index++) {
      int end = findLowerBound(sorted, start, buffer.copyKey(added[index]));
      sorted.get(start, merged, start + index, end - start);
      merged[end + index] = added[index];
      start = end;
    }
    sorted.get(start, merged, start + added.length, sorted.capacity() - start);
    return merged;
  }

  /** Sorts by 4 key bytes at a time, as primitive longs, and then each run of equal prefixes. */
  private int[] sortEntries(int[] entries) {
    long[] items = new long[entries.length];
    Arrays.setAll(items, index -> entries[index]);
    // Triples of a start, an end and the number of key bytes that are equal within that range.
    IntArrayList ranges = new IntArrayList();
    pushRange(ranges, 0, items.length, 0);
    while (!ranges.isEmpty()) {
      int depth = ranges.popInt();
      int end = ranges.popInt();
      sortRange(items, ranges.popInt(), end, depth, ranges);
    }
    Arrays.setAll(entries, index -> getEntry(items[index]));
    return entries;
  }

  private void sortRange(long[] items, int start, int end, int depth, IntArrayList ranges) {
    for (int index = start; index < end; index++) {
      int entry = getEntry(items[index]);
      items[index] = buffer.readKeyPrefix(entry, depth) << ENTRY_BITS | entry;
    }
    Arrays.sort(items, start, end);
    int runStart = start;
    for (int index = start + 1; index <= end; index++) {
      if (index == end || (items[index] ^ items[runStart]) >>> ENTRY_BITS != 0) {
        pushRange(ranges, runStart, index, depth + Integer.BYTES);
        runStart = index;
      }
    }
  }

  private static void pushRange(IntArrayList ranges, int start, int end, int depth) {
    if (end - start > 1) {
      ranges.addInt(start);
      ranges.addInt(end);
      ranges.addInt(depth);
    }
  }

  private static int getEntry(long item) {
    return (int) item & ((1 << ENTRY_BITS) - 1);
  }
}
