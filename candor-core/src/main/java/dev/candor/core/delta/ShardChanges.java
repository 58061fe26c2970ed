package dev.candor.core.delta;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The rows of one shard in a push, indexed for the {@link IdFilter}s of many leaves. */
final class ShardChanges {
  /** A large set is probed without decoding it while a filter is this many times shorter. */
  private static final int MIN_PROBE_RATIO = 32;

  /** At most 1 in this many absent IDs passes {@link #bitmap}. */
  private static final int BITS_PER_ID = 32;

  private static final int MAX_BITMAP_BITS = 1 << 20;

  /** The rows without their {@link #largeSets}. */
  final List<DeltaRow> bareRows = new ArrayList<>(4);

  /** For each row; empty unless it is large. */
  final List<KeySet> largeSets = new ArrayList<>(4);

  private int packedIdCount;
  private int largeIdCount;
  private @Nullable DeltaRow mergedRow;

  /** The IDs of the rows that are not large, once {@link #bitmap} is built. */
  private int[] packedIds = {};

  /** Has the low bits of every ID. */
  private long @Nullable [] bitmap;

  void addRow(DeltaRow bareRow, KeySet largeSet) {
    bareRows.add(bareRow);
    largeSets.add(largeSet);
    packedIdCount += bareRow.getIdCount();
    largeIdCount += largeSet.size();
  }

  long getIdCount() {
    return (long) packedIdCount + largeIdCount;
  }

  /** Returns a row with the ticks, stamp and dependencies of all rows, and no IDs. */
  DeltaRow getMergedRow() {
    if (mergedRow == null) {
      mergedRow =
          bareRows.size() == 1 && packedIdCount == 0
              ? bareRows.getFirst()
              : DeltaRow.merge(bareRows, KeySet.EMPTY);
    }
    return mergedRow;
  }

  /** Returns those of the ascending {@code keyIds} that a row has. */
  KeySet findChanged(int[] keyIds) {
    IntArrayList matches = new IntArrayList(0, IntArrayList.DEFAULT_NULL_VALUE);
    if (packedIdCount == 0 && keyIds.length < largeIdCount / MIN_PROBE_RATIO / largeSets.size()) {
      largeSets.forEach(set -> set.forEachContained(keyIds, keyIds.length, matches::addInt));
    } else if (keyIds.length > 0) {
      long[] words = getBitmap();
      for (int keyId : keyIds) {
        if ((words[keyId >>> 6 & (words.length - 1)] & 1L << keyId) != 0 && contains(keyId)) {
          matches.addInt(keyId);
        }
      }
    }
    if (matches.isEmpty() && getIdCount() > 0 && getMergedRow().getCommitTimes() != null) {
      // ShardStream.mayHaveCopiedRows depends on whether a database's row has any ID.
      matches.addInt(findAnyId());
    }
    return matches.isEmpty() ? KeySet.EMPTY : KeySet.of(matches.toIntArray());
  }

  private boolean contains(int keyId) {
    for (int packedId : packedIds) {
      if (packedId == keyId) {
        return true;
      }
    }
    for (KeySet set : largeSets) {
      if (set.contains(keyId)) {
        return true;
      }
    }
    return false;
  }

  private int findAnyId() {
    for (int index = 0; ; index++) {
      DeltaRow row = bareRows.get(index);
      KeySet set = row.getIdCount() > 0 ? row.parseKeySet() : largeSets.get(index);
      if (set.size() > 0) {
        return set.getFirstId();
      }
    }
  }

  private long[] getBitmap() {
    if (bitmap != null) {
      return bitmap;
    }
    int bitCount = Math.clamp(BITS_PER_ID * getIdCount(), Long.SIZE, MAX_BITMAP_BITS);
    long[] words = new long[Integer.highestOneBit(2 * bitCount - 1) / Long.SIZE];
    packedIds = new int[packedIdCount];
    int[] rowIds = new int[Math.min(packedIdCount, DeltaRow.MAX_PACKED_ID_COUNT)];
    int offset = 0;
    for (DeltaRow row : bareRows) {
      int count = row.readIds(rowIds);
      System.arraycopy(rowIds, 0, packedIds, offset, count);
      offset += count;
    }
    setBits(words, packedIds, packedIdCount);
    largeSets.forEach(set -> set.forEachBatch((batch, count) -> setBits(words, batch, count)));
    bitmap = words;
    return words;
  }

  private static void setBits(long[] words, int[] keyIds, int count) {
    for (int index = 0; index < count; index++) {
      words[keyIds[index] >>> 6 & (words.length - 1)] |= 1L << keyIds[index];
    }
  }
}
