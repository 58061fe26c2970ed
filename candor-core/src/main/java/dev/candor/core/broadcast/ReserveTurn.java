package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Backoff;
import java.util.concurrent.TimeUnit;

/**
 * Decides when an edge that is no gateway probes the origins.
 *
 * <p>The first reserves always do. While a peer that precedes it answers, a later one waits for the
 * square of its rank: that peer's attempts have failed too, and only a partial cut could let this
 * edge succeed. A region of any size then sends a bounded rate to a dead shard. An edge that no
 * preceding peer answers is the first reserve of those that are left, after a wait in proportion to
 * its rank. Waits count only the rounds that this edge ran, at their length without lateness, so
 * neither its own pause nor a busy host brings a turn nearer.
 */
final class ReserveTurn {
  /** The wait of the last edge, which leaves time for a long gap within 10 s. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** In a smaller region the waits are shorter, so that the first ranks keep their leases. */
  private static final int MIN_RANK_COUNT = 1_000;

  private final Backoff backoff = new Backoff();
  private int rank;
  private long maxUnansweredNanos;
  private long waitedNanos;
  private long unansweredNanos;

  /** The longest silence that an answer has ended during the present lag. */
  private long lateAnswerNanos;

  void setRank(int rank, int memberCount) {
    this.rank = rank;
    maxUnansweredNanos =
        Math.min(MAX_WAIT_NANOS, MAX_WAIT_NANOS * rank / Math.max(MIN_RANK_COUNT, memberCount));
  }

  boolean isFirstReserve() {
    return rank < Relay.MAX_RESERVES;
  }

  /** Returns whether no preceding peer has answered for this edge's whole wait. */
  boolean isFirstSurvivor() {
    return unansweredNanos > Math.min(MAX_WAIT_NANOS, maxUnansweredNanos + 2 * lateAnswerNanos);
  }

  /** Returns whether a first survivor has also waited in vain for the origins, for two leases. */
  boolean isIsolated() {
    return isFirstSurvivor() && unansweredNanos > maxUnansweredNanos + 2 * Stamps.LEASE_NANOS;
  }

  /** Records an answer of a preceding peer, however late. */
  void recordAnswer() {
    lateAnswerNanos = Math.max(lateAnswerNanos, unansweredNanos);
    unansweredNanos = 0;
  }

  /**
   * Runs one round of {@code roundNanos}, and returns whether to probe the origins.
   *
   * @param isUnanswered whether every preceding peer has left a probe unanswered
   */
  boolean runRound(boolean isLagging, boolean isUnanswered, long roundNanos, long nowNanos) {
    waitedNanos = isLagging || isFirstReserve() ? waitedNanos + roundNanos : 0;
    unansweredNanos = isLagging && isUnanswered ? unansweredNanos + roundNanos : 0;
    lateAnswerNanos = isLagging ? lateAnswerNanos : 0;
    boolean isDue =
        waitedNanos >= 2 * roundNanos * Math.max(1, (long) rank * rank / 8)
            || (!isFirstReserve() && isFirstSurvivor() && backoff.tryRun(2 * roundNanos, nowNanos));
    waitedNanos = isDue ? 0 : waitedNanos;
    return isDue;
  }
}
