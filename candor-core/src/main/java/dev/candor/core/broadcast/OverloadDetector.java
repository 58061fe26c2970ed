package dev.candor.core.broadcast;

import dev.candor.core.delta.Delta;
import dev.candor.core.lease.Stamps;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether this edge is too slow to relay. Its children cannot: they still receive from it,
 * and their fallbacks may be as slow (journal/slow-gateways.md).
 *
 * <p>A score accumulates the time in which the edge stalled or received only expired stamps. The
 * threshold is above what one pause adds. A storm defers the decision: it slows every edge, and new
 * trees and owners would add to the load (journal/heal.md).
 */
final class OverloadDetector {
  private static final long THRESHOLD_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_INCREASE_NANOS = THRESHOLD_NANOS * 3 / 5;

  /** Checks are due every 100 ms. With this interval, a stream's lease is about to lapse. */
  private static final long STALLED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** With this interval, expired stamps are attributed to this edge's own backlog. */
  private static final long LATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** The score falls this many times more slowly than it rises. */
  private static final int DECAY_RATIO = 10;

  /** Any other edge would be as slow with a cold JVM, or while it repairs a long gap. */
  private static final long STARTUP_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long HEAL_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long STORM_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** The gap after a shorter silence is no larger than a storm. */
  private static final int OUTAGE_CHECK_COUNT = 100;

  /** A leaf has less work, so its health says little. Each recurrence doubles the wait. */
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(16);

  /** For each shard, {@link #checkCount} at its last delta. */
  private final int[] lastDeltaChecks;

  private final StormDetector stormDetector = new StormDetector();
  private int checkCount;
  private int freshCount;
  private int expiredCount;
  private boolean hasExpiredFromOrigin;
  private long lastCheckNanos = Stamps.NONE;
  private long exemptionEndNanos = Stamps.NONE;
  private long stormEndNanos = Stamps.NONE;
  private long scoreNanos;
  private long backoffNanos;
  private long overloadEndNanos = Stamps.NONE;

  OverloadDetector(int shardCount) {
    lastDeltaChecks = new int[shardCount];
  }

  /** Records a received delta, whose stamp is on this node's clock. */
  void recordDelta(Delta delta, boolean isFromOrigin, long nowNanos) {
    stormDetector.recordDelta(delta);
    if (checkCount - lastDeltaChecks[delta.shard()] > OUTAGE_CHECK_COUNT) {
      exemptionEndNanos = Math.max(exemptionEndNanos, nowNanos + HEAL_NANOS);
    }
    lastDeltaChecks[delta.shard()] = checkCount;
    if (Stamps.isFresh(delta.stampNanos(), nowNanos)) {
      freshCount++;
    } else {
      expiredCount++;
      hasExpiredFromOrigin |= isFromOrigin;
    }
  }

  /** Runs every maintenance interval, and returns whether the edge is overloaded now. */
  boolean checkOverload(long nowNanos) {
    if (lastCheckNanos == Stamps.NONE) {
      exemptionEndNanos = nowNanos + STARTUP_NANOS;
    }
    // An edge that has not recovered from the previous storm gets no further deferral.
    if (stormDetector.checkStorm() && scoreNanos <= MAX_INCREASE_NANOS) {
      stormEndNanos = nowNanos + STORM_NANOS;
    }
    boolean isDeferred = nowNanos < stormEndNanos;
    long intervalNanos = nowNanos - lastCheckNanos;
    boolean hasBacklog =
        expiredCount > 4L * freshCount
            && (hasExpiredFromOrigin || intervalNanos >= LATE_INTERVAL_NANOS);
    long increaseNanos =
        hasBacklog || intervalNanos >= STALLED_INTERVAL_NANOS
            ? Math.min(intervalNanos, MAX_INCREASE_NANOS)
            : -intervalNanos / (isDeferred ? 1 : DECAY_RATIO);
    scoreNanos =
        nowNanos < exemptionEndNanos
            ? 0
            : Math.clamp(scoreNanos + increaseNanos, 0, THRESHOLD_NANOS);
    checkCount++;
    lastCheckNanos = nowNanos;
    freshCount = 0;
    expiredCount = 0;
    hasExpiredFromOrigin = false;
    if (scoreNanos < THRESHOLD_NANOS || isDeferred) {
      return false;
    }
    if (hasRecovered(nowNanos)) {
      boolean isRecurrence = nowNanos - overloadEndNanos < MAX_BACKOFF_NANOS;
      backoffNanos =
          isRecurrence ? Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS) : MIN_BACKOFF_NANOS;
    }
    overloadEndNanos = nowNanos + backoffNanos;
    return true;
  }

  /** Returns whether the backoff after the last overload has passed. */
  boolean hasRecovered(long nowNanos) {
    return nowNanos >= overloadEndNanos;
  }
}
