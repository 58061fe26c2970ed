package dev.candor.core.region;

import dev.candor.core.cache.SlotLog;
import dev.candor.core.lease.Stamps;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntHashSet;

/**
 * What an owner tells the leader about its region's reads: which keys to push, and how many bytes.
 * A follower tells its owner of its own reads.
 */
final class ReadInterest {
  /** Well below the time for which the leader keeps an interest. */
  private static final long RENEWAL_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final int MAX_RENEWED_COUNT = 8_192;
  private static final int MAX_RENEWALS_PER_REPORT = 128;

  /** A pushed value costs the owner and the standby CPU time, which a storm must leave to reads. */
  private static final int MAX_EDGE_PUSH_BYTES_PER_SECOND = 4 << 20;

  /** A region's budget without reads is shared among its slots, of which each gets at most half. */
  private static final int REGION_PUSH_BYTES_PER_SECOND = 512 << 10;

  /**
   * Continuous pushes take 150 packets a second, one for each tick and parity, and a requested
   * value takes 4. Below this rate they cost more packets than they save (journal/followers.md).
   */
  private static final int MIN_PUSHED_READS_PER_SECOND = 40;

  private static final int PUSH_BYTES_PER_READ = 3 << 10;

  /** Further reads of one key in a report interval share a request, and so pay for no pushes. */
  private static final int MAX_PAYING_READS_PER_KEY = 3;

  /** A request for a large value is slow, so each read of one pays for this many pushes. */
  private static final int PUSHES_PER_LARGE_READ = 16;

  private static final int MAX_LARGE_PUSH_BYTES_PER_SECOND = 24 << 20;

  private final IntHashSet renewed = new IntHashSet();
  private List<Integer> renewals = new ArrayList<>(0);
  private long generation;
  private long periodStartNanos;
  private double readsPerSecond;
  private double payingReadsPerSecond;
  private double largeBytesPerSecond;
  private long decayNanos = Stamps.NONE;

  /** A renewal that does not fit the next report is left to a later read of the key. */
  void addRenewal(int keyHashCode) {
    if (renewals.size() < MAX_RENEWALS_PER_REPORT && renewed.add(keyHashCode)) {
      renewals.add(keyHashCode);
    }
  }

  /** Adds this edge's reads of one report interval, or a follower's. */
  void recordReads(SlotLog.Reads reads, long nowNanos) {
    if (reads.count() > 0) {
      readsPerSecond = getReadsPerSecond(nowNanos) + (double) reads.count();
      payingReadsPerSecond =
          payingReadsPerSecond * computeDecay(nowNanos)
              + (double) Math.min(reads.count(), MAX_PAYING_READS_PER_KEY * reads.keyCount());
      largeBytesPerSecond =
          largeBytesPerSecond * computeDecay(nowNanos) + (double) reads.largeBytes();
      decayNanos = nowNanos;
    }
  }

  /** Returns a moving average with a time constant of 1 s. */
  double getReadsPerSecond(long nowNanos) {
    return readsPerSecond * computeDecay(nowNanos);
  }

  /** Returns the hash codes of the keys whose interest is to be renewed. */
  List<Integer> takeRenewals(long currentGeneration, long nowNanos) {
    if (generation != currentGeneration
        || renewed.size() > MAX_RENEWED_COUNT
        || nowNanos - periodStartNanos > RENEWAL_PERIOD_NANOS) {
      generation = currentGeneration;
      periodStartNanos = nowNanos;
      renewed.clear();
    }
    List<Integer> taken = renewals;
    renewals = new ArrayList<>(0);
    return taken;
  }

  /**
   * Returns the push budget of one of this edge's {@code slotCount} slots. It grows with the reads.
   */
  int computePushBytesPerSecond(int slotCount, int shardCount, long nowNanos) {
    double pushedReads =
        Math.max(0, payingReadsPerSecond * computeDecay(nowNanos) - MIN_PUSHED_READS_PER_SECOND);
    double smallBytes =
        (double) REGION_PUSH_BYTES_PER_SECOND / Math.max(2, shardCount)
            + PUSH_BYTES_PER_READ * pushedReads;
    double largeBytes = PUSHES_PER_LARGE_READ * largeBytesPerSecond * computeDecay(nowNanos);
    return (int)
        (Math.min(smallBytes, (double) MAX_EDGE_PUSH_BYTES_PER_SECOND / slotCount)
            + Math.min(largeBytes, MAX_LARGE_PUSH_BYTES_PER_SECOND));
  }

  private double computeDecay(long nowNanos) {
    return StrictMath.exp((double) Math.min(0, decayNanos - nowNanos) / 1e9);
  }
}
