package dev.candor.server.replication;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.store.DamagedStoreException;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.RocksStore;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.StorageThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a shard's Raft group. Its thread reports changes of leadership, and restarts the
 * Raft server after a failure, such as a full disk, from which Ratis does not recover. If its files
 * are damaged, it restarts without them. After a long suspend it restarts without its {@link
 * VolatileReplicaState}, because a machine that returns to a snapshot of its memory sees the same.
 */
public final class ReplicatedStore implements ShardStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedStore.class);
  private static final long POLL_MILLIS = 50;
  private static final long HANDOVER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RESTART_DELAY_MILLIS = 2_000;

  /**
   * Spares the usual steps of the wall clock, which {@link LeaseClock} cannot tell from a suspend.
   */
  private static final long LONG_SUSPEND_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final ReplicaGroup group;
  private final long startNanos;
  private final DataDirectory directory;
  private final LeaseClock clock;
  private final Semaphore changes = new Semaphore(0);
  private final CountDownLatch closed = new CountDownLatch(1);
  private final ExecutorService supervisor = StorageThreads.createPool("replica-supervisor", 1);
  private volatile @Nullable RaftReplica replica;
  private volatile @Nullable String failure;
  private volatile Runnable handoverAction = this::transferLeadership;
  private volatile int nodeFitness;
  private volatile ServiceState serviceState = ServiceState.UNKNOWN;
  private @Nullable DamagedStoreException damage;
  private @Nullable Thread handoverThread;

  /** Creates the store of an origin that started at {@code startNanos}. */
  public ReplicatedStore(
      ReplicaGroup group, DataDirectory directory, LeaseClock clock, long startNanos) {
    this.startNanos = startNanos;
    this.group = group;
    this.directory = directory;
    this.clock = clock;
    watchForSuspend();
  }

  @Override
  public void start(Listener listener) throws IOException {
    RaftDirectoryMigration.renameGroupDirectory(group, directory);
    try {
      replica = startReplica();
    } catch (DamagedStoreException e) {
      recordFailure(e);
    }
    supervisor.execute(() -> superviseReplica(listener, 0));
  }

  /** Starts a Raft server on the open store of a single copy, and reports nothing yet. */
  RaftReplica startOnBorrowedStore(RocksStore store) throws IOException {
    return new RaftReplica(group, directory, clock, startNanos, store, changes::release);
  }

  /**
   * Takes the result of {@link #startOnBorrowedStore}. {@code listener} already leads {@code term}.
   */
  void continueLeading(RaftReplica started, long term, Listener listener) {
    replica = started;
    supervisor.execute(() -> superviseReplica(listener, term));
  }

  /** Makes one attempt at {@code request}. Blocks. */
  ReplicaAnswer submitRequest(ReplicaRequest request) {
    RaftReplica current = replica;
    return current == null
        ? ReplicaAnswer.createFailure(
            ReplicaAnswer.Outcome.UNAVAILABLE,
            "this replica is restarting",
            group.members().getSet())
        : current.getChanger().submitRequest(request);
  }

  @Override
  public int getLeaderIndex() {
    RaftReplica current = replica;
    return current == null ? NO_LEADER : current.getLeaderIndex();
  }

  @Override
  public boolean isCurrent() {
    RaftReplica current = replica;
    return current != null && current.isCurrent();
  }

  @Override
  public @Nullable String getFailure() {
    return failure;
  }

  @Override
  public @Nullable String findLoss() {
    RaftReplica current = replica;
    return current == null ? null : current.findLoss();
  }

  @Override
  public boolean acceptLoss() {
    RaftReplica current = replica;
    return current != null && current.acceptLoss();
  }

  /** Each loss has a later term than the one before it. */
  @Override
  public long getAcceptedLossId() {
    return group.memory().getAcceptedLossTerm();
  }

  @Override
  public Map<String, Object> getDetails() {
    RaftReplica current = replica;
    return current == null ? Map.of() : current.getDetails();
  }

  @Override
  public StoreSnapshot openSnapshot() {
    return Objects.requireNonNull(replica, "the replica is restarting").openSnapshot();
  }

  @Override
  public void createCheckpoint(Path target) throws IOException {
    Objects.requireNonNull(replica, "the replica is restarting").createCheckpoint(target);
  }

  @Override
  public boolean hasQuorum() {
    RaftReplica current = replica;
    return current != null && current.hasQuorum();
  }

  @Override
  public void setHandoverAction(Runnable action) {
    handoverAction = action;
  }

  @Override
  public void setFitness(boolean isInConflict, int regionCount) {
    nodeFitness = isInConflict ? LeaderFitness.IN_CONFLICT : regionCount;
  }

  @Override
  public void setServiceState(ServiceState state) {
    serviceState = state;
  }

  @Override
  public void announceLeaving() {
    RaftReplica current = replica;
    if (current != null) {
      current.announceLeaving();
    }
  }

  @Override
  public void transferLeadership() {
    RaftReplica current = replica;
    if (current != null) {
      try {
        current.getHandover().handOverLeadership();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void close() {
    closed.countDown();
    changes.release();
    supervisor.close();
  }

  /** Takes a measurement of a {@link WakeUpMonitor}. Without any, the replica is never starved. */
  void recordWakeUp(long nowNanos) {
    RaftReplica current = replica;
    if (current != null) {
      current.recordWakeUp(nowNanos);
    }
  }

  /** Measures the gain from the lowest offset, so that a backward step cancels a forward one. */
  private void watchForSuspend() {
    AtomicLong minOffsetNanos = new AtomicLong(clock.getWallOffsetNanos());
    AtomicBoolean hasGained = new AtomicBoolean();
    group
        .memory()
        .setRestoreCheck(
            () -> {
              // Only a reading notices a suspend.
              var _ = clock.readNanos();
              long earlierMinNanos = minOffsetNanos.get();
              long offsetNanos = clock.getWallOffsetNanos();
              if (offsetNanos < earlierMinNanos) {
                minOffsetNanos.accumulateAndGet(offsetNanos, Math::min);
              } else if (offsetNanos - earlierMinNanos >= LONG_SUSPEND_NANOS) {
                hasGained.set(true);
              }
              return hasGained.get();
            });
  }

  private RaftReplica startReplica() throws IOException {
    if (group.memory().mayBeRestored()) {
      LOGGER.warn(
          "The wall clock has gained over {} s on the monotonic one, as after the restore of a virtual machine; this replica recovers as after a reboot",
          TimeUnit.NANOSECONDS.toSeconds(LONG_SUSPEND_NANOS));
      group.memory().discardState();
      watchForSuspend();
    }
    if (damage != null) {
      DamageRepair.discardFiles(group.withCurrentIndex(), directory, damage);
      damage = null;
    }
    return new RaftReplica(
        group.withCurrentIndex(), directory, clock, startNanos, null, changes::release);
  }

  private void recordFailure(Exception cause) {
    if (cause instanceof DamagedStoreException found) {
      damage = found;
    }
    failure = cause.getMessage();
    LOGGER.error("Restarting the replica in {} ms: {}", RESTART_DELAY_MILLIS, cause.toString());
  }

  private void superviseReplica(Listener listener, long firstTerm) {
    try {
      long reportedTerm = firstTerm;
      do {
        RaftReplica started = replica;
        try (RaftReplica current = started == null ? startReplica() : started) {
          replica = current;
          failure = null;
          reportLeadership(current, listener, reportedTerm);
        } catch (IOException | RuntimeException e) {
          recordFailure(e);
        }
        reportedTerm = 0;
      } while (!closed.await(failure == null ? 0 : RESTART_DELAY_MILLIS, TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void startHandover(Runnable action) {
    handoverThread =
        Thread.ofPlatform()
            .name("replica-handover")
            .daemon()
            .start(
                () -> {
                  action.run();
                  LockSupport.parkNanos(HANDOVER_INTERVAL_NANOS);
                });
  }

  /**
   * Returns when the store is closed, or the replica {@linkplain RaftReplica#needsRestart needs a
   * restart}, as also after a long suspend.
   */
  private void reportLeadership(RaftReplica current, Listener listener, long firstTerm)
      throws IOException, InterruptedException {
    long reportedTerm = firstTerm;
    long electedNanos = clock.readNanos();
    boolean wasCurrent = false;
    String reportedLoss = null;
    try {
      while (closed.getCount() > 0 && !current.needsRestart() && !group.memory().mayBeRestored()) {
        long term = current.pollPreparedTerm();
        current.checkProgress();
        if (!wasCurrent && current.isCurrent()) {
          wasCurrent = true;
          FileUtils.deleteFully(directory.resolve(DamageRepair.DAMAGED_DIRECTORY));
        }
        String loss = current.findLoss();
        if (loss != null && !loss.equals(reportedLoss)) {
          reportedLoss = loss;
          LOGGER.error("Refusing all requests, because {}", loss);
        }
        if (term != reportedTerm) {
          reportedTerm = term;
          listener.onLeadershipEnded();
          if (term > 0) {
            group.members().saveFirstVersion();
            electedNanos = clock.readNanos();
            LOGGER.info("Elected leader of shard {} for term {}", group.getShard(), term);
            listener.onLeadershipStarted(current.createLog(term), current.createAuthority(term));
          }
        }
        current.updateFitness(nodeFitness);
        current.setServiceState(term > 0 ? serviceState : ServiceState.UNKNOWN);
        current.getChanger().poll(term, serviceState == ServiceState.SERVING);
        boolean isRemovalPending = current.getChanger().takeHandoverRequest() && term > 0;
        if (handoverThread == null || !handoverThread.isAlive()) {
          switch (isRemovalPending
              ? LeaderHandover.Decision.HAND_OVER_BETWEEN_WRITES
              : current.getHandover().decideHandover(term > 0 ? electedNanos : Long.MAX_VALUE)) {
            case HAND_OVER_BETWEEN_WRITES -> startHandover(handoverAction);
            case HAND_OVER_IMMEDIATELY -> startHandover(this::transferLeadership);
            case KEEP_LEADERSHIP -> {}
          }
        }
        var _ = changes.tryAcquire(POLL_MILLIS, TimeUnit.MILLISECONDS);
      }
    } finally {
      replica = null;
      listener.onLeadershipEnded();
    }
  }
}
