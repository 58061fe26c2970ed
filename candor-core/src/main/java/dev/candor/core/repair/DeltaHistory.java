package dev.candor.core.repair;

import dev.candor.core.delta.Delta;
import dev.candor.core.lease.Stamps;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded, contiguous suffix of one shard's stream, which gets coarser with age.
 *
 * <p>The first tier holds deltas as received. When a tier overflows, its oldest entries are merged
 * into one entry of the next. At a 10 ms tick the tiers span about 1.3 s, 5 s and 20 s. Anything
 * older comes from upstream, and is kept as the backfill so that other subscribers can share it.
 */
public final class DeltaHistory {
  /** How far before the requested tick an answer may start. The excess costs revalidations. */
  public static final long SLACK_TICKS = 500;

  private static final int[] TIER_CAPACITIES = {160, 20, 8};
  private static final int[] MERGE_COUNTS = {32, 8, 1};

  private static final int BULK_BYTES = 8 << 10;
  private static final long BULK_TICKS = 2_000;

  /** A bulk delta and its successors are kept this long, since subscribers take it in turn. */
  private static final long BULK_RETENTION_TICKS = 12_000;

  private final DeltaLog recentTier = new DeltaLog(/* encodesDeltas= */ true);
  private final List<DeltaLog> tiers =
      List.of(recentTier, new DeltaLog(false), new DeltaLog(false));
  private final long maxBytes;
  private long headTick;
  private long retentionEndTick;
  private long headStampNanos = Stamps.NONE;
  private @Nullable Delta backfill;

  /**
   * Creates a history that exceeds {@code maxBytes} only by the deltas of its last second, and
   * twofold after a bulk delta.
   */
  public DeltaHistory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether {@code delta} repairs a long gap, and must not delay live deltas. */
  public static boolean isBulk(Delta delta) {
    return delta.keyIds().getEncodedBytes() > BULK_BYTES
        && delta.toTick() - delta.fromTick() > BULK_TICKS;
  }

  /**
   * Appends a delta. One that does not continue the head restarts the history.
   *
   * @param coarsens false to drop what leaves the first tier, which saves the cost of merging
   */
  public void append(Delta delta, boolean coarsens) {
    if (delta.fromTick() > headTick || delta.toTick() < headTick) {
      clear();
    }
    headStampNanos = Math.max(headStampNanos, delta.stampNanos());
    if (delta.toTick() == headTick) {
      return;
    }
    headTick = delta.toTick();
    recentTier.add(delta);
    retainIfBulk(delta);
    if (headTick < retentionEndTick && recentTier.getRetainedBytes() <= 2 * maxBytes) {
      return;
    }
    if (recentTier.size() > TIER_CAPACITIES[0] || !delta.keyIds().isSmall()) {
      // What was retained after a bulk delta is too much to merge at once.
      enforceCapacities(coarsens && recentTier.size() <= TIER_CAPACITIES[0] + MERGE_COUNTS[0]);
      enforceByteLimit();
    }
    if (backfill != null && backfill.toTick() < headTick - BULK_TICKS) {
      backfill = null;
    }
  }

  private void enforceCapacities(boolean coarsens) {
    for (int tier = 0; tier < tiers.size(); tier++) {
      if (tiers.get(tier).size() > TIER_CAPACITIES[tier]) {
        Supplier<List<Delta>> removed = tiers.get(tier).removeOldest(MERGE_COUNTS[tier]);
        List<Delta> oldest = coarsens && tier + 1 < tiers.size() ? removed.get() : List.of();
        if (oldest.isEmpty() || oldest.stream().anyMatch(DeltaHistory::isLarge)) {
          dropTiersFrom(tier + 1);
        } else {
          tiers.get(tier + 1).add(Delta.merge(oldest));
        }
      }
    }
  }

