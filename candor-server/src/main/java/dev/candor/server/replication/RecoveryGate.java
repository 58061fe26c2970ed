package dev.candor.server.replication;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica with an old or empty disk from breaking Raft, which assumes that votes and
 * entries are never forgotten. Thread-safe.
 *
 * <p>A replica cannot tell an old disk from a current one, so every start is treated alike. It
 * takes no part until it has upper bounds on the term and the last entry that it may have
 * forgotten. It then follows no leader of an earlier term, and votes only in later terms and only
 * for logs that reach the bound. Either of two sources gives the bounds:
 *
 * <ul>
 *   <li>The reports of enough other replicas to intersect every majority that this one belonged to:
 *       in a group of three, both.
 *   <li>The {@link VolatileReplicaState}, which is raised before any vote or entry leaves the
 *       process. It is obsolete if the replica has since run on another host. That run registered
 *       its own memory with the replicas that admitted it, so the rest of a majority must still
 *       name this one.
 * </ul>
 */
final class RecoveryGate {
  enum State {
    /** The bounds are unknown. */
    RECOVERING,
    CATCHING_UP,
    CURRENT
  }

  private final int majority;
  private final VolatileReplicaState memory;
  private final Map<Integer, ReplicaReport> reports = new HashMap<>();
  private @Nullable LogBounds bounds;
  private boolean isCurrent;
  private boolean isLeaving;
  private long votedTerm;
  private int votedIndex;

  RecoveryGate(int replicaCount, VolatileReplicaState memory) {
    this.majority = replicaCount / 2 + 1;
    this.memory = memory;
  }

  synchronized ReplicaProbe createProbe(int ownIndex, LeaderView leaderView) {
    return new ReplicaProbe(
        ownIndex, memory.getId(), bounds != null || memory.getBounds() == null, leaderView);
  }

  ReplicaReport answerProbe(ReplicaProbe probe, Supplier<LogBounds> disk, LeaderView leaderView) {
    // The disk is read after the state that it must justify.
    State state = getState();
    LogBounds stored = disk.get();
    synchronized (this) {
      if (probe.isRegistration()) {
        memory.setPeerId(probe.senderIndex(), probe.memoryId());
      }
      LogBounds reported = new LogBounds(Math.max(stored.term(), getTerm()), stored.lastEntry());
      return new ReplicaReport(
          state, reported, memory.getPeerId(probe.senderIndex()), isLeaving, leaderView);
    }
  }

  synchronized void announceLeaving() {
    isLeaving = true;
  }

  /** Takes a peer's report, or null if it did not answer, with the state of this replica's disk. */
  synchronized void update(int peerIndex, @Nullable ReplicaReport report, LogBounds disk) {
    reports.remove(peerIndex);
    if (report != null) {
      if (report.registeredMemoryId() == 0 || report.registeredMemoryId() == memory.getId()) {
        reports.put(peerIndex, report);
      } else if (bounds == null) {
        memory.clearBounds();
      }
    }
    LogBounds proven = isCurrent ? null : findBounds(disk);
    // Each result is sufficient alone, and a log cannot reach a bound that keeps rising.
    if (proven != null && (bounds == null || !bounds.isReachedBy(proven.lastEntry()))) {
      bounds = proven;
      memory.clearBounds();
      memory.raiseBounds(proven);
    }
    isCurrent |= isReachedBy(disk.lastEntry());
  }

  /** Must precede every message that carries a vote or counts an entry of {@code disk}. */
  synchronized void rememberBounds(LogBounds disk) {
    LogBounds remembered = memory.getBounds();
    if (remembered != null) {
      memory.raiseBounds(remembered.max(disk));
    }
  }

  synchronized State getState() {
    return bounds == null ? State.RECOVERING : isCurrent ? State.CURRENT : State.CATCHING_UP;
  }

  /** Returns the highest term in which this replica may have voted before it started, or 0. */
  synchronized long getTerm() {
    return bounds == null ? 0 : bounds.term();
  }

  synchronized boolean isReachedBy(TermIndex entry) {
    return bounds != null && bounds.isReachedBy(entry);
  }

  synchronized boolean allowsLeader(long term) {
    return bounds != null && term >= bounds.term();
  }

  synchronized boolean allowsVote(long term, TermIndex candidateLastEntry) {
    return bounds != null && term > bounds.term() && (isCurrent || isReachedBy(candidateLastEntry));
  }

  /**
   * Returns false for a second candidate in one term. Ratis votes for itself under another lock
   * than for others (RATIS-2761).
   */
  synchronized boolean recordVote(long term, int candidateIndex) {
    if (term > votedTerm) {
      votedTerm = term;
      votedIndex = candidateIndex;
    }
    return hasVotedFor(term, candidateIndex);
  }

  synchronized boolean hasVotedFor(long term, int candidateIndex) {
    return term == votedTerm && candidateIndex == votedIndex;
  }

  /** Returns whether the senders of {@code peerReports} can replace this replica's disk. */
  synchronized boolean allowsDiscard(List<ReplicaReport> peerReports) {
    LogBounds remembered = memory.getBounds();
    return remembered == null
        ? peerReports.size() == 2 * (majority - 1)
            && peerReports.stream().anyMatch(report -> report.bounds().lastEntry().getIndex() > 0)
        : peerReports.stream()
            .anyMatch(report -> remembered.isReachedBy(report.bounds().lastEntry()));
  }

  private @Nullable LogBounds findBounds(LogBounds disk) {
    long currentCount =
        reports.values().stream().filter(report -> report.state() == State.CURRENT).count();
    if (currentCount >= majority || reports.size() == 2 * (majority - 1)) {
      return reports.values().stream().map(ReplicaReport::bounds).reduce(disk, LogBounds::max);
    }
    long confirmationCount =
        reports.values().stream()
            .filter(report -> report.registeredMemoryId() == memory.getId())
            .count();
    LogBounds remembered = memory.getBounds();
    return remembered != null && confirmationCount >= majority - 1 ? remembered.max(disk) : null;
  }
}
