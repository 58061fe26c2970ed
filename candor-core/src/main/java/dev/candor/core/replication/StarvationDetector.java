package dev.candor.core.replication;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Rates a replica's shortage of CPU time from how late a sleeping thread wakes. That delay shows a
 * quota, a starved virtual machine and a crowded host alike.
 *
 * <p>At {@link #STARVED_LEVEL} a leader cannot serve its reads, so one window decides. The lower
 * levels only delay writes, and each doubles the median delay of the last windows, which neither a
 * storm nor a pause moves (journal/leader-placement.md).
 *
 * <p>Two rules keep the leadership from circling among replicas that are equally slow. A follower
 * reaches each level at a third of a leader's delay, so noise around one threshold moves nothing.
 * And a quota may throttle only the replica that has the leader's work, so one that has handed over
 * keeps its level for a backoff that doubles. Below {@link #STARVED_LEVEL} it is the longest at
 * once, because steal comes and goes, and a return gains less than two handovers cost.
 */
public final class StarvationDetector {
  /** How long the thread sleeps before each {@link #recordWakeUp}. */
  public static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The highest result of {@link #getLevel}. The lowest is 0. */
  public static final int STARVED_LEVEL = 6;

  /** The longest time for which a replica keeps its level after a handover. */
  public static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A single pause marks one window, which is shorter than a handover's minimum advantage. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An idle machine's timers are late by less than this. */
  private static final long TOLERANCE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final int WINDOW_COUNT = 11;
  private static final int FOLLOWER_FACTOR = 3;
  private static final int STARVED_PERMILLE = 750;
  private static final int FIRST_LEVEL_PERMILLE = 20;
  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final boolean sharesMachine;

  /** The share of each complete window that the thread was late, newest first. */
  private final int[] delayPermilles = new int[WINDOW_COUNT];

  private int completeWindowCount;
  private long windowStartNanos;
  private long wakeUpNanos;
  private long delayNanos;
  private int leaderLevel;
  private int followerLevel;
  private int backoffLevel;
  private long backoffNanos;
  private long backoffEndNanos;

  /**
   * Creates a detector without measurements.
   *
   * @param sharesMachine whether all replicas run on this machine. Their short delays then differ
   *     only by chance, so no level is used between 0 and {@link #STARVED_LEVEL}.
   */
  public StarvationDetector(boolean sharesMachine, long startNanos) {
    this.sharesMachine = sharesMachine;
    windowStartNanos = startNanos;
    wakeUpNanos = startNanos;
    backoffEndNanos = startNanos;
    updateLevels();
  }

  public void recordWakeUp(long nowNanos) {
    delayNanos += Math.max(0, nowNanos - wakeUpNanos - SLEEP_NANOS - TOLERANCE_NANOS);
    wakeUpNanos = nowNanos;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      System.arraycopy(delayPermilles, 0, delayPermilles, 1, WINDOW_COUNT - 1);
      delayPermilles[0] = (int) (1_000 * delayNanos / elapsedNanos);
      completeWindowCount = Math.min(completeWindowCount + 1, WINDOW_COUNT);
      windowStartNanos = nowNanos;
      delayNanos = 0;
      updateLevels();
    }
  }

  public int getLevel(boolean isLeader, long nowNanos) {
    return isLeader
        ? leaderLevel
        : Math.max(followerLevel, nowNanos - backoffEndNanos < 0 ? backoffLevel : 0);
  }

  /** Records a leader's attempt to hand over. A retry during the backoff only restarts it. */
  public void recordHandover(long nowNanos) {
    if (leaderLevel == 0) {
      return;
    }
    long sinceBackoffNanos = nowNanos - backoffEndNanos;
    if (leaderLevel < STARVED_LEVEL) {
      backoffNanos = MAX_BACKOFF_NANOS;
    } else if (sinceBackoffNanos > MAX_BACKOFF_NANOS) {
      backoffNanos = MIN_BACKOFF_NANOS;
    } else if (sinceBackoffNanos >= 0) {
      backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    }
    backoffLevel = Math.max(leaderLevel, sinceBackoffNanos < 0 ? backoffLevel : 0);
    backoffEndNanos = nowNanos + backoffNanos;
  }

  /** A missing window counts for the present leader, so that no restarted follower replaces it. */
  private void updateLevels() {
    leaderLevel =
        delayPermilles[0] > STARVED_PERMILLE ? STARVED_LEVEL : toLevel(computeMedianPermille(0));
    // Two windows must be late, so that a single pause demotes no follower.
    followerLevel =
        FOLLOWER_FACTOR * Math.min(delayPermilles[0], delayPermilles[1]) > STARVED_PERMILLE
            ? STARVED_LEVEL
            : toLevel(FOLLOWER_FACTOR * computeMedianPermille(1_000));
  }

  private int computeMedianPermille(int missingPermille) {
    int[] sorted = delayPermilles.clone();
    Arrays.fill(sorted, completeWindowCount, WINDOW_COUNT, missingPermille);
    Arrays.sort(sorted);
    return sorted[WINDOW_COUNT / 2];
  }

  private int toLevel(int permille) {
    int level = Integer.SIZE - Integer.numberOfLeadingZeros(permille / FIRST_LEVEL_PERMILLE);
    return sharesMachine ? 0 : Math.min(level, STARVED_LEVEL - 1);
  }
}
