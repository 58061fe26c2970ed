package dev.candor.core.replication;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a replica gets too little CPU time to lead, from how late a sleeping thread
 * wakes. That delay shows a quota, a starved virtual machine and a crowded host alike.
 *
 * <p>Two rules keep the leadership from circling among replicas that are equally slow. A follower
 * counts as starved at a lower delay than a leader, so noise around one threshold moves nothing.
 * And a quota may throttle only the replica that has the leader's work, so one that has handed over
 * counts as starved for a backoff that doubles.
 */
public final class StarvationDetector {
  /** How long the thread sleeps before each {@link #recordWakeUp}. */
  public static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A single pause marks one window, which is shorter than a handover's minimum advantage. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_LEADER_DELAY_PERCENT = 75;
  private static final int MAX_FOLLOWER_DELAY_PERCENT = 25;
  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(10);

  private long windowStartNanos;
  private int wakeUpCount;

  /** The share of the last complete window that the thread was late. */
  private long delayPercent;

  /** The lower share of the last two windows, so that a single pause demotes no follower. */
  private long sustainedDelayPercent;

  private long backoffNanos;
  private long backoffEndNanos;

  public StarvationDetector(long startNanos) {
    windowStartNanos = startNanos;
    backoffEndNanos = startNanos;
  }

  public void recordWakeUp(long nowNanos) {
    wakeUpCount++;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long previousPercent = delayPercent;
      delayPercent = 100 * (elapsedNanos - wakeUpCount * SLEEP_NANOS) / elapsedNanos;
      sustainedDelayPercent = Math.min(previousPercent, delayPercent);
      windowStartNanos = nowNanos;
      wakeUpCount = 0;
    }
  }

  public boolean isStarved(boolean isLeader, long nowNanos) {
    return isLeader
        ? delayPercent > MAX_LEADER_DELAY_PERCENT
        : sustainedDelayPercent > MAX_FOLLOWER_DELAY_PERCENT || nowNanos - backoffEndNanos < 0;
  }

  /** Records an attempt to hand over while starved. A retry during the backoff only restarts it. */
  public void recordHandover(long nowNanos) {
    long sinceBackoffNanos = nowNanos - backoffEndNanos;
    if (sinceBackoffNanos > MAX_BACKOFF_NANOS) {
      backoffNanos = MIN_BACKOFF_NANOS;
    } else if (sinceBackoffNanos >= 0) {
      backoffNanos = Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
    }
    backoffEndNanos = nowNanos + backoffNanos;
  }
}
