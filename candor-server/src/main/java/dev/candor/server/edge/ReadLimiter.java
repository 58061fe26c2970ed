package dev.candor.server.edge;

import dev.candor.core.read.ReadRequest;
import java.util.concurrent.TimeUnit;

/**
 * Limits the keys of the reads in progress to what the edge and its region finish in time, so that
 * the excess is refused on arrival (journal/read-admission.md). Thread-safe.
 *
 * <p>The limit starts to act when reads have been late for {@link #ONSET_WINDOW_COUNT} consecutive
 * windows, so a pause, a takeover or a burst refuses nothing. From then on it shrinks after each
 * late window and grows after each other one.
 */
final class ReadLimiter {
  static final int MAX_KEY_COUNT = 65_536;
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  static final int ONSET_WINDOW_COUNT = 20;

  /** A late backlog of this size that still grows is a flood, which needs no such confirmation. */
  private static final int FLOOD_KEY_COUNT = 4_096;

  /**
   * A storm or a slow peer delays reads at any load. This covers 500 keys a second that wait until
   * their timeout.
   */
  private static final int MIN_KEY_COUNT = 1_024;

  /** The limit ends after this many windows without a refusal. */
  private static final int RELEASE_WINDOW_COUNT = 10;

  private int keyCount;
  private int previousKeyCount;
  private int keyLimit = MAX_KEY_COUNT;
  private long windowEndNanos = Long.MIN_VALUE;
  private int finishedCount;
  private int finishedKeyCount;

  private int lateCount;
  private int lateWindowCount;
  private int admittingWindowCount;

  /** Returns whether a read may start. If so, {@link #release} must follow. */
  synchronized boolean tryAcquire(int readKeyCount) {
    if (keyCount >= keyLimit) {
      admittingWindowCount = 0;
      return false;
    }
    keyCount += readKeyCount;
    return true;
  }

  synchronized void release(int readKeyCount, boolean isLate, long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      endWindow(nowNanos);
    }
    keyCount -= readKeyCount;
    finishedCount++;
    finishedKeyCount += readKeyCount;
    lateCount += isLate ? 1 : 0;
  }

  private void endWindow(long nowNanos) {
    // The reads of one faulty owner or shard are a minority.
    boolean isLate = 2 * lateCount > finishedCount;
    lateWindowCount = isLate ? Math.min(lateWindowCount + 1, ONSET_WINDOW_COUNT) : 0;
    admittingWindowCount = Math.min(admittingWindowCount + 1, RELEASE_WINDOW_COUNT);

    if (keyLimit == MAX_KEY_COUNT) {
      boolean isFlood =
          lateWindowCount > 1 && keyCount > Math.max(FLOOD_KEY_COUNT, previousKeyCount);
      if (isFlood || lateWindowCount == ONSET_WINDOW_COUNT) {
        // By Little's law, this many keys in progress take one window each.
        keyLimit = Math.clamp(finishedKeyCount, MIN_KEY_COUNT, MAX_KEY_COUNT - 1);
        admittingWindowCount = 0;
      }
    } else if (isLate) {
      // Reads from before the last decrease say nothing about the present limit.
      if (keyCount <= keyLimit + ReadRequest.MAX_KEY_COUNT) {
        keyLimit = Math.max(MIN_KEY_COUNT, keyLimit - keyLimit / 4);
      }
    } else if (admittingWindowCount == RELEASE_WINDOW_COUNT) {
      keyLimit = MAX_KEY_COUNT;
    } else {
      keyLimit = Math.min(MAX_KEY_COUNT, keyLimit + keyLimit / 8);
    }
    windowEndNanos = nowNanos + WINDOW_NANOS;
    previousKeyCount = keyCount;
    finishedCount = 0;
    finishedKeyCount = 0;

    lateCount = 0;
  }
}
