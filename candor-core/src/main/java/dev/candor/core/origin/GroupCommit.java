package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.origin.values.SealedChanges;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one tick. {@link #build} runs off the mesh thread, which reads the results once the
 * commit {@link #isBuilt}.
 */
final class GroupCommit {
  /**
   * How far above its own tick a commit raises the ceiling. A successor starts above the ceiling
   * and all shards follow it, so this stays near the duration of a failover.
   */
  static final long RESERVED_TICKS = 500;

  /** How much of the key index a commit loads: about 1 ms of work, or 15 ms without writes. */
  static final long LOAD_WEIGHT = 1 << 19;

  private static final long IDLE_LOAD_WEIGHT = 1 << 23;

  private final int shard;
  private final long sealedTick;
  private final long tick;
  private final long firstIndex;
  private final List<PendingWrite> writes;
  private final List<WriteResult> results = new ArrayList<>();
  private final long[] dependencyTicks;
  private final Mutations mutations = new Mutations();
  private ShardMetadata metadata = new ShardMetadata();
  private KeySet keyIds = KeySet.EMPTY;
  private SealedChanges changes = SealedChanges.NONE;
  private CollectionCatalog collectionCatalog = new CollectionCatalog();
  private byte @Nullable [] sourcePosition;
  private volatile boolean isBuilt;

  GroupCommit(
      int shard,
      int shardCount,
      long sealedTick,
      long tick,
      long firstIndex,
      List<PendingWrite> writes) {
    this.shard = shard;
    this.sealedTick = sealedTick;
    this.tick = tick;
    this.firstIndex = firstIndex;
    this.writes = writes;
    this.dependencyTicks = new long[shardCount];
  }

  Mutations build(StoreView view, WriteIndexes indexes, ChangeIndex changeIndex, long nowNanos) {
    KeyIndex keyIndex = indexes.keyIndex;
    IdempotencyLog idempotencyLog = indexes.idempotencyLog;
    keyIndex.loadRecords(view, hasWrites() ? LOAD_WEIGHT : IDLE_LOAD_WEIGHT);
    idempotencyLog.begin(view, tick, nowNanos, mutations);
    metadata = ShardMetadata.load(view);
    int changeCount = 0;
    for (PendingWrite write : writes) {
      changeCount += write.getRequest().changes().size();
    }
    RecordWriter records =
        new RecordWriter(shard, view, keyIndex, metadata, mutations, changeCount);
    MarginKeys.assignKeys(writes, view, records.getCollectionCatalog());
    for (PendingWrite write : writes) {
      results.add(applyOnce(write.getRequest(), records, view, idempotencyLog));
    }
    idempotencyLog.finish(tick, mutations);
    if (sourcePosition != null) {
      mutations.put(StoreKeys.forSourcePosition(), sourcePosition);
    }
    int[] changedIds = records.finish();
    changeIndex.append(tick, changedIds, mutations);
    if (changedIds.length > 0) {
      mutations.markKeyChanges();
    }
    keyIds = KeySet.ofUnsorted(changedIds);
    changes = records.getChanges();
    collectionCatalog = records.getCollectionCatalog();
    metadata.ceilingTick = Math.max(metadata.ceilingTick, tick + RESERVED_TICKS);
    metadata.sealedTick = sealedTick;
    metadata.save(mutations);
    isBuilt = true;
    return mutations;
  }

  /**
   * Returns the commit that undoes this one, except for its tick ceiling; or null if it would
   * exceed {@code maxBytes}.
   *
   * @param previous the store after the previous commit with writes
   */
  @Nullable Mutations buildInverse(StoreView previous, long maxBytes) {
    Mutations inverse = new Mutations();
    mutations.forEach(
        (key, _) -> {
          if (inverse.getByteCount() > maxBytes) {
            return;
          }
          inverse.putOrDelete(key, previous.get(key));
        });
    if (inverse.getByteCount() > maxBytes) {
      return null;
    }
    CommitOutcome.recordUndo(tick, inverse);
    ShardMetadata restored = ShardMetadata.load(previous);
    restored.ceilingTick = metadata.ceilingTick;
    restored.sealedTick = sealedTick;
    restored.save(inverse);
    return inverse;
  }

  /** Returns whether the commit has writes, none of which a source has acknowledged already. */
  boolean isReversible() {
    for (PendingWrite write : writes) {
      if (write.getRequest().sourcePosition() != null) {
        return false;
      }
    }
    return hasWrites();
  }

  private WriteResult applyOnce(
      WriteRequest request, RecordWriter records, StoreView view, IdempotencyLog idempotencyLog) {
    IdempotencyKey key = request.delivery().idempotencyKey();
    WriteResult firstResult = key == null ? null : idempotencyLog.findResult(view, key, tick);
    if (firstResult != null) {
      return firstResult;
    }
    if (!request.delivery().allowedTicks().contains(tick)) {
      return new WriteResult.Refused(WriteResult.Cause.WRITE_EXPIRED);
    }
    if (key != null && idempotencyLog.isFull()) {
      return new WriteResult.Refused(WriteResult.Cause.TOO_MANY_IDEMPOTENCY_KEYS);
    }
    if (!records.hasKeyIdsFor(request.changes())) {
      return new WriteResult.Refused(WriteResult.Cause.SHARD_FULL);
    }
    if (request.sourcePosition() == null && records.writesCollection(request.changes())) {
      return new WriteResult.Refused(WriteResult.Cause.COLLECTION_KEY);
    }
    Version version =
        request.precondition().isSatisfiedBy(records) ? apply(request, records) : null;
    if (key != null) {
      idempotencyLog.recordResult(key, version);
    }
    return version == null
        ? new WriteResult.Refused(WriteResult.Cause.PRECONDITION_FAILED)
        : new WriteResult.Written(version);
  }

  private Version apply(WriteRequest request, RecordWriter records) {
    Version version = new Version(shard, tick, firstIndex + results.size());
    records.apply(request.changes(), version);
    if (request.ownRecords() != null) {
      request.ownRecords().forEach(mutations::putOrDelete);
    }
    for (Version dependency : request.after()) {
      if (dependency.shard() != shard) {
        dependencyTicks[dependency.shard()] =
            Math.max(dependencyTicks[dependency.shard()], dependency.tick());
      }
    }
    if (request.sourcePosition() != null && request.sourcePosition().length > 0) {
      sourcePosition = request.sourcePosition();
    }
    metadata.writeCount += request.changes().size();
    metadata.lastWriteTick = tick;
    return version;
  }

  void completeWrites() {
    for (int index = 0; index < writes.size(); index++) {
      writes.get(index).complete(results.get(index));
    }
  }

  void refuseWrites() {
    writes.forEach(
        write -> write.complete(new WriteResult.Refused(WriteResult.Cause.STORE_FAILED)));
  }

  /** Tells the writers that the outcome is unknown. The commit itself continues. */
  void abandonWrites() {
    writes.forEach(write -> write.complete(new WriteResult.Indeterminate()));
  }

  boolean isBuilt() {
    return isBuilt;
  }

  boolean hasWrites() {
    return !writes.isEmpty();
  }

  long getTick() {
    return tick;
  }

  ShardMetadata getMetadata() {
    return metadata;
  }

  CollectionCatalog getCollectionCatalog() {
    return collectionCatalog;
  }

  SealedChanges getChanges() {
    return changes;
  }

  KeySet getKeyIds() {
    return keyIds;
  }

  Dependencies getDependencies() {
    return Dependencies.of(dependencyTicks);
  }
}
