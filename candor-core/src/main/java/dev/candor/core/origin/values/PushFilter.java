package dev.candor.core.origin.values;

import dev.candor.core.fill.log.LogSender;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntArrayList;

/** Selects the sealed values that one region is sent: by its interest, and within its budget. */
final class PushFilter {
  /** A read keeps a key's pushes going for one to two such periods. */
  static final long INTEREST_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** An unspent budget accumulates for this long. */
  private static final double BUDGET_SECONDS = 0.5;

  /** A small budget accumulates up to this, so that it can pay for a value of a usual size. */
  private static final int MIN_CAPACITY_BYTES = 128 << 10;

  /** A spent budget must fill two segments before it is used, or each push would take a packet. */
  private static final int MIN_RESUMED_BYTES = 2 * LogSender.MAX_FRAGMENT_BYTES;

  /** A tick with more candidates is a bulk change, such as a part of a storm. */
  private static final int MAX_ORDINARY_COUNT = 256;

  /**
   * In a bulk change, an occasional key that is pushed only for an earlier read costs this multiple
   * of its size. Few of them are read soon, and at the full budget they saturate the control
   * threads of the owner and its followers (journal/storm-lookups.md).
   */
  private static final int BULK_COST_FACTOR = 4;

  private static final int INTEREST_BITS = 22;
  static final int BIT_COUNT = 1 << INTEREST_BITS;
  private static final int HASH_MULTIPLIER = 0x9E3779B9;

  /** The bit set of the key hashes that were read in this period. */
  private long[] currentInterest = new long[BIT_COUNT / Long.SIZE];

  /** The same for this period and the previous one, so that an offer costs one cache miss. */
  private long[] recentInterest = new long[BIT_COUNT / Long.SIZE];

  private long periodStartNanos;
  private double budgetBytes;
  private boolean isSpent;
  private long refillNanos;

  PushFilter(long nowNanos) {
    periodStartNanos = nowNanos;
    refillNanos = nowNanos;
  }

  void addInterest(int keyHashCode) {
    int bitIndex = getBitIndex(keyHashCode);
    currentInterest[bitIndex / Long.SIZE] |= 1L << bitIndex;
    recentInterest[bitIndex / Long.SIZE] |= 1L << bitIndex;
  }

  /**
   * Lists the offers that the region is interested in, and those of new bursts. Keys that change
   * often come first, so that the other keys of a storm do not spend their budget.
   */
  IntArrayList selectByInterest(PushOffers offers, long nowNanos) {
    if (nowNanos - periodStartNanos > INTEREST_PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      recentInterest = currentInterest;
      currentInterest = new long[BIT_COUNT / Long.SIZE];
    }
    // No branch depends on these loads, so their cache misses overlap.
    byte[] interestFlags = new byte[offers.size()];
    for (int offer = 0; offer < interestFlags.length; offer++) {
      int bitIndex = offers.getInterestBit(offer);
      interestFlags[offer] = (byte) (recentInterest[bitIndex / Long.SIZE] >>> bitIndex & 1);
    }
    IntArrayList selected = new IntArrayList();
    IntArrayList occasional = new IntArrayList();
    for (int offer = 0; offer < offers.size(); offer++) {
      if (interestFlags[offer] != 0 || !offers.needsInterest(offer)) {
        (offers.isOccasional(offer) ? occasional : selected).addInt(offer);
      }
    }
    selected.addAll(occasional);
    return selected;
  }

  /**
   * Lists the {@code candidates} that fit {@code maxBytes} and the budget, of which occasionally
   * written keys leave half.
   */
  IntArrayList selectByBudget(
      PushOffers offers,
      IntArrayList candidates,
      int bytesPerSecond,
      long maxBytes,
      long nowNanos) {
    double capacityBytes = Math.max(MIN_CAPACITY_BYTES, BUDGET_SECONDS * bytesPerSecond);
    budgetBytes =
        Math.min(
            capacityBytes, budgetBytes + (double) (nowNanos - refillNanos) / 1e9 * bytesPerSecond);
    refillNanos = nowNanos;
    double reservedBytes = Math.max(0, budgetBytes - (double) maxBytes);
    if (isSpent && budgetBytes < MIN_RESUMED_BYTES) {
      return new IntArrayList();
    }
    boolean isBulk = candidates.size() > MAX_ORDINARY_COUNT;
    IntArrayList selected = new IntArrayList();
    for (int index = 0; index < candidates.size(); index++) {
      int offer = candidates.getInt(index);
      int byteCount = offers.estimateBytes(offer);
      if (offers.isOccasional(offer)) {
        reservedBytes = Math.max(reservedBytes, capacityBytes / 2);
        byteCount *= isBulk && offers.needsInterest(offer) ? BULK_COST_FACTOR : 1;
      }
      if (budgetBytes - byteCount >= reservedBytes) {
        budgetBytes -= byteCount;
        selected.addInt(offer);
      }
    }
    isSpent = selected.size() < candidates.size();
    return selected;
  }

  static int getBitIndex(int keyHashCode) {
    return (keyHashCode * HASH_MULTIPLIER) >>> (Integer.SIZE - INTEREST_BITS);
  }
}
