package dev.candor.core.region;

import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Lane;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Pings the edges that this one waits for. It never decides who owns a slot: a silent edge is only
 * routed around, and the values of one that is gone are fetched again.
 *
 * <p>A silent edge whose kernel still acknowledges the pings has not crashed, so it gets as much
 * time as the promise to serve again after 10 s allows (journal/one-refetch.md).
 */
final class PeerMonitor {
  /** A silence after which an edge's duties without a grant, as a standby or for pages, move. */
  static final long LONG_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A suspected edge that still sends is overloaded, unless it acknowledges nothing this long. */
  private static final long ONE_WAY_GONE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long UNACKNOWLEDGED_GONE_NANOS = TimeUnit.SECONDS.toNanos(5);
  static final long PAUSED_GONE_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** A longer time between two polls is this edge's own pause, not a peer's silence. */
  private static final long PING_INTERVAL_NANOS = 2 * Report.INTERVAL_NANOS;

  /** An edge counts as cut off once all its peers have answered slowly for this long. */
  private static final long SLOW_PEER_NANOS = 2 * Stamps.LEASE_NANOS;

  private static final int MIN_SPLIT_PEER_COUNT = 3;
  private static final int MAX_PROBED_PEER_COUNT = 8;
  private static final long ANSWERED = Long.MAX_VALUE;

  /** Times are readings of {@link #getRunningNanos}. */
  private static final class Probe {
    long sentNanos = Stamps.NONE;
    long neededNanos;
    long unansweredSinceNanos = ANSWERED;
    long acknowledgedNanos;

    /** The send time of the last ping that was answered. */
    long echoNanos = Stamps.NONE;

    /** When the peer last answered a query or a ping, however late. */
    long answerNanos = Stamps.NONE;

    /** The first of the latest answers that each took over half a lease. */
    long slowSinceNanos = ANSWERED;

    /** When any message of the peer last arrived. */
    long receiptNanos = Stamps.NONE;

    /** Whether another run answers at the peer's address. */
    boolean isReplaced;
  }

  private final Peer self;
  private final Network network;
  private final MemberView members;
  private final FillLaneMonitor fillLanes;
  private final SlowPathMonitor slowPaths;
  private final Map<Peer, Probe> probes = new LinkedHashMap<>();
  private long pollNanos = Stamps.NONE;
  private long runningNanos;
  private long roundTripNanos;

  PeerMonitor(Peer self, Network network, MemberView members) {
    this.self = self;
    this.network = network;
    this.members = members;
    fillLanes = new FillLaneMonitor(network);
    slowPaths = new SlowPathMonitor(network);
    // The random start keeps a replayed reply to an earlier run from matching a ping of this one.
    runningNanos = self.bootId() >>> 4;
  }

  /** Reads a clock that stops while this edge is paused, and so receives nothing. */
  long getRunningNanos() {
    return runningNanos;
  }

  /** Returns the round trip of the last answered ping, which includes this edge's backlog. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns whether no ping or check is in progress. */
  boolean isIdle() {
    return probes.isEmpty() && fillLanes.isIdle() && slowPaths.isIdle();
  }

  /** Pings {@code peer} until it answers, or has not been needed for 8 s. */
  void watch(Peer peer) {
    if (!peer.address().equals(self.address())) {
      Probe probe = probes.computeIfAbsent(peer, _ -> new Probe());
      probe.neededNanos = runningNanos;
      sendPingIfDue(peer, probe);
    }
  }

  /** Finds out whether TCP reaches {@code peer}, which counts as gone if only datagrams do. */
  void checkFillLane(Peer peer) {
    if (!peer.address().equals(self.address())) {
      fillLanes.startCheck(peer, runningNanos);
    }
  }

  /** Finds out whether TCP reaches {@code peer}, and whether it keeps answering too late. */
  void checkPath(Peer peer) {
    checkFillLane(peer);
    if (!peer.address().equals(self.address())) {
      slowPaths.startCheck(peer, runningNanos);
    }
  }

