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

  private final long intervalTicks;
  private long baseTick;
  private long baseNanos;
  private LongSupplier uncountedNanosSource = () -> 0;
  private long addedNanos;
  private volatile boolean isDowntimeUnknown;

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

  /** Jumps to {@code tick} if it is ahead. Only a tick that an origin has reached may be passed. */
  void advanceTo(long tick, long nowNanos) {
    addUncountedTime();
    if (tick - baseTick > Math.max(0, nowNanos - baseNanos) / NANOS_PER_TICK) {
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
