package dev.candor.server.origin;

import dev.candor.core.lease.Stamps;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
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

  /** Three rounds of probes, which restore a quorum that only a stall has let expire. */
  private static final long QUORUM_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final IntSupplier leaderIndexes;
  private final IntPredicate isLeaderMissing;
  private final BooleanSupplier hasQuorum;
  private final LongSupplier clock;

  /** The requests that have passed the gate, until their writes are answered. */
  private final AtomicInteger pendingCount = new AtomicInteger();

  private volatile boolean isClosed;

  /** Since when requests have found neither a leader nor a quorum, or {@link Stamps#NONE}. */
  private volatile long quorumLossNanos = Stamps.NONE;

  /**
   * Creates an open gate.
   *
   * @param leaderIndexes returns the replica that is believed to lead, or {@code NO_LEADER}
   * @param isLeaderMissing returns whether a request must wait, given that index
   */
  HandoverGate(
      IntSupplier leaderIndexes,
      IntPredicate isLeaderMissing,
      BooleanSupplier hasQuorum,
      LongSupplier clock) {
    this.leaderIndexes = leaderIndexes;
    this.isLeaderMissing = isLeaderMissing;
    this.hasQuorum = hasQuorum;
    this.clock = clock;
  }

  /**
   * Runs {@code action} at once or, during a change of leader, later on {@code executor}: at the
   * latest 2 s after {@code arrivalNanos}. It gets the leader's index that opened the gate, because
   * an election may have begun since.
   */
  void runWhenOpen(long arrivalNanos, Executor executor, IntConsumer action) {
    // Counted before the check, so that a handover either sees this request or is seen by it.
    onWriteStarted();
    try {
      // A handover that ends after this read has changed the index by then.
      boolean wasClosed = isClosed;
      int leaderIndex = leaderIndexes.getAsInt();
      if (!(wasClosed || isLeaderAwaited(leaderIndex))
          || clock.getAsLong() - arrivalNanos > TIMEOUT_NANOS) {
        action.accept(leaderIndex);
        return;
      }
    } finally {
      onWriteEnded();
    }
    CompletableFuture.delayedExecutor(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS, executor)
        .execute(() -> runWhenOpen(arrivalNanos, executor, action));
  }

  /** Ends the loss of a quorum that no request has seen return. Must be called regularly. */
  void pollQuorum() {
    if (quorumLossNanos != Stamps.NONE && hasQuorum.getAsBoolean()) {
      quorumLossNanos = Stamps.NONE;
    }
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

  private boolean isLeaderAwaited(int leaderIndex) {
    boolean isMissing = isLeaderMissing.test(leaderIndex);
    long lossNanos = quorumLossNanos;
    if (!isMissing || hasQuorum.getAsBoolean()) {
      if (lossNanos != Stamps.NONE) {
        quorumLossNanos = Stamps.NONE;
      }
      return isMissing;
    }
    if (lossNanos == Stamps.NONE) {
      quorumLossNanos = clock.getAsLong();
      return true;
    }
    return clock.getAsLong() - lossNanos < QUORUM_TIMEOUT_NANOS;
  }
}
