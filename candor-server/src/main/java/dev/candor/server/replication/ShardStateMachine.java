package dev.candor.server.replication;

import dev.candor.core.cache.HeapShare;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.ShardMetadata;
import dev.candor.core.origin.StandbyKeyIndex;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import dev.candor.core.origin.StoredHistory;
import dev.candor.core.replication.BranchList;
import dev.candor.core.replication.ForkDetector;
import dev.candor.server.ProcessHeap;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.store.DamagedStoreException;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.FlushSchedule;
import dev.candor.server.store.RocksStore;
import dev.candor.server.store.StorageThreads;
import dev.candor.server.store.StoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the replicated commits to the store.
 *
 * <p>The durable state is the snapshot and the Raft log. The store is rebuilt from them at each
 * start, so it needs no write-ahead log, and a commit is synced once on each replica. Snapshots are
 * taken in the background, because each commit waits until this class has applied the previous one.
 */
final class ShardStateMachine extends BaseStateMachine
    implements CallHandler.Disk, ForkDetector.Log {
  /** The term of a group's first snapshot. Every election has a later one. */
  static final long FIRST_TERM = 1;

  private static final Logger LOGGER = LoggerFactory.getLogger(ShardStateMachine.class);

  /** In entries. A replica that lags by more catches up before it loads its key index. */
  private static final long MAX_STANDBY_LAG = 32;

  private static final long POSTPONEMENT_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Exceeds the first index of any copy of a single copy's disk, which thus gets a snapshot. */
  private static final long BORROWED_INDEX_OFFSET = 1L << 32;

  private final NodeConfig config;
  private final ShardMembers members;
  private final DataDirectory directory;
  private final BranchFile branchFile;
  private final Runnable changeListener;
  private final Consumer<LogBounds> truncationListener;
  private final ExecutorService snapshotThread = StorageThreads.createPool("replica-snapshot", 1);
  private final AtomicBoolean isTakingSnapshot = new AtomicBoolean();
  private final StandbyKeyIndex standbyIndex =
      new StandbyKeyIndex(
          new SecureRandom()::nextLong, ProcessHeap.getSize(1).getShareBytes(HeapShare.KEY_INDEX));
  private final FlushSchedule schedule;
  private final List<CommitFragment> pendingFragments = new ArrayList<>();
  private volatile @Nullable SnapshotDirectory snapshots;
  private volatile @Nullable RocksStore store;
  private volatile @Nullable IOException failure;
  private volatile long earliestSnapshotNanos = System.nanoTime();

  /** Whether {@link #store} still belongs to a single copy, which writes to it too. */
  private volatile boolean isStoreBorrowed;

  private long lastCommitTerm;
  private long snapshotIndex;
  private volatile long postponedSnapshotBytes;

  /**
   * Creates a state machine that runs {@code changeListener} when its role or health changes.
   *
   * @param truncationListener receives what will remain before entries are removed from the disk
   */
  ShardStateMachine(
      ReplicaGroup group,
      DataDirectory directory,
      BranchFile branchFile,
      Runnable changeListener,
      Consumer<LogBounds> truncationListener) {
    this.truncationListener = truncationListener;
    config = group.config();
    members = group.members();
    this.directory = directory;
    this.branchFile = branchFile;
    this.changeListener = changeListener;
    schedule = new FlushSchedule(config.replication().snapshotEntries(), System.nanoTime());
  }

  /** Begins the log on the open store of a running single copy. Must precede the server's start. */
  void borrowStore(RocksStore openStore) {
    store = openStore;
    isStoreBorrowed = true;
  }

  /** Takes the first snapshot that has all of the single copy's commits, which must have ended. */
  void takeOverStore() throws IOException {
    getStore().write(encodePosition(getLastAppliedTermIndex()));
    addSnapshot();
    isStoreBorrowed = false;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage)
      throws IOException {
    super.initialize(server, groupId, storage);
    StoreFiles.loadLibrary(directory);
    Path groupDirectory = storage.getStorageDir().getRoot().toPath();
    List<LogSegments.Segment> segments = LogSegments.recover(groupDirectory);
    snapshots = new SnapshotDirectory(storage.getStorageDir().getStateMachineDir().toPath());
    getSnapshots().refresh();
    if (getLatestSnapshot() == null) {
      createFirstSnapshot();
    }
    reinitialize();
    LogSegments.alignWithSnapshot(segments, snapshotIndex);
    new SnapshotTransfers(groupDirectory).deleteAll();
    long lastTerm = LogSegments.findLastEntry(groupDirectory).position().getTerm();
    if (storage.getMetadataFile().getMetadata().getTerm() < lastTerm) {
      storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(lastTerm, null));
    }
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    if (!isStoreBorrowed) {
      closeStore();
      getSnapshots().refresh();
      getSnapshots().restoreLatest(directory.resolve(DataDirectory.STORE_DIRECTORY));
      store = openStore();
    }
    saveStoredBranches();
    pendingFragments.clear();
    var _ = standbyIndex.takeIndex();
    setLastAppliedTermIndex(Objects.requireNonNull(getLatestSnapshot()).getTermIndex());
    snapshotIndex = getLastAppliedTermIndex().getIndex();
    LOGGER.info("Loaded the snapshot at log index {}", snapshotIndex);
  }

  /** Ratis requires this state before {@link #reinitialize}, which needs no pause here. */
  @Override
  public LifeCycle.State getLifeCycleState() {
    return LifeCycle.State.PAUSED;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    RaftClientRequest request = transaction.getClientRequest();
    Proposal proposal =
        request != null
                && request.getMessage() instanceof Proposal own
                && own.fragment.term() == entry.getTerm()
            ? own
            : null;
    CommitFragment fragment = proposal == null ? CommitFragment.decode(entry) : proposal.fragment;
    ReplicaSet replicas = fragment == null ? null : fragment.findReplicaSet();
    if (replicas != null) {
      applyReplicaSet(replicas);
    } else if (fragment != null) {
      applyFragment(fragment, TermIndex.valueOf(entry));
    }
    schedule.recordCommit(fragment == null ? 0 : fragment.data().remaining(), System.nanoTime());
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    if (proposal != null) {
      proposal.applied.complete(true);
    }
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /**
   * Starts a snapshot if one is due. After each one that has finished, returns once the index of
   * the one before it, up to which Ratis deletes the log. A follower that lags by less than an
   * interval therefore needs no snapshot. Ratis's own setting for this counts entries, not bytes.
   */
  @Override
  public long takeSnapshot() {
    if (!isStoreBorrowed && isSnapshotDue() && isTakingSnapshot.compareAndSet(false, true)) {
      schedule.beginInterval();
      snapshotThread.execute(this::runSnapshot);
    }
    long index = Objects.requireNonNull(getLatestSnapshot()).getIndex();
    if (index <= snapshotIndex || index > getLastAppliedTermIndex().getIndex()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    long previousIndex = snapshotIndex;
    snapshotIndex = index;
    return previousIndex;
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return snapshots == null ? null : getSnapshots().getLatest();
  }

  @Override
  public void notifyLeaderReady() {
    changeListener.run();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    changeListener.run();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    Throwable rootCause = Objects.requireNonNullElse(cause.getCause(), cause);
    recordFailure(new IOException("the Raft log failed: " + rootCause.getMessage(), cause));
  }

  @Override
  public CompletableFuture<Void> truncate(long logIndex) {
    truncationListener.accept(getSyncedBounds());
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public synchronized void close() {
    snapshotThread.shutdownNow();
    closeStore();
  }

  /**
   * Keeps the current snapshot, and the log after it, for a replica that is receiving them. This
   * ends when the log has grown by {@code snapshotBytes}: such a replica would never catch up.
   */
  void postponeSnapshots(long snapshotBytes) {
    postponedSnapshotBytes = snapshotBytes;
    earliestSnapshotNanos = System.nanoTime() + POSTPONEMENT_NANOS;
  }

  StandbyKeyIndex getStandbyIndex() {
    return standbyIndex;
  }

  RocksStore getStore() {
    return Objects.requireNonNull(store);
  }

  /** Verifies a snapshot in the background, so that no damaged file is copied to a follower. */
  CompletableFuture<Void> verifySnapshot(SnapshotInfo snapshot) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            getSnapshots().verifyLatest(snapshot);
          } catch (IOException e) {
            if (e instanceof DamagedStoreException) {
              recordFailure(e);
            }
            throw new UncheckedIOException(e);
          }
        },
        snapshotThread);
  }

  /** Makes the replica restart. */
  void recordFailure(IOException cause) {
    failure = cause;
    changeListener.run();
  }

  @Nullable IOException getFailure() {
    IOException damage = getStore().getDamage();
    return damage == null ? failure : damage;
  }

  RaftServer.Division getDivision() {
    try {
      return getServer().join().getDivision(getGroupId());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public LogBounds getBounds() {
    return createBounds(getDivision().getRaftLog().getLastEntryTermIndex());
  }

  @Override
  public LogBounds getSyncedBounds() {
    RaftLog log = getDivision().getRaftLog();
    return createBounds(log.getTermIndex(Math.min(log.getFlushIndex(), log.getNextIndex() - 1)));
  }

  @Override
  public void checkSynced(long index) throws IOException {
    // A failed log no longer lowers its flush index for a truncation.
    if (failure != null || getDivision().getRaftLog().getFlushIndex() < index) {
      throw new IOException("the log is not synced up to index " + index, failure);
    }
  }

  @Override
  public boolean contradictsCommitted(TermIndex entry) {
    RaftLog log = getDivision().getRaftLog();
    TermIndex snapshotEntry = Objects.requireNonNull(getLatestSnapshot()).getTermIndex();
    if (entry.getIndex() <= snapshotEntry.getIndex()) {
      return entry.getTerm() > snapshotEntry.getTerm();
    }
    TermIndex committed =
        entry.getIndex() <= log.getLastCommittedIndex() ? log.getTermIndex(entry.getIndex()) : null;
    return committed != null && !committed.equals(entry);
  }

  @Override
  public synchronized boolean contradictsSnapshot(Path checkpoint) throws IOException {
    StoreView received = StoreFiles.readKeys(checkpoint, StoredHistory.listKeys());
    try (StoreSnapshot view = getStore().openSnapshot()) {
      return !StoredHistory.mayPrecede(view, received);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void adoptBranches(BranchList leaderList) throws IOException {
    branchFile.extendList(leaderList);
    if (branchFile.getList().contradicts(leaderList)) {
      throw new IOException("the replica has listed another branch than its leader");
    }
  }

  @Override
  public long getLastTerm() {
    return getBounds().lastEntry().getTerm();
  }

  @Override
  public long getCommitIndex() {
    return getDivision().getRaftLog().getLastCommittedIndex();
  }

  @Override
  public long getSnapshotTerm() {
    return Objects.requireNonNull(getLatestSnapshot()).getTerm();
  }

  @Override
  public long findTerm(long index) {
    TermIndex entry = getDivision().getRaftLog().getTermIndex(index);
    return entry == null ? 0 : entry.getTerm();
  }

  /** Returns the history of the applied entries, or null if no epoch has begun. */
  synchronized @Nullable StoredHistory loadHistory() {
    try (StoreSnapshot view = getStore().openSnapshot()) {
      return StoredHistory.load(view);
    }
  }

  private LogBounds createBounds(@Nullable TermIndex logEntry) {
    TermIndex snapshotEntry = Objects.requireNonNull(getLatestSnapshot()).getTermIndex();
    return new LogBounds(
        getDivision().getInfo().getCurrentTerm(),
        logEntry == null || logEntry.compareTo(snapshotEntry) < 0 ? snapshotEntry : logEntry);
  }

  private boolean isSnapshotDue() {
    long nowNanos = System.nanoTime();
    return nowNanos - earliestSnapshotNanos < 0
        ? schedule.getByteCount() >= FlushSchedule.MAX_BYTES + postponedSnapshotBytes
        : schedule.isDue(nowNanos);
  }

  private void applyFragment(CommitFragment fragment, TermIndex position) {
    if (fragment.isFirst()) {
      pendingFragments.clear();
    }
    pendingFragments.add(fragment);
    if (!fragment.isLast()) {
      return;
    }
    ByteBuffer mutations = CommitFragment.joinData(pendingFragments);
    pendingFragments.clear();
    try {
      getStore().write(mutations, encodePosition(position));
      // Only the first commit of a term can add a branch; see BranchCommitter.
      if (position.getTerm() != lastCommitTerm) {
        lastCommitTerm = position.getTerm();
        saveStoredBranches();
      }
      RaftServer.Division division = getDivision();
      boolean isStandby =
          !division.getInfo().isLeader()
              && division.getRaftLog().getNextIndex() - position.getIndex() < MAX_STANDBY_LAG;
      try (StoreSnapshot view = isStandby ? getStore().openSnapshot() : null) {
        standbyIndex.applyCommit(mutations, view);
      }
    } catch (IOException | UncheckedIOException e) {
      IOException cause = new IOException(e.getMessage(), e);
      recordFailure(cause);
      throw new UncheckedIOException(e.getMessage(), cause);
    }
  }

  /** No snapshot holds the set, because a replica has its leader's before it takes a snapshot. */
  private void applyReplicaSet(ReplicaSet replicas) {
    try {
      members.adoptSet(replicas);
      changeListener.run();
    } catch (IOException e) {
      recordFailure(e);
      throw new UncheckedIOException(e);
    }
  }

  private void saveStoredBranches() throws IOException {
    try (StoreSnapshot view = getStore().openSnapshot()) {
      branchFile.extendList(BranchList.load(view));
    }
  }

  /**
   * Begins the log after an empty store, a restored backup or a former single copy. A store with
   * more writes gets a later position, so it wins the first election and is sent to the others.
   */
  private void createFirstSnapshot() throws IOException {
    if (!isStoreBorrowed) {
      store = openStore();
    }
    try (StoreSnapshot view = getStore().openSnapshot()) {
      if (isStoreBorrowed || view.get(StoreKeys.forAppliedEntry()) == null) {
        // A store that has served without writes still differs from an empty one.
        long minIndex = view.get(StoreKeys.forEpochChain()) == null ? 0 : 1;
        long index = Math.max(minIndex, ShardMetadata.load(view).getWriteCount());
        TermIndex position =
            TermIndex.valueOf(FIRST_TERM, index + (isStoreBorrowed ? BORROWED_INDEX_OFFSET : 0));
        getStore().write(encodePosition(position));
      }
    }
    addSnapshot();
  }

  private void runSnapshot() {
    try {
      addSnapshot();
    } catch (IOException | UncheckedIOException e) {
      LOGGER.warn("A snapshot failed, so the log keeps growing: {}", e.getMessage());
    } finally {
      isTakingSnapshot.set(false);
    }
  }

  private synchronized void addSnapshot() throws IOException {
    Path checkpoint = directory.resolve("checkpoint");
    FileUtils.deleteFully(checkpoint);
    getStore().createCheckpoint(checkpoint);
    getSnapshots().add(checkpoint);
  }

  private static ByteBuffer encodePosition(TermIndex position) {
    ByteBuffer encoded = ByteBuffer.allocate(2 * Long.BYTES);
    Mutations mutations = new Mutations();
    mutations.put(
        StoreKeys.forAppliedEntry(),
        encoded.putLong(position.getTerm()).putLong(position.getIndex()).array());
    return mutations.getEncoded();
  }

  private SnapshotDirectory getSnapshots() {
    return Objects.requireNonNull(snapshots);
  }

  private RocksStore openStore() throws IOException {
    return RocksStore.open(directory, config.origin().blockCache().bytes());
  }

  private void closeStore() {
    if (store != null && !isStoreBorrowed) {
      getStore().close();
    }
  }
}
