package dev.candor.core.causal;

import java.util.Arrays;

/**
 * The greatest causally closed vector under {@code max(received, floor)}.
 *
 * <p>That bound never falls, so neither does the vector, and a dependency that it covers once need
 * not be stored. The others are queued in one array for all shards, which stays in the CPU's cache
 * (journal/stream-cost.md). The vector is computed on demand, and before that array would grow.
 *
 * <p>While one shard lags, the rows of all others queue behind their dependencies on it. Each
 * shard's constraints are therefore linked, and an update stops at the first that is unsatisfied,
 * so its cost does not depend on the length of the queue (journal/storm-at-an-edge.md).
 */
final class AppliedVector {
  // The fields of a constraint: the ticks (FROM_TICK, TO_TICK] of SHARD are applied only together
  // with the dependencies that follow the header, each as (TO_TICK - tick) << 32 | shard.
  private static final int LENGTH = 0;
  private static final int SHARD = 1;
  private static final int FROM_TICK = 2;
  private static final int TO_TICK = 3;

  /** The offset of the shard's next constraint, or {@link #NO_OFFSET}. */
  private static final int NEXT_OFFSET = 4;

  private static final int HEADER_LENGTH = 5;
  private static final int NO_OFFSET = -1;

  private static final int MIN_UPDATE_LENGTH = 128;

  private final ShardStream[] streams;
  private final long[] receivedTicks;
  private final long[] appliedTicks;
  private final long[] candidate;
  private final int[] constraintCounts;

  // By shard, the offsets of its first and last constraint, if its count is above 0.
  private final int[] firstOffsets;
  private final int[] lastOffsets;

  private final int[] cursorOffsets;
  private long[] constraints = new long[2 * MIN_UPDATE_LENGTH];
  private volatile long[] publishedTicks;
  private int usedLength;

  /** The part of {@link #usedLength} in constraints that are not applied. */
  private int queuedLength;

  private int updateLength = MIN_UPDATE_LENGTH;

  AppliedVector(ShardStream[] streams) {
    this.streams = streams;
    receivedTicks = new long[streams.length];
    appliedTicks = new long[streams.length];
    candidate = new long[streams.length];
    publishedTicks = new long[streams.length];
    constraintCounts = new int[streams.length];
    firstOffsets = new int[streams.length];
    lastOffsets = new int[streams.length];
    cursorOffsets = new int[streams.length];
  }

  /**
   * Queues the ticks {@code (fromTick, toTick]} of {@code shard}, which its stream must have
   * published, with {@code dependencies[0, count)}.
   *
   * @return the number of queued rows of the shard
   */
  int add(int shard, long fromTick, long toTick, long[] dependencies, int count) {
    int end = usedLength + HEADER_LENGTH;
    if (end + count > constraints.length) {
      constraints = Arrays.copyOf(constraints, 2 * (end + count));
    }
    for (int index = 0; index < count; index++) {
      long dependency = dependencies[index];
      if ((int) dependency < appliedTicks.length) {
        // Whether a dependency is applied is unpredictable, so it is skipped without a branch.
        constraints[end] = dependency;
        end += (int) ((appliedTicks[(int) dependency] - (toTick - (dependency >> 32))) >>> 63);
      }
    }
    receivedTicks[shard] = toTick;
    if (end > usedLength + HEADER_LENGTH) {
      constraints[usedLength + LENGTH] = (long) end - usedLength;
      constraints[usedLength + SHARD] = shard;
      constraints[usedLength + FROM_TICK] = fromTick;
      constraints[usedLength + TO_TICK] = toTick;
      linkConstraint(shard, usedLength);
      queuedLength += end - usedLength;
      usedLength = end;
    }
    return constraintCounts[shard];
  }

  /** Returns whether the queue has grown enough to pay for an {@link #update}. */
  boolean isUpdateDue() {
    return queuedLength >= updateLength;
  }

