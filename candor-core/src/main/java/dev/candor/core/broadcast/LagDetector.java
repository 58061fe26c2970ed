package dev.candor.core.broadcast;

import dev.candor.core.causal.DeltaSink;
import java.util.Arrays;
import java.util.List;

/**
 * Plumtree's timer for announced messages, on version vectors: a tick that was known at one check
 * should have been delivered by the next. Only shards that are advancing count.
 */
final class LagDetector {
  /** Who has failed to deliver a known tick. */
  enum Lag {
    NONE,
    PARENT,
    /** This edge has been behind for several checks, so another upstream should be tried. */
    ALL_UPSTREAMS
  }

  private static final int SUSTAINED_CHECKS = 2;

  /**
   * Relays get a long gap at different times, and grafts onto the first ones would overload them.
   */
  private static final int HEAL_CHECKS = 25;

  /** The checks for which a known tick counts, and the least between two changes of upstream. */
  private static final int MEMORY_CHECKS = 10;

  private final List<Integer> shards;
  private final DeltaSink sink;
  private final long[] knownTicks;
  private final long[] dueTicks;
  private final long[] parentTicks;
  private final long[] advancedChecks;
  private long checkCount;
  private long nextFailoverCheck;
  private int behindCount;

  LagDetector(List<Integer> shards, DeltaSink sink) {
    this.shards = shards;
    this.sink = sink;
    knownTicks = new long[shards.size()];
    dueTicks = new long[shards.size()];
    parentTicks = new long[shards.size()];
    advancedChecks = new long[shards.size()];
  }

  void recordTick(int index, long tick, boolean isDeliveredByParent) {
    knownTicks[index] = Math.max(knownTicks[index], tick);
    if (isDeliveredByParent) {
      parentTicks[index] = Math.max(parentTicks[index], tick);
    }
  }

  /** A new parent need not send what was received before the graft. */
  void resetParent() {
    Arrays.setAll(parentTicks, index -> sink.getReceivedTick(shards.get(index)));
  }

  Lag checkLag(boolean isCongested, boolean isHealing) {
    checkCount++;
    boolean isParentBehind = false;
    boolean isBehind = false;
    for (int index = 0; index < dueTicks.length; index++) {
      if (checkCount - advancedChecks[index] <= MEMORY_CHECKS
          && parentTicks[index] < dueTicks[index]) {
        isParentBehind = true;
        isBehind |= sink.getReceivedTick(shards.get(index)) < dueTicks[index];
      }
      if (knownTicks[index] > dueTicks[index]) {
        dueTicks[index] = knownTicks[index];
        advancedChecks[index] = checkCount;
      }
    }
    behindCount = isBehind ? behindCount + 1 : 0;
    int requiredCount = isHealing ? HEAL_CHECKS : SUSTAINED_CHECKS * (isCongested ? 2 : 1);
    if (behindCount >= requiredCount && checkCount >= nextFailoverCheck) {
      nextFailoverCheck = checkCount + MEMORY_CHECKS;
      return Lag.ALL_UPSTREAMS;
    }
    return isParentBehind ? Lag.PARENT : Lag.NONE;
  }
}
