package dev.candor.core.membership;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a joining edge takes duties: once it has kept up with every stream for a while. A
 * cold JVM may need seconds for that, and its neighbors' reads must not wait for it meanwhile
 * (journal/joins.md).
 */
public final class EligibilityTimer {
  private static final long HEALTHY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An edge is polled at least every 100 ms, so a longer interval than this is a stall. */
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Bounds the wait for a shard that is down, or on a host that stays overloaded. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final long startNanos;
  private long healthySinceNanos;
  private long lastPollNanos;

  public EligibilityTimer(long startNanos) {
    this.startNanos = startNanos;
    healthySinceNanos = startNanos;
    lastPollNanos = startNanos;
  }

  /** Records one poll of the edge, and returns whether it should become eligible. */
  public boolean recordPoll(boolean holdsEveryLease, long nowNanos) {
    if (!holdsEveryLease || nowNanos - lastPollNanos > MAX_POLL_INTERVAL_NANOS) {
      healthySinceNanos = nowNanos;
    }
    lastPollNanos = nowNanos;
    return nowNanos - healthySinceNanos >= HEALTHY_NANOS || nowNanos - startNanos >= TIMEOUT_NANOS;
  }
}
