package dev.candor.core.causal;

import java.util.function.LongConsumer;

/** Runs a {@link DeltaReceiver}'s updates of the control state, in order and under its lock. */
public interface UpdateQueue {
  /** For a receiver that runs under that lock itself. */
  UpdateQueue IMMEDIATE = (update, _, _, nowNanos) -> update.accept(nowNanos);

  /**
   * Adds an update of {@code rowCount} rows that arrived by {@code nowNanos}. It is called with the
   * time at which it runs, which is never earlier.
   *
   * @param isSlow whether it may take over a millisecond
   */
  void addUpdate(LongConsumer update, int rowCount, boolean isSlow, long nowNanos);

  /** Returns whether further rows must be dropped. They are then repaired as a gap. */
  default boolean isFull() {
    return false;
  }
}
