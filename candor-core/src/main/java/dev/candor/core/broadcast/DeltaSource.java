package dev.candor.core.broadcast;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.node.Peer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the origin's publisher needs from its shard. All calls are on the mesh thread. */
public interface DeltaSource {
  /** Returns the chain of the deltas being published, or null while this replica does not serve. */
  @Nullable EpochChain getChain();

  /** Returns a tick that {@code otherShard} has sealed, or 0. */
  long getSeenTick(int otherShard);

  /**
   * Computes the exact delta from {@code fromTick} to a recently sealed tick, off the mesh thread.
   * The callback runs on the mesh thread, with null if this replica cannot answer now.
   */
  void loadChangesSince(long fromTick, Consumer<@Nullable Delta> callback);

  /**
   * Reports what a peer knows, whether or not this replica serves.
   *
   * @param seenPosition the furthest position of this shard that the peer has seen
   * @param highestTick the highest tick that the peer has received from any shard
   */
  void onSeenPosition(Peer peer, Position seenPosition, long highestTick, long nowNanos);
}
