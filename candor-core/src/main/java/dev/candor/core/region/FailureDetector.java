package dev.candor.core.region;

import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Lane;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Pings the edges that this one waits for, and gives each a {@link Verdict}. An edge that nobody
 * waits for has no {@link PeerRecord}, and is not pinged (journal/failure-detector.md).
 *
 * <p>While the {@link PingBudget} is low, a wait gets only the pings that its verdict needs. While
 * it is exhausted, only an overdue query starts a wait.
 */
final class FailureDetector {
  /** An edge counts as cut off once all its peers have answered slowly for this long. */
  private static final long SLOW_PEER_NANOS = 2 * Stamps.LEASE_NANOS;

  private static final int MAX_PROBED_PEER_COUNT = 8;

  private final Peer self;
  private final Network network;
  private final MemberView members;
  private final Map<Peer, PeerRecord> records = new LinkedHashMap<>();
  private final PingBudget budget = new PingBudget();
  private long membersRevision = Long.MIN_VALUE;
  private long nextShareNanos;
  private long pollNanos = Stamps.NONE;
  private long runningNanos;
  private long roundTripNanos;
  private boolean isInPool = true;
  private int hostPoolCount = Integer.MAX_VALUE;

  FailureDetector(Peer self, Network network, MemberView members) {
    this.self = self;
    this.network = network;
    this.members = members;
    // The random start keeps a replayed reply to an earlier run from matching a ping of this one.
    runningNanos = self.bootId() >>> 4;
  }

  /** Returns whether no edge is probed. */
  boolean isIdle() {
    return records.isEmpty();
  }

