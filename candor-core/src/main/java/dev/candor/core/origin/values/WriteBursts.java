package dev.candor.core.origin.values;

import dev.candor.core.lease.Stamps;
import java.util.concurrent.TimeUnit;

/**
 * Finds the keys that have just begun to change often. Their reads usually surge at the same time,
 * and would wait for a round trip until the leader learns of the region's interest. So the first
 * one to two seconds of a burst are pushed without interest (journal/value-log.md).
 */
final class WriteBursts {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How a key has been changing. */
  enum Activity {
    OCCASIONAL,
    NEW_BURST,
    REPEATED_BURST
  }

  // The flags of a key hash. A burst is two writes in one period.
  private static final int WRITTEN = 1;
  private static final int BURSTING = 2;
  private static final int PREVIOUSLY_BURSTING = 4;

  /** A burst before the previous period. It is not pushed again for an interest period. */
  private static final int OFFERED = 8;

  private static final int FLAG_BITS = 4;
  private static final int HASHES_PER_WORD = Long.SIZE / FLAG_BITS;

  /** Repeats a flag for each hash of a word. */
  private static final long EACH_HASH = 0x1111111111111111L;

  /** The flags of all hashes, so that a write costs one cache miss. Empty until the first write. */
  private long[] words = {};

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  private long periodStartNanos = Stamps.NONE;
  private long offerStartNanos = Stamps.NONE;

  /** Prepares {@link #recordWrite} for each of {@code bitIndexes}, and overlaps their misses. */
  void beginTick(int[] bitIndexes, long nowNanos) {
    if (words.length == 0) {
      words = new long[PushFilter.BIT_COUNT / HASHES_PER_WORD];
    }
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      startPeriod(nowNanos);
    }
    long sum = 0;
    for (int bitIndex : bitIndexes) {
      sum += words[bitIndex / HASHES_PER_WORD];
    }
    prefetchedSum = sum;
  }

  /** Records a write of the key with this {@link PushFilter#getBitIndex}. */
  Activity recordWrite(int bitIndex) {
    int shift = bitIndex % HASHES_PER_WORD * FLAG_BITS;
    long flags = words[bitIndex / HASHES_PER_WORD] >>> shift;
    long addedFlag = (flags & WRITTEN) == 0 ? WRITTEN : BURSTING;
    words[bitIndex / HASHES_PER_WORD] |= addedFlag << shift;
    if (((flags | addedFlag) & (BURSTING | PREVIOUSLY_BURSTING)) == 0) {
      return Activity.OCCASIONAL;
    }
    return (flags & OFFERED) != 0 ? Activity.REPEATED_BURST : Activity.NEW_BURST;
  }

  /** Shifts {@link #BURSTING} to {@link #PREVIOUSLY_BURSTING}, and that to {@link #OFFERED}. */
  private void startPeriod(long nowNanos) {
    long keptMask = EACH_HASH << Integer.numberOfTrailingZeros(OFFERED);
    periodStartNanos = nowNanos;
    if (nowNanos - offerStartNanos >= PushFilter.INTEREST_PERIOD_NANOS) {
      offerStartNanos = nowNanos;
      keptMask = 0;
    }
    for (int index = 0; index < words.length; index++) {
      long word = words[index];
      words[index] =
          (word & keptMask) | (word & (EACH_HASH * (BURSTING | PREVIOUSLY_BURSTING))) << 1;
    }
  }
}
