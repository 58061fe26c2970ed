package dev.candor.server.edge;

import dev.candor.core.lease.Stamps;
import dev.candor.core.read.ReadRequest;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the keys of the reads in progress to what the edge and its region finish in time, so that
 * the excess is refused on arrival (journal/read-admission.md). Thread-safe.
 *
 * <p>The limit starts to act when late windows outnumber the others by {@link #ONSET_WINDOW_COUNT},
 * so a pause, a takeover or a burst refuses nothing. Most reads must also have been near their
 * timeout for half that time: an overload increases the delay until they are, and a JVM that only
 * waits for its processors does not. From then on it shrinks after each late window and grows after
 * each other one. A delay that a lower limit does not reduce counts as no lateness.
 */
final class ReadLimiter {
  static final int MAX_KEY_COUNT = 65_536;
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  static final int ONSET_WINDOW_COUNT = 20;

  /** A late read that takes longer than this is near its timeout. */
  private static final long CRITICAL_LATENCY_NANOS = ReadRequest.TIMEOUT_NANOS / 3;

  /** A backlog of this size that still grows, and takes that long to finish, is a flood. */
  private static final int FLOOD_KEY_COUNT = 4_096;

  private static final int MIN_KEY_COUNT = 64;

  /**
   * A storm or a slow peer delays reads at any load, and refusing a few would not help. So this
   * many keys a second are admitted above the limit. A starved edge finishes fewer, so the rate
   * shrinks while most reads have a severe delay or time out.
   */
  private static final int MAX_RESERVED_RATE = 1_024;

  private static final int MIN_RESERVED_RATE = 32;

  private static final long RESERVED_BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The limit ends after this time without a refusal. */
  private static final long RELEASE_NANOS = TimeUnit.SECONDS.toNanos(1);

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

  /**
   * What happened in one window. Only a finished read ends it, so it can last as long as several.
   */
  private static final class Window {
    final long startNanos;
    final Map<Delay, Integer> delayCounts = new EnumMap<>(Delay.class);
    int finishedCount;
    int finishedKeyCount;
    int criticalCount;
    long latencySumNanos;
    long idleNanos;

    Window(long startNanos) {
      this.startNanos = startNanos;
    }

    int getCount(Delay delay) {
      return delayCounts.getOrDefault(delay, 0);
    }

    boolean isSevere() {
      return 2 * (getCount(Delay.SEVERE) + getCount(Delay.TIMEOUT)) > finishedCount;
    }

    /** Holds sooner than {@link #isLate}, because each window of a flood adds to its backlog. */
    boolean isDelayed(long nowNanos) {
      return 2 * idleNanos < nowNanos - startNanos
          && (2 * (getCount(Delay.LOCAL) + getCount(Delay.SEVERE)) > finishedCount
              || 8 * getCount(Delay.NONE) < finishedCount);
    }

    /**
     * One timely read shows that the local queues drain, however long the threads wait for their
     * processors. A slow owner delays only its own shards, and must not cause refusals for others.
     */
    boolean isLate(long nowNanos) {
      return 2 * idleNanos < nowNanos - startNanos
          && (getCount(Delay.NONE) == 0
              || 2 * getCount(Delay.SEVERE) > finishedCount
              || 8 * (getCount(Delay.NONE) + getCount(Delay.LOCAL)) < finishedCount);
    }
  }

  private int reservedRate = MAX_RESERVED_RATE;
  private long nextReservedNanos = Long.MIN_VALUE;
  private int keyCount;
  private int previousKeyCount;
  private int keyLimit = MAX_KEY_COUNT;
  private Window window = new Window(Stamps.NONE);
  private int lateWindowCount;
  private int criticalWindowCount;
  private long idleSinceNanos = Stamps.NONE;

  /** The time of the last refusal, or of the start of the limit. */
  private long refusalNanos = Stamps.NONE;

  /** The mean latency that remained at the lowest limit, and that no refusal can reduce. */
  private long baseLatencyNanos;

  /** Returns whether a read may start. If so, {@link #release} must follow. */
  synchronized boolean tryAcquire(int readKeyCount, long nowNanos) {
    if (nowNanos - refusalNanos >= RELEASE_NANOS && keyCount < keyLimit) {
      keyLimit = MAX_KEY_COUNT;
      reservedRate = MAX_RESERVED_RATE;
    }
    // A read ends within 2 s, unless the thread has stalled.
    boolean isReserved = nowNanos >= nextReservedNanos && keyCount < 2 * reservedRate;
    if (keyCount >= keyLimit && !isReserved) {
      refusalNanos = nowNanos;
      return false;
    }
    nextReservedNanos =
        Math.clamp(nextReservedNanos, nowNanos - RESERVED_BURST_NANOS, nowNanos)
            + TimeUnit.SECONDS.toNanos(readKeyCount) / reservedRate;
    window.idleNanos += keyCount == 0 ? nowNanos - idleSinceNanos : 0;
    keyCount += readKeyCount;
    return true;
  }

  synchronized void release(int readKeyCount, Delay delay, long latencyNanos, long nowNanos) {
    if (nowNanos - window.startNanos >= WINDOW_NANOS) {
      if (window.finishedCount > 0) {
        endWindow(nowNanos);
      }
      window = new Window(nowNanos);
    }
    keyCount -= readKeyCount;
    idleSinceNanos = nowNanos;
    window.finishedCount++;
    window.finishedKeyCount += readKeyCount;
    window.delayCounts.merge(delay, 1, Integer::sum);
    window.criticalCount += latencyNanos > CRITICAL_LATENCY_NANOS ? 1 : 0;
    window.latencySumNanos += latencyNanos;
  }

  private void endWindow(long nowNanos) {
    boolean isLate = window.isLate(nowNanos);
    long elapsedWindowCount = (nowNanos - window.startNanos) / WINDOW_NANOS;
    boolean isDelayed = window.isDelayed(nowNanos);
    lateWindowCount = updateWindowCount(lateWindowCount, isDelayed, elapsedWindowCount);
    criticalWindowCount =
        updateWindowCount(
            criticalWindowCount,
            isLate && 2 * window.criticalCount > window.finishedCount,
            elapsedWindowCount);
    if (keyLimit == MAX_KEY_COUNT) {
      checkOnset(isDelayed, window.finishedKeyCount / elapsedWindowCount, nowNanos);
    } else {
      adjustLimit(isLate && exceedsBaseLatency(), elapsedWindowCount);
    }
    if (window.isSevere() && keyLimit < MAX_KEY_COUNT) {
      double factor = Math.pow(0.75, (double) elapsedWindowCount);
      reservedRate = Math.max(MIN_RESERVED_RATE, (int) (reservedRate * factor));
    } else if (!isLate) {
      reservedRate = Math.min(MAX_RESERVED_RATE, reservedRate + MIN_RESERVED_RATE / 4);
    }
    previousKeyCount = keyCount;
  }

  /** By Little's law, {@code keysPerWindow} keys in progress take one window each. */
  private void checkOnset(boolean isDelayed, long keysPerWindow, long nowNanos) {
    boolean isFlood =
        isDelayed
            && lateWindowCount > 1
            && keyCount > Math.max(FLOOD_KEY_COUNT, previousKeyCount)
            && keyCount > keysPerWindow * CRITICAL_LATENCY_NANOS / WINDOW_NANOS;
    if (isFlood
        || (lateWindowCount == ONSET_WINDOW_COUNT
            && criticalWindowCount >= ONSET_WINDOW_COUNT / 2)) {
      keyLimit = Math.clamp(keysPerWindow, MIN_KEY_COUNT, MAX_KEY_COUNT - 1);
      refusalNanos = nowNanos;
      baseLatencyNanos = 0;
    }
  }

  /** Measures the base latency whenever the limit admits no more than the reserve does. */
  private boolean exceedsBaseLatency() {
    long latencyNanos = window.latencySumNanos / window.finishedCount;
    if (window.isSevere() || latencyNanos > CRITICAL_LATENCY_NANOS) {
      return true;
    }
    if (keyLimit
        <= Math.max(MIN_KEY_COUNT, reservedRate * latencyNanos / TimeUnit.SECONDS.toNanos(1))) {
      baseLatencyNanos = latencyNanos;
    }
    return latencyNanos > baseLatencyNanos + baseLatencyNanos / 4;
  }

  private void adjustLimit(boolean isLate, long elapsedWindowCount) {
    if (!isLate) {
      double factor = Math.pow(1.125, (double) elapsedWindowCount);
      keyLimit = (int) Math.min(MAX_KEY_COUNT, keyLimit * factor);
    } else if (refusalNanos >= window.startNanos
        // Reads from before the last decrease say nothing about the present limit.
        && keyCount <= keyLimit + ReadRequest.MAX_KEY_COUNT) {
      keyLimit = Math.max(MIN_KEY_COUNT, keyLimit - keyLimit / (window.isSevere() ? 4 : 8));
    }
  }

  private static int updateWindowCount(int count, boolean isCounted, long elapsedWindowCount) {
    long change =
        isCounted ? Math.min(elapsedWindowCount, ONSET_WINDOW_COUNT / 4) : -elapsedWindowCount;
    return Math.clamp(count + change, 0, ONSET_WINDOW_COUNT);
  }
}
