package dev.candor.server.origin;

import dev.candor.client.Version;
import dev.candor.core.cache.HeapShare;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.origin.IdempotencyKey;
import dev.candor.core.origin.OriginMessage;
import dev.candor.core.origin.OriginNode;
import dev.candor.core.origin.OriginStatus;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.Storage;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.origin.WriteResult;
import dev.candor.core.origin.values.FillService;
import dev.candor.core.replication.ReplicaAnnouncer;
import dev.candor.core.wire.Message;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.config.Placement;
import dev.candor.server.http.Problem;
import dev.candor.server.metrics.Meters;
import dev.candor.server.postgres.PostgresSource;
import dev.candor.server.postgres.ShardLeader;
import dev.candor.server.replication.ShardMembers;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.StorageThreads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects an {@link OriginNode} to its store, and offers it to other threads. */
final class LocalShard implements StateMachine, ShardStore.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalShard.class);

  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Limits the wait for a region whose log is behind its rate or window. */
  private static final long FILL_DRAIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final NodeContext context;
  private final OriginNode node;
  private final ShardStore store;
  private final ShardMembers members;
  private final ReplicaAnnouncer announcer;
  private final StorageThreads threads;
  private final OriginMetrics metrics;
  private final @Nullable PostgresSource source;
  private final ShardProblems problems;
  private final HandoverGate handoverGate;
  private final SubscriberRegions subscriberRegions;
  private Runnable pollAction = () -> {};
  private boolean hasSettingsConflict;
  private @Nullable CommitLog currentLog;
  private volatile @Nullable FormerOwnerCheck formerOwners;
  private volatile OriginStatus status;

  private volatile @Nullable String confirmationObstacle;
  private volatile boolean hasServingSource;
  private volatile long nextTick;
  private volatile @Nullable EpochChain chain;

  /** Taken at the next poll. A write waits for its tick anyway, so it need not wake the thread. */
  private final Queue<LongConsumer> submittedWrites = new ConcurrentLinkedQueue<>();

  private final Map<Executor, List<Runnable>> pendingResponses = new HashMap<>();
  private final Queue<Runnable> waitingReads = new ArrayDeque<>();
  private long readPermitCount;
  private volatile @Nullable Predicate<String> movingKeys;

  LocalShard(
      NodeContext context,
      OriginNode node,
      ShardStore store,
      ShardMembers members,
      StorageThreads threads,
      OriginMetrics metrics,
      @Nullable PostgresSource source) {
    this.context = context;
    readPermitCount =
        Math.max(2, context.heap().getShareBytes(HeapShare.CLIENT_READS) / Value.MAX_BODY_BYTES);
    this.node = node;
    this.store = store;
    this.members = members;
    announcer =
        new ReplicaAnnouncer(
            context.self().address(),
            getShard(),
            context.topology(),
            context.transport(),
            members::getSet,
            this::hasFreshSeal);
    this.threads = threads;
    this.metrics = metrics;
    this.source = source;
    problems = new ShardProblems(context.config(), source);
    subscriberRegions = new SubscriberRegions(context.transport()::send);
    handoverGate =
        new HandoverGate(
            store::getLeaderIndex,
            this::isLeaderMissing,
            store::hasQuorum,
            context.clock()::readNanos);
    status = node.getStatus();
  }

  /** Submits a write. The callback runs at once or on {@code executor}, and must not throw. */
  void write(WriteRequest request, Executor executor, Consumer<ShardOutcome> callback) {
    write(request, true, executor, callback);
  }

  /** Omits the {@link FormerOwnerCheck} unless {@code checksFormerOwners}. */
  void write(
      WriteRequest request,
      boolean checksFormerOwners,
      Executor executor,
      Consumer<ShardOutcome> callback) {
    if (source != null && needsFence(request.after())) {
      source.runAfterFence(
          () -> submitWrite(request, checksFormerOwners, executor, callback), executor);
    } else {
      submitWrite(request, checksFormerOwners, executor, callback);
    }
  }

  /** Returns the rules from before a recent placement change; null unless this replica leads. */
  @Nullable List<Placement> listFormerPlacements() {
    FormerOwnerCheck check = formerOwners;
    return check == null ? null : check.listFormerPlacements();
  }

  /** Returns the outcome that {@code shard} recorded before a placement change, or null. Blocks. */
  @Nullable ShardOutcome queryFormerShard(int shard, IdempotencyKey key) {
    CompletableFuture<@Nullable WriteResult> answer = new CompletableFuture<>();
    submittedWrites.add(
        nowNanos -> {
          FormerOwnerCheck check = formerOwners;
          if (check == null) {
            answer.complete(new WriteResult.Refused(WriteResult.Cause.NOT_SERVING));
          } else {
            check.queryShard(shard, key, answer::complete, nowNanos);
          }
        });
    WriteResult result = answer.join();
    return result == null ? null : createOutcome(result);
  }

  private ShardOutcome createOutcome(WriteResult result) {
    return result instanceof WriteResult.Written(Version version)
        ? new ShardOutcome.Written(version)
        : new ShardOutcome.Failed(
            problems.describeFailure(result, status), status.position().tick());
  }

  /** A write takes the commit time of the last fence, which must not precede its dependencies'. */
  private boolean needsFence(List<Version> after) {
    return source != null && after.stream().anyMatch(version -> version.shard() != getShard());
  }

  private void submitWrite(
      WriteRequest request,
      boolean checksFormerOwners,
      Executor executor,
      Consumer<ShardOutcome> callback) {
    String failure = store.getFailure();
    if (failure != null) {
      String detail = "nothing was written, because " + failure;
      callback.accept(new ShardOutcome.Failed(Problem.createRefusal("store_failed", detail)));
      return;
    }
    if (source != null && source.mayDeleteUnmappedKeys()) {
      callback.accept(new ShardOutcome.Failed(describeUnavailability()));
      return;
    }
    Consumer<WriteResult> recordingCallback =
        result -> {
          handoverGate.onWriteEnded();
          metrics.recordWrite(request, result);
          ShardOutcome outcome = createOutcome(result);
          pendingResponses
              .computeIfAbsent(executor, _ -> new ArrayList<>())
              .add(() -> callback.accept(outcome));
        };
    handoverGate.onWriteStarted();
    submittedWrites.add(
        nowNanos -> {
          if (movingKeys != null && request.changes().getKeys().stream().anyMatch(this::isMoving)) {
            Problem problem = ShardProblems.createPlacementChanging();
            handoverGate.onWriteEnded();
            executor.execute(() -> callback.accept(new ShardOutcome.Failed(problem)));
            return;
          }
          if (checksFormerOwners) {
            writeOnce(request, recordingCallback, nowNanos);
          } else {
            node.write(request, recordingCallback, nowNanos);
          }
        });
  }

  private void writeOnce(WriteRequest request, Consumer<WriteResult> callback, long nowNanos) {
    FormerOwnerCheck check = formerOwners;
    if (check == null || !check.isActive()) {
      node.write(request, callback, nowNanos);
      return;
    }
    check.checkWrite(
        request,
        result -> {
          if (result == null) {
            node.write(request, callback, context.clock().readNanos());
          } else {
            callback.accept(result);
          }
        },
        nowNanos);
  }

  /** Runs {@code action} once the running commit has been sealed, undone or left to a successor. */
  void runAfterCommits(Runnable action) {
    context.transport().execute(() -> awaitTickChange(node.getStatus().position().tick(), action));
  }

  private void awaitTickChange(long sealedTick, Runnable action) {
    OriginStatus current = node.getStatus();
    if (current.state() == OriginStatus.State.SERVING && current.position().tick() == sealedTick) {
      CompletableFuture.delayedExecutor(
              MAX_POLL_INTERVAL_NANOS, TimeUnit.NANOSECONDS, context.transport())
          .execute(() -> awaitTickChange(sealedTick, action));
    } else {
      action.run();
    }
  }

  /** Throws a {@code ProblemException} if only PostgreSQL may write {@code key}. */
  void checkUnmapped(String key) {
    if (source != null) {
      source.checkUnmapped(key);
    }
  }

  @Nullable PostgresSource getSource() {
    return source;
  }

  /** Sets the keys that are changing shard, or with null ends the change. */
  void setMovingKeys(@Nullable Predicate<String> keys) {
    movingKeys = keys;
  }

  boolean isMoving(String key) {
    Predicate<String> keys = movingKeys;
    return keys != null && keys.test(key);
  }

  /** Records whether the settings contradict the store. Runs on the mesh thread. */
  void setSettingsConflict(boolean hasConflict) {
    hasSettingsConflict = hasConflict;
  }

  /** Sets what runs before each poll. Must precede the start of the transport. */
  void setPollAction(Runnable action) {
    pollAction = action;
  }

  /** Repeats the values in transit, and then hands over between writes. Blocks. */
  void handOverLeadership() {
    runWhenDrained(store::transferLeadership);
  }

  /**
   * Runs {@code restart}, which calls {@link #onLeadershipEnded}, on the mesh thread and between
   * writes. New requests wait for the next epoch. Returns at once.
   */
  void restartBetweenWrites(Runnable restart) {
    Thread.startVirtualThread(
        () ->
            runWhenDrained(
                () -> {
                  runOnMeshThread(restart);
                  runOnMeshThread(this::updateStatus);
                  long deadlineNanos = context.clock().readNanos() + HandoverGate.TIMEOUT_NANOS;
                  while (status.state() != OriginStatus.State.SERVING
                      && context.clock().readNanos() < deadlineNanos) {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
                  }
                }));
  }

  private void runOnMeshThread(Runnable task) {
    CompletableFuture.runAsync(task, context.transport()).join();
  }

  private synchronized void runWhenDrained(Runnable action) {
    FillService fills = node.getFillService();
    context.transport().execute(() -> fills.setPaused(true));
    try {
      long deadlineNanos = context.clock().readNanos() + FILL_DRAIN_TIMEOUT_NANOS;
      while (!context
              .transport()
              .submit(_ -> fills.isDelivered())
              .completeOnTimeout(false, FILL_DRAIN_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
              .join()
          && context.clock().readNanos() < deadlineNanos) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
      }
      handoverGate.runBetweenWrites(action);
    } finally {
      // After a transfer, the term has no new stamps, but may not have been ended yet.
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, context.transport())
          .execute(() -> fills.setPaused(false));
    }
  }

  HandoverGate getHandoverGate() {
    return handoverGate;
  }

  /**
   * Reads the sealed version of {@code key}; null if this replica does not serve. Each result holds
   * a copy of the value until {@code executor} has run its callback, so further reads wait for
   * that.
   */
  void read(String key, Executor executor, Consumer<ShardReader.@Nullable Result> callback) {
    List<ShardReader.Lookup> lookups =
        List.of(new ShardReader.Lookup(key, ShardReader.Lookup.LATEST));
    Consumer<ShardReader.@Nullable Result> delivery =
        result ->
            executor.execute(
                () -> {
                  context.transport().execute(this::finishRead);
                  callback.accept(result);
                });
    context
        .transport()
        .execute(
            () -> {
              waitingReads.add(() -> node.getReader().read(lookups, delivery));
              startReads();
            });
  }

  /**
   * Returns whether a replica of this shard proves within {@code timeout} that it serves. Blocks.
   */
  boolean awaitServingLeader(Duration timeout) {
    long startNanos = context.clock().readNanos();
    while (context.clock().readNanos() - startNanos < timeout.toNanos()) {
      if (context
          .transport()
          .submit(nowNanos -> node.confirmServingLeader(startNanos, nowNanos))
          .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
          .join()) {
        return true;
      }
      LockSupport.parkNanos(MAX_POLL_INTERVAL_NANOS);
    }
    return false;
  }

  /** See {@link OriginNode#querySilentShards}. */
  CompletableFuture<List<Integer>> querySilentShards() {
    return context.transport().submit(node::querySilentShards);
  }

  /** Explains lost writes that the shard's other origins may still hold, or returns null. */
  @Nullable String findOutdatedReplicas() {
    if (hasServingSource) {
      return "this directory was restored or adopted, but its peers see the shard's former origins serve. Stop this origin, or all of those";
    }
    return hasLostWrites() && announcer.hasOutdatedSet()
        ? "this directory is from before a change of the shard's replicas, which may still run and hold the writes that it lacks. Start this origin on an empty directory, with the current 'shards'. If no replica is left, run 'candor store adopt --reset-replicas' on this one"
        : null;
  }

  /** Explains what a restored, adopted or copied directory waits for, or returns null. */
  @Nullable String findMissingWitnesses() {
    String obstacle = confirmationObstacle;
    return obstacle == null ? null : problems.describeMissingWitnesses(obstacle);
  }

  boolean hasLostWrites() {
    return status.rollback() != null || store.findLoss() != null;
  }

  CompletableFuture<Boolean> acceptLoss() {
    return context.transport().submit(_ -> store.acceptLoss() || node.acceptLoss());
  }

  /** Returns the status as of the last poll. */
  OriginStatus getStatus() {
    return status;
  }

  /** Returns the replica that is believed to lead {@code shard}, or {@code NO_LEADER}. */
  int getLeaderIndex(int shard) {
    return shard == getShard() ? store.getLeaderIndex() : node.getLeaderIndex(shard);
  }

  int getShard() {
    return context.config().origin().shard();
  }

  private boolean hasFreshSeal() {
    ShardReader.Seal seal = node.getReader().getSeal();
    return seal != null && Stamps.isFresh(seal.stampNanos(), context.clock().readNanos());
  }

  int getOwnIndex() {
    return members.getOwnIndex();
  }

  boolean isLeaderOf(int shard) {
    return shard == getShard() && store.getLeaderIndex() == getOwnIndex();
  }

  /** Returns whether a write that depends on {@code after} is stored before later writes. */
  boolean keepsOrder(List<Version> after) {
    for (Version version : after) {
      if (version.tick() > nextTick) {
        return false;
      }
    }
    FormerOwnerCheck check = formerOwners;
    return !needsFence(after) && (check == null || !check.isActive());
  }

  /** Returns whether {@code version} names a write that its shard's store lacks. */
  boolean isLost(Version version, long sealedTick) {
    EpochChain current = chain;
    return version.shard() == getShard()
        ? current != null && current.excludes(version, sealedTick)
        : node.isLostByOtherShard(version);
  }

  /** Explains why this replica does not serve. */
  Problem describeUnavailability() {
    String failure = isLeaderOf(getShard()) ? store.getFailure() : null;
    if (failure != null && status.rollback() == null) {
      return Problem.createRefusal(
          "store_failed", "shard " + getShard() + " cannot answer, because " + failure);
    }
    String missingWitnesses = findMissingWitnesses();
    if (missingWitnesses != null) {
      return Problem.createRefusal("starting", missingWitnesses);
    }
    String loss = store.findLoss();
    return loss == null
        ? problems.describeUnavailability(status)
        : Problem.createRefusal("rolled_back", loss);
  }

  ShardProblems getProblems() {
    return problems;
  }

  @Override
  public void onLeadershipStarted(CommitLog log, StampAuthority authority) {
    metrics.recordLeadership();
    context.transport().execute(() -> startLeading(log, authority));
  }

  @Override
  public void onLeadershipEnded() {
    context
        .transport()
        .execute(
            () -> {
              currentLog = null;
              replaceFormerOwners(null);
              if (source != null) {
                source.stopLeading();
              }
              node.stopLeading();
            });
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    announcer.onMessage(sender, message, nowNanos);
    subscriberRegions.onMessage(sender, message, nowNanos);
    FormerOwnerCheck check = sender.role() == Role.ORIGIN ? formerOwners : null;
    if (check != null && message instanceof OriginMessage.RepeatQuery query) {
      ShardReader.Seal seal = node.getReader().getSeal();
      if (seal != null && Stamps.isFresh(seal.stampNanos(), nowNanos)) {
        check.onQuery(sender.address(), query);
      }
    } else if (check != null && message instanceof OriginMessage.RepeatAnswer answer) {
      check.onAnswer(answer);
    } else {
      node.onMessage(sender, message, nowNanos);
    }
  }

  @Override
  public long poll(long pollNanos) {
    pollAction.run();
    // The arrival time of a write must not be earlier than its submission.
    List<LongConsumer> writes = new ArrayList<>();
    for (LongConsumer write; (write = submittedWrites.poll()) != null; ) {
      writes.add(write);
    }
    long nowNanos = writes.isEmpty() ? pollNanos : context.clock().readNanos();
    writes.forEach(write -> write.accept(nowNanos));
    long deadlineNanos = Math.min(node.poll(nowNanos), nowNanos + MAX_POLL_INTERVAL_NANOS);
    FormerOwnerCheck check = formerOwners;
    if (check != null) {
      check.poll(nowNanos);
    }
    flushResponses();
    updateStatus();
    handoverGate.pollQuorum();
    announcer.poll(nowNanos);
    chain = node.getDeltaSource().getChain();
    nextTick = node.getNextTick(nowNanos);
    store.setFitness(
        hasSettingsConflict || context.transport().getAdmission().getConflict() != null,
        source == null || source.reachesPrimary() ? subscriberRegions.countRegions(nowNanos) : 0);
    return deadlineNanos;
  }

  private void updateStatus() {
    OriginStatus current = node.getStatus();
    if (current.state() != status.state()) {
      if (current.rollback() != null) {
        LOGGER.error(
            "Refusing all requests, because {}", problems.describeRollback(current.rollback()));
      } else {
        LOGGER.info("Shard {} is {}", getShard(), Meters.formatLabel(current.state()));
      }
    }
    status = current;
    String obstacle = node.findConfirmationObstacle();
    if (obstacle != null && !obstacle.equals(confirmationObstacle)) {
      LOGGER.info("Not serving yet, because {}", problems.describeMissingWitnesses(obstacle));
    }
    confirmationObstacle = obstacle;
    hasServingSource = status.state() != OriginStatus.State.FOLLOWING && node.hasServingSource();
    store.setServiceState(
        switch (current.state()) {
          case SERVING -> ShardStore.ServiceState.SERVING;
          case ROLLED_BACK ->
              Objects.requireNonNull(current.rollback()).hasLaterWrites()
                  ? ShardStore.ServiceState.FORKED
                  : ShardStore.ServiceState.ROLLED_BACK;
          default -> ShardStore.ServiceState.UNKNOWN;
        });
  }

  /** Returns whether an election is running, or this replica has won it and does not yet serve. */
  private boolean isLeaderMissing(int leaderIndex) {
    OriginStatus current = status;
    boolean isStarting =
        leaderIndex == getOwnIndex()
            && (current.state() != OriginStatus.State.SERVING
                || (source != null && source.isStarting()))
            && current.rollback() == null;
    return isStarting || leaderIndex == ShardStore.NO_LEADER;
  }

  /** Wakes each executor once per commit, so that its responses share system calls. */
  private void flushResponses() {
    if (!pendingResponses.isEmpty()) {
      pendingResponses.forEach(
          (executor, tasks) -> executor.execute(() -> tasks.forEach(Runnable::run)));
      pendingResponses.clear();
    }
  }

  private void finishRead() {
    readPermitCount++;
    startReads();
  }

  private void startReads() {
    while (readPermitCount > 0 && !waitingReads.isEmpty()) {
      readPermitCount--;
      waitingReads.remove().run();
    }
  }

  private void replaceFormerOwners(@Nullable FormerOwnerCheck check) {
    FormerOwnerCheck replaced = formerOwners;
    formerOwners = check;
    if (replaced != null) {
      replaced.refuseWaiters();
    }
  }

  private void startLeading(CommitLog log, StampAuthority authority) {
    currentLog = log;
    Runnable restart =
        () -> {
          if (log.equals(currentLog)) {
            startLeading(log, authority);
          }
        };
    Storage storage = threads.createStorage(log, metrics::recordCommit, restart);
    replaceFormerOwners(new FormerOwnerCheck(context, log, storage));
    node.startLeading(
        storage,
        source == null
            ? authority
            : source.startLeading(
                new ShardLeader(node, submittedWrites::add, () -> nextTick, log, authority)));
  }
}
