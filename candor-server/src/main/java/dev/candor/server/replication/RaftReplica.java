package dev.candor.server.replication;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoredHistory;
import dev.candor.core.replication.BranchList;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.DamagedStoreException;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.RocksStore;
import dev.candor.server.store.ShardStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of the Ratis server of a replica, from loading its disk until it stops or fails. */
final class RaftReplica implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);
  private static final long POLL_MILLIS = 100;
  private static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long BACKUP_TIMEOUT_MILLIS = 2_000;

  /** The other replicas probe a member ten times as often, and reveal a disk with an old set. */
  private static final long ONLY_VOTER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReplicaGroup group;
  private final LeaseClock clock;
  private final ReplicationLag lag;
  private final RecoveryGate gate;
  private final ShardStateMachine stateMachine;
  private final ForkGuard forks;
  private final BranchCommitter branchCommitter;
  private final ReplicaLinks links;
  private final RaftTransport transport;
  private final QuorumProber prober;
  private final LeaderPreference preference;
  private final LeaderFitness fitness;
  private final LeaderHandover handover;
  private final ReplicaChanger changer;
  private final DiskMonitor diskMonitor = new DiskMonitor();
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ElectionTimer electionTimer;
  private final ClientId clientId = ClientId.randomId();

  /** Keeps a change of the replicas behind the commit in progress; see {@link #replayLog}. */
  private final Lock entryLock = new ReentrantLock(true);

  private final long recoverAloneNanos;
  private long directoryChangeCount;
  private ReplicaSet followedSet;

  /** True from a recovery without reports until this replica leads. */
  private boolean isRecoveredAlone;

  private volatile boolean isCaughtUp;
  private volatile boolean isRunning;

  /**
   * Starts the server.
   *
   * @param startNanos when this origin started
   * @param borrowedStore the open store of a running single copy, or null
   */
  RaftReplica(
      ReplicaGroup group,
      DataDirectory directory,
      LeaseClock clock,
      long startNanos,
      @Nullable RocksStore borrowedStore,
      Runnable changeListener)
      throws IOException {
    this.group = group;
    this.clock = clock;
    CommitFragment.loadLibrary(directory);
    Path groupDirectory =
        Files.createDirectories(directory.resolve(DataDirectory.RAFT_DIRECTORY))
            .resolve(group.getGroupId().getUuid().toString());
    MetadataFiles.repairFiles(directory, groupDirectory);
    gate = new RecoveryGate(group.members()::getQuorum, group.memory());
    BranchFile branchFile = new BranchFile(directory);
    stateMachine =
        new ShardStateMachine(group, directory, branchFile, changeListener, gate::recordTruncation);
    if (borrowedStore != null) {
      stateMachine.borrowStore(borrowedStore);
    }
    forks = new ForkGuard(group.ownIndex(), branchFile, stateMachine);
    branchCommitter = new BranchCommitter(this, stateMachine, branchFile, changeListener);
    links = new ReplicaLinks(group, forks);
    fitness =
        new LeaderFitness(group.ownIndex(), group.config().isLoopbackOnly(), System.nanoTime());
    electionTimer =
        new ElectionTimer(getElectionTimeoutNanos(), clock::readNanos, this::claimsLeadership);
    transport =
        new RaftTransport(
            group,
            links,
            gate,
            electionTimer,
            stateMachine,
            fitness,
            new SnapshotTransfers(groupDirectory));
    lag = new ReplicationLag(group.members()::getQuorum, stateMachine::getLastAppliedTermIndex);
    prober =
        new QuorumProber(
            group,
            new QuorumProber.Parts(
                links, gate, electionTimer, stateMachine, transport, lag, fitness),
            clock);
    directoryChangeCount = group.members().getDirectory().getChangeCount();
    followedSet = group.members().getSet();
    preference =
        new LeaderPreference(
            listVotersByShard(),
            group.getShard(),
            group.ownIndex(),
            startNanos,
            prober::getEligibleSinceNanos);
    server =
        RaftServer.newBuilder()
            .setServerId(ReplicaGroup.toPeerId(group.ownIndex()))
            .setGroup(group.toRaftGroup())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(stateMachine)
            .setProperties(group.toRaftProperties(directory.resolve(DataDirectory.RAFT_DIRECTORY)))
            .setParameters(transport.toParameters())
            .build();
    try {
      transport.installVoters(server.getDivision(group.getGroupId()));
      server.start();
      transport.startListening();
      replayLog(stateMachine);
      gate.checkMemory(stateMachine.loadHistory(), stateMachine.getBounds());
    } catch (IOException | RuntimeException e) {
      server.close();
      stateMachine.close();
      Throwable cause = JavaUtils.unwrapCompletionException(e);
      if (cause instanceof DamagedStoreException damage) {
        throw damage;
      }
      throw new IOException(
          "cannot start the replica in " + directory.getRoot() + ": " + cause.getMessage(), e);
    }
    division = stateMachine.getDivision();
    handover = new LeaderHandover(group, division, transport, prober, preference, fitness, clock);
    changer =
        new ReplicaChanger(
            group,
            new ReplicaChanger.Parts(
                this, links, transport, prober, preference, division.getRaftLog()),
            clock);
    recoverAloneNanos = clock.readNanos() + (borrowedStore == null ? ONLY_VOTER_WAIT_NANOS : 0);
    isRunning = true;
    prober.startThreads();
    Thread.ofPlatform().name("replica-election").daemon().start(this::runElectionTimer);
  }

  /**
   * Applies the log before the node takes requests. Ratis would wait for an election, and so replay
   * it while the clients' retries take the CPU.
   *
   * <p>A leader submits an entry only once the previous one is committed. The exception is an entry
   * that it built in an earlier term, and no two of those are adjacent.
   */
  private static void replayLog(ShardStateMachine stateMachine) throws IOException {
    RaftServer.Division division = stateMachine.getDivision();
    RaftLog log = division.getRaftLog();
    Timestamp start = Timestamp.currentTime();
    for (long index = log.getNextIndex() - 1; index - 2 > log.getLastCommittedIndex(); index--) {
      if (log.get(index).hasStateMachineLogEntry()) {
        log.updateCommitIndex(index - 2, division.getInfo().getCurrentTerm(), false);
      }
    }
    while (division.getInfo().isAlive()
        && division.getInfo().getLastAppliedIndex() < log.getLastCommittedIndex()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
    LOGGER.info(
        "Replayed the log up to index {} in {} ms",
        log.getLastCommittedIndex(),
        start.elapsedTimeMs());
  }

  private List<List<Replica>> listVotersByShard() {
    return group.members().getDirectory().listSets().stream().map(ReplicaSet::listVoters).toList();
  }

  private long getElectionTimeoutNanos() {
    return group.config().replication().electionTimeout().toNanos();
  }

  /** See {@link LeaderView#SELF}. A candidate that has not voted is only asking for pre-votes. */
  private boolean claimsLeadership() {
    if (!isRunning) {
      return false;
    }
    DivisionInfo info = division.getInfo();
    return (info.isLeader()
            || (info.isCandidate() && gate.hasVotedFor(info.getCurrentTerm(), group.ownIndex())))
        && prober.countReachableVoters() >= group.members().getQuorum().getRequiredPeerCount();
  }

  void recordWakeUp(long nowNanos) {
    fitness.recordWakeUp(nowNanos);
  }

  private void runElectionTimer() {
    while (isRunning) {
      long delayNanos = electionTimer.poll();
      try {
        if (electionTimer.isExpired() && tryStartElection()) {
          delayNanos = getElectionTimeoutNanos() / 2;
        }
      } catch (RuntimeException e) {
        LOGGER.debug("No election was started", e);
      }
      if (electionTimer.isLeaderSuspected() && prober.hasQuorum()) {
        prober.startRound();
      }
      LockSupport.parkNanos(delayNanos);
    }
  }

  private boolean tryStartElection() {
    synchronized (division) {
      LogBounds disk = stateMachine.getBounds();
      ShardMembers.View view = group.members().getView();
      if (!group.isMember(view)
          || !view.quorum().isVoter()
          || !division.getInfo().isFollower()
          || !division.getInfo().isAlive()
          || gate.getState() != RecoveryGate.State.CURRENT
          || !electionTimer.isCandidate(
              group.ownIndex(),
              disk.lastEntry(),
              view.quorum().getVoterCount(),
              this::getElectionRank)) {
        return false;
      }
      LOGGER.info("Starting an election, because a majority has no leader in term {}", disk.term());
      RatisInternals.startElection(division);
      return true;
    }
  }

  /** Among equal logs, a replica in conflict is the last candidate. */
  private int getElectionRank(int index) {
    boolean isInConflict = fitness.getFitness(index) == LeaderFitness.IN_CONFLICT;
    return preference.getRank(index) + (isInConflict ? Replica.INDEX_COUNT : 0);
  }

  /** Returns the term that this replica leads, having applied all earlier ones; otherwise 0. */
  long getLeadingTerm() {
    long term = division.getInfo().getCurrentTerm();
    boolean isReady =
        division.getInfo().isLeaderReady()
            && stateMachine.getLastAppliedTermIndex().getTerm() == term;
    return isReady && division.getInfo().getCurrentTerm() == term ? term : 0;
  }

  /** See {@link BranchCommitter#pollPreparedTerm}. */
  long pollPreparedTerm() {
    return branchCommitter.pollPreparedTerm();
  }

  /** See {@link ShardStore#getLeaderIndex}. A removed replica names a voter, which knows better. */
  int getLeaderIndex() {
    ShardMembers.View view = group.members().getView();
    if (view.self() == null) {
      return view.set().listVoters().getFirst().index();
    }
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    boolean isSilent = electionTimer.isExpired() && !division.getInfo().isLeader();
    return leaderId == null
            || !isCaughtUp
            || isSilent
            || !view.set().isVoter(ReplicaGroup.toIndex(leaderId))
        ? ShardStore.NO_LEADER
        : ReplicaGroup.toIndex(leaderId);
  }

  /** Records that the replica has caught up, and throws if it has failed. */
  void checkProgress() throws IOException {
    IOException failure = stateMachine.getFailure();
    if (failure != null) {
      throw failure;
    }
    if (!division.getInfo().isAlive()) {
      throw new IOException("the Raft server stopped");
    }
    followMembers();
    group.history().setHasEntries(stateMachine.getLastAppliedTermIndex().getIndex() > 0);
    if (!isCaughtUp && gate.isReachedBy(stateMachine.getLastAppliedTermIndex())) {
      isCaughtUp = true;
      LOGGER.info("Caught up at log index {}", stateMachine.getLastAppliedTermIndex().getIndex());
    }
    StoredHistory history = isCaughtUp && gate.isRolledBack() ? stateMachine.loadHistory() : null;
    if (history != null) {
      gate.recordLastWrite(history.findLastWrite());
    }
  }

  /**
   * Returns whether this origin has become a member under another index than this run's, or has
   * recovered alone and then learned from a peer that it is not the only voter.
   */
  boolean needsRestart() {
    ShardMembers.View view = group.members().getView();
    return (view.self() != null && !group.isMember(view))
        || (isRecoveredAlone && !view.quorum().isOnlyVoter());
  }

  private boolean isEmpty() {
    return stateMachine.getBounds().lastEntry().getIndex() == 0;
  }

  private void followMembers() {
    isRecoveredAlone &= getLeadingTerm() == 0;
    ShardMembers.View view = group.members().getView();
    long changeCount = group.members().getDirectory().getChangeCount();
    // The announcement of a set can arrive before this replica has joined its history.
    if (changeCount != directoryChangeCount || !view.set().equals(followedSet)) {
      directoryChangeCount = changeCount;
      followedSet = view.set();
      preference.setVoters(listVotersByShard());
      prober.startThreads();
    }
    if (view.quorum().isOnlyVoter() && !isEmpty() && clock.readNanos() >= recoverAloneNanos) {
      group.memory().setHistoryId(view.set().historyId());
      isRecoveredAlone |= gate.getState() == RecoveryGate.State.RECOVERING;
      gate.recoverAlone(stateMachine.getBounds());
    }
  }

  Map<String, Object> getDetails() {
    Map<String, Object> details = new LinkedHashMap<>();
    boolean isRecovering = gate.getState() == RecoveryGate.State.RECOVERING;
    details.put(
        "replica_state", isCurrent() ? "current" : isRecovering ? "recovering" : "catching_up");
    Replica self = group.members().getView().self();
    if (self == null || group.history().findExclusion().isPresent()) {
      details.put("replica_state", "not_member");
    } else {
      details.put("replica_id", self.id());
      details.put("replica_role", self.isVoter() ? "voter" : "learner");
    }
    details.put("term", division.getInfo().getCurrentTerm());
    details.put("applied_index", stateMachine.getLastAppliedTermIndex().getIndex());
    TermIndex lastEntry = stateMachine.getBounds().lastEntry();
    // The fixed widths make the order of the texts that of the logs in an election.
    details.put("log_position", "%019d:%019d".formatted(lastEntry.getTerm(), lastEntry.getIndex()));
    List<BranchList.Branch> branches = forks.getList().branches();
    if (!branches.isEmpty()) {
      details.put("branch_id", "%016x".formatted(branches.getLast().id()));
    }
    details.put("unreachable_replicas", prober.listUnreachableIds());
    if (!isCaughtUp
        && division.getInfo().getLeaderId() == null
        && !prober.listUnreachableIds().isEmpty()) {
      details.put(
          "problem",
          "this replica cannot prove that its disk is current until the replicas %s answer; start them, with empty data directories if their disks are lost"
              .formatted(prober.listUnreachableIds()));
    }
    if (transport.isDiverged() && !division.getInfo().isLeader()) {
      details.put(
          "problem",
          "this replica's directory has committed entries that the leader's log lacks, because the others continued from older disks. If it is the current one, stop all replicas and start each on its current directory; otherwise start this one on an empty directory");
    }
    if (group.members().getQuorum().isOnlyVoter() && isEmpty()) {
      details.put(
          "problem",
          "this replica is its shard's only voter, and its log is missing; restore a backup");
    }
    if (gate.isNewestLogAbandoned()) {
      details.put(
          "problem",
          "the replicas with the highest log_position lack entries that the one with the highest applied_index has committed, so their disks are old. Start each of them on its current directory or on an empty one");
    }
    String loss = findLoss();
    if (loss != null) {
      details.put("problem", loss);
    }
    String fork = forks.findProblem();
    if (fork != null) {
      details.put("problem", fork);
    }
    return details;
  }

  /** See {@link ShardStore#findLoss}. */
  @Nullable String findLoss() {
    TermIndex lostEntry = gate.findLostEntry();
    return lostEntry == null
        ? null
        : ("most replicas of shard %d have lost log entries that they had synced, and none holds"
                + " entry %d of term %d. Restart them on their current data directories, or accept"
                + " the loss with: candor store accept-loss %s")
            .formatted(
                group.getShard(),
                lostEntry.getIndex(),
                lostEntry.getTerm(),
                group.config().formatAdminFlags());
  }

  boolean acceptLoss() {
    return gate.acceptLoss();
  }

  boolean isCurrent() {
    return isCaughtUp
        && group.isMember(group.members().getView())
        && !gate.isRolledBack()
        && lag.hasWritesBefore(clock.readNanos() - MAX_LAG_NANOS);
  }

  /** Waits for every write that has been acknowledged, then verifies and copies the store. */
  void createCheckpoint(Path target) throws IOException {
    long startNanos = clock.readNanos();
    Timestamp start = Timestamp.currentTime();
    while (!isCaughtUp || !lag.hasWritesBefore(startNanos)) {
      if (start.elapsedTimeMs() > BACKUP_TIMEOUT_MILLIS) {
        throw new IOException("this replica cannot confirm that it holds every acknowledged write");
      }
      prober.startRound();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
    }
    stateMachine.getStore().verifyChecksums();
    stateMachine.getStore().createCheckpoint(target);
  }

  StampAuthority createAuthority(long term) {
    prober.startRound();
    return nowNanos -> prober.getStampNanos(term, nowNanos);
  }

  CommitLog createLog(long term) {
    return new LeaderLog(this, stateMachine, term);
  }

  boolean hasQuorum() {
    return isCaughtUp && prober.hasQuorum();
  }

  void setServiceState(ShardStore.ServiceState state) {
    gate.setServiceState(state);
  }

  void announceLeaving() {
    gate.announceLeaving();
  }

  ReplicaChanger getChanger() {
    return changer;
  }

  /** See {@link ShardStateMachine#takeOverStore}. */
  void takeOverStore() throws IOException {
    stateMachine.takeOverStore();
  }

  LeaderHandover getHandover() {
    return handover;
  }

  /** Takes this replica's region count, or {@link LeaderFitness#IN_CONFLICT}, from one thread. */
  void updateFitness(int nodeFitness) {
    RaftLog log = division.getRaftLog();
    var indexes =
        new DiskMonitor.LogIndexes(
            log.getNextIndex() - 1,
            log.getFlushIndex(),
            log.getLastCommittedIndex(),
            stateMachine.getLastAppliedTermIndex().getIndex());
    long nowNanos = System.nanoTime();
    int diskFitness =
        diskMonitor.pollBlocked(indexes, nowNanos) ? LeaderFitness.DISK_BLOCKED : nodeFitness;
    fitness.setOwnFitness(
        Math.min(nodeFitness, diskFitness), division.getInfo().isLeader(), nowNanos);
  }

  StoreSnapshot openSnapshot() {
    return diskMonitor.monitorReads(stateMachine.getStore().openSnapshot());
  }

  @Override
  public void close() throws IOException {
    isRunning = false;
    prober.close();
    links.close();
    RatisInternals.stopCacheEviction(division.getRaftLog());
    RatisInternals.stopApplying(division);
    server.close();
    stateMachine.close();
  }

  /**
   * Returns true once {@code proposal} is committed and applied; else its outcome may be unknown.
   */
  boolean replicate(Proposal proposal) throws InterruptedException {
    entryLock.lockInterruptibly();
    try {
      return submitEntry(proposal);
    } finally {
      entryLock.unlock();
    }
  }

  private boolean submitEntry(Proposal proposal) throws InterruptedException {
    if (proposal.fragment.changesKeys()) {
      gate.recordWrite();
    }
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(group.getGroupId())
            .setCallId(CallId.getAndIncrement())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(proposal)
            .build();
    try {
      transport
          .getInlineServer()
          .commitEntry(
              request, proposal.applied, () -> getLeadingTerm() == proposal.fragment.term());
      gate.rememberBounds(stateMachine.getSyncedBounds());
      return proposal.applied.getNow(false);
    } catch (IOException | IllegalStateException e) {
      // Ratis closes its log if an entry cannot be applied, and then throws on each access.
      LOGGER.warn("A commit was not replicated: {}", e.toString());
    }
    return false;
  }
}
