package dev.candor.core.loop;

import dev.candor.core.lease.Stamps;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Flow control for one loop's fetches of one shard (journal/read-admission.md).
 *
 * <p>There is no limit until {@link #MIN_LIMIT} fetches are overdue. Further reads then wait here,
 * where they cost nothing and have no tick that could go stale. The limit is {@link #GAIN} times
 * the fetches that would be outstanding if none took longer than its target, so it grows while
 * answers are timely, however long the path is. A few overdue fetches among many timely answers
 * wait for something of their own, such as a paused former owner, and do not count.
 *
 * <p>If answers arrive, and yet the limit does not grow and a long queue does not shrink, its reads
 * are refused after {@link #SHEDDING_WAIT_NANOS}, for as long as most answers are late. A refusal
 * never prolongs that, and a holder that answers nothing causes no such refusal.
 */
final class FetchWindow {
  static final int MIN_LIMIT = 32;
  static final long SHEDDING_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final double GAIN = 1.5;
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int TREND_PERIOD_COUNT = 4;

  /** A read that has waited longer has no time for a second attempt. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** Shedding ends after this long without a period in which most answers were late. */
  private static final long SHEDDING_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** This many timely answers exempt one overdue fetch. */
  private static final int ANSWERS_PER_EXEMPTION = 4;

  /** Bounds the further fetches that a holder gets once it is late for all. */
  private static final int MAX_CREDIT_COUNT = 64 * ANSWERS_PER_EXEMPTION;

  /** How a fetch in progress counts. */
  enum FetchState {
    TIMELY,
    OVERDUE,
    EXEMPT
  }

  private final ArrayDeque<LoopRead> queue = new ArrayDeque<>(0);
  private int outstandingCount;
  private int overdueCount;

  /** The timely answers that have not exempted a fetch yet. */
  private int creditCount;

  private double timelyCount;
  private long periodStartNanos = Stamps.NONE;
  private long timelyNanos;

  /** The late answers of this period, less the timely ones. */
  private int lateSurplusCount;

  /** The recent maximum duration of the fetches that started behind few others. */
  private long pathNanos;

  private long periodPathNanos;
  private double previousTimelyCount;
  private int queuedPeriodCount;
  private int previousQueuedCount;
  private long shedNanos = Stamps.NONE;

  boolean hasQueuedReads() {
    return !queue.isEmpty();
  }

  /** Returns whether a new read may fetch at once. */
  boolean isOpen(long nowNanos) {
    return queue.isEmpty() && (hasRoom() || (overdueCount < MIN_LIMIT && !isShedding(nowNanos)));
  }

  void addRead(LoopRead read, long nowNanos) {
    read.queuedNanos = nowNanos;
    queue.add(read);
  }

  /** Removes the first read if it may fetch now, or has reached its deadline. */
  @Nullable LoopRead pollReleased(long nowNanos) {
    LoopRead first = queue.peek();
    return first != null && (hasRoom() || nowNanos > first.deadlineNanos) ? queue.remove() : null;
  }

  /** Removes the first read if it must be refused. */
  @Nullable LoopRead pollShed(long nowNanos) {
    return isShedding(nowNanos) && getWaitNanos(nowNanos) >= SHEDDING_WAIT_NANOS
        ? queue.remove()
        : null;
  }

  /**
   * Returns how long a fetch may take without a queue. That can include a round trip to the leader,
   * of which {@code leaseAgeNanos} is at least half.
   */
  long computeTargetNanos(long leaseAgeNanos) {
    long roundTripNanos = 2 * Math.clamp(leaseAgeNanos, 0, Stamps.LEASE_NANOS / 2);
    return SLACK_NANOS + Math.max(roundTripNanos, Math.min(pathNanos, Stamps.LEASE_NANOS / 2));
  }

  /** Returns whether so few fetches precede this one that its duration measures the path. */
  boolean recordStart() {
    return outstandingCount++ < 2 * MIN_LIMIT;
  }

  /** Returns the new state of a fetch that has exceeded its target. */
  FetchState recordOverdue() {
    if (creditCount >= ANSWERS_PER_EXEMPTION) {
      creditCount -= ANSWERS_PER_EXEMPTION;
      outstandingCount--;
      return FetchState.EXEMPT;
    }
    overdueCount++;
    return FetchState.OVERDUE;
  }

  void recordEnd(FetchState state) {
    outstandingCount -= state == FetchState.EXEMPT ? 0 : 1;
    overdueCount -= state == FetchState.OVERDUE ? 1 : 0;
  }

  void recordAnswer(long durationNanos, boolean measuresPath, long leaseAgeNanos, long nowNanos) {
    if (measuresPath) {
      periodPathNanos = Math.max(periodPathNanos, durationNanos);
      pathNanos = Math.max(pathNanos, durationNanos);
    }
    long targetNanos = computeTargetNanos(leaseAgeNanos);
    timelyNanos += Math.min(durationNanos, targetNanos);
    boolean isLate = durationNanos > targetNanos;
    lateSurplusCount += isLate ? 1 : -1;
    creditCount = Math.min(creditCount + (isLate ? 0 : 1), MAX_CREDIT_COUNT);
    if (nowNanos - periodStartNanos < PERIOD_NANOS) {
      return;
    }
    timelyCount += ((double) timelyNanos / (nowNanos - periodStartNanos) - timelyCount) / 2;
    timelyNanos = 0;
    shedNanos = lateSurplusCount > 0 && isShedding(nowNanos) ? nowNanos : shedNanos;
    lateSurplusCount = 0;
    pathNanos = periodPathNanos == 0 ? pathNanos : (pathNanos + periodPathNanos) / 2;
    periodPathNanos = 0;
    periodStartNanos = nowNanos;
    queuedPeriodCount = queue.isEmpty() ? 0 : queuedPeriodCount + 1;
    if (queuedPeriodCount % TREND_PERIOD_COUNT == 1) {
      if (queuedPeriodCount > 1
          && 10 * queue.size() >= 9 * previousQueuedCount
          && timelyCount <= previousTimelyCount * (1 + GAIN) / 2
          && getWaitNanos(nowNanos) > MAX_WAIT_NANOS) {
        shedNanos = nowNanos;
      }
      previousQueuedCount = queue.size();
      previousTimelyCount = timelyCount;
    }
  }

  private boolean hasRoom() {
    return outstandingCount < MIN_LIMIT + GAIN * timelyCount;
  }

  private boolean isShedding(long nowNanos) {
    return nowNanos - shedNanos < SHEDDING_NANOS;
  }

  private long getWaitNanos(long nowNanos) {
    return queue.isEmpty() ? 0 : nowNanos - queue.getFirst().queuedNanos;
  }
}
