package dev.candor.core.causal;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.lease.Stamps;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The cache as the delta stream sees it. Each call precedes the publication of its tick. */
public interface Invalidator {
  /** Stops serving every entry under the delta's IDs that is not known current at its end. */
  void invalidate(Delta delta);

  /**
   * As {@link #invalidate(Delta)}, for the ascending {@code keyIds[offset, offset + count)} of the
   * ticks {@code (fromTick, toTick]}. The array must be neither changed nor kept. The default
   * builds a delta, so a cache overrides it.
   */
  default void invalidateIds(
      int shard, long fromTick, long toTick, int[] keyIds, int offset, int count) {
    KeySet keySet = KeySet.of(Arrays.copyOfRange(keyIds, offset, offset + count));
    invalidate(
        new Delta(
            shard,
            Position.NONE.lineage(),
            fromTick,
            toTick,
            keySet,
            Dependencies.NONE,
            Stamps.NONE));
  }

  /** Announces {@code rowCount} rows, so that the cache can load its index ahead of them. */
  default void prepareRows(int rowCount) {}

  /**
   * Returns the ID of every version of {@code shard} that a delta could invalidate, or null if they
   * may be more than {@code maxCount}.
   */
  default @Nullable KeySet listOpenIds(int shard, int maxCount) {
    return null;
  }

  /** Starts to drop every entry of a shard whose history an operator has replaced. */
  void dropShard(int shard);

  /**
   * Returns whether entries of the replaced history remain, so that the stream must not be joined.
   */
  default boolean isDropping(int shard) {
    return false;
  }
}
