package dev.candor.core.cache;

import org.agrona.collections.Object2IntHashMap;

/**
 * The heap that some holders keep reachable, whatever the cache evicts. An entry counts once,
 * however many of them retain it.
 */
public final class EntryBudget {
  private final HeapSize heap;
  private final long maxBytes;
  private final Object2IntHashMap<Entry> referenceCounts = new Object2IntHashMap<>(0);
  private long byteCount;

  public EntryBudget(HeapSize heap, long maxBytes) {
    this.heap = heap;
    this.maxBytes = maxBytes;
  }

  public boolean isExceeded() {
    return byteCount > maxBytes;
  }

  /** Counts {@code entry} until a matching {@link #releaseEntry}, also beyond the limit. */
  public void retainEntry(Entry entry) {
    if (referenceCounts.put(entry, referenceCounts.getValue(entry) + 1) == 0) {
      byteCount += heap.getWeight(entry);
    }
  }

  /** Retains {@code entry} and returns true, unless that exceeds the limit. */
  public boolean tryRetainEntry(Entry entry) {
    retainEntry(entry);
    if (isExceeded()) {
      releaseEntry(entry);
      return false;
    }
    return true;
  }

  public void releaseEntry(Entry entry) {
    int referenceCount = referenceCounts.removeKey(entry);
    if (referenceCount > 1) {
      referenceCounts.put(entry, referenceCount - 1);
    } else {
      byteCount -= heap.getWeight(entry);
    }
  }
}