  /** Returns whether any edge may be other than healthy. */
  boolean hasDoubt() {
    for (PeerRecord record : records.values()) {
      if (record.isOverdue(runningNanos)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Takes this edge's role. Outside the pool, it does not dial until a flight has timed out, or one
   * late holder would get a handshake from every edge. The {@code hostPoolCount} edges of the pool
   * on its host decide takeovers, and so get a larger share of the budget.
   */
  void setPoolRole(boolean isInPool, int hostPoolCount) {
    this.isInPool = isInPool;
    this.hostPoolCount = hostPoolCount;
    membersRevision = Long.MIN_VALUE;
  }

  /** Reads a clock that stops while this edge is paused, and so receives nothing. */
  long getRunningNanos() {
    return runningNanos;
  }

  /** Returns the round trip of the last answered ping, which includes this edge's backlog. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns the round trip of the pings to {@code peer} over TCP; 0 if there are none. */
  long getFillRoundTripNanos(Peer peer) {
    PeerRecord record = records.get(peer);
    return record == null ? 0 : record.getFillRoundTripNanos(runningNanos);
  }

  /** Pings {@code peer} until it answers, or its verdict has not been needed for 8 s. */
  void probePeer(Peer peer) {
    if (mayProbe(peer)) {
      getOrCreateRecord(peer).awaitReply(runningNanos);
    }
  }

  /**
   * As {@link #probePeer}, for an edge that has left a query unanswered. Its first ping is sent
   * even if the budget is exhausted, or the query would wait for a failed edge until its timeout.
   */
  void probeHolder(Peer peer) {
    updateBudgetShare();
    if (!isOwnAddress(peer)) {
      getOrCreateRecord(peer).awaitReply(runningNanos);
    }
  }

  /** Finds out whether TCP reaches {@code peer}, which has failed if only datagrams do. */
  void probeFillLane(Peer peer) {
    if (mayProbe(peer)) {
      getOrCreateRecord(peer).awaitFillMessage(runningNanos);
    }
  }

  /** Finds out whether TCP reaches {@code peer}, and whether it keeps answering too late. */
  void probePath(Peer peer) {
    probeFillLane(peer);
    if (mayProbe(peer)) {
      getOrCreateRecord(peer).awaitTimelyReply(runningNanos);
    }
  }

  Verdict getVerdict(Peer peer, Expectation expectation) {
    if (isOwnAddress(peer)) {
      return peer.bootId() == self.bootId() ? Verdict.HEALTHY : Verdict.FAILED;
    }
    PeerRecord record = records.get(peer);
    Verdict verdict = Verdict.HEALTHY;
    if (record != null) {
      // An edge without duties counts as suspected only once that can fail it.
      boolean isSuspected =
          record.getUnacknowledgedNanos(runningNanos) >= PeerRecord.RECEIPT_TIMEOUT_NANOS
              ? isSuspected(peer)
              : members.isSuspected(peer.address());
      verdict =
          isSuspected && hasFailedForLong(peer, record)
              ? Verdict.FAILED
              : record.getVerdict(expectation, isSuspected, runningNanos);
    }
    return network.isRefusing(peer.address()) ? Verdict.FAILED : verdict;
  }

  boolean isHealthy(Peer peer, Expectation expectation) {
    return getVerdict(peer, expectation) == Verdict.HEALTHY;
  }

  /**
   * Returns whether the evidence at hand speaks against asking {@code peer}. It starts no probe.
   */
  boolean isDoubted(Peer peer) {
    return isAbsent(peer.address())
        || (records.containsKey(peer) && !isHealthy(peer, Expectation.TIMELY_ANSWER));
  }

  /**
   * Returns a bit for each of {@code peers} that the membership suspects or, in the pool, that
   * refuses connections. Other edges have no connections to them.
   */
  long computeAbsenceMask(List<Peer> peers) {
    long mask = 0;
    for (int index = 0; index < peers.size(); index++) {
      mask |= isAbsent(peers.get(index).address()) ? 1L << index : 0;
    }
    return mask;
  }

  /** Returns whether {@code peer} has failed for every expectation, and so not by lateness. */
  boolean isFailed(Peer peer) {
    return getVerdict(peer, Expectation.DUTY) == Verdict.FAILED;
  }

  /** Returns whether lateness counts against {@code peer} for {@link Expectation#TIMELY_ANSWER}. */
  boolean isLate(Peer peer) {
    PeerRecord record = records.get(peer);
    return record != null && record.getLatenessVerdict(runningNanos) != Verdict.HEALTHY;
  }

  /** Returns whether the membership suspects {@code peer}, or gives it no duties. */
  boolean isSuspected(Peer peer) {
    return members.isSuspected(peer.address()) || members.findIndex(peer) < 0;
  }

  /**
   * Returns whether {@code peer} has answered a ping that is at most {@code ageNanos} old, less two
   * of its round trips. A query that the peer passes on waits in that backlog twice more.
   */
  boolean hasEchoed(Peer peer, long ageNanos) {
    PeerRecord record = records.get(peer);
    return record != null
        && runningNanos - record.getEchoNanos() <= ageNanos - 2 * record.getEchoRoundTripNanos();
  }

  /**
   * Pings the next members in order until one answers, and returns whether one may still do so in
   * time. The leader compares the candidates by this.
   */
  boolean checkHasPeer() {
    List<Peer> peers = members.getMembers();
    int firstIndex = members.findIndex(self) + 1;
    boolean hasPeer = false;
    for (int offset = 0; offset < Math.min(MAX_PROBED_PEER_COUNT, peers.size()); offset++) {
      Peer peer = peers.get((firstIndex + offset) % peers.size());
      if (offset == 0 && !isOwnAddress(peer)) {
        // This ping is routine, so it is sent also if the budget is exhausted.
        getOrCreateRecord(peer).awaitReply(runningNanos);
      }
      probePeer(peer);
      PeerRecord record = records.get(peer);
      hasPeer |= record == null && budget.isExhausted() && !isOwnAddress(peer);
      if (record != null && record.getSlowReplyNanos(runningNanos) <= SLOW_PEER_NANOS) {
        if (offset == 0 && record.getSilenceNanos(runningNanos) < Report.INTERVAL_NANOS) {
          return true;
        }
        hasPeer |= isReachable(peer, record);
      }
    }
    return hasPeer || checkHasLeavingPeer();
  }

  void recordMessage(Peer sender, Lane lane) {
    PeerRecord record = records.get(sender);
    if (record != null) {
      record.recordMessage(lane, runningNanos);
    }
  }

  void recordAnswer(Peer sender) {
    PeerRecord record = records.get(sender);
    if (record != null) {
      record.recordAnswer(runningNanos);
    }
  }

  void onPing(Peer sender, RegionMessage.Ping ping) {
    if (!ping.isReply()) {
      network.send(
          sender.address(), new RegionMessage.Ping(ping.sentNanos(), ping.usesTcp(), true));
      return;
    }
    recordAnswer(sender);
    records.forEach(
        (peer, record) -> {
          if (peer.address().equals(sender.address())
              && ping.sentNanos() <= runningNanos
              && record.recordReply(ping, peer.bootId() == sender.bootId(), runningNanos)) {
            roundTripNanos = runningNanos - ping.sentNanos();
          }
        });
  }

  /** A longer time between two polls than the ping interval is this edge's own pause. */
  void advanceClock(long nowNanos) {
    long elapsedNanos = Math.clamp(nowNanos - pollNanos, 0, PeerRecord.PING_INTERVAL_NANOS);
    budget.refill(elapsedNanos);
    runningNanos += elapsedNanos;
    pollNanos = nowNanos;
  }

  /** Passes over a time in which this edge waited for nothing, and so was not polled. */
  void skipClock(long nowNanos) {
    budget.refill(Math.max(0, nowNanos - pollNanos));
    pollNanos = nowNanos;
  }

  void sendPings() {
    records.values().removeIf(record -> record.expireWaits(runningNanos));
    records.forEach(
        (peer, record) -> {
          // An edge that was not dialed has had nothing to acknowledge.
          if (record.isWaiting()
              && (!record.isTcpAllowed() || network.isAcknowledging(peer.address()))) {
            record.recordAcknowledgement(runningNanos);
          }
          record.sendPings(runningNanos);
        });
  }

  /**
   * A leaving edge is no member, but counts this edge as its peer. If this edge did not count it in
   * turn, the leaving edge would outrank the last edge of a region, and never yield its slots.
   */
  private boolean checkHasLeavingPeer() {
    List<Peer> leavers =
        members.listLeavers(PeerRecord.PAUSE_TIMEOUT_NANOS).stream()
            .filter(leaver -> !isFailed(leaver))
            .limit(MAX_PROBED_PEER_COUNT)
            .toList();
    leavers.forEach(this::probePeer);
    return leavers.stream().anyMatch(leaver -> isReachable(leaver, records.get(leaver)));
  }

  /**
   * Messages from a suspected edge extend its timeout, in case it is only late. The time for which
   * it has failed to refute the suspicion counts toward that extension.
   */
  private boolean hasFailedForLong(Peer peer, PeerRecord record) {
    return record.getUnreachedNanos(runningNanos) >= PeerRecord.RECEIPT_TIMEOUT_NANOS
        && Math.max(members.getSuspicionNanos(peer.address()), members.getIsolationNanos())
            >= PeerRecord.ONE_WAY_TIMEOUT_NANOS;
  }

  /** Uses the timeout after which the leader deposes a silent owner. */
  private boolean isReachable(Peer peer, @Nullable PeerRecord record) {
    return (record == null || !record.isSilent(Report.SILENCE_NANOS, false, runningNanos))
        && !isFailed(peer);
  }

  private PeerRecord getOrCreateRecord(Peer peer) {
    PeerRecord record =
        records.computeIfAbsent(
            peer, _ -> new PeerRecord(ping -> network.send(peer.address(), ping), budget));
    if (isInPool && !budget.isExhausted()) {
      record.allowTcp();
    }
    return record;
  }

  private boolean mayProbe(Peer peer) {
    updateBudgetShare();
    return !isOwnAddress(peer) && !budget.isExhausted();
  }

  private void updateBudgetShare() {
    // A failed host changes the members hundreds of times, and each count visits all of them.
    if (membersRevision != members.getRevision() && runningNanos >= nextShareNanos) {
      nextShareNanos =
          runningNanos + MemberView.getUpdateIntervalNanos(members.getMembers().size());
      membersRevision = members.getRevision();
      long otherCount =
          members.getMembers().stream()
              .filter(member -> member.address().host().equals(self.address().host()))
              .filter(member -> !isOwnAddress(member))
              .count();
      budget.setOtherEdgeCount(isInPool ? Math.min(otherCount, 2L * hostPoolCount) : otherCount);
    }
  }

  private boolean isAbsent(Address address) {
    return members.isSuspected(address) || (isInPool && network.isRefusing(address));
  }

  private boolean isOwnAddress(Peer peer) {
    return peer.address().equals(self.address());
  }
}
