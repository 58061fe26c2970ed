package dev.candor.core.origin;

import dev.candor.client.TickRange;
import dev.candor.core.lease.LeaseClock;
import java.util.function.LongSupplier;

/**
 * Counts ticks in milliseconds: from the wall clock at the start, then by the node's monotonic
 * clock, with jumps up to ticks that other shards have sealed. Seals fall on multiples of the
 * interval, so shards with equal clocks seal together.
 *
 * <p>Clients extrapolate ticks to bound a write, so a suspend or a downtime must advance them by
 * its duration, or by {@link TickRange#MAX_EXTRAPOLATED_TICKS}.
 */
final class TickClock {
  private static final long NANOS_PER_TICK = 1_000_000;

  private static final long MAX_UNCOUNTED_TICKS =
      TickRange.MAX_EXTRAPOLATED_TICKS - LeaseClock.JUMP_NANOS / NANOS_PER_TICK;

  /** Exceeds {@link GroupCommit#RESERVED_TICKS} plus the interval of the synchronizations. */
  private static final long MAX_CEILING_LEAD_TICKS = 2_000;

  private final long intervalTicks;
  private long baseTick;
  private long baseNanos;
  private LongSupplier uncountedNanosSource = () -> 0;
  private long addedNanos;
  private volatile boolean isDowntimeUnknown;

  /** The last tick at which the clock had every jump of its shard's ticks, or 0. */
  private volatile long synchronizedTick;

  /** The sum of the jumps since {@link #synchronizedTick}. */
  private volatile long jumpedTicks;

  TickClock(OriginSettings settings) {
    intervalTicks = settings.tickMillis();
    // Ticks are positive, whatever the wall clock says.
    baseTick = Math.max(settings.wallMillisAtZero(), intervalTicks);
  }

  /** Sets the source of {@link LeaseClock#getUncountedNanos}, whose later increases are counted. */
  void setUncountedNanosSource(LongSupplier source) {
    uncountedNanosSource = source;
    addedNanos = source.getAsLong();
  }

  /** Returns whether the clock may lack the time since the shard's last tick. Thread-safe. */
  boolean isDowntimeUnknown() {
    return isDowntimeUnknown;
  }

  void setDowntimeUnknown(boolean isUnknown) {
    isDowntimeUnknown = isUnknown;
  }

  /** Records that the clock had every jump of its shard's ticks when it showed {@code tick}. */
  void recordSynchronization(long tick) {
    synchronizedTick = tick;
    jumpedTicks = 0;
  }

  /** Continues the clock of an earlier run, which would show {@code tick} now. */
  void resumeTicks(long tick, long lastSynchronizedTick, long nowNanos) {
    advanceTo(tick, nowNanos);
    synchronizedTick = lastSynchronizedTick;
    jumpedTicks = Math.max(0, getTick(nowNanos) - tick);
  }

  /** Records that the stored ceiling covers the downtime. */
  void clearDowntime() {
    isDowntimeUnknown = false;
    synchronizedTick = 0;
  }

  /**
   * Returns how far above {@code ceilingTick} an epoch must begin while the clock shows {@code
   * clockTick}. If the ceiling rose far beyond {@link #synchronizedTick}, the clock may lack a
   * jump, and the time since then bounds the downtime. Thread-safe.
   */
  long computeSkippedTicks(long clockTick, long ceilingTick) {
    long lastTick = synchronizedTick;
    if (isDowntimeUnknown) {
      return TickRange.MAX_EXTRAPOLATED_TICKS;
    } else if (lastTick == 0 || ceilingTick - lastTick <= MAX_CEILING_LEAD_TICKS) {
      return 0;
    }
    return Math.clamp(clockTick - jumpedTicks - lastTick, 0, TickRange.MAX_EXTRAPOLATED_TICKS);
  }

  /** Returns the highest multiple of the interval that the clock has reached. */
  long getTick(long nowNanos) {
    addUncountedTime();
    long tick = baseTick + Math.max(0, nowNanos - baseNanos) / NANOS_PER_TICK;
    return tick - tick % intervalTicks;
  }

  /** Returns the lowest multiple of the interval above {@code tick}. Thread-safe. */
  long getTickAbove(long tick) {
    return tick - tick % intervalTicks + intervalTicks;
  }

  long getNextTick(long nowNanos) {
    return getTickAbove(getTick(nowNanos));
  }

  long getNextTickNanos(long nowNanos) {
    long nextTick = getNextTick(nowNanos);
    return baseNanos + (nextTick - baseTick) * NANOS_PER_TICK;
  }

  /** Jumps to {@code tick} if it is ahead. No client input may determine it. */
  void advanceTo(long tick, long nowNanos) {
    addUncountedTime();
    long jump = tick - baseTick - Math.max(0, nowNanos - baseNanos) / NANOS_PER_TICK;
    if (jump > 0) {
      long totalJump = jumpedTicks + jump; // Only the calling thread writes it.
      jumpedTicks = totalJump;
      baseTick = tick;
      baseNanos = nowNanos;
    }
  }

  /** The limit keeps a forward step of the wall clock from expiring the retries of every write. */
  private void addUncountedTime() {
    long uncountedNanos = uncountedNanosSource.getAsLong();
    if (uncountedNanos != addedNanos) {
      baseTick += Math.min((uncountedNanos - addedNanos) / NANOS_PER_TICK, MAX_UNCOUNTED_TICKS);
      addedNanos = uncountedNanos;
    }
  }
}
