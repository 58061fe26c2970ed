package dev.candor.server.admin;

import dev.candor.server.config.Units;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a blocked mesh thread. Such a node serves nothing stale, because its leases lapse, but it
 * stays useless until it is restarted.
 *
 * <p>It counts its own checks and reads no clock, so a pause of the whole process is not a stall. A
 * thread that is behind with its tasks but still completes batches is unhealthy, and is not ended.
 */
final class Watchdog {
  static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final int UNHEALTHY_CHECK_COUNT = 4;
  private static final Logger LOGGER = LoggerFactory.getLogger(Watchdog.class);
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("watchdog").factory());

  private final Executor meshExecutor;
  private final LongSupplier batchCounter;
  private final Duration timeout;
  private final Runnable timeoutAction;
  private volatile @Nullable Thread meshThread;
  private volatile boolean probePending;
  private volatile int missedCheckCount;
  private long lastBatchCount;
  private int blockedCheckCount;

  Watchdog(
      Executor meshExecutor, LongSupplier batchCounter, Duration timeout, Runnable timeoutAction) {
    this.batchCounter = batchCounter;
    this.meshExecutor = meshExecutor;
    this.timeout = timeout;
    this.timeoutAction = timeoutAction;
  }

  /** Checks periodically until the result is closed. */
  AutoCloseable start() {
    var schedule =
        TIMER.scheduleWithFixedDelay(
            this::checkProgress, 0, CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    return () -> schedule.cancel(false);
  }

  boolean isResponsive() {
    return missedCheckCount < UNHEALTHY_CHECK_COUNT;
  }

  Duration getStallDuration() {
    return CHECK_INTERVAL.multipliedBy(missedCheckCount);
  }

  void checkProgress() {
    int missedCount = probePending ? missedCheckCount + 1 : 0;
    missedCheckCount = missedCount;
    long batchCount = batchCounter.getAsLong();
    blockedCheckCount = missedCount > 0 && batchCount == lastBatchCount ? blockedCheckCount + 1 : 0;
    lastBatchCount = batchCount;
    if (missedCount == 0) {
      probePending = true;
      meshExecutor.execute(
          () -> {
            meshThread = Thread.currentThread();
            probePending = false;
          });
    } else if (CHECK_INTERVAL.multipliedBy(blockedCheckCount).compareTo(timeout) >= 0) {
      logStall("exiting, because admin.watchdog_timeout has passed")
          .completeOnTimeout(null, CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(_ -> null)
          .join();
      timeoutAction.run();
    } else if (missedCount == UNHEALTHY_CHECK_COUNT) {
      var _ = logStall("/healthz fails until it responds");
    }
  }

  /** Logs on another thread, because a blocked log may be the cause of the stall. */
  private CompletableFuture<Void> logStall(String consequence) {
    Thread thread = meshThread;
    String duration = Units.formatDuration(getStallDuration());
    return CompletableFuture.runAsync(
        () -> {
          Throwable stack = new Throwable("stack of the mesh thread");
          stack.setStackTrace(thread == null ? new StackTraceElement[0] : thread.getStackTrace());
          LOGGER.error(
              "The mesh thread has not responded for {}; {}", duration, consequence, stack);
        },
        Thread.ofPlatform().daemon().name("watchdog-log")::start);
  }
}
