package dev.candor.core.broadcast;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.repair.DeltaHistory;
import org.jspecify.annotations.Nullable;

/** One shard's stream as a node offers it to subscribers. */
final class Feed {
  final int shard;
  final DeltaHistory history;
  @Nullable EpochChain chain;

  /** The head of the history at the last flush: the tick of a subscriber that has kept up. */
  long flushedTick;

  int subscriberCount;

  private long cachedSinceTick;
  private @Nullable Delta cachedAnswer;

  Feed(int shard, long historyBytes) {
    this.shard = shard;
    this.history = new DeltaHistory(historyBytes);
  }

  /** Returns the last epoch of {@code chain}, or 0. */
  static long getEpoch(@Nullable EpochChain chain) {
    return chain == null ? 0 : chain.getCurrentEpoch();
  }

  /** Searches the history. Subscribers at the same tick share one merge until the next flush. */
  @Nullable Delta findSince(long tick) {
    if (cachedAnswer == null || cachedSinceTick != tick) {
      cachedSinceTick = tick;
      cachedAnswer = history.findSince(tick);
    }
    return cachedAnswer;
  }

  void finishFlush() {
    flushedTick = history.getHeadTick();
    cachedAnswer = null;
  }
}
