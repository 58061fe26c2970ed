package dev.candor.core.broadcast;

import dev.candor.core.delta.Delta;

/**
 * Detects a stream that names far more IDs than usual. It counts IDs per tick, so a backlog that an
 * edge reads at once is not a storm.
 */
final class StormDetector {
  private static final int MIN_RATIO = 2;

  /** Fewer IDs than this cost an edge under a millisecond. */
  private static final int MIN_EXCESS_ID_COUNT = 10_000;

  /** The checks over which the usual rate is averaged: about a minute. */
  private static final int MAX_SAMPLE_COUNT = 600;

  private long idCount;
  private long tickCount;
  private int sampleCount;
  private double meanIdsPerTick;

  void recordDelta(Delta delta) {
    idCount += delta.keyIds().size();
    tickCount += delta.toTick() - delta.fromTick();
  }

  /** Returns whether the deltas since the previous call belong to a storm. */
  boolean checkStorm() {
    boolean isStorm = idCount > MIN_RATIO * meanIdsPerTick * tickCount + MIN_EXCESS_ID_COUNT;
    if (tickCount > 0) {
      sampleCount = Math.min(sampleCount + 1, MAX_SAMPLE_COUNT);
      meanIdsPerTick += ((double) idCount / tickCount - meanIdsPerTick) / sampleCount;
    }
    idCount = 0;
    tickCount = 0;
    return isStorm;
  }
}
