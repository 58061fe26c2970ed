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
    return getTableIndex(key, 0, key.length);
  }

  static int getTableIndex(byte[] bytes, int keyStart, int keyLength) {
    return keyLength == 0 ? 0 : Byte.toUnsignedInt(bytes[keyStart]);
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
        table.sortedEntries = IntBuffer.wrap(KeySort.sortEntries(buffer, all));
      } else if (added.length > 0) {
        table.sortedEntries =
            IntBuffer.wrap(insertEntries(sorted, KeySort.sortEntries(buffer, added)));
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
        tables[buffer.getTableIndex(nextEntry)].newEntries.addInt(nextEntry);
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
}
