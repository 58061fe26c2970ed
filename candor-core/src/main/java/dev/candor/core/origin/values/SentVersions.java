package dev.candor.core.origin.values;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.FillReason;
import dev.candor.core.fill.ShardReader;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.IntHashSet;

/**
 * The versions whose bodies an origin has sent to each region in this epoch, at one bit per key ID
 * and region. It identifies repeated fills, which an owner cannot: it does not know what a crashed
 * edge or the other half of a split region has fetched.
 */
final class SentVersions {
  /** Exceeds the time for which an origin can still read a replaced version. */
  private static final long RETENTION_TICKS = 5_000;

  /** Fills to further regions keep the reason that their owner gave. */
  private static final int MAX_REGION_COUNT = 256;

  /** A sealed delta, and for each region the IDs whose replaced version it was sent. */
  private record Replacement(KeySet keyIds, Map<String, IntHashSet> sentIdsByRegion) {
    boolean addSentId(String region, int keyId) {
      return sentIdsByRegion.computeIfAbsent(region, _ -> new IntHashSet()).add(keyId);
    }
  }

  /** For each region, the IDs whose current version it was sent. */
  private final Map<String, BitSet> sentIdsByRegion = new HashMap<>();

  private final TreeMap<Long, Replacement> replacementsByTick = new TreeMap<>();
  private long epoch;
  private long epochStartTick = Long.MAX_VALUE;
  private long forgottenThrough = Long.MAX_VALUE;

  void onSealed(Delta delta) {
    if (delta.lineage().epoch() != epoch) {
      epoch = delta.lineage().epoch();
      epochStartTick = delta.fromTick();
      forgottenThrough = delta.fromTick();
      sentIdsByRegion.clear();
      replacementsByTick.clear();
    }
    while (!replacementsByTick.isEmpty()
        && replacementsByTick.firstKey() < delta.toTick() - RETENTION_TICKS) {
      forgottenThrough = replacementsByTick.sequencedKeySet().removeFirst();
    }
    if (delta.keyIds().size() > 0) {
      replacementsByTick.put(delta.toTick(), replaceVersions(delta.keyIds()));
    }
  }

  /** Records that {@code region} is sent the body of {@code stored}, and returns why. */
  FillReason recordFill(String region, ShardReader.StoredVersion stored, FillReason ownerReason) {
    if (stored.currentThrough() < forgottenThrough
        || (sentIdsByRegion.size() == MAX_REGION_COUNT && !sentIdsByRegion.containsKey(region))) {
      return ownerReason;
    }
    if (!addVersion(region, stored)) {
      return ownerReason.isRepeat() ? ownerReason : FillReason.OWNER_CHANGED;
    }
    // A version of an earlier epoch may have been sent in that epoch.
    return ownerReason.isRepeat() && stored.value().version().tick() > epochStartTick
        ? FillReason.INVALIDATED
        : ownerReason;
  }

  /** Returns false if the version was recorded already. */
  private boolean addVersion(String region, ShardReader.StoredVersion stored) {
    BitSet sentIds = sentIdsByRegion.computeIfAbsent(region, _ -> new BitSet());
    for (Replacement replacement :
        replacementsByTick.tailMap(stored.currentThrough(), false).values()) {
      if (replacement.keyIds.contains(stored.keyId())) {
        return replacement.addSentId(region, stored.keyId());
      }
    }
    boolean isNew = !sentIds.get(stored.keyId());
    sentIds.set(stored.keyId());
    return isNew;
  }

  private Replacement replaceVersions(KeySet keyIds) {
    Replacement replacement = new Replacement(keyIds, new HashMap<>());
    keyIds.forEachBatch(
        (changedIds, idCount) ->
            sentIdsByRegion.forEach(
                (region, sentIds) -> {
                  for (int index = 0; index < idCount; index++) {
                    if (sentIds.get(changedIds[index])) {
                      sentIds.clear(changedIds[index]);
                      replacement.addSentId(region, changedIds[index]);
                    }
                  }
                }));
    return replacement;
  }
}
