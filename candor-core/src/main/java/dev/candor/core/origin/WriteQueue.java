package dev.candor.core.origin;

import dev.candor.client.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * The writes that wait for a commit. Each kind has its own queue, limit and share of a commit, so a
 * storm delays the other kinds by one commit and not by its whole backlog, and refuses none of
 * them.
 *
 * <p>A late write of the {@link PurgeService} or of a source ages the leases. A source's writes
 * keep their order and are never refused for overload: their source limits them.
 */
final class WriteQueue {
  static final long MAX_QUEUED_BYTES = 64 << 20;

  private static final long MAX_SINGLE_BYTES = 1 << 20;

  /** The queue of one kind of write. */
  private static final class KindQueue {
    final Queue<PendingWrite> writes = new ArrayDeque<>();

    /** Includes the writes that await a dependency before they enter {@link #writes}. */
    long byteCount;

    boolean isHeadReady(long tick) {
      PendingWrite head = writes.peek();
      return head != null && !head.dependsOnTickAbove(tick);
    }

    void refuseWrite(PendingWrite write, WriteResult.Cause cause) {
      byteCount -= write.getByteCount();
      write.complete(new WriteResult.Refused(cause));
    }
  }

  private final CommitInstants instants;
  private final TickClock clock;

  private final DependencyChecker dependencies;
  private final KindQueue purges = new KindQueue();
  private final KindQueue singles = new KindQueue();
  private final KindQueue sourced = new KindQueue();
  private final KindQueue batches = new KindQueue();
  private final List<KindQueue> queues = List.of(purges, singles, sourced, batches);
  private final BooleanSupplier isStoreBacklogged;
  private final BatchLimit batchLimit = new BatchLimit();

  /** The size of the last result of {@link #takeCommit}. */
  private long commitBytes;

  WriteQueue(
      CommitInstants instants,
      TickClock clock,
      DependencyChecker dependencies,
      BooleanSupplier isStoreBacklogged) {
    this.isStoreBacklogged = isStoreBacklogged;
    this.instants = instants;
    this.clock = clock;

    this.dependencies = dependencies;
  }

  void add(PendingWrite write, long nowNanos) {
    WriteRequest request = write.getRequest();
    instants.recordQueued(request);
    KindQueue queue = selectQueue(request);
    boolean isFull =
        queue.byteCount > 0 && queue.byteCount + write.getByteCount() > MAX_QUEUED_BYTES;
    queue.byteCount += write.getByteCount();
    if (isFull && request.sourcePosition() == null) {
      queue.refuseWrite(write, WriteResult.Cause.OVERLOADED);
      return;
    }
    // A dependency on the next tick waits in the queue, so later writes cannot overtake it.
    if (!write.dependsOnTickAbove(clock.getNextTick(nowNanos))) {
      queue.writes.add(write);
      return;
    }
    dependencies.confirm(
        request.after(),
        failure -> {
          if (failure == null) {
            queue.writes.add(write);
          } else {
            queue.refuseWrite(write, failure);
          }
        },
        nowNanos);
  }

  boolean hasWritesFor(long tick) {
    return !purges.writes.isEmpty()
        || singles.isHeadReady(tick)
        || sourced.isHeadReady(tick)
        || (batches.isHeadReady(tick) && !isStoreBacklogged.getAsBoolean());
  }

  long getQueuedBytes() {
    return purges.byteCount + singles.byteCount + sourced.byteCount + batches.byteCount;
  }

  /** Removes the writes of the commit at {@code tick}. */
  List<PendingWrite> takeCommit(long tick, long nowNanos) {
    List<PendingWrite> writes = new ArrayList<>();
    commitBytes = 0;
    takeWrites(purges, tick, MAX_SINGLE_BYTES, writes, nowNanos);
    takeWrites(singles, tick, MAX_SINGLE_BYTES, writes, nowNanos);
    takeWrites(sourced, tick, BatchLimit.MIN_BYTES, writes, nowNanos);
    if (!isStoreBacklogged.getAsBoolean()) {
      takeWrites(batches, tick, batchLimit.getLimitBytes(), writes, nowNanos);
    }
    instants.startCommit(tick, writes);
    return writes;
  }

  /** Records how long the commit of the last {@link #takeCommit} took. */
  void recordCommitDuration(long durationNanos) {
    batchLimit.recordCommit(commitBytes, durationNanos);
  }

  void refuseExpired(long nowNanos) {
    for (KindQueue queue : queues) {
      while (!queue.writes.isEmpty() && queue.writes.element().isExpired(nowNanos)) {
        queue.refuseWrite(queue.writes.remove(), WriteResult.Cause.OVERLOADED);
      }
    }
  }

  void refuseAll() {
    for (KindQueue queue : queues) {
      while (!queue.writes.isEmpty()) {
        queue.refuseWrite(queue.writes.remove(), WriteResult.Cause.NOT_SERVING);
      }
    }
  }

  private KindQueue selectQueue(WriteRequest request) {
    if (request.sourcePosition() != null) {
      return sourced;
    }
    return request.ownRecords() != null ? purges : request.changes().size() > 1 ? batches : singles;
  }

  private void takeWrites(
      KindQueue queue, long tick, long maxBytes, List<PendingWrite> writes, long nowNanos) {
    long takenBytes = 0;
    long lastInstant = instants.selectLastInstant(queue.writes);
    while (takenBytes < maxBytes
        && writes.size() < Version.MAX_WRITES_PER_TICK
        && queue.isHeadReady(tick)
        && queue.writes.element().getRequest().instant() <= lastInstant) {
      PendingWrite write = queue.writes.remove();
      if (write.isExpired(nowNanos)) {
        queue.refuseWrite(write, WriteResult.Cause.WRITE_EXPIRED);
        continue;
      }
      writes.add(write);
      takenBytes += write.getByteCount();
      queue.byteCount -= write.getByteCount();
    }
    commitBytes += takenBytes;
  }
}
