package dev.candor.core.cache;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The versions that an owner fetched or replaced in the last seconds. They stay available whatever
 * the cache admits, and they answer snapshots of a recent tick without a second fill.
 *
 * <p>A key's pinned versions are a list from its newest entry through {@link Entry#older}, so a
 * push and the expiry of its pins need no lookup. Only the lists of evicted keys are in a map.
 */
final class PinnedVersions {
  private static final long PIN_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_BYTES = 32 << 20;

  /** {@code successor} preceded the entry in its list when it was pinned, if that is known. */
  private record Pin(Entry entry, @Nullable Entry successor, long expiryNanos) {}

  private final Function<String, @Nullable Entry> headFinder;
  private final Map<String, Entry> uncachedHeads = new HashMap<>();
  private final ArrayDeque<Pin> pins = new ArrayDeque<>();
  private final Consumer<Entry> unpinListener;
  private final HeapSize heap;
  private final long maxBytes;
  private long byteCount;

  PinnedVersions(
      Function<String, @Nullable Entry> headFinder, Consumer<Entry> unpinListener, HeapSize heap) {
    this.heap = heap;
    maxBytes = Math.min(MAX_BYTES, heap.bytes() / 16);
    this.headFinder = headFinder;
    this.unpinListener = unpinListener;
  }

  /** Returns the newest pinned version of a key that is not in the cache. */
  @Nullable Entry getUncachedHead(String key) {
    return uncachedHeads.get(key);
  }

  /** Pins an entry that is in its key's list. A pin beyond the count's range is ignored. */
  void pin(Entry entry, @Nullable Entry successor, long nowNanos) {
    if (entry.pinCount < Byte.MAX_VALUE) {
      byteCount += entry.pinCount++ == 0 ? heap.getWeight(entry) : 0;
      pins.add(new Pin(entry, successor, nowNanos + PIN_NANOS));
    }
  }

  /** Keeps the pinned versions of a key whose newest entry, {@code head}, has left the cache. */
  void onUncached(Entry head) {
    setUncachedHead(head.getKey(), head.pinCount > 0 ? head : head.older);
  }

  private void setUncachedHead(String key, @Nullable Entry head) {
    uncachedHeads.compute(key, (_, _) -> head);
  }

  /** Records that the list of {@code key} starts in the cache again. */
  void onCached(String key) {
    uncachedHeads.remove(key);
  }

  /** Iterates over the entries that are pinned now, most recent first. */
  Iterator<Entry> iterateEntries() {
    return new ArrayList<>(pins).reversed().stream().map(Pin::entry).iterator();
  }

  /** Unpins the entries of {@code shard}, and returns them. */
  List<Entry> removeShard(int shard) {
    List<Entry> entries =
        pins.stream().map(Pin::entry).filter(entry -> entry.getShard() == shard).toList();
    pins.removeIf(pin -> pin.entry.getShard() == shard);
    entries.forEach(this::unpin);
    uncachedHeads.values().removeIf(head -> head.getShard() == shard);
    return entries;
  }

  /** Tells {@code evictionListener} of each entry that the byte limit removes before its time. */
  void removeExpired(Consumer<Entry> evictionListener, long nowNanos) {
    while (!pins.isEmpty() && (byteCount > maxBytes || pins.getFirst().expiryNanos <= nowNanos)) {
      Pin pin = pins.removeFirst();
      if (pin.entry.pinCount == 1 && !pin.entry.isCached) {
        unlink(pin.entry, pin.successor);
        unpin(pin.entry);
        unpinListener.accept(pin.entry);
        if (pin.expiryNanos > nowNanos) {
          evictionListener.accept(pin.entry);
        }
      } else {
        unpin(pin.entry);
      }
    }
  }

  private void unpin(Entry entry) {
    byteCount -= --entry.pinCount == 0 ? heap.getWeight(entry) : 0;
  }

  private void unlink(Entry entry, @Nullable Entry successor) {
    Entry newer = successor;
    if (newer == null || !(newer.isCached || newer.pinCount > 0)) {
      newer = headFinder.apply(entry.getKey());
    }
    if (entry.equals(newer)) {
      setUncachedHead(entry.getKey(), entry.older);
    } else {
      while (newer != null && !entry.equals(newer.older)) {
        newer = newer.older;
      }
      if (newer != null) {
        newer.older = entry.older;
      }
    }
    entry.older = null;
  }
}
