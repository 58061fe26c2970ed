package dev.candor.core.causal;

/** Observes the progress of an edge's streams. */
public interface TickListener {
  /** Runs once the keys of all ticks of {@code shard} through {@code tick} are invalidated. */
  void onTick(int shard, long tick);

  /** Follows the ticks of one frame. */
  default void finishTicks() {}
}
