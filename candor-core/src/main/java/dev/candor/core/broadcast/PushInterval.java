package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import java.util.concurrent.TimeUnit;

/**
 * The least time between pushes that an edge requests from its upstreams.
 *
 * <p>Each push wakes every edge, which is most of an edge's cost. On a host with many edges those
 * wake-ups can take every core, and then no handshake or timer is on time. The interval therefore
 * rises while over a third of this edge's timers are late by more than half of it, and falls
 * otherwise. Less lateness is jitter, to which a longer interval would only add. Its limit is
 * proportional to the edges on the host: with few, the stream is not the load
 * (journal/mass-start.md). Timers are late only once the cores are full, so a host with very many
 * edges also has a minimum.
 */
final class PushInterval {
  /** The longest interval that an edge requests, or a relay grants. */
  static final long MAX_NANOS = Stamps.LEASE_NANOS / 9;

  /** While no timer is late, one round in this many samples the lateness. */
  private static final int SAMPLE_PERIOD = 4;

  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_LEVEL = 32;

  /** With this many other edges on its host, an edge may request {@link #MAX_NANOS}. */
  private static final int FULL_HOST_EDGE_COUNT = 64;

  /** Each edge beyond {@link #FULL_HOST_EDGE_COUNT} adds this to the minimum: 38 ms at 191. */
  private static final long MIN_NANOS_PER_EDGE = TimeUnit.MICROSECONDS.toNanos(300);

  /** A starting process has no CPU time to spare. */
  private int level = MAX_LEVEL;

  private long limitNanos;
  private long minNanos;
  private long roundCount;

  long getNanos() {
    return Math.max(minNanos, limitNanos * level / MAX_LEVEL);
  }

  /**
   * Returns whether this edge's host is short of CPU. A second stream would make all its edges
   * later, so one is then worth its cost only for a lease that is about to lapse.
   */
  boolean isSaturated() {
    return getNanos() > MAX_NANOS / 2;
  }

  /** Reduces {@code count} toward 1 as the interval approaches its maximum. */
  int scaleDown(int count) {
    return (int) (count - (count - 1) * getNanos() / MAX_NANOS);
  }

  /** Takes the number of other members that share this edge's host. */
  void setHostEdgeCount(long edgeCount) {
    limitNanos = MAX_NANOS * Math.min(edgeCount, FULL_HOST_EDGE_COUNT) / FULL_HOST_EDGE_COUNT;
    minNanos =
        Math.clamp((edgeCount - FULL_HOST_EDGE_COUNT) * MIN_NANOS_PER_EDGE, 0, MAX_NANOS * 2 / 5);
  }

  /** Counts a round, and returns whether the next one must run on a timer. */
  boolean checkSampleDue() {
    return getNanos() > minNanos || (limitNanos > 0 && ++roundCount % SAMPLE_PERIOD == 0);
  }

  /** Records by how much a timer was late. A long pause counts no more than a short one. */
  void recordTimer(long latenessNanos) {
    level =
        Math.clamp(
            level + (latenessNanos > Math.max(LATE_NANOS, getNanos() / 2) ? 2L : -1L),
            0,
            MAX_LEVEL);
  }
}
