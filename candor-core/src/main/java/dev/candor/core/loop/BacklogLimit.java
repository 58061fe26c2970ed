package dev.candor.core.loop;

import dev.candor.core.lease.Stamps;
import java.util.concurrent.TimeUnit;

/**
 * The number of tasks that may be queued for the control thread (journal/read-admission.md).
 *
 * <p>A burst may queue up to {@link #MAX_COUNT}. Once the thread has been busy for {@link
 * #ONSET_WINDOW_COUNT} windows, and its rate in them would not drain the queue within a lease, the
 * limit falls to what it starts in {@link #TARGET_NANOS}. That ends once the queue is empty,
 * whatever was refused. The time that a task waits for the network is no input.
 */
final class BacklogLimit {
  static final int MAX_COUNT = 16_384;
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A pause of any length is one window, and counts as at most two. */
  static final int ONSET_WINDOW_COUNT = 5;

  private static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final int minCount;
  private volatile int limit = MAX_COUNT;

  private long windowStartNanos = Stamps.NONE;
  private int startedCount;
  private int busyWindowCount;
  private double tasksPerNano;

  BacklogLimit(int minCount) {
    this.minCount = minCount;
  }

  /** Returns whether a task may join {@code queuedCount} others. Thread-safe. */
  boolean tryAdmit(int queuedCount) {
    return queuedCount < limit;
  }

  /** Returns whether at least {@code minCount} tasks have been queued for a whole window. */
  boolean isBacklogged() {
    return busyWindowCount > 0;
  }

  /** Records a step of the control thread that has started {@code taskCount} tasks. */
  void recordStep(int taskCount, int queuedCount, long nowNanos) {
    boolean isLimiting = limit < MAX_COUNT;
    if (isLimiting ? queuedCount == 0 : queuedCount < minCount) {
      if (isLimiting) {
        limit = MAX_COUNT;
      }
      busyWindowCount = 0;
      startWindow(nowNanos);
      return;
    }
    startedCount += taskCount;
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    double rate = (double) startedCount / Math.min(nowNanos - windowStartNanos, 2 * WINDOW_NANOS);
    busyWindowCount = Math.min(busyWindowCount + 1, ONSET_WINDOW_COUNT);
    tasksPerNano += (rate - tasksPerNano) / busyWindowCount;
    boolean isOverloaded = isLimiting || queuedCount > tasksPerNano * Stamps.LEASE_NANOS;
    limit =
        isOverloaded && busyWindowCount == ONSET_WINDOW_COUNT
            ? Math.clamp(Math.round(tasksPerNano * TARGET_NANOS), minCount, MAX_COUNT - 1)
            : MAX_COUNT;

    startWindow(nowNanos);
  }

  private void startWindow(long nowNanos) {
    windowStartNanos = nowNanos;
    startedCount = 0;
  }
}
