package dev.candor.server.replication;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Detects the loss of the leader from the probes, and selects one candidate. Thread-safe.
 *
 * <p>Raft's own timer cannot tell a slow election from a failed one, so on busy machines each
 * election interrupts the previous one (journal/failover.md). Three rules prevent that:
 *
 * <ul>
 *   <li>A leader or candidate counts as alive while it probes, which needs no disk.
 *   <li>The second half of the timeout is counted in polls, so a stall of this process expires
 *       nothing.
 *   <li>Once a majority reports no leader, only the member with the longest log is a candidate, and
 *       among equal logs the one with the lowest rank. No vote is split or refused.
 * </ul>
 *
 * <p>Safety does not depend on this class. Where it selects nobody, as with one-way links or a
 * replica that is catching up, Ratis's longer timer starts the election.
 */
final class ElectionTimer {
  private static final int POLLS_PER_TIMEOUT = 20;

  /** Half of the timeout, and a fifth for the time since the leader's last probe. */
  private static final int EXPIRY_POLL_COUNT = 14;

  private record LeaderlessPeer(TermIndex lastEntry, long reportNanos) {}

  private final long timeoutNanos;
  private final LongSupplier clock;
  private final BooleanSupplier claimsLeadership;
  private final Map<Integer, LeaderlessPeer> leaderlessPeers = new HashMap<>();
  private long contactNanos;
  private volatile int silentPollCount;

  ElectionTimer(long timeoutNanos, LongSupplier clock, BooleanSupplier claimsLeadership) {
    this.timeoutNanos = timeoutNanos;
    this.clock = clock;
    this.claimsLeadership = claimsLeadership;
    contactNanos = clock.getAsLong();
  }

  LeaderView getView() {
    if (claimsLeadership.getAsBoolean()) {
      return LeaderView.SELF;
    }
    return isExpired() ? LeaderView.NONE : LeaderView.OTHER;
  }

  /** Returns whether the leader is late, so that each poll needs new reports. */
  boolean isLeaderSuspected() {
    return silentPollCount > 0;
  }

  boolean isExpired() {
    return silentPollCount > EXPIRY_POLL_COUNT;
  }

  synchronized void recordView(LeaderView view) {
    if (view == LeaderView.SELF) {
      contactNanos = clock.getAsLong();
      silentPollCount = 0;
      leaderlessPeers.clear();
    }
  }

  synchronized void recordReport(int peerIndex, ReplicaReport report) {
    recordView(report.leaderView());
    if (report.leaderView() == LeaderView.NONE && report.state() == RecoveryGate.State.CURRENT) {
      leaderlessPeers.put(
          peerIndex, new LeaderlessPeer(report.bounds().lastEntry(), clock.getAsLong()));
    } else {
      leaderlessPeers.remove(peerIndex);
    }
  }

  /** Returns the nanoseconds until the next poll. */
  long poll() {
    recordView(getView());
    synchronized (this) {
      long remainingNanos = contactNanos + timeoutNanos / 2 - clock.getAsLong();
      if (remainingNanos > 0) {
        return remainingNanos;
      }
      silentPollCount = Math.min(silentPollCount, EXPIRY_POLL_COUNT) + 1;
      return timeoutNanos / POLLS_PER_TIMEOUT;
    }
  }

  /**
   * Returns whether replica {@code ownIndex}, whose log ends with {@code lastEntry}, should start
   * an election.
   *
   * @param ranks returns the rank of a replica index, and is the same on every replica
   */
  synchronized boolean isCandidate(
      int ownIndex, TermIndex lastEntry, int replicaCount, IntUnaryOperator ranks) {
    long nowNanos = clock.getAsLong();
    Map<Integer, TermIndex> logs = new HashMap<>(Map.of(ownIndex, lastEntry));
    leaderlessPeers.forEach(
        (index, peer) -> {
          if (nowNanos - peer.reportNanos < timeoutNanos) {
            logs.put(index, peer.lastEntry);
          }
        });
    Comparator<Map.Entry<Integer, TermIndex>> order =
        Map.Entry.<Integer, TermIndex>comparingByValue()
            .thenComparingInt(log -> -ranks.applyAsInt(log.getKey()));
    return isExpired()
        && logs.size() > replicaCount / 2
        && logs.entrySet().stream().max(order).orElseThrow().getKey() == ownIndex;
  }
}
