package dev.candor.core.lease;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * A node's only time source: the monotonic clock, checked against the wall clock on every reading.
 * Thread-safe.
 *
 * <p>The monotonic clock stops during suspend, which would extend a lease. Suspend shows as a
 * change in the difference between the two clocks, and so does a wall-clock step. On any such
 * change this clock advances by {@link #JUMP_NANOS}, which exceeds both the lease and the range of
 * a clock sample. Every stamp and sample from before the change thereby expires, on this node and
 * on its peers, and the rest of the protocol sees only a pause.
 */
public final class LeaseClock {
  /**
   * Exceeds twice {@link Stamps#MAX_SAMPLE_DISTANCE_NANOS} plus its drift allowance. The oldest
   * stamp that a relay translates after a jump is then out of range of its peers' earlier samples.
   */
  public static final long JUMP_NANOS = TimeUnit.SECONDS.toNanos(7);

  private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private record Offsets(long wallNanos, long resultNanos, long uncountedNanos) {}

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;
  private final AtomicReference<Offsets> offsets;

  /** Creates a clock that starts at zero. */
  public LeaseClock(LongSupplier monotonicNanos, LongSupplier wallMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    long startNanos = monotonicNanos.getAsLong();
    offsets = new AtomicReference<>(new Offsets(readWallNanos() - startNanos, -startNanos, 0));
  }

  public long readNanos() {
    while (true) {
      Offsets current = Objects.requireNonNull(offsets.get());
      long beforeNanos = monotonicNanos.getAsLong();
      long wallNanos = readWallNanos();
      if (Math.abs(wallNanos - beforeNanos - current.wallNanos) <= TOLERANCE_NANOS) {
        return beforeNanos + current.resultNanos;
      }
      // A thread that was descheduled between the two readings has seen no jump, and retries.
      if (monotonicNanos.getAsLong() - beforeNanos <= TOLERANCE_NANOS / 8) {
        long excessNanos = Math.max(0, wallNanos - beforeNanos - current.wallNanos - JUMP_NANOS);
        offsets.compareAndSet(
            current,
            new Offsets(
                wallNanos - beforeNanos,
                current.resultNanos + JUMP_NANOS,
                current.uncountedNanos + excessNanos));
      }
    }
  }

  /**
   * Takes a time that a peer's clock proves to have passed. If this clock is behind it, both of its
   * sources have stood still, as in a hypervisor's pause, and it advances as after a suspend.
   */
  public void checkLowerBound(long provenNanos) {
    Offsets current = Objects.requireNonNull(offsets.get());
    if (provenNanos - readNanos() > TOLERANCE_NANOS) {
      // A failure means that another thread has just advanced the clock.
      offsets.compareAndSet(
          current,
          new Offsets(current.wallNanos, current.resultNanos + JUMP_NANOS, current.uncountedNanos));
    }
  }

  /**
   * Returns by how much the suspends and forward steps up to the last reading have exceeded their
   * jumps.
   */
  public long getUncountedNanos() {
    return Objects.requireNonNull(offsets.get()).uncountedNanos;
  }

  /** Returns the wall clock minus the monotonic one, as of the last reading. */
  public long getWallOffsetNanos() {
    return Objects.requireNonNull(offsets.get()).wallNanos;
  }

  private long readWallNanos() {
    return TimeUnit.MILLISECONDS.toNanos(wallMillis.getAsLong());
  }
}
