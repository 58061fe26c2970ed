package dev.candor.core.cache;

import org.agrona.collections.Object2IntHashMap;

/**
 * The heap that some holders keep reachable, whatever the cache evicts. An entry counts once,
 * however many of them retain it.
 */
public final class EntryBudget {
  private final HeapSize heap;
  private final MemoryBudget budget;
  private final Object2IntHashMap<Entry> referenceCounts = new Object2IntHashMap<>(0);

  public EntryBudget(HeapSize heap, MemoryBudget budget) {
    this.heap = heap;
    this.budget = budget;
  }

  /** Counts {@code entry} until a matching {@link #releaseEntry}, unless that exceeds the limit. */
  public boolean tryRetainEntry(Entry entry) {
    int referenceCount = referenceCounts.getValue(entry);
    if (referenceCount == 0 && !budget.tryReserve(heap.getWeight(entry))) {
      return false;
    }
    referenceCounts.put(entry, referenceCount + 1);
    return true;
  }

  public void releaseEntry(Entry entry) {
    int referenceCount = referenceCounts.removeKey(entry);
    if (referenceCount > 1) {
      referenceCounts.put(entry, referenceCount - 1);
    } else {
      budget.release(heap.getWeight(entry));
    }
  }
}