  /** Returns whether {@code peer}, or the path to it, now takes longer than half a lease. */
  boolean isLate(Peer peer) {
    return slowPaths.isLate(peer, runningNanos);
  }

  /** Returns whether {@code peer} has been late for as long as a paused edge is awaited. */
  boolean isSlow(Peer peer) {
    return slowPaths.isSlow(peer, runningNanos);
  }

  /** Returns how long a ping to {@code peer} has been unanswered. */
  long getSilenceNanos(Peer peer) {
    Probe probe = probes.get(peer);
    if (probe == null || probe.unansweredSinceNanos == ANSWERED) {
      return 0;
    }
    probe.neededNanos = runningNanos;
    return runningNanos - probe.unansweredSinceNanos;
  }

  /**
   * Returns whether {@code peer} is gone, or has answered neither pings nor queries for {@code
   * durationNanos}. An edge that answers late is not silent.
   */
  boolean isSilent(Peer peer, long durationNanos) {
    Probe probe = probes.get(peer);
    return (probe != null
            && Math.min(getSilenceNanos(peer), runningNanos - probe.answerNanos) >= durationNanos)
        || isGone(peer);
  }

  /** Returns whether {@code peer} has answered a ping that is at most {@code ageNanos} old. */
  boolean hasEchoed(Peer peer, long ageNanos) {
    Probe probe = probes.get(peer);
    return probe != null && runningNanos - probe.echoNanos <= ageNanos;
  }

  void recordAnswer(Peer sender) {
    Probe probe = probes.get(sender);
    if (probe != null) {
      probe.answerNanos = runningNanos;
    }
  }

  void recordMessage(Peer sender, Lane lane) {
    fillLanes.recordMessage(sender, lane, runningNanos);
    slowPaths.recordMessage(sender, runningNanos);
    Probe probe = probes.get(sender);
    if (probe != null) {
      probe.receiptNanos = runningNanos;
    }
  }

  /**
   * Returns whether {@code peer} counts as crashed, or is cut off from this edge. An overloaded
   * edge is neither, however late its replies are: its messages show that it runs, and its answers
   * or its kernel's acknowledgements that it is reachable.
   */
  boolean isGone(Peer peer) {
    if (peer.address().equals(self.address())) {
      return peer.bootId() != self.bootId();
    }
    if (fillLanes.isBlocked(peer)) {
      return true;
    }
    Probe probe = probes.get(peer);
    if (probe == null || probe.unansweredSinceNanos == ANSWERED) {
      return network.isRefusing(peer.address());
    }
    long silenceNanos = Math.min(getSilenceNanos(peer), runningNanos - probe.receiptNanos);
    long unacknowledgedNanos = runningNanos - Math.max(probe.acknowledgedNanos, probe.answerNanos);
    long suspectedTimeoutNanos =
        silenceNanos >= LONG_SILENCE_NANOS ? LONG_SILENCE_NANOS : ONE_WAY_GONE_NANOS;
    return silenceNanos >= PAUSED_GONE_NANOS
        || probe.isReplaced
        || network.isRefusing(peer.address())
        || unacknowledgedNanos >= UNACKNOWLEDGED_GONE_NANOS
        || (unacknowledgedNanos >= suspectedTimeoutNanos && isSuspected(peer));
  }

