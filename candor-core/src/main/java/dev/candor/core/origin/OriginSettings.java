package dev.candor.core.origin;

import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.cache.HeapSize;
import java.util.concurrent.TimeUnit;

/**
 * The settings of one replica.
 *
 * @param tickMillis the interval between seals
 * @param wallMillisAtZero the wall-clock time at which the node's clock read zero
 * @param minStartupWaitNanos the minimum duration of the {@link StartupWait}
 * @param heap gives the limits of the replica's indexes and queues
 */
public record OriginSettings(
    int shard,
    int replicaIndex,
    int tickMillis,
    long wallMillisAtZero,
    long minStartupWaitNanos,
    HeapSize heap,
    BroadcastSettings broadcast) {
  public static final int DEFAULT_TICK_MILLIS = 10;
  public static final int MAX_TICK_MILLIS = 100;
  public static final long DEFAULT_MIN_STARTUP_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  public OriginSettings(
      int shard,
      int replicaIndex,
      int tickMillis,
      long wallMillisAtZero,
      long minStartupWaitNanos) {
    this(
        shard,
        replicaIndex,
        tickMillis,
        wallMillisAtZero,
        minStartupWaitNanos,
        HeapSize.DEFAULT,
        BroadcastSettings.DEFAULT);
  }

  public OriginSettings {
    if (tickMillis < 1 || tickMillis > MAX_TICK_MILLIS) {
      throw new IllegalArgumentException(
          "tick interval " + tickMillis + " ms is outside [1, " + MAX_TICK_MILLIS + "] ms");
    }
  }
}