  /**
   * Lowers the upper bound to a fixpoint and publishes it. Raising the last result instead would
   * never apply two deltas of one tick that depend on each other.
   */
  void update(long floor) {
    for (int shard = 0; shard < streams.length; shard++) {
      candidate[shard] = Math.max(receivedTicks[shard], floor);
    }
    boolean isLowered = true;
    while (isLowered) {
      isLowered = lowerCandidate(floor);
    }
    removeAppliedConstraints();
    if (!Arrays.equals(appliedTicks, candidate)) {
      publishedTicks = candidate.clone();
    }
    for (int shard = 0; shard < streams.length; shard++) {
      if (appliedTicks[shard] != candidate[shard]) {
        appliedTicks[shard] = candidate[shard];
        streams[shard].publishApplied(candidate[shard]);
      }
    }
  }

  /** Returns the result of the last {@link #update}, which is never modified. Thread-safe. */
  long[] getPublishedTicks() {
    return publishedTicks;
  }

  private void linkConstraint(int shard, int offset) {
    constraints[offset + NEXT_OFFSET] = NO_OFFSET;
    if (constraintCounts[shard]++ == 0) {
      firstOffsets[shard] = offset;
    } else {
      constraints[lastOffsets[shard] + NEXT_OFFSET] = offset;
    }
    lastOffsets[shard] = offset;
  }

  /**
   * Visits the first constraint of every shard, then the second, and so on. In that order, a shard
   * is lowered before the later constraints that depend on it are tested.
   */
  private boolean lowerCandidate(long floor) {
    int cursorCount = 0;
    for (int shard = 0; shard < streams.length; shard++) {
      if (constraintCounts[shard] > 0) {
        cursorOffsets[cursorCount++] = firstOffsets[shard];
      }
    }
    boolean isLowered = false;
    while (cursorCount > 0) {
      int keptCount = 0;
      for (int index = 0; index < cursorCount; index++) {
        int offset = cursorOffsets[index];
        int shard = (int) constraints[offset + SHARD];
        // By Lamport's rule, every shard at the floor is causally closed.
        long closedTick = Math.max(constraints[offset + FROM_TICK], floor);
        if (closedTick >= candidate[shard]) {
          continue;
        }
        if (!isSatisfied(offset)) {
          candidate[shard] = closedTick;
          isLowered = true;
        } else if (constraints[offset + NEXT_OFFSET] != NO_OFFSET) {
          cursorOffsets[keptCount++] = (int) constraints[offset + NEXT_OFFSET];
        }
      }
      cursorCount = keptCount;
    }
    return isLowered;
  }

  private boolean isSatisfied(int offset) {
    int end = offset + (int) constraints[offset + LENGTH];
    for (int index = offset + HEADER_LENGTH; index < end; index++) {
      long dependency = constraints[index];
      if (constraints[offset + TO_TICK] - (dependency >> 32) > candidate[(int) dependency]) {
        return false;
      }
    }
    return true;
  }

  private void removeAppliedConstraints() {
    for (int shard = 0; shard < streams.length; shard++) {
      int offset = firstOffsets[shard];
      while (constraintCounts[shard] > 0 && constraints[offset + TO_TICK] <= candidate[shard]) {
        constraintCounts[shard]--;
        queuedLength -= (int) constraints[offset + LENGTH];
        offset = (int) constraints[offset + NEXT_OFFSET];
      }
      firstOffsets[shard] = offset;
    }
    updateLength = MIN_UPDATE_LENGTH + queuedLength + queuedLength / 4;
    if (queuedLength <= usedLength / 2) {
      compactConstraints();
    }
  }

  /** Moves the constraints that {@link #candidate} does not cover to the start of the array. */
  private void compactConstraints() {
    Arrays.fill(constraintCounts, 0);
    int keptLength = 0;
    for (int offset = 0, length; keptLength < queuedLength; offset += length) {
      length = (int) constraints[offset + LENGTH];
      int shard = (int) constraints[offset + SHARD];
      if (constraints[offset + TO_TICK] > candidate[shard]) {
        System.arraycopy(constraints, offset, constraints, keptLength, length);
        linkConstraint(shard, keptLength);
        keptLength += length;
      }
    }
    usedLength = keptLength;
    if (constraints.length > 64 * updateLength) {
      constraints = Arrays.copyOf(constraints, 16 * updateLength);
    }
  }
}
