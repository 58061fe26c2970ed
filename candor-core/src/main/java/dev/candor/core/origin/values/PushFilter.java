package dev.candor.core.origin.values;

import dev.candor.core.fill.Fill;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Selects the sealed values that one region is sent: by its interest, and within its budget. */
final class PushFilter {
  /** A read keeps a key's pushes going for one to two such periods. */
  static final long INTEREST_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final int INTEREST_BITS = 22;
  private static final int HASH_MULTIPLIER = 0x9E3779B9;

  /** A sealed value that its route allows to be pushed. */
  record Offer(Fill fill, boolean needsInterest, boolean isNewBurst) {}

  private BitSet interest = new BitSet();
  private BitSet previousInterest = new BitSet();
  private long periodStartNanos;
  private double budgetBytes;
  private long refillNanos;

  PushFilter(long nowNanos) {
    periodStartNanos = nowNanos;
    refillNanos = nowNanos;
  }

  void addInterest(int keyHashCode) {
    interest.set(getBitIndex(keyHashCode));
  }

  /** Lists the offers that the region is interested in, and after them those of new bursts. */
  List<Fill> selectByInterest(List<Offer> offers, long nowNanos) {
    if (nowNanos - periodStartNanos > INTEREST_PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      previousInterest = interest;
      interest = new BitSet();
    }
    List<Fill> fills = new ArrayList<>();
    List<Fill> burstFills = new ArrayList<>();
    for (Offer offer : offers) {
      int bitIndex = getBitIndex(offer.fill.key().hashCode());
      if (!offer.needsInterest || interest.get(bitIndex) || previousInterest.get(bitIndex)) {
        fills.add(offer.fill);
      } else if (offer.isNewBurst) {
        burstFills.add(offer.fill);
      }
    }
    fills.addAll(burstFills);
    return fills;
  }

  /** Lists the fills that fit {@code maxBytes} and the budget, which accumulates for up to 1 s. */
  List<Fill> selectByBudget(List<Fill> fills, int bytesPerSecond, long maxBytes, long nowNanos) {
    budgetBytes =
        Math.min(
            bytesPerSecond, budgetBytes + (double) (nowNanos - refillNanos) / 1e9 * bytesPerSecond);
    refillNanos = nowNanos;
    double reservedBytes = Math.max(0, budgetBytes - (double) maxBytes);
    List<Fill> selected = new ArrayList<>();
    for (Fill fill : fills) {
      if (budgetBytes - fill.estimateBytes() >= reservedBytes) {
        budgetBytes -= fill.estimateBytes();
        selected.add(fill);
      }
    }
    return selected;
  }

  static int getBitIndex(int keyHashCode) {
    return (keyHashCode * HASH_MULTIPLIER) >>> (Integer.SIZE - INTEREST_BITS);
  }
}
