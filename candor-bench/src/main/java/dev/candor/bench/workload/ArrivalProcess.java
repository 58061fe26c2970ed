package dev.candor.bench.workload;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.Scheduler;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Open-loop Poisson arrivals. An operation receives its scheduled time, from which its latency is
 * measured, so a stall of the cluster or of this client counts against the result.
 */
public final class ArrivalProcess {
  public static final Duration DEFAULT_SEND_INTERVAL = Duration.ofMillis(1);

  /** After this many arrivals the thread handles responses before it continues. */
  private static final int MAX_BATCH_SIZE = 1024;

  private final Scheduler scheduler;
  private final double meanGapNanos;
  private final long endNanos;
  private final RandomGenerator random;
  private final LongConsumer operation;
  private long nextNanos;
  private long sendIntervalNanos;

  public ArrivalProcess(
      Scheduler scheduler,
      double ratePerSecond,
      Interval interval,
      RandomGenerator random,
      LongConsumer operation) {
    this.scheduler = scheduler;
    this.meanGapNanos = 1e9 / ratePerSecond;
    this.endNanos = interval.endNanos();
    this.random = random;
    this.operation = operation;
    nextNanos = ratePerSecond > 0 ? interval.startNanos() : endNanos;
  }

  public void start() {
    start(DEFAULT_SEND_INTERVAL);
  }

  /** Issues the due arrivals at most once per {@code sendInterval}, which bounds the wake-ups. */
  public void start(Duration sendInterval) {
    sendIntervalNanos = sendInterval.toNanos();
    scheduler.scheduleAt(nextNanos, this::issueDueOperations);
  }

  private void issueDueOperations() {
    long nowNanos = scheduler.getNanos();
    for (int i = 0; i < MAX_BATCH_SIZE && nextNanos <= nowNanos && nextNanos < endNanos; i++) {
      operation.accept(nextNanos);
      nextNanos += Math.round(meanGapNanos * random.nextExponential());
    }
    if (nextNanos < endNanos) {
      scheduler.scheduleAt(
          nextNanos <= nowNanos ? nowNanos : Math.max(nextNanos, nowNanos + sendIntervalNanos),
          this::issueDueOperations);
    }
  }
}
