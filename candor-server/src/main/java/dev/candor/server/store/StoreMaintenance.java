package dev.candor.server.store;

import java.io.UncheckedIOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a store once it is open, and rewrites it each day. Damage is thus found while other
 * copies are intact, and a deleted value leaves the disk even if nothing else is written.
 */
final class StoreMaintenance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMaintenance.class);
  private static final long INTERVAL_SECONDS = TimeUnit.DAYS.toSeconds(1);

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-maintenance").daemon().factory());

  void start(RocksStore store) {
    thread.execute(() -> runTask(store::verifyChecksums));
    // The stores of one host and the replicas of one shard must not all compact at once.
    long delaySeconds =
        ThreadLocalRandom.current().nextLong(INTERVAL_SECONDS / 24, INTERVAL_SECONDS);
    var _ =
        thread.scheduleAtFixedRate(
            () -> runTask(store::compactFully), delaySeconds, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (UncheckedIOException e) {
      if (!thread.isShutdown()) {
        LOGGER.error("The maintenance of the store failed: {}", e.getMessage());
      }
    }
  }
}
