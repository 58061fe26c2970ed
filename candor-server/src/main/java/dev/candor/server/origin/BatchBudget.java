package dev.candor.server.origin;

import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.collection.MemberTree;
import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * Limits the batches that an origin holds, from their arrival until their commit ends. A batch
 * takes about {@link #HEAP_BYTES_PER_WEIGHT} times its weight on the heap. Thread-safe.
 */
final class BatchBudget {
  /** The weight of a line's objects, in addition to its bytes in the body. */
  private static final int LINE_WEIGHT_BYTES = 80;

  /** A batch of this many lines is not too large; if necessary, it takes the whole budget. */
  private static final int MIN_LINE_LIMIT = 10_000;

  /** Such a batch's collections may rewrite this much, whatever the budget. */
  private static final long MIN_INDEX_LIMIT_BYTES =
      (long) MIN_LINE_LIMIT * MemberTree.MIN_CHANGE_BYTES;

  /** The weight of the lines that commit in about a third of a lease. */
  private static final long MAX_DATABASE_PART_BYTES = 12 << 20;

  private static final double HEAP_BYTES_PER_WEIGHT = 3.25;

  private final MemoryBudget memory;

  /** The limit on the weight. */
  private final long maxBytes;

  private long reservedBytes;

  BatchBudget(MemoryBudget memory) {
    this.memory = memory;
    maxBytes = (long) (memory.getMaxBytes() / HEAP_BYTES_PER_WEIGHT);
  }

  /** Reserves for a body that is not yet parsed, or throws a 503 {@code ProblemException}. */
  Reservation reserveBody(int bodyBytes) {
    Reservation reservation = new Reservation(bodyBytes);
    reservation.setWeight(bodyBytes);
    return reservation;
  }

  /** Returns whether such a batch is taken while no other is pending. */
  boolean canFit(int bodyBytes, long lineCount, long indexBytes) {
    return (lineCount <= MIN_LINE_LIMIT && indexBytes <= Math.max(maxBytes, MIN_INDEX_LIMIT_BYTES))
        || computeWeight(bodyBytes, lineCount, indexBytes) <= maxBytes;
  }

  /**
   * Throws 413 if one commit of {@code lineCount} lines could outlast a lease. The rows of the
   * shard's database would wait behind it, and with them the fences that its stamps need.
   */
  static void checkPartBesideDatabase(int shard, int lineCount, long indexBytes) {
    long weightBytes = computeWeight(0, lineCount, indexBytes);
    if (!canFitBesideDatabase(lineCount, indexBytes)) {
      throw createTooLarge(
          "shard %d follows PostgreSQL, so one batch may have about %d such lines for it, and not %d; send smaller batches"
              .formatted(shard, lineCount * MAX_DATABASE_PART_BYTES / weightBytes, lineCount));
    }
  }

  static boolean canFitBesideDatabase(int lineCount, long indexBytes) {
    return computeWeight(0, lineCount, indexBytes) <= MAX_DATABASE_PART_BYTES;
  }

  private static long computeWeight(int bodyBytes, long lineCount, long indexBytes) {
    return bodyBytes + lineCount * LINE_WEIGHT_BYTES + indexBytes;
  }

  private static ProblemException createTooLarge(String detail) {
    return new Problem(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "body_too_large", detail)
        .toException();
  }

  /** The weight of one batch. */
  final class Reservation {
    private final int bodyBytes;
    private long weightBytes;
    private long heapBytes;

    private Reservation(int bodyBytes) {
      this.bodyBytes = bodyBytes;
    }

    /** Counts the parsed lines. Throws 413 if the batch can never fit, and 503 if not now. */
    void setLineCount(int lineCount) {
      if (!canFit(bodyBytes, lineCount, 0)) {
        throw createTooLarge(
            "with this origin's heap, a batch of %d bytes may have %d lines; send smaller batches"
                .formatted(bodyBytes, lineCount - 1));
      }
      setWeight(computeWeight(bodyBytes, lineCount, 0));
    }

    /** Like {@link #setLineCount}. The lines' collections rewrite {@code indexBytes}. */
    void setIndexBytes(int lineCount, long indexBytes) {
      if (!canFit(bodyBytes, lineCount, indexBytes)) {
        long lineBytes = Math.ceilDiv(computeWeight(bodyBytes, lineCount, indexBytes), lineCount);
        throw createTooLarge(
            "the batch changes members of collections, and with this origin's heap, it may have about %d such lines; send smaller batches"
                .formatted(maxBytes / lineBytes));
      }
      setWeight(computeWeight(bodyBytes, lineCount, indexBytes));
    }

    void release() {
      setWeight(0);
    }

    private void setWeight(long newWeightBytes) {
      synchronized (BatchBudget.this) {
        reservedBytes -= weightBytes;
        weightBytes = Math.min(newWeightBytes, maxBytes);
        memory.release(heapBytes);
        // The port's budget has counted the body.
        heapBytes = Math.max(0, (long) (HEAP_BYTES_PER_WEIGHT * weightBytes) - bodyBytes);
        if (reservedBytes + weightBytes > maxBytes || !memory.tryReserve(heapBytes)) {
          // Releasing at once lets the other of two growing batches continue.
          weightBytes = 0;
          heapBytes = 0;
          String detail =
              "pending batches exceed "
                  + (maxBytes >> 10)
                  + " KiB, or the heap that other requests leave";
          throw Problem.createRefusal("overloaded", detail).toException();
        }
        reservedBytes += weightBytes;
      }
    }
  }
}
