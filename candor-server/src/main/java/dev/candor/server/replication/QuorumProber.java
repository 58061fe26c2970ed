package dev.candor.server.replication;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.Stamps;
import dev.candor.core.wire.MalformedMessageException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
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

  private final List<Thread> threads = new ArrayList<>();
  private final Map<Integer, Confirmation> confirmations = new HashMap<>();
  private final Set<Integer> unreachableIndexes = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> eligibleSinceNanos = new ConcurrentHashMap<>();
  private volatile Confirmation quorumConfirmation = new Confirmation(0, Stamps.NONE);
  private volatile boolean isClosed;

  QuorumProber(ReplicaGroup group, Parts parts, LeaseClock clock) {
    this.group = group;
    this.parts = parts;
    this.clock = clock;

    for (int peerIndex : group.getPeerIndexes()) {
      threads.add(
          Thread.ofPlatform()
              .name("replica-probe-" + peerIndex)
              .daemon()
              .unstarted(() -> runProbes(peerIndex)));
    }
  }

  static ReplicaReport callPeer(ReplicaLinks links, int peerIndex, ReplicaProbe probe)
      throws IOException {
    var request = new ReplicaLinks.Frame(RaftTransport.PROBE, probe.encode());
    return ReplicaReport.decode(links.call(peerIndex, request, TIMEOUT));
  }

  void start() {
    threads.forEach(Thread::start);
  }

  void startRound() {
    threads.forEach(LockSupport::unpark);
  }

  /** Returns the start of the last quorum round of {@code term}, without blocking. */
  long getStampNanos(long term) {
    Confirmation confirmation = quorumConfirmation;
    return confirmation.term == term ? confirmation.sendNanos : Stamps.NONE;
  }

  /** Returns since when a peer has been current and not leaving, or {@link Long#MAX_VALUE}. */
  long getEligibleSinceNanos(int peerIndex) {
    return eligibleSinceNanos.getOrDefault(peerIndex, Long.MAX_VALUE);
  }

  /** Returns whether a majority answered one of the last few rounds, of any term. */
  boolean hasQuorum() {
    return quorumConfirmation.sendNanos > clock.readNanos() - 3 * FOLLOWER_INTERVAL.toNanos();
  }

  List<Integer> getUnreachableIndexes() {
    return unreachableIndexes.stream().sorted().toList();
  }

  @Override
  public void close() {
    isClosed = true;
    startRound();
  }

  private void runProbes(int peerIndex) {
    while (!isClosed) {
      try {
        probePeer(peerIndex);
      } catch (RuntimeException e) {
        LOGGER.debug("The local log could not be read", e);
      }
      boolean isIdle = parts.gate.getState() == RecoveryGate.State.CURRENT && !getInfo().isLeader();
      LockSupport.parkNanos((isIdle ? FOLLOWER_INTERVAL : INTERVAL).toNanos());
    }
  }

  private void probePeer(int peerIndex) {
    long sendNanos = clock.readNanos();
    ReplicaReport report = fetchReport(peerIndex);
    long term = getInfo().getCurrentTerm();
    if (report != null
        && report.state() != RecoveryGate.State.RECOVERING
        && report.bounds().term() <= term) {
      parts.transport.recordResponse(peerIndex);
      addConfirmation(peerIndex, new Confirmation(term, sendNanos));
    }
    LogBounds disk = parts.stateMachine.getBounds();
    boolean isCurrent = report != null && report.state() == RecoveryGate.State.CURRENT;
    if (report != null && isCurrent) {
      parts.lag.addReport(peerIndex, sendNanos, report.bounds().max(disk));
    }
    if (report != null && isCurrent && !report.isLeaving()) {
      eligibleSinceNanos.putIfAbsent(peerIndex, sendNanos);
      parts.fitness.setFitness(peerIndex, report.fitness(), System.nanoTime());
    } else {
      eligibleSinceNanos.remove(peerIndex);
      parts.fitness.removePeer(peerIndex);
    }
    parts.gate.update(peerIndex, report, disk);
  }

  private @Nullable ReplicaReport fetchReport(int peerIndex) {
    try {
      ReplicaProbe probe =
          parts.gate.createProbe(group.getOwnIndex(), parts.electionTimer.getView());
      ReplicaReport report = callPeer(parts.links, peerIndex, probe);
      parts.electionTimer.recordReport(peerIndex, report);
      if (unreachableIndexes.remove(peerIndex)) {
        LOGGER.info("Replica {} answers", peerIndex);
      }
      return report;
    } catch (IOException | MalformedMessageException e) {
      parts.links.disconnect(peerIndex);
      if (unreachableIndexes.add(peerIndex) && !isClosed) {
        LOGGER.warn("Retrying until it is reachable: {}", e.getMessage());
      }
      return null;
    }
  }

  private synchronized void addConfirmation(int peerIndex, Confirmation confirmation) {
    confirmations.put(peerIndex, confirmation);
    confirmations.values().stream()
        .filter(other -> other.term == confirmation.term)
        .sorted(Comparator.comparingLong(Confirmation::sendNanos).reversed())
        .skip(group.getReplicaCount() / 2 - 1L)
        .findFirst()
        .ifPresent(quorum -> quorumConfirmation = quorum);
  }

  private DivisionInfo getInfo() {
    return parts.stateMachine.getDivision().getInfo();
  }
}
