package dev.candor.server.edge.http;

import dev.candor.core.read.ReadRequest;
import dev.candor.server.http.Problem;
import java.util.concurrent.atomic.AtomicLong;

/** Limits the heap that the watches of one edge hold for as long as they last. Thread-safe. */
final class WatchBudget {
  /** A key's string without its text, its version, and its elements in a group's arrays. */
  private static final int KEY_OVERHEAD_BYTES = 112;

  private static final int VERSION_BYTES = 40;

  /** Larger reservations leave a quarter of the budget to smaller ones. */
  private static final int MAX_SMALL_BYTES = 8 << 10;

  private final long maxBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  WatchBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static long estimateGroupBytes(ReadRequest request) {
    return request.keys().stream().mapToLong(key -> KEY_OVERHEAD_BYTES + key.length()).sum()
        + (long) VERSION_BYTES * request.after().size();
  }

  /** Reserves {@code byteCount} bytes, or throws a 503. */
  void reserveBytes(long byteCount) {
    long limitBytes = byteCount > MAX_SMALL_BYTES ? maxBytes - maxBytes / 4 : maxBytes;
    if (reservedBytes.addAndGet(byteCount) > limitBytes && byteCount > 0) {
      releaseBytes(byteCount);
      throw Problem.createRefusal(
              "overloaded", "open watches exceed the limit of " + limitBytes + " bytes")
          .toException();
    }
  }

  void releaseBytes(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }
}
