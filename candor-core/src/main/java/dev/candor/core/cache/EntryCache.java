package dev.candor.core.cache;

import dev.candor.core.node.Role;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * An edge's memory for values: a map from key to newest entry, bounded by {@link Entry#getWeight},
 * and the pages of its {@link SlotLogs}. The map may evict any entry.
 */
public interface EntryCache {
  /** Returns the entry, and records a read of it. Any thread may call this and {@link #peek}. */
  @Nullable Entry get(String key);

  /** Returns the entry without recording a read, so that the steps of one miss count as one. */
  default @Nullable Entry peek(String key) {
    return get(key);
  }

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
    return getHeapPool().getHeapSize();
  }

  /** Returns the pool of this cache's edge. */
  default HeapPool getHeapPool() {
    return new HeapPool(HeapSize.DEFAULT, Role.EDGE);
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
