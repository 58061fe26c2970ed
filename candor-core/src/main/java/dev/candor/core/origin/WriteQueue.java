package dev.candor.core.origin;

import dev.candor.client.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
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

  /** The batches of one commit: about 10 ms of work; see journal/origin-write-path.md. */
  private static final long MAX_BATCH_BYTES = 384 << 10;

  /**
   * The batches of one commit while their backlog is younger than {@link #CATCH_UP_NANOS}. Commits
   * are serial, so on a slow host their latency limits a storm (journal/storm-at-an-origin.md).
   */
  private static final long MAX_CATCH_UP_BYTES = 1536 << 10;

  /** An older backlog is a bulk load, beside which large commits would only delay other writes. */
  private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(1);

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

  /** When a batch last arrived at an empty {@link #batches}. */
  private long backlogStartNanos;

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
    if (queue == batches && queue.byteCount == 0) {
      backlogStartNanos = nowNanos;
    }
    boolean isFull =
        queue.byteCount > 0 && queue.byteCount + write.getByteCount() > MAX_QUEUED_BYTES;
    queue.byteCount += write.getByteCount();
    if (isFull && request.sourcePosition() == null) {
      queue.refuseWrite(write, WriteResult.Cause.OVERLOADED);
      return;
    }
    dependencies.probeLead(request.after(), nowNanos);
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
    takeWrites(purges, tick, MAX_SINGLE_BYTES, writes, nowNanos);
    takeWrites(singles, tick, MAX_SINGLE_BYTES, writes, nowNanos);
    takeWrites(sourced, tick, MAX_BATCH_BYTES, writes, nowNanos);
    if (!isStoreBacklogged.getAsBoolean()) {
      long maxBytes =
          nowNanos - backlogStartNanos < CATCH_UP_NANOS ? MAX_CATCH_UP_BYTES : MAX_BATCH_BYTES;
      takeWrites(batches, tick, maxBytes, writes, nowNanos);
    }
    instants.startCommit(tick, writes);
    return writes;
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
  }
}
