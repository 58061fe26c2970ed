package dev.candor.bench.workload;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.Scheduler;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.agrona.collections.MutableLong;

/**
 * Open-loop arrivals. An operation receives its scheduled time, from which its latency is measured,
 * so a stall of the cluster or of this client counts against the result.
 */
public final class ArrivalProcess {
  public static final Duration DEFAULT_SEND_INTERVAL = Duration.ofMillis(1);

  /** After this many arrivals the thread handles responses before it continues. */
  private static final int MAX_BATCH_SIZE = 1024;

  private final Scheduler scheduler;
  private final LongSupplier schedule;
  private final long endNanos;
  private final LongConsumer operation;
  private long nextNanos;
  private long sendIntervalNanos;

  /** Creates Poisson arrivals during {@code interval}. */
  public ArrivalProcess(
      Scheduler scheduler,
      double ratePerSecond,
      Interval interval,
      RandomGenerator random,
      LongConsumer operation) {
    this(
        scheduler,
        createPoissonSchedule(ratePerSecond, interval.startNanos(), random),
        interval.endNanos(),
        operation);
  }

  /** Alternately takes a time from {@code schedule} and runs {@code operation} at that time. */
  ArrivalProcess(
      Scheduler scheduler, LongSupplier schedule, long endNanos, LongConsumer operation) {
    this.scheduler = scheduler;
    this.schedule = schedule;
    this.endNanos = endNanos;
    this.operation = operation;
  }

  static LongSupplier createPoissonSchedule(
      double ratePerSecond, long startNanos, RandomGenerator random) {
    if (ratePerSecond <= 0) {
      return () -> Long.MAX_VALUE;
    }
    MutableLong timeNanos = new MutableLong(startNanos);
    return () -> timeNanos.getAndAdd(Math.round(1e9 / ratePerSecond * random.nextExponential()));
  }

  public void start() {
    start(DEFAULT_SEND_INTERVAL);
  }

  /** Issues the due arrivals at most once per {@code sendInterval}, which bounds the wake-ups. */
  public void start(Duration sendInterval) {
    sendIntervalNanos = sendInterval.toNanos();
    nextNanos = schedule.getAsLong();
    if (nextNanos < endNanos) {
      scheduler.scheduleAt(nextNanos, this::issueDueOperations);
    }
  }

  private void issueDueOperations() {
    long nowNanos = scheduler.getNanos();
    for (int i = 0; i < MAX_BATCH_SIZE && nextNanos <= nowNanos && nextNanos < endNanos; i++) {
      operation.accept(nextNanos);
      nextNanos = schedule.getAsLong();
    }
    if (nextNanos < endNanos) {
      scheduler.scheduleAt(
          nextNanos <= nowNanos ? nowNanos : Math.max(nextNanos, nowNanos + sendIntervalNanos),
          this::issueDueOperations);
    }
  }
}
