package dev.candor.core.cache;

import dev.candor.core.causal.ShardStream;
import dev.candor.core.delta.KeySet;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/**
 * The valid entries of one shard by key ID. It is one-to-many, because absent keys share IDs and a
 * freed ID can reach this edge in a fill before the delta that freed it.
 */
final class KeyIdIndex {
  /** A segment covers this many bits of an ID, which bounds a rehash and a filter's rebuild. */
  private static final int SEGMENT_ID_BITS = 19;

  /** The filter keeps most absent IDs, whose probes are the long ones, away from the table. */
  private static final float LOAD_FACTOR = 0.8f;

  private record Segment(Int2ObjectHashMap<Entry> heads, ResidencyFilter filter) {}

  private final ShardStream stream;
  private final Int2ObjectHashMap<Segment> segments = new Int2ObjectHashMap<>();
  private final ProbeList probeList = new ProbeList(this::listIds);
  private int entryCount;

  KeyIdIndex(ShardStream stream) {
    this.stream = stream;
  }

  /** Makes an invalidated entry valid. */
  void add(Entry entry) {
    Segment segment = getSegment(entry.keyId);
    Int2ObjectHashMap<Entry> heads = segment.heads;
    ResidencyFilter filter = segment.filter;
    entryCount++;
    entry.nextWithSameId = heads.put(entry.keyId, entry);
    entry.isInvalidated = false;
    probeList.add(entry.keyId);
    if (!filter.add(entry.keyId)) {
      filter.clear(heads.size());
      heads.forEachInt((keyId, head) -> filter.add(keyId));
    }
  }

  /** Invalidates {@code entry}, and records how far it was known to be current. */
  void remove(Entry entry) {
    if (entry.isInvalidated) {
      return;
    }
    long validThrough = Math.max(entry.validThrough, stream.getReceivedTick());
    entry.validThrough = validThrough;
    entry.isInvalidated = true;
    entryCount--;
    Int2ObjectHashMap<Entry> heads = getSegment(entry.keyId).heads;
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
    if (!keyIds.isSmall() && probeList.prepareProbe(keyIds.size(), entryCount)) {
      probeList.probeSet(keyIds, keyId -> invalidateId(getSegment(keyId), keyId, toTick));
    } else {
      keyIds.forEachBatch((batch, idCount) -> invalidateBatch(batch, 0, idCount, toTick));
    }
  }

  private int[] listIds() {
    IntArrayList keyIds = new IntArrayList(entryCount, IntArrayList.DEFAULT_NULL_VALUE);
    for (Segment segment : segments.values()) {
      segment.heads.forEachInt((keyId, _) -> keyIds.addInt(keyId));
    }
    return keyIds.toIntArray();
  }

  private Segment getSegment(int keyId) {
    return segments.computeIfAbsent(
        keyId >>> SEGMENT_ID_BITS,
        _ -> new Segment(new Int2ObjectHashMap<>(0, LOAD_FACTOR), new ResidencyFilter()));
  }

  /** Invalidates the entries under {@code sortedIds[offset, limit)}. */
  void invalidateBatch(int[] sortedIds, int offset, int limit, long toTick) {
    int end = offset;
    while (end < limit && entryCount > 0) {
      int start = end;
      int segmentIndex = sortedIds[start] >>> SEGMENT_ID_BITS;
      while (end < limit && sortedIds[end] >>> SEGMENT_ID_BITS == segmentIndex) {
        end++;
      }
      Segment segment = segments.get(segmentIndex);
      if (segment != null) {
        segment.filter.forEachCandidate(
            sortedIds, start, end, keyId -> invalidateId(segment, keyId, toTick));
      }
    }
  }

  private void invalidateId(Segment segment, int keyId, long toTick) {
    Entry entry = segment.heads.get(keyId);
    while (entry != null) {
      Entry next = entry.nextWithSameId;
      if (entry.validThrough < toTick) {
        remove(entry);
      }
      entry = next;
    }
  }
}
