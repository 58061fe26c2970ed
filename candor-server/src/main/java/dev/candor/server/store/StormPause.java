package dev.candor.server.store;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets one background task wait for the end of a storm, which needs the same processors and disk. A
 * low thread priority would not do, because every safepoint waits for a descheduled Java thread
 * (journal/commit-cost.md).
 */
final class StormPause {
  /** Exceeds a storm of a second. Backups and the log's purge wait for a paused flush. */
  static final Duration MAX_DURATION = Duration.ofMillis(1_500);

  static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final BooleanSupplier isStorming;
  private Duration remaining = MAX_DURATION;

  StormPause(BooleanSupplier isStorming) {
    this.isStorming = isStorming;
  }

  /** Blocks during a storm, for at most {@link #MAX_DURATION} over all calls. */
  void awaitStormEnd() {
    while (remaining.isPositive() && isStorming.getAsBoolean()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      remaining = remaining.minus(POLL_INTERVAL);
    }
  }
}
