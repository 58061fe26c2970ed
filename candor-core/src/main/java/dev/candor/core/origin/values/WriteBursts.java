package dev.candor.core.origin.values;

import dev.candor.core.lease.Stamps;
import java.util.BitSet;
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

  // Sets of key hashes. A burst is two writes in one period.
  private final BitSet written = new BitSet();
  private final BitSet bursting = new BitSet();
  private final BitSet previouslyBursting = new BitSet();

  /** The bursts before the previous period. They are not pushed again for an interest period. */
  private final BitSet offered = new BitSet();

  private long periodStartNanos = Stamps.NONE;
  private long offerStartNanos = Stamps.NONE;

  /** Records a write of {@code key}. */
  Activity recordWrite(String key, long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      startPeriod(nowNanos);
    }
    int bitIndex = PushFilter.getBitIndex(key.hashCode());
    (written.get(bitIndex) ? bursting : written).set(bitIndex);
    if (!bursting.get(bitIndex) && !previouslyBursting.get(bitIndex)) {
      return Activity.OCCASIONAL;
    }
    return offered.get(bitIndex) ? Activity.REPEATED_BURST : Activity.NEW_BURST;
  }

  private void startPeriod(long nowNanos) {
    periodStartNanos = nowNanos;
    if (nowNanos - offerStartNanos >= PushFilter.INTEREST_PERIOD_NANOS) {
      offerStartNanos = nowNanos;
      offered.clear();
    }
    offered.or(previouslyBursting);
    previouslyBursting.clear();
    previouslyBursting.or(bursting);
    bursting.clear();
    written.clear();
  }
}
