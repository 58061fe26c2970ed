package dev.candor.bench.workload;

import dev.candor.bench.workload.ScheduledRead.Kind;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Generates all reads of one region from the run's seed. Every worker that reads an edge of the
 * region generates the same sequence, so it knows which keys the region has read without asking the
 * cluster or other workers.
 */
final class RegionSchedule {
  /** Bounds the search for distinct keys under extreme skew. */
  private static final int MAX_SNAPSHOT_DRAWS = 200;

  private static final double MEAN_KEYS_PER_READ =
      1 + Workload.SNAPSHOT_FRACTION * Workload.MAX_SNAPSHOT_KEYS / 2;

  /** An edge reads each of its stable keys this often, so that a short run has repeat reads. */
  private static final double STABLE_READ_INTERVAL_SECONDS = 10;

  private final int edgeCount;
  private final int stableKeysPerEdge;
  private final long startNanos;
  private final Orders orders;
  private final RandomGenerator random;
  private final LongSupplier times;
  private final KeySampler keys;
  private final RecentKeys recentKeys;

  RegionSchedule(RunPlan plan, String region) {
    Workload workload = plan.workload();
    edgeCount = plan.cluster().getEdges(region).size();
    startNanos = plan.load().startNanos();
    orders = plan.getOrders();
    random =
        new SplittableRandom(plan.seed() - 1 - plan.cluster().getEdgeRegions().indexOf(region))
            .split();
    double rate = workload.readsPerSecond() * edgeCount / plan.cluster().edges().size();
    stableKeysPerEdge =
        Math.clamp(
            (long)
                (rate / edgeCount * Workload.STABLE_READ_FRACTION * STABLE_READ_INTERVAL_SECONDS),
            1,
            KeySpace.STABLE_KEY_COUNT);
    times = ArrivalProcess.createPoissonSchedule(rate, startNanos, random);
    keys = new KeySampler(workload.keyCount(), workload.zipfExponent(), random);
    recentKeys =
        new RecentKeys(
            rate * MEAN_KEYS_PER_READ, (long) workload.keyCount() + orders.getReadableCount());
  }

  ScheduledRead generateRead() {
    long timeNanos = times.getAsLong();
    int edgeIndex = random.nextInt(edgeCount);
    double choice = random.nextDouble();
    if (choice < Workload.STABLE_READ_FRACTION) {
      long[] numbers = {
        (edgeIndex + random.nextInt(stableKeysPerEdge)) % KeySpace.STABLE_KEY_COUNT
      };
      return new ScheduledRead(timeNanos, edgeIndex, Kind.STABLE_KEY, numbers, false);
    }
    long elapsedMillis = (timeNanos - startNanos) / 1_000_000;
    if (orders.ratePerSecond() > 0 && choice >= 1 - Workload.ORDER_READ_FRACTION) {
      long number = orders.sampleNumber(timeNanos, random);
      boolean isRecent = recentKeys.recordRead(Orders.getKeyIndex(number), elapsedMillis);
      return new ScheduledRead(timeNanos, edgeIndex, Kind.ORDER, new long[] {number}, isRecent);
    }
    boolean isSnapshot = choice < Workload.STABLE_READ_FRACTION + Workload.SNAPSHOT_FRACTION;
    long[] indexes =
        isSnapshot ? sampleSnapshotKeys(timeNanos) : new long[] {keys.sampleIndex(timeNanos)};
    boolean isRecent = true;
    for (long index : indexes) {
      isRecent &= recentKeys.recordRead((int) index, elapsedMillis);
    }
    return new ScheduledRead(
        timeNanos, edgeIndex, isSnapshot ? Kind.SNAPSHOT : Kind.KEY, indexes, isRecent);
  }

  private long[] sampleSnapshotKeys(long timeNanos) {
    long[] indexes = new long[random.nextInt(2, Workload.MAX_SNAPSHOT_KEYS + 1)];
    int indexCount = 0;
    for (int draw = 0; draw < MAX_SNAPSHOT_DRAWS && indexCount < indexes.length; draw++) {
      indexes[indexCount] = keys.sampleIndex(timeNanos);
      int firstOffset = 0;
      while (indexes[firstOffset] != indexes[indexCount]) {
        firstOffset++;
      }
      indexCount += firstOffset == indexCount ? 1 : 0;
    }
    return Arrays.copyOf(indexes, indexCount);
  }
}
