package dev.candor.core.origin;

import dev.candor.client.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * The writes that wait for a commit. Single-key writes overtake batches, and a commit has a bounded
 * size, so a storm delays them by one commit and not by its whole backlog. Writes with a source
 * position keep their order and are never refused for overload: their source limits them.
 *
 * <p>A late purge ages the leases, so the {@link PurgeService}'s writes have their own queue, limit
 * and share of each commit.
 */
final class WriteQueue {
  static final long MAX_QUEUED_BYTES = 64 << 20;

  /** The batches of one commit: about 10 ms of work; see journal/origin-write-path.md. */
  private static final long MAX_BATCH_BYTES = 384 << 10;

  private static final long MAX_SINGLE_BYTES = 1 << 20;

  private final CommitInstants instants;
  private final TickClock clock;

  private final DependencyChecker dependencies;
  private final Queue<PendingWrite> singles = new ArrayDeque<>();
  private final Queue<PendingWrite> batches = new ArrayDeque<>();
  private final Queue<PendingWrite> purges = new ArrayDeque<>();
  private final List<Queue<PendingWrite>> queues = List.of(purges, singles, batches);
  private final BooleanSupplier isStoreBacklogged;
  private long queuedBytes;

  /** The part of {@link #queuedBytes} in {@link #purges}. */
  private long purgeBytes;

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
    boolean isSourced = request.sourcePosition() != null;
    long usedBytes = isPurge(write) ? purgeBytes : queuedBytes;
    boolean isFull = usedBytes > 0 && usedBytes + write.getByteCount() > MAX_QUEUED_BYTES;
    countBytes(write, write.getByteCount());
    if (isFull && !isSourced) {
      refuse(write, WriteResult.Cause.OVERLOADED);
      return;
    }
    Queue<PendingWrite> queue =
        isPurge(write) ? purges : isSourced || request.changes().size() > 1 ? batches : singles;
    // A dependency on the next tick waits in the queue, so later writes cannot overtake it.
    if (!write.dependsOnTickAbove(clock.getNextTick(nowNanos))) {
      queue.add(write);
      return;
    }
    dependencies.confirm(
        request.after(),
        failure -> {
          if (failure == null) {
            queue.add(write);
          } else {
            refuse(write, failure);
          }
        },
        nowNanos);
  }

  boolean hasWritesFor(long tick) {
    return !purges.isEmpty()
        || isHeadReady(singles, tick)
        || (isHeadReady(batches, tick) && admitsBatches());
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Removes the writes of the commit at {@code tick}. */
  List<PendingWrite> takeCommit(long tick, long nowNanos) {
    List<PendingWrite> writes = new ArrayList<>();
    takeWrites(purges, tick, MAX_SINGLE_BYTES, writes, nowNanos);
    takeWrites(singles, tick, MAX_SINGLE_BYTES, writes, nowNanos);
    takeWrites(batches, tick, admitsBatches() ? MAX_BATCH_BYTES : 0, writes, nowNanos);
    instants.startCommit(tick, writes);
    return writes;
  }

  void refuseExpired(long nowNanos) {
    for (Queue<PendingWrite> queue : queues) {
      while (!queue.isEmpty() && queue.element().isExpired(nowNanos)) {
        refuse(queue.remove(), WriteResult.Cause.OVERLOADED);
      }
    }
  }

  void refuseAll() {
    for (Queue<PendingWrite> queue : queues) {
      while (!queue.isEmpty()) {
        refuse(queue.remove(), WriteResult.Cause.NOT_SERVING);
      }
    }
  }

  private void takeWrites(
      Queue<PendingWrite> queue,
      long tick,
      long maxBytes,
      List<PendingWrite> writes,
      long nowNanos) {
    long takenBytes = 0;
    long lastInstant = instants.selectLastInstant(queue);
    while (takenBytes < maxBytes
        && writes.size() < Version.MAX_WRITES_PER_TICK
        && isHeadReady(queue, tick)
        && queue.element().getRequest().instant() <= lastInstant) {
      PendingWrite write = queue.remove();
      if (write.isExpired(nowNanos)) {
        refuse(write, WriteResult.Cause.WRITE_EXPIRED);
        continue;
      }
      writes.add(write);
      takenBytes += write.getByteCount();
      countBytes(write, -write.getByteCount());
    }
  }

  private void refuse(PendingWrite write, WriteResult.Cause cause) {
    countBytes(write, -write.getByteCount());
    write.complete(new WriteResult.Refused(cause));
  }

  private void countBytes(PendingWrite write, long byteCount) {
    queuedBytes += byteCount;
    purgeBytes += isPurge(write) ? byteCount : 0;
  }

  private static boolean isPurge(PendingWrite write) {
    return write.getRequest().sourcePosition() == null && write.getRequest().ownRecords() != null;
  }

  /** A source's writes are in the same queue, and delaying those would expire the leases. */
  private boolean admitsBatches() {
    return !isStoreBacklogged.getAsBoolean()
        || batches.stream().anyMatch(write -> write.getRequest().sourcePosition() != null);
  }

  private boolean isHeadReady(Queue<PendingWrite> queue, long tick) {
    PendingWrite head = queue.peek();
    return head != null && !head.dependsOnTickAbove(tick);
  }
}
