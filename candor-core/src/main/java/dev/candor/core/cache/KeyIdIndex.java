package dev.candor.core.cache;

import dev.candor.core.causal.ShardStream;
import dev.candor.core.delta.KeySet;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/**
 * The valid entries of one shard by key ID. It is one-to-many, because absent keys share IDs and a
 * freed ID can reach this edge in a fill before the delta that freed it.
 */
final class KeyIdIndex {
  /**
   * A segment covers this many bits of an ID, which bounds a rehash and a step of the filter's
   * rebuild.
   */
  private static final int SEGMENT_ID_BITS = 19;

  /** The filter keeps most absent IDs, whose probes are the long ones, away from the table. */
  private static final float LOAD_FACTOR = 0.8f;

  private final int shard;
  private final ShardStream stream;
  private final ResidencyFilter filter;
  private final Int2ObjectHashMap<Int2ObjectHashMap<Entry>> segments = new Int2ObjectHashMap<>();
  private final ProbeList probeList = new ProbeList(this::listIds);
  private int entryCount;

  KeyIdIndex(int shard, ShardStream stream, ResidencyFilter filter) {
    this.shard = shard;
    this.filter = filter;
    this.stream = stream;
  }

  /** Makes an invalidated entry valid. */
  void add(Entry entry) {
    entryCount++;
    entry.nextWithSameId = getSegment(entry.keyId).put(entry.keyId, entry);
    entry.isInvalidated = false;
    probeList.add(entry.keyId);
    filter.add(shard, entry.keyId);
  }

  /** Invalidates {@code entry}, and records how far it was known to be current. */
  void remove(Entry entry) {
    if (entry.isInvalidated) {
      return;
    }
    entry.validThrough = entry.getCurrentThrough(stream);
    entry.isInvalidated = true;
    entryCount--;
    Int2ObjectHashMap<Entry> heads = getSegment(entry.keyId);
    // The other entries keep their order, because invalidateId is iterating over them.
    Entry previous = null;
    for (Entry other = heads.get(entry.keyId);
        other != null && !other.equals(entry);
        other = other.nextWithSameId) {
      previous = other;
    }
    if (previous != null) {
      previous.nextWithSameId = entry.nextWithSameId;
    } else if (entry.nextWithSameId != null) {
      heads.put(entry.keyId, entry.nextWithSameId);
    } else {
      heads.remove(entry.keyId);
    }
    entry.nextWithSameId = null;
  }

  /** Works through the smaller of {@code keyIds} and this index. */
  void invalidate(KeySet keyIds, long toTick) {
    if (entryCount == 0) {
      return;
    }
    IntConsumer action = keyId -> invalidateId(keyId, toTick);
    if (!keyIds.isSmall() && probeList.prepareProbe(keyIds.size(), entryCount)) {
      probeList.probeSet(keyIds, action);
    } else {
      keyIds.forEachBatch(
          (batch, idCount) -> filter.forEachCandidate(shard, batch, 0, idCount, action));
    }
  }

  int getEntryCount() {
    return entryCount;
  }

  int[] listIds() {
    IntArrayList keyIds = new IntArrayList(entryCount, IntArrayList.DEFAULT_NULL_VALUE);
    for (Int2ObjectHashMap<Entry> segment : segments.values()) {
      segment.forEachInt((keyId, _) -> keyIds.addInt(keyId));
    }
    return keyIds.toIntArray();
  }

  private Int2ObjectHashMap<Entry> getSegment(int keyId) {
    Int2ObjectHashMap<Entry> segment = segments.get(keyId >>> SEGMENT_ID_BITS);
    if (segment == null) {
      segment = new Int2ObjectHashMap<>(0, LOAD_FACTOR);
      segments.put(keyId >>> SEGMENT_ID_BITS, segment);
      filter.addTable(shard, segment);
    }
    return segment;
  }

  /** Invalidates the entries under {@code keyId} that are not known current at {@code toTick}. */
  void invalidateId(int keyId, long toTick) {
    Int2ObjectHashMap<Entry> segment = segments.get(keyId >>> SEGMENT_ID_BITS);
    Entry entry = segment == null ? null : segment.get(keyId);
    while (entry != null) {
      Entry next = entry.nextWithSameId;
      if (entry.validThrough < toTick) {
        remove(entry);
      }
      entry = next;
    }
  }
}
