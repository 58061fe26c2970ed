package dev.candor.core.edge;

import dev.candor.core.causal.UpdateQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/**
 * Holds the stream's updates until a thread has the control lock. It applies them in order, between
 * reads and fills, so caching a fill never races with an invalidation.
 */
final class DeltaQueue implements UpdateQueue {
  /** About 10 s of the reference stream. */
  private static final int MAX_ROW_COUNT = 65_536;

  /** With more rows, the queue takes about a millisecond to apply. */
  private static final int MAX_QUICK_ROW_COUNT = 1_024;

  private record Update(LongConsumer action, int rowCount, boolean isSlow, long arrivalNanos) {}

  private final Queue<Update> updates = new ConcurrentLinkedQueue<>();
  private final AtomicInteger rowCount = new AtomicInteger();

  /** Thread-safe. */
  boolean isEmpty() {
    return updates.isEmpty();
  }

  /** Returns whether applying the queue would not delay the next frame. Thread-safe. */
  boolean isQuick() {
    return rowCount.get() <= MAX_QUICK_ROW_COUNT && updates.stream().noneMatch(Update::isSlow);
  }

  /** Applies what is queued, under the control lock. */
  void applyUpdates(long nowNanos) {
    for (Update update = updates.poll(); update != null; update = updates.poll()) {
      rowCount.addAndGet(-update.rowCount);
      // nowNanos can precede the arrival, and commit order needs a later time.
      update.action.accept(Math.max(nowNanos, update.arrivalNanos));
    }
  }

  @Override
  public void addUpdate(LongConsumer update, int addedRowCount, boolean isSlow, long nowNanos) {
    rowCount.addAndGet(addedRowCount);
    updates.add(new Update(update, addedRowCount, isSlow, nowNanos));
  }

  @Override
  public boolean isFull() {
    return rowCount.get() >= MAX_ROW_COUNT;
  }
}
