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

  private final ShardStream stream;
  private final Int2ObjectHashMap<Entry> heads = new Int2ObjectHashMap<>();

  private final ResidencyFilter filter = new ResidencyFilter();

  KeyIdIndex(ShardStream stream) {
    this.stream = stream;
  }

  /** Makes an invalidated entry valid. */
  void add(Entry entry) {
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
    if (heads.isEmpty()) {
      return;
    }
    if (keyIds.size() >= MIN_PROBED_SIZE && keyIds.size() / PROBE_RATIO > heads.size()) {
      for (Entry entry : listEntries()) {
        if (entry.validThrough < toTick && keyIds.contains(entry.keyId)) {
          remove(entry);
        }
      }
    } else {
      filter.forEachCandidate(keyIds, keyId -> invalidateId(keyId, toTick));
    }
  }

  List<Entry> listEntries() {
    List<Entry> entries = new ArrayList<>(heads.size());
    for (Entry head : heads.values()) {
      for (Entry entry = head; entry != null; entry = entry.nextWithSameId) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private void invalidateId(int keyId, long toTick) {
    Entry entry = heads.get(keyId);
    while (entry != null) {
      Entry next = entry.nextWithSameId;
      if (entry.validThrough < toTick) {
        remove(entry);
      }
      entry = next;
    }
  }
}
