package dev.candor.server.origin;

import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.ShardStore;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a starting replica unready while its settings conflict with the stored keys, so that a
 * rolling restart stops before no replica can lead. It ends with its first success: a replica that
 * the rollout has not reached must stay ready. Thread-safe.
 */
final class FollowerSettingsCheck implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FollowerSettingsCheck.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  private final StoredSettings settings;
  private final ShardStore store;
  private final Thread thread;
  private volatile boolean hasPassed;
  private volatile @Nullable String conflict;

  FollowerSettingsCheck(StoredSettings settings, ShardStore store) {
    this.settings = settings;
    this.store = store;
    thread = Thread.ofPlatform().name("settings-check").daemon().unstarted(this::repeatCheck);
  }

  void startThread() {
    thread.start();
  }

  boolean hasPassed() {
    return hasPassed;
  }

  @Nullable String getConflict() {
    return conflict;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void repeatCheck() {
    try {
      while (!hasPassed) {
        if (!store.isCurrent()) {
          Thread.sleep(POLL_INTERVAL);
        } else if (!checkStore()) {
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean checkStore() {
    try (StoreSnapshot view = store.openSnapshot()) {
      String found = settings.findKeyConflict(view);
      if (found != null && conflict == null) {
        LOGGER.error("This replica is not ready, because {}", found);
      }
      conflict = found;
      hasPassed = found == null;
    } catch (RuntimeException e) {
      LOGGER.warn("Cannot compare the settings with the store: {}", e.toString());
    }
    return hasPassed;
  }
}
