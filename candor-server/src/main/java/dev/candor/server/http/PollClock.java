package dev.candor.server.http;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Records when an event loop has polled its sockets. A timer runs on the loop, and the loop polls
 * between any two runs. Only that loop may call the getters.
 */
final class PollClock {
  static final long INTERVAL_MILLIS = 100;

  private final LongSupplier clock;
  private long lastRunNanos;
  private long previousRunNanos;

  /** Starts a timer on {@code loop} that ends with that loop. */
  PollClock(ScheduledExecutorService loop, LongSupplier clock) {
    this.clock = clock;
    lastRunNanos = clock.getAsLong();
    previousRunNanos = lastRunNanos;
    var _ =
        loop.scheduleWithFixedDelay(
            this::recordRun, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  long readNanos() {
    return clock.getAsLong();
  }

  /** Returns a time before the loop's current poll. */
  long getLastRunNanos() {
    return lastRunNanos;
  }

  /** Returns a time after which the loop has begun and finished a poll. */
  long getPolledNanos() {
    return previousRunNanos;
  }

  private void recordRun() {
    previousRunNanos = lastRunNanos;
    lastRunNanos = clock.getAsLong();
  }
}
