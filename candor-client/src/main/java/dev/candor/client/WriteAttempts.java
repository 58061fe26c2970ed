package dev.candor.client;

import java.util.UUID;

/**
 * Makes the attempts of one write take effect at most once, however long the network delays them.
 * They share an {@code Idempotency-Key}, each expires with its timeout, and all of their tick
 * ranges lie within the time for which a shard remembers the key.
 *
 * <p>Until the shard's tick is known, an attempt is a probe: its range is empty, so it cannot take
 * effect, and its refusal names the tick.
 */
final class WriteAttempts {
  private static final String KEY_HEADER = "Idempotency-Key";

  /** How far the estimate may be ahead of the shard before the shard corrects it. */
  private static final long MAX_LEAD_TICKS = 2_000;

  private final String generatedKey = UUID.randomUUID().toString();
  private final long deadlineNanos;
  private TickRange allowedTicks;
  private TickRange attemptTicks = TickRange.ALL;
  private boolean isProbe;
  private long lastPossibleTick;

  /** Creates attempts that take effect only in {@code allowedTicks} and before the deadline. */
  WriteAttempts(TickRange allowedTicks, long deadlineNanos) {
    this.allowedTicks = allowedTicks;
    this.deadlineNanos = deadlineNanos;
  }

  Request createAttempt(Request request, TickEstimate estimate, long timeoutNanos) {
    long nowNanos = System.nanoTime();
    long expiryNanos = nowNanos + Math.min(timeoutNanos, deadlineNanos - nowNanos);
    isProbe = !estimate.isConfirmed(nowNanos);
    attemptTicks =
        isProbe
            ? TickRange.EMPTY
            : new TickRange(
                Math.max(allowedTicks.minTick(), estimate.getTick(nowNanos) - MAX_LEAD_TICKS),
                Math.clamp(estimate.getTick(expiryNanos), 0, allowedTicks.maxTick()));
    return request
        .withHeader(KEY_HEADER, request.headers().getOrDefault(KEY_HEADER, generatedKey))
        .withHeader(TickRange.HEADER, attemptTicks.toString());
  }

  /** Returns whether the last attempt only asked for the shard's tick. */
  boolean isProbe() {
    return isProbe;
  }

  /** Returns whether the range of the last attempt has any tick. */
  boolean canTakeEffect() {
    return !attemptTicks.isEmpty();
  }

  /** Records that the last attempt may have taken effect, or may still do so. */
  void recordUnknownOutcome() {
    lastPossibleTick = Math.max(lastPossibleTick, attemptTicks.maxTick());
    allowedTicks =
        new TickRange(
            Math.max(allowedTicks.minTick(), attemptTicks.maxTick() - TickRange.IDEMPOTENCY_TICKS),
            Math.min(allowedTicks.maxTick(), attemptTicks.minTick() + TickRange.IDEMPOTENCY_TICKS));
  }

  /** Returns the highest tick at which an unanswered attempt can take effect. */
  long getLastPossibleTick() {
    return lastPossibleTick;
  }
}
