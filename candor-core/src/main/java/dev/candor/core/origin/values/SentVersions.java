package dev.candor.core.origin.values;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.FillReason;
import dev.candor.core.fill.ShardReader;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Object2IntHashMap;

/**
 * The versions whose bodies an origin has sent to each region in this epoch, at one bit per key ID
 * and region. It identifies repeated fills, which an owner cannot: it does not know what a crashed
 * edge or the other half of a split region has fetched.
 */
final class SentVersions {
  /** Exceeds the time for which an origin can still read a replaced version. */
  private static final long RETENTION_TICKS = 5_000;

  /** Recording a larger delta, such as a whole shard's, would delay the stamps. */
  static final int MAX_REPLACED_COUNT = 1 << 19;

  /** Fills to further regions keep the reason that their owner gave. */
  private static final int MAX_REGION_COUNT = 256;

  /**
   * A sealed delta, and the regions that were sent its replaced versions.
   *
   * @param sentMasks maps each {@link #getMaskKey} to the bits of up to 64 regions
   */
  private record Replacement(KeySet keyIds, Long2LongHashMap sentMasks) {
    /** Returns false if the pair was recorded already. */
    boolean addSentId(int keyId, int regionIndex) {
      long maskKey = getMaskKey(keyId, regionIndex);
      long mask = sentMasks.get(maskKey);
      sentMasks.put(maskKey, mask | 1L << regionIndex);
      return (mask & 1L << regionIndex) == 0;
    }
  }

  private final Object2IntHashMap<String> regionIndexes = new Object2IntHashMap<>(-1);

  /** The regions that were sent the current version of each ID. */
  private RegionMatrix sentRegions = new RegionMatrix();

  private final TreeMap<Long, Replacement> replacementsByTick = new TreeMap<>();
  private long lastReplacementTick;
  private long epoch;

  /** The start of the epoch, or the last delta above {@link #MAX_REPLACED_COUNT}. */
  private long startTick = Long.MAX_VALUE;

  private long forgottenThrough = Long.MAX_VALUE;

  void onSealed(Delta delta) {
    if (delta.lineage().epoch() != epoch) {
      epoch = delta.lineage().epoch();
      forgetVersions(delta.fromTick());
    }
    if (delta.keyIds().size() > MAX_REPLACED_COUNT) {
      forgetVersions(delta.toTick());
      return;
    }
    while (!replacementsByTick.isEmpty()
        && replacementsByTick.firstKey() < delta.toTick() - RETENTION_TICKS) {
      forgottenThrough = replacementsByTick.sequencedKeySet().removeFirst();
    }
    if (delta.keyIds().size() > 0) {
      replacementsByTick.put(delta.toTick(), replaceVersions(delta.keyIds()));
      lastReplacementTick = delta.toTick();
    }
  }

  /** Records that {@code region} is sent the body of {@code stored}, and returns why. */
  FillReason recordFill(String region, ShardReader.StoredVersion stored, FillReason ownerReason) {
    if (stored.currentThrough() < forgottenThrough
        || (regionIndexes.size() == MAX_REGION_COUNT && !regionIndexes.containsKey(region))) {
      return ownerReason;
    }
    if (!addVersion(region, stored)) {
      return ownerReason.isRepeat() ? ownerReason : FillReason.OWNER_CHANGED;
    }
    // An earlier version may have been sent before that tick.
    return ownerReason.isRepeat() && stored.value().version().tick() > startTick
        ? FillReason.INVALIDATED
        : ownerReason;
  }

  private void forgetVersions(long tick) {
    startTick = tick;
    forgottenThrough = tick;
    regionIndexes.clear();
    sentRegions = new RegionMatrix();
    replacementsByTick.clear();
  }

  /** Returns false if the version was recorded already. */
  private boolean addVersion(String region, ShardReader.StoredVersion stored) {
    int regionIndex = regionIndexes.getValue(region);
    if (regionIndex < 0) {
      regionIndex = regionIndexes.size();
      regionIndexes.put(region, regionIndex);
    }
    if (stored.currentThrough() < lastReplacementTick) {
      for (Replacement replacement :
          replacementsByTick.tailMap(stored.currentThrough(), false).values()) {
        if (replacement.keyIds.contains(stored.keyId())) {
          return replacement.addSentId(stored.keyId(), regionIndex);
        }
      }
    }
    return sentRegions.addRegion(stored.keyId(), regionIndex);
  }

  private Replacement replaceVersions(KeySet keyIds) {
    Replacement replacement = new Replacement(keyIds, new Long2LongHashMap(0));
    keyIds.forEachBatch(
        (changedIds, idCount) -> {
          for (int firstRegion = 0; firstRegion < regionIndexes.size(); firstRegion += Long.SIZE) {
            for (int index = 0; index < idCount; index++) {
              long mask = sentRegions.takeMask(changedIds[index], firstRegion);
              if (mask != 0) {
                replacement.sentMasks.put(getMaskKey(changedIds[index], firstRegion), mask);
              }
            }
          }
        });
    return replacement;
  }

  private static long getMaskKey(int keyId, int regionIndex) {
    return (long) (regionIndex / Long.SIZE) << Integer.SIZE | keyId;
  }
}
