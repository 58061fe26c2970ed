package dev.candor.core.cache;

import dev.candor.core.causal.ShardStream;
import dev.candor.core.delta.KeySet;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The valid entries of one shard by key ID. It is one-to-many, because absent keys share IDs and a
 * freed ID can reach this edge in a fill before the delta that freed it.
 */
final class KeyIdIndex {
  /**
   * A key set this many times larger than the index is probed instead of iterated. A probe decodes
   * half a block of it.
   */
  private static final int PROBE_RATIO = 256;

  /** The first probe of a smaller key set builds a filter, which costs more than an iteration. */
  private static final int MIN_PROBED_SIZE = KeySet.MAX_FILTERED_SIZE + 1;

  /** A segment covers this many bits of an ID, which bounds a rehash and a filter's rebuild. */
  private static final int SEGMENT_ID_BITS = 19;

  /** The filter keeps most absent IDs, whose probes are the long ones, away from the table. */
  private static final float LOAD_FACTOR = 0.8f;

  private record Segment(Int2ObjectHashMap<Entry> heads, ResidencyFilter filter) {}

  private final ShardStream stream;
  private final Int2ObjectHashMap<Segment> segments = new Int2ObjectHashMap<>();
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
    entry.isInvalidated = true;
    entry.validThrough = Math.max(entry.validThrough, stream.getReceivedTick());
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

  void invalidate(KeySet keyIds, long toTick) {
    if (entryCount == 0) {
      return;
    }
    if (keyIds.size() >= MIN_PROBED_SIZE && keyIds.size() / PROBE_RATIO > entryCount) {
      for (Entry entry : listEntries()) {
        if (entry.validThrough < toTick && keyIds.contains(entry.keyId)) {
          remove(entry);
        }
      }
    } else {
      keyIds.forEachBatch((batch, idCount) -> invalidateBatch(batch, idCount, toTick));
    }
  }

  List<Entry> listEntries() {
    List<Entry> entries = new ArrayList<>(entryCount);
    for (Segment segment : segments.values()) {
      for (Entry head : segment.heads.values()) {
        for (Entry entry = head; entry != null; entry = entry.nextWithSameId) {
          entries.add(entry);
        }
      }
    }
    return entries;
  }

  private Segment getSegment(int keyId) {
    return segments.computeIfAbsent(
        keyId >>> SEGMENT_ID_BITS,
        _ -> new Segment(new Int2ObjectHashMap<>(0, LOAD_FACTOR), new ResidencyFilter()));
  }

  private void invalidateBatch(int[] sortedIds, int idCount, long toTick) {
    int end = 0;
    while (end < idCount) {
      int start = end;
      int segmentIndex = sortedIds[start] >>> SEGMENT_ID_BITS;
      while (end < idCount && sortedIds[end] >>> SEGMENT_ID_BITS == segmentIndex) {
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
