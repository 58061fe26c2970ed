package dev.candor.client;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the attempts of one write take effect at most once, however long the network delays them.
 * They share an {@code Idempotency-Key}, each expires with its timeout, and all of their tick
 * ranges lie within the time for which a shard remembers the key.
 *
 * <p>Until the shard's tick is known, an attempt is a probe: its range is empty, so it cannot take
 * effect, and its refusal names the tick. The probe of a large write is a small batch for the same
 * shard.
 */
final class WriteAttempts {
  private static final String KEY_HEADER = "Idempotency-Key";

  /** How far the estimate may be ahead of the shard before the shard corrects it. */
  private static final long MAX_LEAD_TICKS = 2_000;

  /** Leaves the answer to a probe 10 s of {@link TickRange#MAX_EXTRAPOLATED_TICKS}. */
  private static final long MAX_RANGE_NANOS = TimeUnit.SECONDS.toNanos(100);

  private static final int MAX_PROBE_BYTES = 4 << 10;

  private final String generatedKey = UUID.randomUUID().toString();
  private final LongSupplier deadlineNanos;
  private TickRange allowedTicks;
  private TickRange attemptTicks = TickRange.ALL;
  private boolean isProbe;
  private boolean isSmallProbe;
  private @Nullable String probeKey;
  private long lastPossibleTick;

  /**
   * Creates attempts that take effect only in {@code allowedTicks} and before the deadline.
   *
   * @param probeKey a key of the write's shard, or null if every probe is the whole request
   */
  WriteAttempts(@Nullable String probeKey, TickRange allowedTicks, LongSupplier deadlineNanos) {
    this.probeKey = probeKey;
    this.allowedTicks = allowedTicks;
    this.deadlineNanos = deadlineNanos;
  }

  Request createAttempt(Request request, TickEstimate estimate, long timeoutNanos) {
    long nowNanos = System.nanoTime();
    long rangeNanos = Math.min(timeoutNanos, MAX_RANGE_NANOS);
    isProbe = !estimate.isConfirmed(nowNanos) || !estimate.canExtrapolateTo(nowNanos + rangeNanos);
    // An estimate from after a suspend must not be combined with a deadline from before it.
    long offsetTicks = estimate.getTick(0);
    long expiryNanos = nowNanos + Math.min(rangeNanos, deadlineNanos.getAsLong() - nowNanos);
    long expiryTick = offsetTicks + TimeUnit.NANOSECONDS.toMillis(expiryNanos);
    attemptTicks =
        isProbe
            ? TickRange.EMPTY
            : new TickRange(
                Math.max(allowedTicks.minTick(), estimate.getTick(nowNanos) - MAX_LEAD_TICKS),
                Math.clamp(expiryTick, 0, allowedTicks.maxTick()));
    isSmallProbe = isProbe && probeKey != null && request.body().length > MAX_PROBE_BYTES;
    if (isSmallProbe) {
      return createSmallProbe(request.headers().getOrDefault("Authorization", ""));
    }
    return request
        .withHeader(KEY_HEADER, request.headers().getOrDefault(KEY_HEADER, generatedKey))
        .withHeader(TickRange.HEADER, attemptTicks.toString());
  }

  /** Returns whether the last attempt only asked for the shard's tick. */
  boolean isProbe() {
    return isProbe;
  }

  /** Returns whether the last attempt was another request than the write. */
  boolean isSmallProbe() {
    return isSmallProbe;
  }

  void disableSmallProbes() {
    probeKey = null;
  }

  /** Returns whether the range of the last attempt has any tick. */
  boolean canTakeEffect() {
    return !attemptTicks.isEmpty();
  }

  /**
   * Returns whether the last attempt followed all allowed ticks, and its {@code failure} shows that
   * the shard has no result of an earlier one.
   */
  boolean isExhausted(CandorException failure) {
    return !isProbe
        && attemptTicks.minTick() > allowedTicks.maxTick()
        && failure.getProblemCause().equals("write_expired");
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

  /**
   * No key is both present and absent, so the line writes nothing, whichever fields a proxy drops.
   */
  private Request createSmallProbe(String authorization) {
    String line =
        JsonNodeFactory.instance
            .objectNode()
            .put("key", probeKey)
            .put("value", "")
            .put("if_match", "*")
            .put("if_none_match", "*")
            .toString();
    return Request.createBatch(line)
        .withHeader("Authorization", authorization)
        .withHeader(TickRange.HEADER, TickRange.EMPTY.toString());
  }
}
