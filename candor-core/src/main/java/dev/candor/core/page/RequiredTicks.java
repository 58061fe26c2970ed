package dev.candor.core.page;

import dev.candor.core.causal.CausalState;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * For each shard, the tick at or after which a read's page must have been current. A page's
 * dependencies are unknown until it is rendered, so a read notes every shard when it arrives.
 */
final class RequiredTicks {
  private static final long LAPSED = -1;

  private final CausalState state;
  private final SealedTicks minimum;
  private final long lapsedMinTick;
  private final long[] ticks;
  private final long createdNanos;
  private RequiredTicks latest = this;

  /**
   * Notes the ticks, which are at least those of the edge that sent {@code minimum}.
   *
   * @param lapsedMinTick the least tick for a shard whose lease is not live at {@code nowNanos}
   */
  RequiredTicks(CausalState state, SealedTicks minimum, long lapsedMinTick, long nowNanos) {
    this.lapsedMinTick = lapsedMinTick;
    this.state = state;
    this.minimum = minimum;
    createdNanos = nowNanos;
    ticks = new long[state.getShardCount()];
    Arrays.setAll(
        ticks, shard -> state.getStream(shard).isLeaseLive(nowNanos) ? computeTick(shard) : LAPSED);
  }

  /** Returns the tick of a shard whose lease is live now. */
  long getTick(int shard) {
    if (ticks[shard] == LAPSED) {
      ticks[shard] = Math.max(lapsedMinTick, computeTick(shard));
    }
    return ticks[shard];
  }

  /**
   * Returns the ticks that were noted last, after noting new ones if {@code isOutdatedSince} holds
   * for the time of those. They are kept, so that a later render can reach them.
   */
  RequiredTicks updateLatest(LongPredicate isOutdatedSince, long nowNanos) {
    if (isOutdatedSince.test(latest.createdNanos)) {
      latest = new RequiredTicks(state, minimum, lapsedMinTick, nowNanos);
    }
    return latest;
  }

  private long computeTick(int shard) {
    long seenTick = Math.max(minimum.getTick(shard), state.getStream(shard).getHighestTick());
    return Math.max(seenTick, state.getRequiredTick(shard));
  }
}
