package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.delta.CommitTimes;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.ShardReader.Seal;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.origin.values.SealedChanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Seals the ticks of one epoch.
 *
 * <p>At each multiple of the interval, the waiting writes become one commit. Their tick is sealed
 * when that commit is durable: its snapshot becomes readable, its delta is published, and only then
 * are the writers answered. One commit runs at a time. While it holds its tick open, {@code (t, t]}
 * deltas renew the leases. A tick without writes is sealed without the disk, up to the ceiling that
 * an earlier commit reserved. While a full disk refuses commits, {@link Storage#reserveTicks}
 * raises that ceiling, because edges serve no shard whose ticks fall behind the others'.
 *
 * <p>A commit whose sync failed is undone once the disk works, but a crash before that may keep it.
 * After its timeout, its tick is therefore sealed as an invalidation without values: reads under
 * its key IDs fail, so none denies it or is cached beyond its tick, and the other keys are served.
 */
final class Sequencer {
  /**
   * A slower commit is undone before anyone sees it. A successor would keep it, so no stamp denies
   * its writes after this time either (journal/late-and-repeated-writes.md).
   */
  static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** A commit that ends sooner renews the leases with its own delta, which halves the datagrams. */
  static final long RENEWAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private enum UndoState {
    NOT_STARTED,
    BUILDING_INVERSE,

    /** The inverse waits until the commit is durable. */
    HAS_INVERSE,
    STORING_INVERSE,

    /** The replaced values are too large or unreadable. The commit stays, as with a successor. */
    NO_INVERSE
  }

  private final ShardContext context;
  private final Storage storage;
  private final StampAuthority authority;
  private final EpochChain chain;
  private final DependencyChecker dependencies;
  private final CommitInstants instants;
  private final WriteQueue queue;
  private final SnapshotHistory history;
  private final PurgeService purges;
  private final RecentCollections recentCollections = new RecentCollections();

  private final ChangeIndex changeIndex;
  private WriteIndexes indexes;
  private ShardMetadata metadata;
  private Lineage lineage;
  private long sealedTick;
  private long polledTick;
  private SealedChanges sealedChanges = SealedChanges.NONE;
  private @Nullable GroupCommit runningCommit;
  private long commitStartNanos;
  private long stampLimitNanos;
  private long lastPollNanos;
  private long renewalDeadlineNanos = Long.MAX_VALUE;

  /** Not null between the completion of {@link #runningCommit} and the next poll. */
  private @Nullable StoreSnapshot durableSnapshot;

  private UndoState undoState = UndoState.NOT_STARTED;
  private Mutations inverse = new Mutations();

  /** Whether the tick of {@link #runningCommit} has been sealed without it. */
  private boolean isCommitUndecided;

  private final List<Runnable> grantCallbacks = new ArrayList<>();
  private long reservedTick;
  private boolean isReserving;
  private boolean isUpdatingCollections;
  private boolean isClosed;

  Sequencer(ShardContext context, Storage storage, StampAuthority authority, EpochStart start) {
    this.context = context;
    this.storage = storage;
    this.authority = authority;
    chain = start.chain();
    metadata = start.metadata();
    lineage = start.firstDelta().lineage();
    sealedTick = start.firstDelta().fromTick();
    dependencies = new DependencyChecker(context.topology(), context.network(), context.clock());
    instants = new CommitInstants(authority);
    queue = new WriteQueue(instants, context.clock(), dependencies, storage::isBacklogged);
    indexes = context.indexesFactory().get();
    indexes.keyIndex = Objects.requireNonNullElse(storage.takeKeyIndex(), indexes.keyIndex);
    changeIndex = new ChangeIndex(start.firstDelta().toTick());
    history = new SnapshotHistory(storage);
    purges = new PurgeService(context, this, lineage.epoch());
  }

  void start(Delta firstDelta, StoreSnapshot snapshot, long nowNanos) {
    context.clock().advanceTo(firstDelta.toTick(), nowNanos);
    history.add(firstDelta.toTick(), snapshot, nowNanos);
    seal(firstDelta.toTick(), firstDelta.keyIds(), firstDelta.dependencies(), nowNanos);
    List<CollectionDefinition> definitions = context.routeCollections().get();
    if (definitions != null && !definitions.isEmpty()) {
      // No write or read needs to wait for the first commit to learn of a new collection.
      readStore(CollectionCatalog::load, catalog -> updateCollections(catalog, nowNanos), nowNanos);
    }
    KeyIndex keyIndex = indexes.keyIndex;
    storage.runBetweenCommits(
        view -> {
          keyIndex.loadRecords(view, GroupCommit.LOAD_WEIGHT);
          return !keyIndex.isLoaded();
        });
  }

  void write(WriteRequest request, Consumer<WriteResult> callback, long nowNanos) {
    for (Version dependency : request.after()) {
      if (dependency.shard() == context.shard()
          && chain.excludes(dependency, sealedTick)
          && request.sourcePosition() == null) {
        callback.accept(new WriteResult.Refused(WriteResult.Cause.LOST_VERSION));
        return;
      }
      if (dependency.shard() == context.shard() && dependency.tick() > sealedTick) {
        dependencies.refuseFutureTick(
            cause -> callback.accept(new WriteResult.Refused(cause)), authority, nowNanos);
        return;
      }
    }
    PendingWrite write = new PendingWrite(request, callback, nowNanos);
    if (write.isExpired(nowNanos)) {
      callback.accept(new WriteResult.Refused(WriteResult.Cause.WRITE_EXPIRED));
    } else if (getCommitAgeNanos(nowNanos) > Delivery.TIMEOUT_NANOS
        && request.sourcePosition() == null) {
      callback.accept(new WriteResult.Refused(WriteResult.Cause.OVERLOADED));
    } else {
      queue.add(write, nowNanos);
    }
  }

  long poll(long nowNanos) {
    long purgeNanos = purges.poll(nowNanos);
    stampLimitNanos = getStampLimitNanos(nowNanos);
    lastPollNanos = nowNanos;
    long previousSealedTick = sealedTick;
    if (runningCommit != null) {
      advanceCommit(runningCommit, nowNanos);
    }
    while (!grantCallbacks.isEmpty() && storage.hasFailed()) {
      grantCallbacks.removeFirst().run();
    }
    long tick = context.clock().getTick(nowNanos);
    boolean isNewTick = tick > polledTick;
    if (isNewTick) {
      polledTick = tick;
      dependencies.checkWaiters(nowNanos);
      queue.refuseExpired(nowNanos);
      history.releaseExpired(nowNanos);
      if (runningCommit != null && getCommitAgeNanos(nowNanos) > COMMIT_TIMEOUT_NANOS) {
        runningCommit.abandonWrites();
      }
    }
    if (tick > sealedTick && !isClosed) {
      boolean isRenewalDue = isNewTick && sealedTick == previousSealedTick;
      boolean isCeilingNear = metadata.ceilingTick - tick < GroupCommit.RESERVED_TICKS / 2;
      if (runningCommit == null && (isCeilingNear || queue.hasWritesFor(tick))) {
        startCommit(tick, nowNanos);
        if (isRenewalDue) {
          isRenewalDue = false;
          renewalDeadlineNanos = nowNanos + RENEWAL_DELAY_NANOS;
        }
      }
      boolean isTickOpen = isTickOpen();
      long ceilingTick = getCeilingTick();
      if (isNewTick && !isTickOpen && ceilingTick - tick < GroupCommit.RESERVED_TICKS / 4) {
        reserveTicks(tick + GroupCommit.RESERVED_TICKS);
      }
      long emptyTick = isTickOpen ? sealedTick : Math.min(tick, ceilingTick);
      if (emptyTick > sealedTick || isRenewalDue || nowNanos >= renewalDeadlineNanos) {
        seal(emptyTick, KeySet.EMPTY, Dependencies.NONE, nowNanos);
      }
    } else if (runningCommit == null
        && !isClosed
        && instants.hasRemainder()
        && sealedTick + 1 < Math.min(context.clock().getNextTick(nowNanos), metadata.ceilingTick)
        && queue.hasWritesFor(sealedTick + 1)) {
      // The writes after a boundary must not wait for another interval.
      startCommit(sealedTick + 1, nowNanos);
    }
    return Math.min(
        context.clock().getNextTickNanos(nowNanos), Math.min(renewalDeadlineNanos, purgeNanos));
  }

  void read(
      List<ShardReader.Lookup> lookups,
      Consumer<ShardReader.@Nullable Result> callback,
      long nowNanos) {
    GroupCommit undecided = isCommitUndecided ? runningCommit : null;
    Seal seal = getSeal(nowNanos);
    long minimumTick = metadata.minimumTick;
    history.<ShardReader.Result>read(
        Storage.ReadKind.LOOKUP,
        entries -> {
          VersionReader reader =
              new VersionReader(
                  context.shard(), minimumTick, seal.tick(), entries, recentCollections);
          return new ShardReader.Result(seal, reader.readPrefix(lookups));
        },
        result -> callback.accept(isClosed || deniesCommit(result, undecided) ? null : result),
        nowNanos);
  }

  /** A commit also changes keys that it does not name: collections, and the paths of a subtree. */
  private static boolean deniesCommit(
      ShardReader.@Nullable Result result, @Nullable GroupCommit commit) {
    return result != null
        && commit != null
        && result.versions().stream()
            .anyMatch(versions -> commit.getKeyIds().contains(versions.getLast().keyId()));
  }

  void loadChangesSince(long fromTick, Consumer<@Nullable Delta> callback, long nowNanos) {
    int shardCount = context.topology().shardCount();
    GroupCommit undecided = isCommitUndecided ? runningCommit : null;
    long lastWriteTick = undecided == null ? metadata.lastWriteTick : undecided.getTick();
    GapDeltaFactory factory =
        new GapDeltaFactory(context.shard(), shardCount, getSeal(nowNanos), lastWriteTick);
    CommitTimes times = instants.describeHistory(sealedTick);
    history.<Delta>read(
        Storage.ReadKind.SCAN,
        entries -> {
          BitSet keyIds = changeIndex.findChangedIds(entries.getLast().snapshot, fromTick);
          if (undecided != null && fromTick < lastWriteTick) {
            undecided.getKeyIds().forEach(keyIds::set);
          }
          return factory.createDelta(fromTick, keyIds).withCommitTimes(times);
        },
        delta -> callback.accept(isClosed ? null : delta),
        nowNanos);
  }

  /** Returns the changes of the delta that the seal listener is being called with. */
  SealedChanges getSealedChanges() {
    return sealedChanges;
  }

  /**
   * Runs {@code task} on the last sealed state, behind no scan. The callback receives null if the
   * read failed.
   */
  <T> void readStore(Function<StoreView, T> task, Consumer<@Nullable T> callback, long nowNanos) {
    history.<T>read(
        Storage.ReadKind.LOOKUP,
        entries -> task.apply(entries.getLast().snapshot),
        result -> callback.accept(isClosed ? null : result),
        nowNanos);
  }

  /** Calls back with the region's grant: empty if none is stored, and null if the read failed. */
  void loadGrant(String region, Consumer<byte @Nullable []> callback, long nowNanos) {
    history.<byte[]>read(
        Storage.ReadKind.LOOKUP,
        entries ->
            Objects.requireNonNullElse(
                entries.getLast().snapshot.get(StoreKeys.forGrant(region)), new byte[0]),
        callback,
        nowNanos);
  }

  /**
   * Calls back once the grant is durable, or the disk has failed. The grant then has no competing
   * leader's to precede, and a crash that loses it only repeats fills.
   */
  void storeGrant(String region, byte[] grant, Runnable callback) {
    grantCallbacks.add(callback);
    Mutations mutations = new Mutations();
    mutations.put(StoreKeys.forGrant(region), grant);
    storage.commit(
        _ -> mutations,
        snapshot -> {
          snapshot.close();
          if (grantCallbacks.remove(callback)) {
            callback.run();
          }
        });
  }

  Seal getSeal(long nowNanos) {
    return new Seal(lineage, sealedTick, getStampNanos(nowNanos));
  }

  /** Returns a seal whose stamp proves only that no higher version had been issued. */
  Seal getLeadershipSeal(long nowNanos) {
    return new Seal(lineage, sealedTick, authority.getLeadershipStampNanos(nowNanos));
  }

  /** Returns the counters after the last sealed commit. */
  ShardMetadata getMetadata() {
    return metadata;
  }

  EpochChain getChain() {
    return chain;
  }

  DependencyChecker getDependencies() {
    return dependencies;
  }

  PurgeService getPurges() {
    return purges;
  }

  OriginStatus getStatus() {
    return new OriginStatus(
        OriginStatus.State.SERVING,
        new Position(lineage, sealedTick),
        metadata.getKeyCount(),
        queue.getQueuedBytes(),
        null);
  }

  void close() {
    isClosed = true;
    history.close();
    if (durableSnapshot != null) {
      durableSnapshot.close();
    }
    if (runningCommit != null) {
      runningCommit.abandonWrites();
    }
    dependencies.refuseAll();
    queue.refuseAll();
  }

  private long getStampNanos(long nowNanos) {
    long stampNanos =
        Math.min(authority.getStampNanos(nowNanos), purges.getStampLimitNanos(nowNanos));
    return isTickOpen() ? Math.min(stampNanos, getStampLimitNanos(nowNanos)) : stampNanos;
  }

  /**
   * Returns the last stamp that may deny the writes of {@link #runningCommit}. A jump of the clock
   * can stand for a suspend of any length, so no stamp follows one until that commit has ended.
   */
  private long getStampLimitNanos(long nowNanos) {
    return nowNanos - lastPollNanos >= LeaseClock.JUMP_NANOS
        ? Math.min(stampLimitNanos, lastPollNanos)
        : stampLimitNanos;
  }

  private boolean isTickOpen() {
    return runningCommit != null && runningCommit.hasWrites() && !isCommitUndecided;
  }

  private long getCeilingTick() {
    return Math.max(metadata.ceilingTick, reservedTick);
  }

  private long getCommitAgeNanos(long nowNanos) {
    return runningCommit == null ? 0 : nowNanos - commitStartNanos;
  }

  private void reserveTicks(long tick) {
    if (!isReserving) {
      isReserving = true;
      storage.reserveTicks(
          tick,
          isReserved -> {
            isReserving = false;
            if (isReserved) {
              reservedTick = tick;
            }
          });
    }
  }

  private void startCommit(long tick, long nowNanos) {
    int shardCount = context.topology().shardCount();
    GroupCommit commit =
        new GroupCommit(
            context.shard(),
            shardCount,
            sealedTick,
            tick,
            chain.getFirstWriteIndex(),
            queue.takeCommit(tick, nowNanos));
    runningCommit = commit;
    undoState = UndoState.NOT_STARTED;
    commitStartNanos = nowNanos;
    stampLimitNanos = nowNanos + COMMIT_TIMEOUT_NANOS;
    Function<StoreView, Mutations> builder =
        view -> commit.build(view, indexes, changeIndex, nowNanos);
    Consumer<StoreSnapshot> onDurable =
        snapshot -> {
          if (isClosed) {
            snapshot.close();
          } else {
            durableSnapshot = snapshot;
          }
        };
    if (commit.isReversible()) {
      storage.tryCommit(builder, onDurable, () -> discardCommit(commit));
    } else {
      storage.commit(builder, onDurable);
    }
  }

  /** Forgets a commit of which the store holds nothing. */
  private void discardCommit(GroupCommit commit) {
    indexes = context.indexesFactory().get();
    runningCommit = null;
    inverse = new Mutations();
    isCommitUndecided = false;
    commit.refuseWrites();
  }

  /** Keeps a late {@code commit} running, and so invisible, until its inverse is durable. */
  private void advanceCommit(GroupCommit commit, long nowNanos) {
    boolean isLate = getCommitAgeNanos(nowNanos) > COMMIT_TIMEOUT_NANOS && commit.isReversible();
    if (!isLate || undoState == UndoState.NO_INVERSE) {
      if (durableSnapshot != null) {
        finishCommit(commit, durableSnapshot, nowNanos);
      }
    } else if (undoState == UndoState.NOT_STARTED) {
      if (durableSnapshot != null || (storage.hasFailed() && commit.isBuilt())) {
        buildInverse(commit, nowNanos);
      }
    } else if (undoState == UndoState.HAS_INVERSE && durableSnapshot != null) {
      storeInverse(commit, durableSnapshot);
    } else if (undoState != UndoState.BUILDING_INVERSE
        && storage.hasFailed()
        && isTickOpen()
        && commit.getTick() <= getCeilingTick()) {
      isCommitUndecided = true;
      seal(commit.getTick(), commit.getKeyIds(), commit.getDependencies(), nowNanos);
    }
  }

  private void buildInverse(GroupCommit commit, long nowNanos) {
    commit.abandonWrites();
    undoState = UndoState.BUILDING_INVERSE;
    long maxBytes = indexes.maxInverseBytes;
    history.<Optional<Mutations>>read(
        Storage.ReadKind.SCAN,
        entries -> Optional.ofNullable(commit.buildInverse(entries.getLast().snapshot, maxBytes)),
        result -> {
          if (!commit.equals(runningCommit)) {
            return;
          }
          if (result == null || result.isEmpty()) {
            undoState = UndoState.NO_INVERSE;
          } else {
            undoState = UndoState.HAS_INVERSE;
            inverse = result.get();
          }
        },
        nowNanos);
  }

  private void storeInverse(GroupCommit commit, StoreSnapshot lateSnapshot) {
    lateSnapshot.close();
    durableSnapshot = null;
    undoState = UndoState.STORING_INVERSE;
    Mutations mutations = inverse;
    storage.commit(
        _ -> mutations,
        snapshot -> {
          snapshot.close();
          discardCommit(commit);
        });
  }

  private void finishCommit(GroupCommit commit, StoreSnapshot snapshot, long nowNanos) {
    queue.recordCommitDuration(getCommitAgeNanos(nowNanos));
    runningCommit = null;
    durableSnapshot = null;
    metadata = commit.getMetadata();
    if (!commit.hasWrites()) {
      history.renewLast(snapshot, nowNanos);
      updateCollections(commit.getCollectionCatalog(), nowNanos);
      return;
    }
    lineage = new Lineage(lineage.incarnation(), lineage.epoch(), metadata.writeCount);
    history.add(commit.getTick(), snapshot, nowNanos);
    sealedChanges = commit.getChanges();
    seal(commit.getTick(), commit.getKeyIds(), commit.getDependencies(), nowNanos);
    sealedChanges = SealedChanges.NONE;
    commit.completeWrites();
    updateCollections(commit.getCollectionCatalog(), nowNanos);
  }

  /**
   * Commits the routes' definitions, and repeats that while an index is being built or deleted. The
   * stored ones stay until a majority has others.
   */
  private void updateCollections(@Nullable CollectionCatalog catalog, long nowNanos) {
    if (catalog == null || isClosed || isUpdatingCollections) {
      return;
    }
    List<CollectionDefinition> definitions =
        Objects.requireNonNullElseGet(
            context.routeCollections().get(),
            () -> catalog.listDefinitions(CollectionCatalog.Source.ROUTES));
    if (!catalog.hasWork()
        && catalog.hasDefinitions(CollectionCatalog.Source.ROUTES, definitions)) {
      return;
    }
    isUpdatingCollections = true;
    Change change = CollectionCatalog.createChange(CollectionCatalog.Source.ROUTES, definitions);
    write(
        new WriteRequest(List.of(change), List.of()), _ -> isUpdatingCollections = false, nowNanos);
  }

  private void seal(long tick, KeySet keyIds, Dependencies tickDependencies, long nowNanos) {
    long stampNanos = getStampNanos(nowNanos);
    Delta delta =
        new Delta(
            context.shard(),
            lineage,
            sealedTick,
            tick,
            keyIds,
            tickDependencies,
            stampNanos,
            instants.sealTicks(sealedTick, tick));
    sealedTick = tick;
    renewalDeadlineNanos = Long.MAX_VALUE;
    context.sealListener().accept(delta, nowNanos);
  }
}
