package dev.candor.core.cache;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The versions that an owner fetched or replaced in the last seconds. They stay available whatever
 * the cache admits, and they answer snapshots of a recent tick without a second fill.
 */
final class PinnedVersions {
  private static final long PIN_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_BYTES = 32 << 20;

  private record Pin(Entry entry, long expiryNanos) {}

  private final Map<String, NavigableMap<Long, Entry>> versionsByKey = new HashMap<>();
  private final ArrayDeque<Pin> pins = new ArrayDeque<>();
  private final Consumer<Entry> unpinListener;
  private long byteCount;

  PinnedVersions(Consumer<Entry> unpinListener) {
    this.unpinListener = unpinListener;
  }

  /** Returns the pinned entries of {@code key} by the tick of their version. */
  NavigableMap<Long, Entry> getVersions(String key) {
    return versionsByKey.getOrDefault(key, Collections.emptyNavigableMap());
  }

  void pin(Entry entry, long nowNanos) {
    if (entry.pinCount++ == 0) {
      byteCount += entry.getWeight();
    }
    versionsByKey
        .computeIfAbsent(entry.getKey(), key -> new TreeMap<>())
        .put(entry.getVersion().tick(), entry);
    pins.add(new Pin(entry, nowNanos + PIN_NANOS));
  }

  /** Iterates over the entries that are pinned now, most recent first. */
  Iterator<Entry> iterateEntries() {
    return new ArrayList<>(pins).reversed().stream().map(Pin::entry).iterator();
  }

  /** Hides the versions of {@code shard} from lookups, and returns every pinned entry of it. */
  List<Entry> removeShard(int shard) {
    versionsByKey
        .values()
        .removeIf(versions -> versions.sequencedValues().getFirst().getShard() == shard);
    return pins.stream().map(Pin::entry).filter(entry -> entry.getShard() == shard).toList();
  }

  /** Tells {@code evictionListener} of each entry that the byte limit removes before its time. */
  void removeExpired(Consumer<Entry> evictionListener, long nowNanos) {
    while (!pins.isEmpty() && (byteCount > MAX_BYTES || pins.getFirst().expiryNanos <= nowNanos)) {
      Pin pin = pins.removeFirst();
      Entry entry = pin.entry;
      if (--entry.pinCount == 0) {
        byteCount -= entry.getWeight();
        NavigableMap<Long, Entry> versions = versionsByKey.get(entry.getKey());
        if (versions != null
            && versions.remove(entry.getVersion().tick(), entry)
            && versions.isEmpty()) {
          versionsByKey.remove(entry.getKey());
        }
        unpinListener.accept(entry);
        if (pin.expiryNanos > nowNanos && !entry.isCached) {
          evictionListener.accept(entry);
        }
      }
    }
  }
}
