package dev.candor.core.delta;

import dev.candor.core.lease.Stamps;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of the {@link Delta} in row {@code index} of {@code frame}. Its IDs and dependencies stay
 * in the frame's bytes.
 */
public record DeltaRow(
    DeltaFrame frame,
    int index,
    int shard,
    long incarnation,
    long epoch,
    long fromTick,
    long toTick,
    long stampNanos) {
  /** The most IDs of a row that is not {@linkplain #isLarge large}. */
  public static final int MAX_PACKED_ID_COUNT = RowPayload.MAX_ID_COUNT;

  /** Returns the only row of a new frame. */
  public static DeltaRow of(Delta delta) {
    return FrameBuilder.createFrame(delta).getRow(0);
  }

  /**
   * As {@link Delta#merge}, but packed IDs and dependencies are only copied before one sort. A row
   * without ticks adds only its stamp.
   */
  public static DeltaRow merge(List<DeltaRow> rows) {
    int[] keyIds = new int[rows.stream().mapToInt(DeltaRow::getIdCount).sum()];
    IntBuffer addedIds = IntBuffer.wrap(keyIds);
    int[] packedIds = new int[MAX_PACKED_ID_COUNT];
    for (DeltaRow row : rows) {
      addedIds.put(packedIds, 0, row.readIds(packedIds));
      row.getLargeKeySet().forEachBatch((batch, count) -> addedIds.put(batch, 0, count));
    }
    return merge(rows, createKeySet(keyIds));
  }

  /** As {@link #merge(List)}, with {@code keyIds} in place of the rows' IDs. */
  static DeltaRow merge(List<DeltaRow> rows, KeySet keyIds) {
    int shardLimit = 0;
    for (DeltaRow row : rows) {
      shardLimit = Math.max(shardLimit, row.getDependencyShardLimit());
    }
    long[] ticksByShard = new long[shardLimit];
    List<Delta> headers = new ArrayList<>(rows.size());
    long stampNanos = Stamps.NONE;
    for (DeltaRow row : rows) {
      row.raiseToDependencies(ticksByShard);
      stampNanos = Math.max(stampNanos, row.stampNanos);
      if (headers.isEmpty() || row.toTick > headers.getLast().toTick()) {
        headers.add(row.toDelta(KeySet.EMPTY, Dependencies.NONE));
      }
    }
    Delta merged = Delta.merge(headers);
    return of(
        new Delta(
            merged.shard(),
            merged.lineage(),
            merged.fromTick(),
            merged.toTick(),
            keyIds,
            Dependencies.of(ticksByShard),
            stampNanos,
            merged.commitTimes()));
  }

  public long getWriteCount() {
    return frame.getWriteCount(index);
  }

  public Lineage getLineage() {
    return new Lineage(incarnation, epoch, getWriteCount());
  }

  /** Returns whether the IDs are a {@link KeySet}, as in storms and heals. */
  public boolean isLarge() {
    return frame.isLarge(index);
  }

  /** Parses the IDs of a large row, and returns the empty set for any other. */
  public KeySet getLargeKeySet() {
    return frame.largeSets.getSet(index);
  }

  /** Returns the encoded size of {@link #getLargeKeySet}. */
  public int getLargeKeySetBytes() {
    return frame.largeSets.getByteCount(index);
  }

  public int getIdCount() {
    return getCount(DeltaFrame.ID_COUNT) + frame.largeSets.getIdCount(index);
  }

  public int getDependencyCount() {
    return getCount(DeltaFrame.DEPENDENCY_COUNT);
  }

  public @Nullable CommitTimes getCommitTimes() {
    return getFields().commitTimes();
  }

  /** Returns false if the row has a field that this release neither knows nor may ignore. */
  public boolean isSupported() {
    return getFields().isSupported();
  }

  /** Stores the IDs of a row that is not large in {@code keyIds}, and returns their count. */
  public int readIds(int[] keyIds) {
    int idCount = getCount(DeltaFrame.ID_COUNT);
    if (idCount > 0) {
      keyIds[0] = getCount(DeltaFrame.FIRST_ID);
      RowPayload.readIds(
          frame.body, frame.getPayloadOffset(index), idCount, getCount(DeltaFrame.WIDTHS), keyIds);
    }
    return idCount;
  }

  /**
   * Stores each dependency in {@code dependencies} as {@code (toTick - tick) << 32 | shard}, and
   * returns their count.
   */
  public int readDependencies(long[] dependencies) {
    int count = getDependencyCount();
    RowPayload.readDependencies(
        frame.body,
        frame.getPayloadOffset(index),
        getCount(DeltaFrame.ID_COUNT),
        count,
        getCount(DeltaFrame.WIDTHS),
        dependencies);
    return count;
  }

  /** Parses the IDs of any row. A caller with several lookups must retain the result. */
  public KeySet parseKeySet() {
    return isLarge() ? getLargeKeySet() : createKeySet(listIds());
  }

  /** Returns an upper estimate of what this row adds to a frame. */
  public int estimateWireBytes() {

    return 32
        + (frame.getPayloadOffset(index + 1) - frame.getPayloadOffset(index))
        + frame.estimateFieldBytes(index);
  }

  /** Converts this row. Fields of a later release are dropped. */
  public Delta toDelta() {
    return toDelta(parseKeySet());
  }

  /** Converts a large row without its dependencies, which an invalidation does not need. */
  public Delta toLargeInvalidation() {
    return toDelta(getLargeKeySet(), Dependencies.NONE);
  }

  /** Converts this row with {@code keyIds} instead of its own. */
  public Delta toDelta(KeySet keyIds) {
    long[] ticksByShard = new long[getDependencyShardLimit()];
    raiseToDependencies(ticksByShard);
    return toDelta(keyIds, Dependencies.of(ticksByShard));
  }

  private Delta toDelta(KeySet keyIds, Dependencies dependencies) {
    return new Delta(
        shard, getLineage(), fromTick, toTick, keyIds, dependencies, stampNanos, getCommitTimes());
  }

  /** Returns a number above the shard of every dependency. */
  private int getDependencyShardLimit() {
    return getDependencyCount() == 0 ? 0 : RowPayload.getShardLimit(getCount(DeltaFrame.WIDTHS));
  }

  private void raiseToDependencies(long[] ticksByShard) {
    long[] dependencies = new long[getDependencyCount()];
    readDependencies(dependencies);
    for (long dependency : dependencies) {
      ticksByShard[(int) dependency] =
          Math.max(ticksByShard[(int) dependency], toTick - (dependency >> Integer.SIZE));
    }
  }

  /** Only a malformed row has the highest ID, which a set cannot hold. */
  private static KeySet createKeySet(int[] keyIds) {
    Arrays.setAll(keyIds, index -> Math.min(keyIds[index], Integer.MAX_VALUE - 1));
    return KeySet.of(keyIds);
  }

  private int[] listIds() {
    int[] keyIds = new int[getCount(DeltaFrame.ID_COUNT)];
    readIds(keyIds);
    return keyIds;
  }

  private int getCount(int column) {
    return (int) frame.columns.getValue(column, index);
  }

  private RowFields getFields() {
    return frame.getFields(index);
  }
}