  private void enforceByteLimit() {
    int tier = tiers.size() - 1;
    while (tier >= 0 && getTierBytes() > maxBytes) {
      if (!tiers.get(tier).removeSegmentBefore(headTick - 1_000)) {
        tier--;
      }
    }
  }

  /** Merging such a delta would stall the mesh thread for milliseconds, on every shard at once. */
  private static boolean isLarge(Delta delta) {
    return delta.keyIds().size() > 16_384;
  }

  /** Keeps an answer from upstream that starts before this history does. */
  public void setBackfill(Delta delta) {
    backfill = delta;
    retainIfBulk(delta);
  }

  private void retainIfBulk(Delta delta) {
    if (isBulk(delta)) {
      retentionEndTick = headTick + BULK_RETENTION_TICKS;
    }
  }

  /**
   * Returns a delta from at most {@code tick} to the head, with the head's stamp, or null if this
   * history has none. A bulk delta is returned unmerged, and may then end before the head.
   */
  public @Nullable Delta findSince(long tick) {
    List<Delta> deltas = collectWithBackfill(tick);
    if (deltas.isEmpty()) {
      return null;
    }
    if (isBulk(deltas.getFirst())) {
      return deltas.getFirst();
    }
    Delta merged = Delta.merge(deltas.stream().takeWhile(delta -> !isBulk(delta)).toList());
    return merged.toTick() == headTick ? merged.withStamp(headStampNanos) : merged;
  }

  /** Returns whether {@link #findSince} has an answer for {@code tick}. */
  public boolean reaches(long tick) {
    return isNear(findStartTick(tick), tick) || findBackfill(tick) != null;
  }

  /** Returns whether the first delta that ends after {@code tick} is a bulk delta. */
  public boolean hasBulkAfter(long tick) {
    return recentTier.streamSince(tick).limit(1).anyMatch(DeltaHistory::isBulk);
  }

  private List<Delta> collectWithBackfill(long tick) {
    if (isNear(findStartTick(tick), tick)) {
      return collectSince(tick);
    }
    Delta first = findBackfill(tick);
    if (first == null) {
      return List.of();
    }
    List<Delta> deltas = new ArrayList<>(List.of(first));
    if (!isBulk(first) && findStartTick(first.toTick()) <= first.toTick()) {
      deltas.addAll(collectSince(first.toTick()));
    }
    return deltas;
  }

  private @Nullable Delta findBackfill(long tick) {
    return backfill != null && backfill.toTick() > tick && isNear(backfill.fromTick(), tick)
        ? backfill
        : null;
  }

  private boolean isNear(long startTick, long tick) {
    return startTick <= tick && tick - startTick <= SLACK_TICKS + (headTick - tick) / 8;
  }

  private long findStartTick(long tick) {
    for (DeltaLog tier : tiers.reversed()) {
      long startTick = tier.findStartTick(tick);
      if (startTick != Long.MAX_VALUE) {
        return startTick;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns the deltas after {@code tick}, up to and including the first bulk delta. */
  private List<Delta> collectSince(long tick) {
    List<Delta> deltas = new ArrayList<>();
    for (DeltaLog tier : tiers.reversed()) {
      for (Iterator<Delta> iterator = tier.streamSince(tick).iterator(); iterator.hasNext(); ) {
        deltas.add(iterator.next());
        if (isBulk(deltas.getLast())) {
          return deltas;
        }
      }
    }
    return deltas;
  }

  public long getHeadTick() {
    return headTick;
  }

  public long getRetainedBytes() {
    return getTierBytes() + (backfill == null ? 0 : backfill.estimateHeapBytes());
  }

  public void clear() {
    dropTiersFrom(0);
    headTick = 0;
    headStampNanos = Stamps.NONE;
    backfill = null;
  }

  private void dropTiersFrom(int firstTier) {
    tiers.subList(firstTier, tiers.size()).forEach(DeltaLog::clear);
  }

  private long getTierBytes() {
    return tiers.stream().mapToLong(DeltaLog::getRetainedBytes).sum();
  }
}
