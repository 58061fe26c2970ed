package dev.candor.server.edge;

import dev.candor.core.lease.Stamps;
import dev.candor.core.read.ReadRequest;
import java.util.concurrent.TimeUnit;

/**
 * Limits the keys of the reads in progress to what the edge and its region finish in time, so that
 * the excess is refused on arrival (journal/read-admission.md). Thread-safe.
 *
 * <p>The limit starts to act when late windows outnumber the others by {@link #ONSET_WINDOW_COUNT},
 * so a pause, a takeover or a burst refuses nothing. Most reads must also have been near their
 * timeout for half that time: an overload increases the delay until they are, and a JVM that only
 * waits for its processors does not.
 *
 * <p>From then on it follows the standing delay, as CoDel does: the delay that nearly all reads of
 * a window have. The limit shrinks while that exceeds a target, and otherwise grows as fast. A
 * delay that remains at the lowest limit has another cause than the reads, and raises the target
 * until it has passed.
 */
final class ReadLimiter {
  static final int MAX_KEY_COUNT = 65_536;
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  static final int ONSET_WINDOW_COUNT = 20;

  /** A late read that takes longer than this is near its timeout. */
  private static final long CRITICAL_LATENCY_NANOS = ReadRequest.TIMEOUT_NANOS / 3;

  /**
   * A late backlog of this size that still grows and takes half that time to finish is a flood,
   * which needs no such confirmation.
   */
  private static final int FLOOD_KEY_COUNT = 4_096;

  /**
   * A starved edge needs over 10 s to finish a flood. So after this many late windows, it also
   * suffices that its threads are late and its backlog would time out.
   */
  private static final int STARVED_WINDOW_COUNT = 5;

  private static final int MIN_KEY_COUNT = 64;

  private static final long MIN_TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final double GROWTH_FACTOR = 1.25;

  /**
   * A storm or a slow peer delays reads at any load, and refusing a few would not help. So this
   * many keys a second are admitted above the limit. A starved edge finishes fewer, so the rate
   * shrinks while most reads have a severe delay or time out.
   */
  private static final int MAX_RESERVED_RATE = 1_024;

  private static final int MIN_RESERVED_RATE = 32;

  private static final long RESERVED_BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The limit ends after this many windows without a refusal. */
  private static final int RELEASE_WINDOW_COUNT = 10;

  /** Where a read was delayed beyond its target. */
  enum Delay {
    NONE,
    LOCAL,
    REMOTE,
    /** Locally, for more than a window. */
    SEVERE,
    /** Until its timeout, so its work was wasted. */
    TIMEOUT
  }

  private int reservedRate = MAX_RESERVED_RATE;
  private long nextReservedNanos = Long.MIN_VALUE;
  private int keyCount;
  private int previousKeyCount;

  /** The highest recent rate of finished keys, so that one stall does not lower the estimate. */
  private long peakKeysPerWindow;

  private int keyLimit = MAX_KEY_COUNT;
  private long targetDelayNanos = MIN_TARGET_DELAY_NANOS;
  private long windowStartNanos = Stamps.NONE;
  private int finishedCount;
  private int finishedKeyCount;

  private int lateCount;
  private int locallyLateCount;
  private int aboveTargetCount;
  private int belowHalfTargetCount;
  private int severeCount;
  private int criticalCount;
  private int lateWindowCount;
  private int criticalWindowCount;
  private int admittingWindowCount;

  /** Returns whether a read may start. If so, {@link #release} must follow. */
  synchronized boolean tryAcquire(int readKeyCount, long nowNanos) {
    // Only a finished read ends a window, so an idle edge would keep its limit.
    if (keyCount == 0 && nowNanos - windowStartNanos >= RELEASE_WINDOW_COUNT * WINDOW_NANOS) {
      keyLimit = MAX_KEY_COUNT;
      reservedRate = MAX_RESERVED_RATE;
    }
    // A read ends within 2 s, unless the thread has stalled.
    boolean isReserved = nowNanos >= nextReservedNanos && keyCount < 2 * reservedRate;
    if (keyCount >= keyLimit && !isReserved) {
      admittingWindowCount = 0;
      return false;
    }
    nextReservedNanos =
        Math.clamp(nextReservedNanos, nowNanos - RESERVED_BURST_NANOS, nowNanos)
            + TimeUnit.SECONDS.toNanos(readKeyCount) / reservedRate;
    keyCount += readKeyCount;
    return true;
  }

