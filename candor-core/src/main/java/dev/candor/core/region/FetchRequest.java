package dev.candor.core.region;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.Copy;

/**
 * The need for a version of {@code key} that was current at {@code tick} or, unless {@code
 * isExact}, at a later tick.
 */
public record FetchRequest(String key, int shard, long tick, boolean isExact, long deadlineNanos) {
  /**
   * Returns whether the leader may be unable to tell which version was current at {@code tick}, so
   * that a snapshot must start again. A leader has no history before its epoch, and sends none
   * beyond {@link Copy#MAX_HISTORY_TICKS}, which ticks pass early when they jump at any shard's
   * election. The result is false for the received tick. Thread-safe.
   */
  public static boolean isBeyondHistory(ShardStream stream, long tick) {
    EpochChain chain = stream.getChain();
    long receivedTick = stream.getReceivedTick();
    return tick < receivedTick - Copy.MAX_HISTORY_TICKS
        || (chain != null && tick < Math.min(chain.links().getLast().startTick(), receivedTick));
  }
}
