package dev.candor.bench.workload;

/**
 * The load of the whole cluster, summed over all workers.
 *
 * @param zipfExponent the skew of reads, and of writes unless {@code hasUniformWrites}
 * @param ordersPerSecond the rate of new keys, each of which is deleted after {@code
 *     orderLifetimeSeconds}
 */
public record Workload(
    int keyCount,
    double writesPerSecond,
    double readsPerSecond,
    double zipfExponent,
    boolean hasUniformWrites,
    double ordersPerSecond,
    double orderLifetimeSeconds) {
  public static final double DEPENDENT_WRITE_FRACTION = 0.30;
  public static final double DELETE_FRACTION = 0.01;
  public static final double SNAPSHOT_FRACTION = 0.05;
  public static final int MAX_SNAPSHOT_KEYS = 20;

  /** The fraction of reads that go to keys that are never written, for the hit-ratio guard. */
  public static final double STABLE_READ_FRACTION = 0.05;

  /** The fraction of reads that go to orders, if the workload has any. */
  public static final double ORDER_READ_FRACTION = 0.5;

  /** Bounds the load generator's memory, which has 8 bytes for each live order and edge. */
  private static final int MAX_LIVE_ORDER_COUNT = 10_000_000;

  public Workload {
    if (!(ordersPerSecond == 0
        || (ordersPerSecond > 0
            && orderLifetimeSeconds >= 1
            && ordersPerSecond * orderLifetimeSeconds <= MAX_LIVE_ORDER_COUNT))) {
      throw new IllegalArgumentException(
          "the order rate (%s) must not be negative, the order lifetime (%s s) must be at least 1 s, and their product at most %d"
              .formatted(ordersPerSecond, orderLifetimeSeconds, MAX_LIVE_ORDER_COUNT));
    }
    if (keyCount < MAX_SNAPSHOT_KEYS) {
      throw new IllegalArgumentException(
          "the key count must be at least " + MAX_SNAPSHOT_KEYS + ", but is " + keyCount);
    }
    if (!(writesPerSecond >= 0 && readsPerSecond >= 0 && zipfExponent >= 0)) {
      throw new IllegalArgumentException(
          "the write rate (%s), read rate (%s) and Zipf exponent (%s) must not be negative"
              .formatted(writesPerSecond, readsPerSecond, zipfExponent));
    }
  }

  /** Returns the writes a second including the creates and deletes of orders. */
  public double sumWriteRates() {
    return writesPerSecond + 2 * ordersPerSecond;
  }
}
