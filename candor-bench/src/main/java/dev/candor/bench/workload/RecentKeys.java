package dev.candor.bench.workload;

import org.agrona.collections.Int2IntHashMap;

/** The keys that were read in the last minute, in two generations of one minute each. */
final class RecentKeys {
  private static final int WINDOW_MILLIS = 60_000;
  private static final int MISSING = -1;

  /** The time of each key's last read, in milliseconds from the start of the generation. */
  private Int2IntHashMap current;

  private Int2IntHashMap previous;
  private long generation;

  /** Sizes the tables in advance, because a rehash would delay reads. */
  RecentKeys(double keysPerSecond, long keyCount) {
    int capacity = (int) Math.min(keysPerSecond * WINDOW_MILLIS / 1000, 2.0 * keyCount);
    current = new Int2IntHashMap(capacity, 0.8f, MISSING);
    previous = new Int2IntHashMap(capacity, 0.8f, MISSING);
  }

  /**
   * Records a read, and returns whether the key had another in the preceding minute. {@code
   * elapsedMillis} must not decrease.
   */
  boolean recordRead(int keyIndex, long elapsedMillis) {
    for (; generation < elapsedMillis / WINDOW_MILLIS; generation++) {
      Int2IntHashMap expired = previous;
      expired.clear();
      previous = current;
      current = expired;
    }
    int offsetMillis = (int) (elapsedMillis % WINDOW_MILLIS);
    return current.put(keyIndex, offsetMillis) != MISSING || previous.get(keyIndex) >= offsetMillis;
  }
}
