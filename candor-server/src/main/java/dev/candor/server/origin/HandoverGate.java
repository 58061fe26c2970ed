package dev.candor.server.origin;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps a change of leader from failing requests. A leader hands over only between writes, and
 * every replica holds new requests until it can serve or redirect them. Thread-safe.
 *
 * <p>A held request does not let its connection's next one start, so they keep their order, and the
 * HTTP server's limits bound them.
 */
final class HandoverGate {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final BooleanSupplier isLeaderAwaited;
  private final LongSupplier clock;

  /** The requests that have passed the gate, until their writes are answered. */
  private final AtomicInteger pendingCount = new AtomicInteger();

  private volatile boolean isClosed;

  HandoverGate(BooleanSupplier isLeaderAwaited, LongSupplier clock) {
    this.isLeaderAwaited = isLeaderAwaited;
    this.clock = clock;
  }

  /**
   * Runs {@code action} at once or, during a change of leader, later on {@code executor}: at the
   * latest 2 s after {@code arrivalNanos}.
   */
  void runWhenOpen(long arrivalNanos, Executor executor, Runnable action) {
    // Counted before the check, so that a handover either sees this request or is seen by it.
    onWriteStarted();
    try {
      if (!(isClosed || isLeaderAwaited.getAsBoolean())
          || clock.getAsLong() - arrivalNanos > TIMEOUT_NANOS) {
        action.run();
        return;
      }
    } finally {
      onWriteEnded();
    }
    CompletableFuture.delayedExecutor(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS, executor)
        .execute(() -> runWhenOpen(arrivalNanos, executor, action));
  }

  void onWriteStarted() {
    pendingCount.incrementAndGet();
  }

  void onWriteEnded() {
    pendingCount.decrementAndGet();
  }

  /** Waits up to 2 s for the pending writes, and runs {@code action} before any other. Blocks. */
  void runBetweenWrites(Runnable action) {
    isClosed = true;
    try {
      long deadlineNanos = clock.getAsLong() + TIMEOUT_NANOS;
      while (pendingCount.get() > 0 && clock.getAsLong() < deadlineNanos) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
      action.run();
    } finally {
      isClosed = false;
    }
  }
}
