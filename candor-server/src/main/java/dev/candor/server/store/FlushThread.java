package dev.candor.server.store;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flushes a store's write buffer when that is due, and retries after a failure. */
final class FlushThread implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FlushThread.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  private final CountDownLatch closed = new CountDownLatch(1);

  void start(RocksStore store) {
    Thread.ofPlatform().name("store-flush").daemon().start(() -> runFlushes(store));
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void runFlushes(RocksStore store) {
    boolean hasFailed = false;
    try {
      while (!closed.await(
          (hasFailed ? RETRY_INTERVAL : POLL_INTERVAL).toNanos(), TimeUnit.NANOSECONDS)) {
        try {
          store.flushIfDue(System.nanoTime());
          hasFailed = false;
        } catch (UncheckedIOException e) {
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
