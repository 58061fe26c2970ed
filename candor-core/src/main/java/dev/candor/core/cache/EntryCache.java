package dev.candor.core.cache;

import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * An edge's memory for values: a map from key to newest entry, bounded by {@link Entry#getWeight},
 * and the pages of its {@link SlotLogs}. The map may evict any entry.
 */
public interface EntryCache {
  /** Returns the entry and records the access. This is the only method that any thread may call. */
  @Nullable Entry get(String key);

  /** Adds {@code entry}, replacing any other of its key. */
  void put(Entry entry);

  /** Returns an iterator that tolerates changes, and visits each key that stays in the cache. */
  Iterator<Entry> iterateEntries();

  /** Removes {@code entry}, which is not reported as evicted. */
  void remove(Entry entry);

  /** Returns the next entry that capacity has evicted, or null. */
  @Nullable Entry pollEvicted();

  /** Returns the heap that holds this cache. */
  default HeapSize getHeapSize() {
    return HeapSize.DEFAULT;
  }

  /** Returns the limit on the records and indexes of all slot logs. */
  default long getLogCapacityBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns memory for the slot logs, aligned for longs. */
  default MemorySegment allocateLogPage(int byteCount) {
    return MemorySegment.ofArray(new long[byteCount / Long.BYTES]);
  }

  /** Frees every page. A later access may throw {@link IllegalStateException}. */
  default void freeLogPages() {}
}