  /**
   * Returns whether several edges neither answer nor acknowledge, as when the region is split. A
   * shorter silence may only be the time of this edge's own dials.
   */
  boolean isSplitLikely() {
    return probes.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue().unansweredSinceNanos != ANSWERED
                        && runningNanos - entry.getValue().acknowledgedNanos >= LONG_SILENCE_NANOS
                        && !network.isRefusing(entry.getKey().address()))
            .count()
        >= MIN_SPLIT_PEER_COUNT;
  }

  /** Returns whether the membership suspects {@code peer}, or gives it no duties. */
  boolean isSuspected(Peer peer) {
    return members.isSuspected(peer.address()) || !members.getMembers().contains(peer);
  }

  /**
   * Pings the next members in order until one answers, and returns whether one may still do so in
   * time.
   */
  boolean checkHasPeer() {
    List<Peer> peers = members.getMembers();
    int firstIndex = peers.indexOf(self) + 1;
    boolean hasPeer = false;
    for (int offset = 0; offset < Math.min(MAX_PROBED_PEER_COUNT, peers.size()); offset++) {
      Peer probedPeer = peers.get((firstIndex + offset) % peers.size());
      if (!probedPeer.address().equals(self.address())) {
        watch(probedPeer);
        if (runningNanos - SLOW_PEER_NANOS
            > Objects.requireNonNull(probes.get(probedPeer)).slowSinceNanos) {
          continue;
        }
        if (!hasPeer && offset == 0 && getSilenceNanos(probedPeer) < Report.INTERVAL_NANOS) {
          return true;
        }
        hasPeer |= !isSilent(probedPeer, Report.SILENCE_NANOS);
      }
    }
    return hasPeer || checkHasLeavingPeer();
  }

  /**
   * A leaver is no member, but still has this edge as its peer. Unless that is mutual, it outranks
   * the last edge of a region, and cannot yield its slots to it.
   */
  private boolean checkHasLeavingPeer() {
    List<Peer> leavers =
        members.listLeavers(PAUSED_GONE_NANOS).stream()
            .filter(leaver -> !isGone(leaver))
            .limit(MAX_PROBED_PEER_COUNT)
            .toList();
    leavers.forEach(this::watch);
    return leavers.stream().anyMatch(leaver -> getSilenceNanos(leaver) < Report.SILENCE_NANOS);
  }

  void onPing(Peer sender, RegionMessage.Ping ping) {
    if (!ping.isReply()) {
      network.send(
          sender.address(), new RegionMessage.Ping(ping.sentNanos(), ping.usesTcp(), true));
      return;
    }
    recordAnswer(sender);
    slowPaths.recordReply(sender, ping, runningNanos);
    probes.forEach(
        (peer, probe) -> {
          if (peer.address().equals(sender.address())
              && ping.sentNanos() >= probe.unansweredSinceNanos
              && ping.sentNanos() <= runningNanos) {
            roundTripNanos = runningNanos - ping.sentNanos();
            probe.echoNanos = ping.sentNanos();
            probe.slowSinceNanos =
                roundTripNanos < Stamps.LEASE_NANOS / 2
                    ? ANSWERED
                    : Math.min(probe.slowSinceNanos, runningNanos);
            probe.isReplaced = peer.bootId() != sender.bootId();
            probe.unansweredSinceNanos = probe.isReplaced ? probe.unansweredSinceNanos : ANSWERED;
          }
        });
  }

  void advanceClock(long nowNanos) {
    runningNanos += Math.clamp(nowNanos - pollNanos, 0, PING_INTERVAL_NANOS);
    pollNanos = nowNanos;
  }

  void repeatPings() {
    fillLanes.sendPings(runningNanos);
    slowPaths.sendPings(runningNanos);
    probes
        .values()
        .removeIf(
            probe ->
                runningNanos - probe.neededNanos
                    > (probe.unansweredSinceNanos == ANSWERED
                        ? 2 * PING_INTERVAL_NANOS
                        : PAUSED_GONE_NANOS));
    probes.forEach(
        (peer, probe) -> {
          if (probe.unansweredSinceNanos != ANSWERED) {
            if (network.isAcknowledging(peer.address())) {
              probe.acknowledgedNanos = runningNanos;
            }
            sendPingIfDue(peer, probe);
          }
        });
  }

  /** Only a repeated ping takes TCP, which may cost a handshake. */
  private void sendPingIfDue(Peer peer, Probe probe) {
    if (runningNanos - probe.sentNanos < PING_INTERVAL_NANOS) {
      return;
    }
    boolean isRepeat = probe.unansweredSinceNanos != ANSWERED;
    if (isRepeat) {
      slowPaths.startCheck(peer, runningNanos);
    } else {
      probe.unansweredSinceNanos = runningNanos;
      probe.acknowledgedNanos = runningNanos;
    }
    probe.sentNanos = runningNanos;
    network.send(peer.address(), new RegionMessage.Ping(runningNanos, isRepeat, false));
  }
}
