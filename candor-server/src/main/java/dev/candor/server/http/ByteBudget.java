package dev.candor.server.http;

import dev.candor.core.cache.HeapSize;
import dev.candor.core.cache.MemoryBudget;
import dev.candor.server.ProcessHeap;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A limit on the memory that all connections of a port hold for one purpose. Thread-safe. */
final class ByteBudget {
  /** A collector may give an array of this size whole regions, which can double its cost. */
  private static final int HUMONGOUS_BYTES = 500 << 10;

  private static final HeapSize HEAP = ProcessHeap.getSize(1);

  private final MemoryBudget budget;

  /** The number of holders of each shared array. Arrays compare by identity. */
  private final Map<Object, Integer> holderCounts = new ConcurrentHashMap<>();

  ByteBudget(MemoryBudget budget) {
    this.budget = budget;
  }

  boolean tryReserve(int byteCount) {
    return budget.tryReserve(byteCount);
  }

  /** Counts bytes that cannot be refused, even beyond the limit. */
  void reserveUnconditionally(int byteCount) {
    budget.reserveUnconditionally(byteCount);
  }

  /** Reserves {@code array}. A large one counts once, however many responses hold it. */
  boolean tryRetain(byte[] array) {
    return array.length <= HttpExchange.SLICE_BYTES
        ? tryReserve(array.length)
        : tryRetainShared(array);
  }

  /** Undoes one {@link #tryRetain}. */
  void releaseArray(byte[] array) {
    if (array.length <= HttpExchange.SLICE_BYTES) {
      release(array.length);
    } else {
      releaseShared(array);
    }
  }

  /** Retains all parts of one body, or none. Each of several counts once, whatever its size. */
  boolean tryRetainAll(byte[][] parts) {
    if (parts.length == 1) {
      return tryRetain(parts[0]);
    }
    for (int index = 0; index < parts.length; index++) {
      if (!tryRetainShared(parts[index])) {
        Arrays.stream(parts, 0, index).forEach(this::releaseShared);
        return false;
      }
    }
    return true;
  }

  /** Undoes one {@link #tryRetainAll}. */
  void releaseAll(byte[][] parts) {
    Arrays.stream(parts).forEach(parts.length == 1 ? this::releaseArray : this::releaseShared);
  }

  /** Reserves for an optimization, which leaves half of the budget to work that would fail. */
  boolean tryReserveOptional(int byteCount) {
    return budget.getUsedBytes() < budget.getLimitBytes() / 2 && tryReserve(byteCount);
  }

  /** Reserves {@code byteCount} bytes, or throws a 503 {@link ProblemException}. */
  void reserve(int byteCount) {
    if (!tryReserve(byteCount)) {
      throw describeExhaustion().toException();
    }
  }

  Problem describeExhaustion() {
    return Problem.createRefusal(
        "overloaded",
        "requests in progress exceed the limit of " + budget.getLimitBytes() + " buffered bytes");
  }

  void release(int byteCount) {
    budget.release(byteCount);
  }

  private boolean tryRetainShared(byte[] array) {
    return holderCounts.compute(array, (_, count) -> addHolder(array, count)) != null;
  }

  private void releaseShared(byte[] array) {
    if (holderCounts.computeIfPresent(array, (_, count) -> count == 1 ? null : count - 1) == null) {
      release(computeHeapBytes(array));
    }
  }

  private @Nullable Integer addHolder(byte[] array, @Nullable Integer holderCount) {
    if (holderCount != null) {
      return holderCount + 1;
    }
    return tryReserve(computeHeapBytes(array)) ? 1 : null;
  }

  /** Returns the heap that an array takes, which on a small heap is up to 8 times its length. */
  static int getPaddedBytes(int length) {
    return HEAP.getPaddedBytes(length);
  }

  private static int computeHeapBytes(byte[] array) {
    return Math.max(
        getPaddedBytes(array.length), array.length < HUMONGOUS_BYTES ? 0 : 2 * array.length);
  }
}
