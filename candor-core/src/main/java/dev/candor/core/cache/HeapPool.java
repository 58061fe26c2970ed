package dev.candor.core.cache;

import dev.candor.core.node.Role;

/** The heap that one node's holders borrow beyond their reserved {@link HeapShare}s. */
public final class HeapPool {
  private final HeapSize heap;
  private final MemoryBudget pool;

  public HeapPool(HeapSize heap, Role role) {
    this.heap = heap;
    pool =
        new MemoryBudget(
            heap.getShareBytes(role == Role.EDGE ? HeapShare.EDGE_POOL : HeapShare.ORIGIN_POOL));
  }

  public HeapSize getHeapSize() {
    return heap;
  }

  /** Creates the budget of the node's only holder of {@code share}. */
  public MemoryBudget createBudget(HeapShare share) {
    return createBudget(share, Long.MAX_VALUE);
  }

  /** Like {@link #createBudget(HeapShare)}, for a holder that never needs over {@code maxBytes}. */
  public MemoryBudget createBudget(HeapShare share, long maxBytes) {
    return new MemoryBudget(
        heap.getReservedBytes(share), Math.min(maxBytes, heap.getShareBytes(share)), pool);
  }
}
