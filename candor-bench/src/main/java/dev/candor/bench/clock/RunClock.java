package dev.candor.bench.clock;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The common clock of all workers, in nanoseconds since the Unix epoch: this machine's monotonic
 * clock plus its measured offset from worker 0. Corrections after the first are slewed, because a
 * backward step would reorder a recorded history.
 */
public final class RunClock {
  /** The offset changes by at most 1 ns for every this many elapsed nanoseconds. */
  private static final long SLEW_DIVISOR = 1000;

  private record Correction(long startNanos, long startOffsetNanos, long targetOffsetNanos) {
    long getOffset(long localNanos) {
      long limit = Math.max(0, localNanos - startNanos) / SLEW_DIVISOR;
      return startOffsetNanos + Math.clamp(targetOffsetNanos - startOffsetNanos, -limit, limit);
    }
  }

  private final LongSupplier localClock;
  private volatile Correction correction = new Correction(0, 0, 0);

  public RunClock(LongSupplier localClock) {
    this.localClock = localClock;
  }

  /** Creates a clock that starts at this machine's wall-clock time. */
  public static RunClock createSystemClock() {
    RunClock clock = new RunClock(System::nanoTime);
    clock.setOffset(Duration.between(Instant.EPOCH, Instant.now()).toNanos() - System.nanoTime());
    return clock;
  }

  public long getNanos() {
    long localNanos = getLocalNanos();
    return localNanos + correction.getOffset(localNanos);
  }

  /** Blocks until the common clock reaches {@code deadlineNanos}. */
  public void sleepUntil(long deadlineNanos) throws InterruptedException {
    for (long remaining = deadlineNanos - getNanos();
        remaining > 0;
        remaining = deadlineNanos - getNanos()) {
      LockSupport.parkNanos(remaining);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  /** Returns the time of this machine's monotonic clock. */
  public long getLocalNanos() {
    return localClock.getAsLong();
  }

  /** Returns the common time less the local time. */
  public long getOffset() {
    return correction.getOffset(getLocalNanos());
  }

  void setOffset(long offsetNanos) {
    correction = new Correction(getLocalNanos(), offsetNanos, offsetNanos);
  }

  void slewOffset(long offsetNanos) {
    long localNanos = getLocalNanos();
    correction = new Correction(localNanos, correction.getOffset(localNanos), offsetNanos);
  }
}
