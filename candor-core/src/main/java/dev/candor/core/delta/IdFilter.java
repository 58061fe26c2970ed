package dev.candor.core.delta;

/**
 * The key IDs of one shard whose changes an edge needs. Its parent may omit all others from its
 * rows (journal/storm-filters.md).
 *
 * @param version unique in one run of the edge; 0 only in {@link #NONE}
 */
public record IdFilter(long version, KeySet keyIds) {
  /** Bounds the time to list the IDs of a shard, and the parent's memory for them. */
  public static final int MAX_ID_COUNT = 2_048;

  /** The edge needs every ID. */
  public static final IdFilter NONE = new IdFilter(0, KeySet.EMPTY);

  public boolean isPresent() {
    return version > 0;
  }
}
