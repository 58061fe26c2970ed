package dev.candor.server.store;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flushes a store's write buffer when that is due, and retries after a failure. */
final class FlushThread implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FlushThread.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  private final CountDownLatch closed = new CountDownLatch(1);

  /** {@code flushIfDue} receives {@link System#nanoTime}. */
  void start(LongConsumer flushIfDue) {
    Thread.ofPlatform().name("store-flush").daemon().start(() -> runFlushes(flushIfDue));
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void runFlushes(LongConsumer flushIfDue) {
    boolean hasFailed = false;
    try {
      while (!closed.await(
          (hasFailed ? RETRY_INTERVAL : POLL_INTERVAL).toNanos(), TimeUnit.NANOSECONDS)) {
        try {
          flushIfDue.accept(System.nanoTime());
          hasFailed = false;
        } catch (RuntimeException e) {
          if (!hasFailed && closed.getCount() > 0) {
            LOGGER.error("Flushing the write buffer failed, and is repeated: {}", e.getMessage());
          }
          hasFailed = true;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
