package dev.candor.bench.workload;

/**
 * One read of the workload.
 *
 * @param edgeIndex the index of the edge among those of its region
 * @param numbers the indexes of workload keys, or the number of one stable key or order
 * @param isRecent whether the region's schedule has a read of each key in the preceding minute
 */
record ScheduledRead(long timeNanos, int edgeIndex, Kind kind, long[] numbers, boolean isRecent) {
  enum Kind {
    KEY,
    SNAPSHOT,
    STABLE_KEY,
    ORDER
  }
}
