package dev.candor.core.loop;

import dev.candor.core.cache.HeapPool;
import dev.candor.core.cache.HeapShare;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.fill.Value;
import dev.candor.core.wire.Lane;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits the large bodies that the control thread has passed to loops which have not taken them
 * yet. Each may be a copy from a slot log that the cache has already evicted. Thread-safe.
 */
final class ReplyBudget {
  private final HeapSize heap;
  private final MemoryBudget budget;

  /** The number of replies that hold each body. Arrays compare by identity. */
  private final Map<Object, Integer> replyCounts = new ConcurrentHashMap<>();

  ReplyBudget(HeapPool memory) {
    heap = memory.getHeapSize();
    budget = memory.createBudget(HeapShare.LOOP_REPLIES);
  }

  /** Counts {@code values} and returns true, unless they would add a body to a full budget. */
  boolean tryRetain(List<Value> values) {
    if (budget.isFull()
        && values.stream()
            .map(ReplyBudget::findLargeBody)
            .anyMatch(body -> body != null && !replyCounts.containsKey(body))) {
      return false;
    }
    for (Value value : values) {
      byte[] body = findLargeBody(value);
      if (body != null && replyCounts.merge(body, 1, Integer::sum) == 1) {
        budget.reserveUnconditionally(heap.getPaddedBytes(body.length));
      }
    }
    return true;
  }

  /** Undoes one {@link #tryRetain}. */
  void release(List<Value> values) {
    for (Value value : values) {
      byte[] body = findLargeBody(value);
      if (body != null
          && replyCounts.computeIfPresent(body, (_, count) -> count == 1 ? null : count - 1)
              == null) {
        budget.release(heap.getPaddedBytes(body.length));
      }
    }
  }

  private static byte @Nullable [] findLargeBody(Value value) {
    return value.getBodyLength() > Lane.MAX_DATAGRAM_BYTES ? value.body() : null;
  }
}
