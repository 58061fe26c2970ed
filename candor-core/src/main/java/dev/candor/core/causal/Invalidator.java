package dev.candor.core.causal;

import dev.candor.core.delta.Delta;

/** The cache as the delta stream sees it. Each call precedes the publication of its tick. */
public interface Invalidator {
  /** Stops serving every entry under the delta's IDs that is not known current at its end. */
  void invalidate(Delta delta);

  /** Starts to drop every entry of a shard whose history an operator has replaced. */
  void dropShard(int shard);

  /**
   * Returns whether entries of the replaced history remain, so that the stream must not be joined.
   */
  default boolean isDropping(int shard) {
    return false;
  }
}
