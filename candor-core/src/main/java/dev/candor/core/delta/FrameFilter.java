package dev.candor.core.delta;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Creates copies of one frame with subsets of its large key sets, each of which is parsed once. */
public final class FrameFilter {
  private final DeltaFrame frame;
  private final KeySet[] sets;

  public FrameFilter(DeltaFrame frame) {
    this.frame = frame;
    sets = new KeySet[frame.getRowCount()];
    Arrays.setAll(sets, frame.largeSets::getSet);
  }

  /**
   * Returns a frame whose large rows keep only the IDs in {@code keyIdsByShard}. A row is unchanged
   * if its shard has no array, or a longer one than the row, which would cost more than it saves.
   *
   * @param keyIdsByShard ascending IDs
   * @param omittedCounts by shard; each is raised by the IDs that its rows lose
   */
  public DeltaFrame filterRows(int[] @Nullable [] keyIdsByShard, long[] omittedCounts) {
    KeySet[] subsets = sets.clone();
    IntArrayList matches = new IntArrayList();
    for (int row = 0; row < sets.length; row++) {
      int shard = frame.getShard(row);
      int[] keyIds = keyIdsByShard[shard];
      if (keyIds == null || keyIds.length >= sets[row].size()) {
        continue;
      }
      matches.clear();
      sets[row].forEachContained(keyIds, keyIds.length, matches::addInt);
      if (matches.isEmpty() && frame.findFields(row) != null) {
        // ShardStream.mayHaveCopiedRows depends on whether a database's row has any ID.
        matches.addInt(sets[row].getFirstId());
      }
      subsets[row] = matches.isEmpty() ? KeySet.EMPTY : KeySet.of(matches.toIntArray());
      omittedCounts[shard] += sets[row].size() - matches.size();
    }
    return frame.withLargeSets(LargeKeySets.join(subsets));
  }
}