  /**
   * Ends a read. {@code delayNanos} is the part of its latency that an overload may have caused.
   */
  synchronized void release(
      int readKeyCount, Delay delay, long delayNanos, long latencyNanos, long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow(nowNanos);
    }
    keyCount -= readKeyCount;
    finishedCount++;
    finishedKeyCount += readKeyCount;
    lateCount += delay == Delay.NONE ? 0 : 1;
    locallyLateCount += delay == Delay.LOCAL || delay == Delay.SEVERE ? 1 : 0;
    aboveTargetCount += delayNanos > targetDelayNanos ? 1 : 0;
    belowHalfTargetCount += delayNanos < targetDelayNanos / 2 ? 1 : 0;
    criticalCount += latencyNanos > CRITICAL_LATENCY_NANOS && delayNanos > targetDelayNanos ? 1 : 0;
    severeCount += delay == Delay.SEVERE || delay == Delay.TIMEOUT ? 1 : 0;
  }

  private void endWindow(long nowNanos) {
    boolean isLocallyLate = 2 * locallyLateCount > finishedCount;
    // A slow owner delays only its own shards, and must not cause refusals for the others.
    boolean isLate = isLocallyLate || 8 * lateCount > 7 * finishedCount;
    // Only a finished read ends a window, so one can last as long as several.
    long elapsedWindowCount = (nowNanos - windowStartNanos) / WINDOW_NANOS;
    lateWindowCount = updateWindowCount(lateWindowCount, isLate, elapsedWindowCount);
    boolean isCritical = isLate && 2 * criticalCount > finishedCount;
    criticalWindowCount = updateWindowCount(criticalWindowCount, isCritical, elapsedWindowCount);
    admittingWindowCount = Math.min(admittingWindowCount + 1, RELEASE_WINDOW_COUNT);
    peakKeysPerWindow = Math.max(finishedKeyCount / elapsedWindowCount, peakKeysPerWindow * 3 / 4);

    boolean isSevere = 2 * severeCount > finishedCount;
    if (keyLimit == MAX_KEY_COUNT) {
      if ((isLate && isFlood(isLocallyLate))
          || (lateWindowCount == ONSET_WINDOW_COUNT
              && criticalWindowCount >= ONSET_WINDOW_COUNT / 2)) {
        // By Little's law, this many keys in progress take one window each.
        keyLimit =
            Math.clamp(finishedKeyCount / elapsedWindowCount, MIN_KEY_COUNT, MAX_KEY_COUNT - 1);
        admittingWindowCount = 0;
      }
    } else if (isSevere || isCritical || 8 * aboveTargetCount > 7 * finishedCount) {
      decreaseLimit(isSevere);
    } else if (admittingWindowCount == RELEASE_WINDOW_COUNT) {
      keyLimit = MAX_KEY_COUNT;
    } else {
      increaseLimit(elapsedWindowCount);
    }
    if (2 * belowHalfTargetCount > finishedCount) {
      targetDelayNanos = Math.max(MIN_TARGET_DELAY_NANOS, targetDelayNanos * 4 / 5);
    }
    if (isSevere && keyLimit < MAX_KEY_COUNT) {
      double factor = Math.pow(0.75, (double) elapsedWindowCount);
      reservedRate = Math.max(MIN_RESERVED_RATE, (int) (reservedRate * factor));
    } else if (!isLate) {
      reservedRate = Math.min(MAX_RESERVED_RATE, reservedRate + MIN_RESERVED_RATE / 4);
    }
    windowStartNanos = nowNanos;
    previousKeyCount = keyCount;
    finishedCount = 0;
    finishedKeyCount = 0;

    lateCount = 0;
    locallyLateCount = 0;
    aboveTargetCount = 0;
    belowHalfTargetCount = 0;
    severeCount = 0;
    criticalCount = 0;
  }

  /** Returns whether the backlog grows, and is already more than the edge can finish in time. */
  private boolean isFlood(boolean isLocallyLate) {
    boolean isLarge =
        lateWindowCount > 1
            && previousKeyCount > FLOOD_KEY_COUNT
            && backlogExceeds(peakKeysPerWindow, CRITICAL_LATENCY_NANOS / 2 + targetDelayNanos);
    boolean isStarved =
        isLocallyLate
            && lateWindowCount >= STARVED_WINDOW_COUNT
            && previousKeyCount > MAX_RESERVED_RATE
            && backlogExceeds(peakKeysPerWindow, ReadRequest.TIMEOUT_NANOS);
    return keyCount > previousKeyCount && (isLarge || isStarved);
  }

  private void decreaseLimit(boolean isSevere) {
    // Reads from before the last decrease say nothing about the present limit. The reserve alone
    // can keep up to a second of its rate in progress.
    if (keyCount > Math.max(keyLimit + ReadRequest.MAX_KEY_COUNT, reservedRate)) {
      return;
    }
    // The delay of a backlog that still drains will not remain.
    if (keyLimit == MIN_KEY_COUNT && !isSevere && keyCount >= previousKeyCount) {
      targetDelayNanos =
          Math.min(ReadRequest.TIMEOUT_NANOS, targetDelayNanos + targetDelayNanos / 4);
    }
    keyLimit = Math.max(MIN_KEY_COUNT, keyLimit - keyLimit / 4);
  }

  /** The fastest reads finish first, so they justify only a slow growth while most others wait. */
  private void increaseLimit(long elapsedWindowCount) {
    double factor =
        backlogExceeds(finishedKeyCount, CRITICAL_LATENCY_NANOS + targetDelayNanos)
            ? 1 + 1.0 / 16
            : Math.pow(GROWTH_FACTOR, (double) elapsedWindowCount);
    keyLimit = (int) Math.min(MAX_KEY_COUNT, keyLimit * factor);
  }

  private boolean backlogExceeds(long keysPerWindow, long durationNanos) {
    return keyCount > keysPerWindow * durationNanos / WINDOW_NANOS;
  }

  private static int updateWindowCount(int count, boolean isCounted, long elapsedWindowCount) {
    long change =
        isCounted ? Math.min(elapsedWindowCount, ONSET_WINDOW_COUNT / 4) : -elapsedWindowCount;
    return Math.clamp(count + change, 0, ONSET_WINDOW_COUNT);
  }
}
