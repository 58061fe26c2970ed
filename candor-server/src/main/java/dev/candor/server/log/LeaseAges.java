package dev.candor.server.log;

import dev.candor.core.lease.Stamps;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An edge's lease ages at the times at which requests arrived. An answer is current at a tick that
 * was received at or after its request's arrival, so the lease age of that moment bounds the age of
 * any write that it lacks. The read path thus needs no state for the access log. Thread-safe.
 */
public final class LeaseAges {
  /** Requests within this time share a sample. An earlier stamp is also a valid bound. */
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Exceeds the time for which a response is deferred, even on an overloaded edge. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The lease ages at the arrival of one request. */
  final class Arrival {
    private final long[] sampledAgesNanos;
    private final long sampleAgeNanos;

    private Arrival(long[] sampledAgesNanos, long sampleAgeNanos) {
      this.sampledAgesNanos = sampledAgesNanos;
      this.sampleAgeNanos = sampleAgeNanos;
    }

    /**
     * Returns the highest age among the shards of {@code versions}, a {@code Candor-Version} field,
     * or -1 if it names none. The response is {@code durationNanos} after the arrival.
     */
    long computeAgeNanos(String versions, long durationNanos) {
      long highestNanos = -1;
      for (int start = 0, end; (end = versions.indexOf(':', start)) >= 0; ) {
        int shard = parseShard(versions.substring(start, end).strip());
        if (shard < 0 || shard >= sampledAgesNanos.length) {
          return -1;
        }
        long ageNanos = sampledAgesNanos[shard] + sampleAgeNanos;
        if (ageNanos > Stamps.LEASE_NANOS
            && leaseClock.getAsLong() - stamps.applyAsLong(shard) - durationNanos
                < Stamps.LEASE_NANOS) {
          // The read has waited for the lease, and began again with a stamp that was then fresh.
          ageNanos = Stamps.LEASE_NANOS;
        }
        highestNanos = Math.max(highestNanos, ageNanos);
        int comma = versions.indexOf(',', end);
        start = comma < 0 ? versions.length() : comma + 1;
      }
      return highestNanos;
    }
  }

  private final int shardCount;
  private final IntToLongFunction stamps;
  private final LongSupplier leaseClock;
  private final LongSupplier clock;
  private final ConcurrentSkipListMap<Long, long[]> samples = new ConcurrentSkipListMap<>();
  private volatile long sampledNanos;

  /**
   * Creates a record without samples.
   *
   * @param stamps returns the present stamp of a shard, on {@code leaseClock}; thread-safe
   * @param clock the clock of the requests' start times
   */
  public LeaseAges(
      int shardCount, IntToLongFunction stamps, LongSupplier leaseClock, LongSupplier clock) {
    this.shardCount = shardCount;
    this.stamps = stamps;
    this.leaseClock = leaseClock;
    this.clock = clock;
    sampledNanos = clock.getAsLong() - SAMPLE_INTERVAL_NANOS;
  }

  /** Call it when a request arrives, before its start time is read. */
  void updateSamples() {
    if (clock.getAsLong() - sampledNanos >= SAMPLE_INTERVAL_NANOS) {
      long[] agesNanos = new long[shardCount];
      // In this order, a pause between the steps only makes the ages higher.
      Arrays.setAll(agesNanos, stamps);
      long nowNanos = clock.getAsLong();
      long leaseNanos = leaseClock.getAsLong();
      Arrays.setAll(agesNanos, shard -> leaseNanos - agesNanos[shard]);
      samples.put(nowNanos, agesNanos);
      sampledNanos = nowNanos;
      samples.headMap(nowNanos - RETENTION_NANOS).clear();
    }
  }

  /** Returns null if the sample of that time is no longer retained. */
  @Nullable Arrival findArrival(long startNanos) {
    Map.Entry<Long, long[]> sample = samples.floorEntry(startNanos);
    return sample == null ? null : new Arrival(sample.getValue(), startNanos - sample.getKey());
  }

  private static int parseShard(String text) {
    try {
      return Integer.parseInt(text);
    } catch (NumberFormatException _) {
      return -1;
    }
  }
}
