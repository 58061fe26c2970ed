package dev.candor.simulator.cluster;

import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryCache;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A deterministic cache, bounded in entries. */
final class LruCache implements EntryCache {
  /** The share of the slot logs for each entry. They also hold the versions that it replaced. */
  private static final int LOG_BYTES_PER_ENTRY = 4 << 10;

  private final int maxEntryCount;
  private final LinkedHashMap<String, Entry> entries =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final ArrayDeque<Entry> evicted = new ArrayDeque<>();

  LruCache(int maxEntryCount) {
    this.maxEntryCount = maxEntryCount;
  }

  @Override
  public @Nullable Entry get(String key) {
    return entries.get(key);
  }

  @Override
  public void put(Entry entry) {
    entries.put(entry.getKey(), entry);
    if (entries.size() > maxEntryCount) {
      evicted.add(entries.sequencedValues().removeFirst());
    }
  }

  @Override
  public Iterator<Entry> iterateEntries() {
    return List.copyOf(entries.values()).iterator();
  }

  @Override
  public void remove(Entry entry) {
    entries.remove(entry.getKey(), entry);
  }

  @Override
  public @Nullable Entry pollEvicted() {
    return evicted.poll();
  }

  @Override
  public long getLogCapacityBytes() {
    return (long) maxEntryCount * LOG_BYTES_PER_ENTRY;
  }

  long sumWeights() {
    return entries.values().stream().mapToLong(Entry::getWeight).sum();
  }
}
