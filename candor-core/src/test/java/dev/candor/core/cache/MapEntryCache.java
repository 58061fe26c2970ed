package dev.candor.core.cache;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A cache that evicts only when the test says so. */
public final class MapEntryCache implements EntryCache {
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  private final ArrayDeque<Entry> evicted = new ArrayDeque<>();
  private final HeapSize heap;

  public MapEntryCache() {
    this(HeapSize.DEFAULT);
  }

  public MapEntryCache(HeapSize heap) {
    this.heap = heap;
  }

  @Override
  public HeapSize getHeapSize() {
    return heap;
  }

  public void evictKey(String key) {
    evicted.add(entries.remove(key));
  }

  @Override
  public Entry get(String key) {
    return entries.get(key);
  }

  @Override
  public void put(Entry entry) {
    entries.put(entry.getKey(), entry);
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
  public Entry pollEvicted() {
    return evicted.poll();
  }
}
