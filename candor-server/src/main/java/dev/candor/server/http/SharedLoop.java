package dev.candor.server.http;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/**
 * The event loop that answers a handler's misses. While it has capacity to spare, it also hosts the
 * HTTP/1.1 connections that often miss, which saves two wake-ups for each miss. Under load they
 * leave, so that requests cannot delay invalidations (journal/miss-path.md).
 */
public final class SharedLoop {
  static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double MAX_ADMITTING_UTILIZATION = 0.5;
  private static final double MAX_HOSTING_UTILIZATION = 0.7;
  private static final int ADMISSIONS_PER_SAMPLE = 8;

  /** Bounds the delay that a flood can cause. Above this rate, hand-offs are batched anyway. */
  static final int MAX_REQUESTS_PER_SAMPLE = 500;

  final EventLoop loop;
  private final Predicate<String> isBriefRead;
  private final AtomicInteger admissionCount = new AtomicInteger();
  private final LongAdder moveCount = new LongAdder();
  private volatile boolean isBusy;
  private long sampledNanos;
  private long sampledCpuNanos;
  private boolean wasLate;
  private int requestCount;

  SharedLoop(EventLoop loop, Predicate<String> isBriefRead) {
    this.loop = loop;
    this.isBriefRead = isBriefRead;
  }

  /**
   * Samples the load of {@code loop} until it shuts down.
   *
   * @param isBriefRead whether a GET of this raw target leaves no work behind once it is answered
   */
  public static SharedLoop start(EventLoop loop, Predicate<String> isBriefRead) {
    SharedLoop shared = new SharedLoop(loop, isBriefRead);
    var threads = ManagementFactory.getThreadMXBean();
    var _ =
        loop.scheduleWithFixedDelay(
            () -> shared.recordSample(System.nanoTime(), threads.getCurrentThreadCpuTime()),
            SAMPLE_NANOS,
            SAMPLE_NANOS,
            TimeUnit.NANOSECONDS);
    return shared;
  }

  boolean isBriefRead(String target) {
    return isBriefRead.test(target);
  }

  boolean isBusy() {
    return isBusy;
  }

  /** Runs on the loop. */
  void recordRequest() {
    if (++requestCount == MAX_REQUESTS_PER_SAMPLE) {
      isBusy = true;
      admissionCount.set(0);
    }
  }

  /** Returns how often a connection has moved here. */
  public EventLoop getLoop() {
    return loop;
  }

  public long getMoveCount() {
    return moveCount.sum();
  }

  boolean tryAdmit() {
    boolean isAdmitted = admissionCount.get() > 0 && admissionCount.getAndDecrement() > 0;
    moveCount.add(isAdmitted ? 1 : 0);
    return isAdmitted;
  }

  /** A thread that lacks a processor uses little time, but its samples are repeatedly late. */
  void recordSample(long nowNanos, long cpuNanos) {
    long elapsedNanos = nowNanos - sampledNanos;
    double utilization = (double) (cpuNanos - sampledCpuNanos) / elapsedNanos;
    boolean isLate = elapsedNanos > SAMPLE_NANOS * 5 / 4;
    isBusy = utilization > MAX_HOSTING_UTILIZATION || (isLate && wasLate);
    boolean hasCapacity =
        !isBusy
            && utilization < MAX_ADMITTING_UTILIZATION
            && requestCount < MAX_REQUESTS_PER_SAMPLE;
    admissionCount.set(hasCapacity ? ADMISSIONS_PER_SAMPLE : 0);
    requestCount = 0;
    wasLate = isLate;
    sampledNanos = nowNanos;
    sampledCpuNanos = cpuNanos;
  }
}
