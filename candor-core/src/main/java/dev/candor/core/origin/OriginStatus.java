package dev.candor.core.origin;

import dev.candor.core.causal.Position;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica.
 *
 * @param position the last sealed position; {@link Position#NONE} before an epoch has begun
 * @param rollback not null exactly in the state {@link State#ROLLED_BACK}
 */
public record OriginStatus(
    State state, Position position, long keyCount, long queuedBytes, @Nullable Rollback rollback) {
  /** Only {@link #SERVING} answers reads and writes. */
  public enum State {
    FOLLOWING,
    STARTING,
    SERVING,
    ROLLED_BACK
  }

  /**
   * Evidence that the store lacks part of the shard's history.
   *
   * @param seenPosition what the node {@code peerName} has seen
   * @param storedWriteCount the store holds at most this many of the seen position's writes
   */
  public record Rollback(
      String peerName, Position seenPosition, long storedWriteCount, boolean hasLaterWrites) {}
}
