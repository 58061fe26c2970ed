package dev.candor.core.broadcast;

import dev.candor.core.delta.DeltaRow;
import dev.candor.core.node.Address;

/**
 * A gateway's subscription to one aggregator, and the loss on that path. The region's other gateway
 * repairs a lost push within a tick, so repeats and parity are worth their packets only when both
 * would often lose the same one: once two of 300 pushes are lost.
 */
final class AggregatorLink {
  /** A lost push adds this to the score, and each other push subtracts 1. */
  private static final int LOSS_SCORE = 300;

  /** A longer gap is a storm, an outage or a new leader, which redundancy would not prevent. */
  private static final int MAX_LOST_TICK_COUNT = 100;

  /**
   * Redundancy hides the loss, so it ends after this many pushes, and the loss is measured anew.
   */
  private static final int REDUNDANT_PUSH_COUNT = 3_000;

  final Upstream upstream;

  /** When this link began, or last delivered most of its shards in time. */
  long punctualNanos;

  private boolean hasGap;
  private int score;
  private int remainingRedundantCount;

  AggregatorLink(Address address, int shardCount, long nowNanos) {
    upstream = new Upstream(address, shardCount, nowNanos);
    punctualNanos = nowNanos;
  }

  void recordRow(DeltaRow row) {
    long gapTicks = row.fromTick() - upstream.deliveredTicks[row.shard()];
    hasGap |= gapTicks > 0 && gapTicks <= MAX_LOST_TICK_COUNT;
    upstream.recordRow(row.shard(), row.toTick(), row.stampNanos());
  }

  /** Follows the rows of one push. */
  void finishPush() {
    score = Math.max(0, score + (hasGap ? LOSS_SCORE : -1));
    hasGap = false;
    if (score > LOSS_SCORE) {
      score = 0;
      remainingRedundantCount = REDUNDANT_PUSH_COUNT;
    } else if (remainingRedundantCount > 0) {
      remainingRedundantCount--;
    }
  }

  boolean isLossy() {
    return remainingRedundantCount > 0;
  }
}
