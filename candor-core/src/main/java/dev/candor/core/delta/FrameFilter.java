package dev.candor.core.delta;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates each leaf's version of one push (journal/storm-filters.md). The leaves share the work of
 * parsing and merging its rows, and their frames differ only in rows and key sets.
 */
public final class FrameFilter {
  private final @Nullable ShardChanges[] changesByShard;

  /** Takes at most {@link DeltaFrame#MAX_ROW_COUNT} rows, of which each shard's are contiguous. */
  public FrameFilter(List<DeltaFrame> frames, int shardCount) {
    changesByShard = new ShardChanges[shardCount];
    for (DeltaFrame frame : frames) {
      DeltaFrame bareFrame = frame.withLargeSets(LargeKeySets.NONE);
      for (int index = 0; index < frame.getRowCount(); index++) {
        int shard = frame.getShard(index);
        ShardChanges changes = changesByShard[shard];
        if (changes == null) {
          changes = new ShardChanges();
          changesByShard[shard] = changes;
        }
        changes.addRow(bareFrame.getRow(index), frame.largeSets.getSet(index));
      }
    }
  }

  /**
   * Returns one frame in which each shard with an array in {@code keyIdsByShard} has one row, with
   * only those IDs. The other shards keep their rows.
   *
   * @param keyIdsByShard ascending IDs
   * @param omittedCounts gets the number of IDs that each filtered shard loses; other elements are
   *     unchanged
   */
  public DeltaFrame filterRows(int[] @Nullable [] keyIdsByShard, long[] omittedCounts) {
    List<DeltaRow> rows = new ArrayList<>(2 * changesByShard.length);
    List<KeySet> sets = new ArrayList<>(2 * changesByShard.length);
    for (int shard = 0; shard < changesByShard.length; shard++) {
      ShardChanges changes = changesByShard[shard];
      int[] keyIds = keyIdsByShard[shard];
      if (changes == null) {
        continue;
      }
      if (keyIds == null) {
        rows.addAll(changes.bareRows);
        sets.addAll(changes.largeSets);
      } else {
        rows.add(changes.getMergedRow());
        sets.add(changes.findChanged(keyIds));
        omittedCounts[shard] = changes.getIdCount() - sets.getLast().size();
      }
    }
    return FrameBuilder.copyRows(rows).withLargeSets(LargeKeySets.join(sets));
  }
}
