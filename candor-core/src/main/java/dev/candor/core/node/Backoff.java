package dev.candor.core.node;

import dev.candor.core.lease.Stamps;

/**
 * Spaces the runs of an action. The delay doubles while the action is needed again as soon as it is
 * due, and is reset once it was not. A single event is handled at once, and a burst of any length
 * at a bounded rate.
 */
public final class Backoff {
  private static final int MAX_FACTOR = 8;

  private long dueNanos = Stamps.NONE;
  private int factor = 1;

  /** Returns a backoff whose first run is taken for the start of a burst. */
  public static Backoff createAtMaximum() {
    Backoff backoff = new Backoff();
    backoff.factor = MAX_FACTOR;
    return backoff;
  }

  /** Returns when the action may run next. */
  public long getDueNanos() {
    return dueNanos;
  }

  /**
   * Returns whether the action may run now, and if so delays the next run by 1 to {@link
   * #MAX_FACTOR} times {@code minDelayNanos}.
   */
  public boolean tryRun(long minDelayNanos, long nowNanos) {
    if (nowNanos < dueNanos) {
      return false;
    }
    boolean isBurst =
        dueNanos == Stamps.NONE ? factor > 1 : nowNanos - dueNanos < factor * minDelayNanos;
    factor = isBurst ? Math.min(2 * factor, MAX_FACTOR) : 1;
    dueNanos = nowNanos + factor * minDelayNanos;
    return true;
  }
}
