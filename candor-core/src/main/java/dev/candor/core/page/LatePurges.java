package dev.candor.core.page;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Repeats the purges of a lost response after its timeout, at intervals that double from 1 s. The
 * application may still commit, and a commit that is {@code n} seconds late is then purged within
 * {@code n + 1} seconds. The last purge is 68 minutes after the timeout.
 */
final class LatePurges {
  private static final int INTERVAL_COUNT = 12;

  /** For each interval, when each key that waits for it is due, the earliest first. */
  private final List<SequencedMap<String, Long>> dueNanosByInterval = new ArrayList<>();

  private int keyCount;

  LatePurges() {
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      dueNanosByInterval.add(new LinkedHashMap<>());
    }
  }

  /**
   * Starts the intervals of {@code key} again. If full, it drops the key that has waited longest.
   */
  void addKey(String key, long nowNanos) {
    for (var dueNanosByKey : dueNanosByInterval) {
      keyCount -= dueNanosByKey.remove(key) == null ? 0 : 1;
    }
    for (var dueNanosByKey : dueNanosByInterval.reversed()) {
      if (keyCount == PurgeClient.MAX_LOST_PATH_COUNT && dueNanosByKey.pollFirstEntry() != null) {
        keyCount--;
      }
    }
    schedulePurge(key, 0, nowNanos);
  }

  boolean isEmpty() {
    return keyCount == 0;
  }

  void purgeDueKeys(Consumer<String> purger, long nowNanos) {
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      var dueNanosByKey = dueNanosByInterval.get(index);
      while (!dueNanosByKey.isEmpty() && nowNanos >= dueNanosByKey.firstEntry().getValue()) {
        String key = dueNanosByKey.pollFirstEntry().getKey();
        keyCount--;
        purger.accept(key);
        schedulePurge(key, index + 1, nowNanos);
      }
    }
  }

  private void schedulePurge(String key, int intervalIndex, long nowNanos) {
    if (intervalIndex < INTERVAL_COUNT) {
      dueNanosByInterval
          .get(intervalIndex)
          .put(key, nowNanos + TimeUnit.SECONDS.toNanos(1L << intervalIndex));
      keyCount++;
    }
  }
}
