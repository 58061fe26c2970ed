package dev.candor.server.store;

import dev.candor.core.origin.ChangeFolder;
import dev.candor.core.origin.StoreSnapshot;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link ChangeFolder} on one replica's store. */
final class FoldingThread implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FoldingThread.class);

  /** Spreads a fold's pages, so that a commit waits behind one of them at most. */
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(5);

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-fold").daemon().factory());

  void start(RocksStore store, Duration interval) {
    // The replicas of a shard reach the threshold together, and must not all fold at once.
    long delayMillis =
        ThreadLocalRandom.current().nextLong(interval.toMillis(), 2 * interval.toMillis());
    var _ =
        thread.scheduleWithFixedDelay(
            () -> foldLog(store), delayMillis, interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void foldLog(RocksStore store) {
    try (StoreSnapshot view = store.openSnapshot()) {
      ChangeFolder.foldLog(
          view,
          ChangeFolder.DEFAULT_MIN_WEIGHT,
          mutations -> {
            store.write(mutations.getEncoded());
            LockSupport.parkNanos(WRITE_INTERVAL.toNanos());
          });
    } catch (RuntimeException e) {
      if (!thread.isShutdown()) {
        LOGGER.warn("Folding the change log failed, and will be repeated: {}", e.toString());
      }
    }
  }
}
