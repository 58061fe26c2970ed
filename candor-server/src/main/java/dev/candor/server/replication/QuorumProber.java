package dev.candor.server.replication;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Replica;
import dev.candor.core.wire.MalformedMessageException;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.ratis.server.DivisionInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks every other replica for its term and last entry, on one thread each.
 *
 * <p>The reports feed the {@link RecoveryGate} and the {@link ElectionTimer}, and they are the
 * leader's quorum rounds: if a majority reports no later term in answer to probes sent after an
 * instant, no successor had been elected at that instant. Ratis's read index cannot prove this,
 * because it skips the round when the commit index has not changed. A probe touches no disk, so a
 * slow disk lapses no lease.
 */
final class QuorumProber implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuorumProber.class);
  private static final Duration INTERVAL = Duration.ofMillis(40);
  private static final Duration FOLLOWER_INTERVAL = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Neither this replica nor the peer had left {@code term} at {@code sendNanos}. */
  private record Confirmation(long term, long sendNanos) {}

  /** The parts of one run of the replica. */
  record Parts(
      ReplicaLinks links,
      RecoveryGate gate,
      ElectionTimer electionTimer,
      ShardStateMachine stateMachine,
      RaftTransport transport,
      ReplicationLag lag,
      LeaderFitness fitness) {}

  private final ReplicaGroup group;
  private final Parts parts;
  private final LeaseClock clock;

  private final Map<Integer, Thread> threadsByIndex = new ConcurrentHashMap<>();

  /** By replica ID. */
  private final Map<Integer, Confirmation> confirmations = new HashMap<>();

  private final Map<Integer, String> failuresById = new ConcurrentHashMap<>();
  private final Map<Integer, Long> eligibleSinceNanos = new ConcurrentHashMap<>();
  private final AtomicReference<Confirmation> quorumConfirmation =
      new AtomicReference<>(new Confirmation(0, Stamps.NONE));
  private volatile boolean isClosed;

  QuorumProber(ReplicaGroup group, Parts parts, LeaseClock clock) {
    this.group = group;
    this.parts = parts;
    this.clock = clock;
  }

  static ReplicaReport callPeer(ReplicaLinks links, int peerIndex, ReplicaProbe probe)
      throws IOException {
    var request = new ReplicaLinks.Frame(RaftTransport.PROBE, probe.encode());
    return ReplicaReport.decode(links.call(peerIndex, request, TIMEOUT));
  }

  /** Starts a thread for each peer that has none. */
  void startThreads() {
    for (Replica replica : group.members().getSet().replicas()) {
      if (replica.index() != group.ownIndex()) {
        threadsByIndex.computeIfAbsent(
            replica.index(),
            index ->
                Thread.ofPlatform()
                    .name("replica-probe-" + index)
                    .daemon()
                    .start(() -> runProbes(index)));
      }
    }
  }

  void startRound() {
    threadsByIndex.values().forEach(LockSupport::unpark);
  }

  /** Returns the start of the last quorum round of {@code term}, without blocking. */
  long getStampNanos(long term, long nowNanos) {
    ShardMembers.View view = group.members().getView();
    if (view.quorum().isOnlyVoter()
        && view.set().term() <= term
        && getInfo().getCurrentTerm() == term) {
      raiseQuorumConfirmation(new Confirmation(term, nowNanos));
    }
    Confirmation confirmation = quorumConfirmation.get();
    return confirmation.term == term ? confirmation.sendNanos : Stamps.NONE;
  }

  /** Returns since when a peer has been current and not leaving, or {@link Long#MAX_VALUE}. */
  long getEligibleSinceNanos(int peerIndex) {
    return eligibleSinceNanos.getOrDefault(peerIndex, Long.MAX_VALUE);
  }

  /** Returns whether a majority answered one of the last few rounds, of any term. */
  boolean hasQuorum() {
    return group.members().getQuorum().isOnlyVoter()
        || quorumConfirmation.get().sendNanos > clock.readNanos() - 3 * FOLLOWER_INTERVAL.toNanos();
  }

  /** Lists the IDs of the members whose last probe failed. */
  List<Integer> listUnreachableIds() {
    return group.members().getSet().replicas().stream()
        .map(Replica::id)
        .filter(failuresById::containsKey)
        .toList();
  }

  /** Returns why the last probe of {@code peer} failed, or null. */
  @Nullable String findFailure(Replica peer) {
    return failuresById.get(peer.id());
  }

  /** Counts the other voters whose last probe did not fail. */
  long countReachableVoters() {
    return group.members().getQuorum().votingPeerIds().stream()
        .filter(id -> !failuresById.containsKey(id))
        .count();
  }

  @Override
  public void close() {
    isClosed = true;
    startRound();
  }

  private void runProbes(int peerIndex) {
    Replica lastPeer = null;
    while (!isClosed) {
      Replica peer = group.findPeer(peerIndex);
      if (lastPeer != null && !lastPeer.isSameMember(peer)) {
        forgetPeer(lastPeer);
      }
      lastPeer = peer;
      try {
        if (peer != null) {
          probePeer(peer);
        }
      } catch (RuntimeException e) {
        LOGGER.debug("The local log could not be read", e);
      }
      boolean isIdle = parts.gate.getState() == RecoveryGate.State.CURRENT && !getInfo().isLeader();
      LockSupport.parkNanos((isIdle ? FOLLOWER_INTERVAL : INTERVAL).toNanos());
    }
  }

  private synchronized void forgetPeer(Replica peer) {
    confirmations.remove(peer.id());
    failuresById.remove(peer.id());
    eligibleSinceNanos.remove(peer.index());
    parts.fitness.removePeer(peer.index());
    parts.links.disconnect(peer.index());
  }

  private void probePeer(Replica peer) {
    int peerIndex = peer.index();
    long sendNanos = clock.readNanos();
    ReplicaReport report = fetchReport(peer);
    long term = getInfo().getCurrentTerm();
    if (report != null
        && report.state() != RecoveryGate.State.RECOVERING
        && report.bounds().term() <= term) {
      parts.transport.recordResponse(peerIndex);
      addConfirmation(peer.id(), new Confirmation(term, sendNanos));
    }
    LogBounds disk = parts.stateMachine.getBounds();
    boolean isCurrent = report != null && report.state() == RecoveryGate.State.CURRENT;
    if (report != null && isCurrent) {
      parts.lag.addReport(peer.id(), sendNanos, report.bounds().max(disk));
    }
    if (report != null && isCurrent && !report.isLeaving()) {
      eligibleSinceNanos.putIfAbsent(peerIndex, sendNanos);
      parts.fitness.setFitness(peerIndex, report.fitness(), System.nanoTime());
      if (report.leaderView() == LeaderView.SELF) {
        parts.fitness.recordLeader(peerIndex, System.nanoTime());
      }
    } else {
      eligibleSinceNanos.remove(peerIndex);
      parts.fitness.removePeer(peerIndex);
    }
    parts.gate.update(peer.id(), report, disk);
  }

  private @Nullable ReplicaReport fetchReport(Replica peer) {
    int peerIndex = peer.index();
    try {
      ReplicaProbe probe = parts.gate.createProbe(group.ownIndex(), parts.electionTimer.getView());
      ReplicaReport report = callPeer(parts.links, peerIndex, probe);
      if (!peer.isSameMember(group.findPeer(peerIndex))) {
        return null;
      }
      if (peer.isVoter()) {
        parts.electionTimer.recordReport(peerIndex, report);
      }
      if (failuresById.remove(peer.id()) != null) {
        LOGGER.info("Replica {} answers", peer.id());
      }
      return report;
    } catch (IOException | MalformedMessageException e) {
      parts.links.disconnect(peerIndex);
      if (peer.isSameMember(group.findPeer(peerIndex))
          && failuresById.put(peer.id(), String.valueOf(e.getMessage())) == null
          && !isClosed) {
        LOGGER.warn("Retrying until it is reachable: {}", e.getMessage());
      }
      return null;
    }
  }

  /**
   * A set of a later term shows a successor, whose election the earlier answers may have missed.
   */
  private synchronized void addConfirmation(int peerId, Confirmation confirmation) {
    confirmations.put(peerId, confirmation);
    ShardMembers.View view = group.members().getView();
    if (view.set().term() <= confirmation.term && !view.quorum().isOnlyVoter()) {
      view.quorum().votingPeerIds().stream()
          .flatMap(id -> Stream.ofNullable(confirmations.get(id)))
          .filter(other -> other.term == confirmation.term)
          .sorted(Comparator.comparingLong(Confirmation::sendNanos).reversed())
          .skip(view.quorum().getRequiredPeerCount() - 1L)
          .findFirst()
          .ifPresent(this::raiseQuorumConfirmation);
    }
  }

  private void raiseQuorumConfirmation(Confirmation confirmation) {
    quorumConfirmation.updateAndGet(
        last ->
            last.term == confirmation.term && last.sendNanos > confirmation.sendNanos
                ? last
                : confirmation);
  }

  private DivisionInfo getInfo() {
    return parts.stateMachine.getDivision().getInfo();
  }
}
