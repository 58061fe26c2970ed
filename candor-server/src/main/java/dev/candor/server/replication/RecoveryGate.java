package dev.candor.server.replication;

import dev.candor.core.causal.Position;
import dev.candor.core.node.Replica;
import dev.candor.core.origin.StoredHistory;
import dev.candor.core.replication.BranchList;
import dev.candor.core.replication.Quorum;
import dev.candor.server.store.ShardStore;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica with an old or empty disk from breaking Raft, which assumes that votes and
 * entries are never forgotten (journal/replica-recovery.md). Thread-safe.
 *
 * <p>A replica cannot tell an old disk from a current one, so every start is treated alike. It
 * takes no part until it has upper bounds on the term and the last entry that it may have
 * forgotten. It then follows no leader of an earlier term, and votes only in later terms and only
 * for logs that reach the bound. Each of three sources gives the bounds:
 *
 * <ul>
 *   <li>The reports of all other replicas.
 *   <li>The reports of a majority of current replicas, with the leader of their highest term. That
 *       leader may still count a forgotten entry. A forgotten vote is void; see {@link VoteReply}.
 *   <li>The {@link VolatileReplicaState}, which is raised before any vote or entry is counted. It
 *       is obsolete if the replica has since run on another host. That run registered its own
 *       memory with the replicas that admitted it, so the rest of a majority must still name this
 *       one.
 * </ul>
 *
 * <p>Only the voters of the newest {@link ReplicaSet} count. Each reply has brought its sender's
 * set, so this replica's is at least as new as any reporter's (journal/replica-changes.md).
 *
 * <p>No source lowers the bounds below an entry that is known to have been synced.
 *
 * <p>If a majority has lost both disk and memory, later terms may have existed that no report
 * shows, and a disk with their entries may return. A replica without memory therefore elects its
 * first leader only in a term that cannot have been used; see {@link #selectRejectionTerm}. That
 * leader begins a branch, and a peer of another branch gives no report; see {@link ForkGuard}.
 */
final class RecoveryGate {
  enum State {
    /** The bounds are unknown. */
    RECOVERING,
    CATCHING_UP,
    CURRENT
  }

  private final Supplier<Quorum> quorum;
  private final VolatileReplicaState memory;

  /** By replica ID, which no other origin ever has. */
  private final Map<Integer, ReplicaReport> reports = new HashMap<>();

  /** Read once for each decision, so that no count mixes two versions. */
  private Quorum latestQuorum;

  private @Nullable LogBounds bounds;
  private LogBounds lastDisk = new LogBounds(0, LogBounds.NO_ENTRY);
  private boolean isCurrent;
  private boolean hasReplayedLog;
  private boolean isLeaving;
  private boolean mayRecoverAlone;
  private long votedTerm;
  private int votedIndex;
  private long leaderTerm;
  private ShardStore.ServiceState serviceState = ShardStore.ServiceState.UNKNOWN;

  RecoveryGate(Supplier<Quorum> quorum, VolatileReplicaState memory) {
    this.quorum = quorum;
    this.memory = memory;
    latestQuorum = quorum.get();
  }

  /**
   * Discards the memory of a rolled-back store if this replica now runs on one that has all of its
   * writes. Those may precede the memory, which then has no other record of them. If the store
   * lacks one but has a later term, the bounds are raised beyond its log, so that {@link
   * #findLostEntry} reports the loss.
   *
   * @param history the store's history after the replay of its log, or null if it is empty
   */
  synchronized void checkMemory(@Nullable StoredHistory history, LogBounds disk) {
    hasReplayedLog = true;
    if (!memory.isRolledBack()) {
      return;
    }
    Position lastWrite = memory.getLastWrite();
    boolean hasAllWrites =
        history != null && lastWrite.isKnown() && history.mayHavePassed(lastWrite);
    boolean hasBounds = memory.getBounds() != null;
    if (memory.isDiscardable() && (hasAllWrites || !hasBounds)) {
      memory.discardState();
      return;
    }
    if (hasBounds
        && lastWrite.isKnown()
        && !hasAllWrites
        && disk.lastEntry().getTerm() > memory.getTerm()) {
      TermIndex missingEntry = TermIndex.valueOf(disk.term() + 1, disk.lastEntry().getIndex() + 1);
      memory.setBounds(new LogBounds(missingEntry.getTerm(), missingEntry));
      memory.raiseSyncedEntry(missingEntry);
    }
    memory.setRolledBack(memory.isDiscardable());
  }

  /** Returns false until {@link #checkMemory}. A report could miss a loss or a fork before. */
  synchronized boolean hasReplayedLog() {
    return hasReplayedLog;
  }

  /** Records the position that {@link #checkMemory} needs at the next start. */
  synchronized void recordLastWrite(Position lastWrite) {
    if (memory.isRolledBack()) {
      memory.setLastWrite(lastWrite);
    }
  }

  synchronized ReplicaProbe createProbe(int ownIndex, LeaderView leaderView) {
    return new ReplicaProbe(
        ownIndex,
        memory.getId(),
        bounds != null || memory.getBounds() == null,
        leaderView,
        serviceState);
  }

  ReplicaReport answerProbe(
      ReplicaProbe probe,
      Supplier<LogBounds> disk,
      long commitIndex,
      int fitness,
      LeaderView leaderView) {
    State state;
    ReplicaReport.Evidence evidence;
    synchronized (this) {
      if (probe.isRegistration()) {
        memory.setPeerId(probe.senderIndex(), probe.memoryId());
      }
      recordServiceState(probe.serviceState());
      state = getState();
      evidence =
          new ReplicaReport.Evidence(
              leaderTerm, memory.getSyncedEntry(), memory.getAcceptedLossTerm());
    }
    // The disk must justify those values, and cover each vote that preceded the registration.
    LogBounds stored = disk.get();
    synchronized (this) {
      LogBounds reported = new LogBounds(Math.max(stored.term(), getTerm()), stored.lastEntry());
      return new ReplicaReport(
          state,
          reported,
          evidence,
          memory.getPeerId(probe.senderIndex()),
          isLeaving,
          fitness,
          leaderView,
          commitIndex);
    }
  }

  /** Sets this replica's own state, which its probes pass on to the others. */
  synchronized void setServiceState(ShardStore.ServiceState state) {
    serviceState = state;
    recordServiceState(state);
  }

  /** Returns whether the last leader that checked the shard's store found it rolled back. */
  synchronized boolean isRolledBack() {
    return memory.isRolledBack();
  }

  synchronized void announceLeaving() {
    isLeaving = true;
  }

  /** Takes a peer's report, or null if it did not answer, with the state of this replica's disk. */
  synchronized void update(int peerId, @Nullable ReplicaReport report, LogBounds disk) {
    reports.remove(peerId);
    if (report != null) {
      if (report.registeredMemoryId() == 0 || report.registeredMemoryId() == memory.getId()) {
        reports.put(peerId, report);
        memory.raiseAcceptedLossTerm(report.evidence().acceptedLossTerm());
      } else if (bounds == null && memory.getBounds() != null) {
        memory.replaceId();
        reports.clear();
      }
    }
    updateBounds(disk);
  }

  /**
   * Lets a shard's only voter take the bounds from its disk and memory. Without that memory it
   * needs the sets of its learners, which may have become voters since the disk was written.
   */
  synchronized void recoverAlone(LogBounds disk) {
    mayRecoverAlone = true;
    updateBounds(disk);
  }

  private void updateBounds(LogBounds disk) {
    lastDisk = disk;
    latestQuorum = quorum.get();
    reports
        .keySet()
        .removeIf(
            id ->
                !latestQuorum.votingPeerIds().contains(id)
                    && !latestQuorum.learningPeerIds().contains(id));
    LogBounds proven = isCurrent ? null : findBounds(disk);
    if (proven != null) {
      if (bounds == null && memory.getBounds() == null) {
        long recoveredCount =
            streamVoterReports().filter(peer -> peer.state() != State.RECOVERING).count();
        memory.setMinElectionTerm(proven.term() + BranchList.JUMP_TERMS);
        memory.setMinLeaderTerm(
            recoveredCount < latestQuorum.getMajority() ? memory.getMinElectionTerm() : 0);
      }
      if (memory.getBounds() == null && disk.lastEntry().getIndex() == 0) {
        // The lost disk may have held the other copy of an entry that a peer has lost too.
        streamVoterReports()
            .forEach(peer -> memory.raiseSyncedEntry(peer.evidence().syncedEntry()));
      }
      if (isLossAcceptedByAll(memory.getSyncedEntry())) {
        memory.clearSyncedEntry();
      }
      proven = proven.max(new LogBounds(memory.getTerm(), memory.getSyncedEntry()));
      // Each result is sufficient alone, and a log cannot reach a bound that keeps rising.
      if (bounds == null || !bounds.isReachedBy(proven.lastEntry())) {
        bounds = proven;
        memory.setBounds(proven);
      }
    }
    isCurrent |= isReachedBy(disk.lastEntry());
  }

  /** Must run before a vote in the term of {@code synced}, or one of its entries, is counted. */
  synchronized void rememberBounds(LogBounds synced) {
    LogBounds remembered = memory.getBounds();
    // Nothing is counted before the recovery, and the disk may be another one.
    if (remembered != null && bounds != null) {
      memory.raiseSetVersion(quorum.get().version());
      memory.setBounds(remembered.max(synced));
      memory.raiseSyncedEntry(synced.lastEntry());
    }
  }

  /** Must run before this replica's copy of a client's write can count for its acknowledgement. */
  synchronized void recordWrite() {
    memory.recordWrite();
  }

  /** Records that a leader has removed the entries after {@code synced}, so none was committed. */
  synchronized void recordTruncation(LogBounds synced) {
    if (isCurrent) {
      memory.clearSyncedEntry();
      memory.setBounds(new LogBounds(memory.getTerm(), synced.lastEntry()));
      rememberBounds(synced);
    }
  }

  /** Must precede this replica's first append as the leader of {@code term}. */
  synchronized void recordLeadership(long term) {
    leaderTerm = Math.max(leaderTerm, term);
  }

  /**
   * Returns the last synced entry if a majority, or each holder of the longest log, has lost
   * entries that no log holds, so that no leader can be elected; otherwise null.
   */
  synchronized @Nullable TermIndex findLostEntry() {
    if (isCurrent && latestQuorum.isOnlyVoter()) {
      // No report shows that the log has grown past lastDisk.
      return null;
    }
    LogBounds longest = combineReports(lastDisk);
    List<TermIndex> lostEntries =
        Stream.concat(
                Stream.of(memory.getSyncedEntry()),
                streamVoterReports().map(report -> report.evidence().syncedEntry()))
            .filter(entry -> entry.compareTo(longest.lastEntry()) > 0)
            .sorted()
            .toList();
    return latestQuorum.isVoter()
            && hasAllReports()
            && (lostEntries.size() >= latestQuorum.getMajority()
                || isLongestLogIncomplete(longest.lastEntry()))
        ? lostEntries.getLast()
        : null;
  }

  /**
   * Returns whether the log that would win an election lacks entries that a peer has committed. A
   * majority on old disks has then held an election, and stopped before it committed its branch.
   */
  synchronized boolean isNewestLogAbandoned() {
    long lastIndex = combineReports(lastDisk).lastEntry().getIndex();
    return memory.getBounds() == null
        && hasAllReports()
        && streamVoterReports().anyMatch(report -> report.commitIndex() > lastIndex);
  }

  /** Makes every replica give up the result of {@link #findLostEntry}. False if there is none. */
  synchronized boolean acceptLoss() {
    TermIndex lostEntry = findLostEntry();
    if (lostEntry != null) {
      memory.raiseAcceptedLossTerm(lostEntry.getTerm());
    }
    return lostEntry != null;
  }

  synchronized State getState() {
    return bounds == null ? State.RECOVERING : isCurrent ? State.CURRENT : State.CATCHING_UP;
  }

  /** Returns the highest term in which this replica may have voted before it started, or 0. */
  synchronized long getTerm() {
    return bounds == null ? 0 : bounds.term();
  }

  /** Returns the registered memory ID of each replica, with this one's own at {@code ownIndex}. */
  synchronized List<Long> listMemoryIds(int ownIndex) {
    return IntStream.range(0, Replica.INDEX_COUNT)
        .mapToObj(index -> index == ownIndex ? memory.getId() : memory.getPeerId(index))
        .toList();
  }

  synchronized boolean isReachedBy(TermIndex entry) {
    return bounds != null && bounds.isReachedBy(entry);
  }

  synchronized boolean allowsLeader(long term) {
    return bounds != null && term >= bounds.term() && !memory.mayBeRestored();
  }

  synchronized boolean allowsVote(long term, TermIndex candidateLastEntry) {
    return bounds != null
        && term > bounds.term()
        && (isCurrent || isReachedBy(candidateLastEntry))
        && !memory.mayBeRestored();
  }

  synchronized boolean mayReuseTerm(long term) {
    return term < memory.getMinElectionTerm();
  }

  /**
   * Returns whether a leader of {@code term} may have missed an election, as in a pause, because no
   * majority had recovered when this replica did.
   */
  synchronized boolean mayHaveSuccessor(long term) {
    return term < memory.getMinLeaderTerm();
  }

  /**
   * Returns the term that a rejected candidate of {@code term} must exceed. If that term may have
   * been used, the result is above every earlier one by the wall clock, and random in case that
   * clock is wrong.
   */
  synchronized long selectRejectionTerm(long term) {
    long minTerm = Math.max(memory.getMinElectionTerm(), memory.getMinLeaderTerm());
    return term < minTerm
        ? Math.max(minTerm, Instant.now().getEpochSecond() * BranchList.JUMP_TERMS)
            + ThreadLocalRandom.current().nextLong(BranchList.JUMP_TERMS)
        : getTerm();
  }

  /** Records that this replica follows a leader, whose term no lost election can have exceeded. */
  synchronized void recordLeader(long term) {
    rememberBounds(new LogBounds(term, LogBounds.NO_ENTRY));
    memory.setMinElectionTerm(0);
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

  private void recordServiceState(ShardStore.ServiceState state) {
    if (state == ShardStore.ServiceState.FORKED) {
      memory.recordWrite();
    }
    if (state != ShardStore.ServiceState.UNKNOWN) {
      memory.setRolledBack(state != ShardStore.ServiceState.SERVING);
    }
    if (state == ShardStore.ServiceState.SERVING) {
      memory.clearAcceptedLossTerm();
    }
  }

  /** Any replica can be the next leader, which must begin a new incarnation. */
  private boolean isLossAcceptedByAll(TermIndex entry) {
    return hasAllReports()
        && memory.getAcceptedLossTerm() >= entry.getTerm()
        && streamVoterReports()
            .allMatch(report -> report.evidence().acceptedLossTerm() >= entry.getTerm());
  }

  /**
   * Returns whether each replica whose log ends with {@code longestEntry} has synced a later one.
   * It then does not vote for itself, and those that catch up vote for no shorter log.
   */
  private boolean isLongestLogIncomplete(TermIndex longestEntry) {
    record Member(State state, TermIndex lastEntry, TermIndex syncedEntry) {}
    List<Member> members =
        Stream.concat(
                Stream.of(new Member(getState(), lastDisk.lastEntry(), memory.getSyncedEntry())),
                streamVoterReports()
                    .map(
                        peer ->
                            new Member(
                                peer.state(),
                                peer.bounds().lastEntry(),
                                peer.evidence().syncedEntry())))
            .toList();
    return members.stream().noneMatch(member -> member.state == State.RECOVERING)
        && members.stream().filter(member -> member.state == State.CURRENT).count()
            < latestQuorum.getMajority()
        && members.stream()
            .filter(member -> member.lastEntry.equals(longestEntry))
            .allMatch(
                member ->
                    member.state == State.CATCHING_UP
                        && member.syncedEntry.compareTo(longestEntry) > 0);
  }

  private boolean hasAllReports() {
    return latestQuorum.isOnlyVoter()
        ? mayRecoverAlone
            && (memory.getBounds() != null
                || reports.keySet().containsAll(latestQuorum.learningPeerIds()))
        : latestQuorum.hasAllWitnesses(reports.keySet());
  }

  /** A learner's last entry is no bound, because no candidate may have it. */
  private Stream<ReplicaReport> streamVoterReports() {
    return latestQuorum.votingPeerIds().stream().flatMap(id -> Stream.ofNullable(reports.get(id)));
  }

  private LogBounds combineReports(LogBounds disk) {
    return streamVoterReports().map(ReplicaReport::bounds).reduce(disk, LogBounds::max);
  }

  private @Nullable LogBounds findBounds(LogBounds disk) {
    LogBounds reported = combineReports(disk);
    List<ReplicaReport> currentReports =
        streamVoterReports().filter(report -> report.state() == State.CURRENT).toList();
    boolean hasLeader =
        currentReports.stream()
            .anyMatch(report -> report.evidence().leaderTerm() == reported.term());
    if ((hasAllReports() && !isNewestLogAbandoned())
        || (currentReports.size() >= latestQuorum.getMajority() && hasLeader)) {
      return reported;
    }
    long confirmationCount =
        streamVoterReports()
            .filter(report -> report.registeredMemoryId() == memory.getId())
            .count();
    LogBounds remembered = memory.getBounds();
    // The memory has the term of each entry that was stored while it existed.
    return remembered != null
            && !latestQuorum.isOnlyVoter()
            && confirmationCount >= latestQuorum.getRequiredPeerCount()
            && latestQuorum.version() >= memory.getSetVersion()
            && disk.lastEntry().getTerm() <= remembered.term()
        ? remembered.max(disk)
        : null;
  }
}
