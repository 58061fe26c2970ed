package dev.candor.server.edge.http;

import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.read.ReadRequest;
import dev.candor.server.http.Problem;

/** Limits the heap that the watches of one edge hold for as long as they last. Thread-safe. */
final class WatchBudget {
  /** A key's string without its text, its version, and its elements in a group's arrays. */
  private static final int KEY_OVERHEAD_BYTES = 112;

  private static final int VERSION_BYTES = 40;

  /** Larger reservations leave a quarter of the budget to smaller ones. */
  private static final int MAX_SMALL_BYTES = 8 << 10;

  private final MemoryBudget budget;

  WatchBudget(MemoryBudget budget) {
    this.budget = budget;
  }

  static long estimateGroupBytes(ReadRequest request) {
    return request.keys().stream().mapToLong(key -> KEY_OVERHEAD_BYTES + key.length()).sum()
        + (long) VERSION_BYTES * request.after().size();
  }

  /** Reserves {@code byteCount} bytes, or throws a 503. */
  void reserveBytes(long byteCount) {
    if (!(byteCount > MAX_SMALL_BYTES
        ? budget.tryReserveLeaving(byteCount, 4)
        : budget.tryReserve(byteCount))) {
      throw Problem.createRefusal(
              "overloaded", "open watches exceed the limit of " + budget.getLimitBytes() + " bytes")
          .toException();
    }
  }

  void releaseBytes(long byteCount) {
    budget.release(byteCount);
  }
}
