package dev.candor.server.store;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreSnapshot;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a store once it is open, and rewrites it each day. Damage is thus found while other
 * copies are intact, and a deleted value leaves the disk even if nothing else is written. The time
 * of the last rewrite is in the store, so restarts do not postpone the next.
 */
final class StoreMaintenance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMaintenance.class);
  private static final long CHECK_INTERVAL_MINUTES = 5;

  /** The stores of one host and the replicas of one shard must not all compact at once. */
  private final long intervalSeconds =
      ThreadLocalRandom.current()
          .nextLong(TimeUnit.HOURS.toSeconds(18), TimeUnit.HOURS.toSeconds(22));

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-maintenance").daemon().factory());

  void start(RocksStore store) {
    thread.execute(() -> runTask(store::verifyChecksums));
    var _ =
        thread.scheduleWithFixedDelay(
            () -> runTask(() -> compactIfDue(store, Instant.now().getEpochSecond())),
            CHECK_INTERVAL_MINUTES,
            CHECK_INTERVAL_MINUTES,
            TimeUnit.MINUTES);
  }

  void compactIfDue(RocksStore store, long nowSeconds) {
    byte[] stored;
    try (StoreSnapshot view = store.openSnapshot()) {
      stored = view.get(StoreKeys.forCompactionTime());
    }
    if (stored != null) {
      long ageSeconds = nowSeconds - ByteBuffer.wrap(stored).getLong();
      if (ageSeconds >= 0 && ageSeconds < intervalSeconds) {
        return;
      }
      store.compactFully();
    }
    Mutations mutations = new Mutations();
    mutations.put(
        StoreKeys.forCompactionTime(), ByteBuffer.allocate(Long.BYTES).putLong(nowSeconds).array());
    store.write(mutations.getEncoded());
    store.flush();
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
