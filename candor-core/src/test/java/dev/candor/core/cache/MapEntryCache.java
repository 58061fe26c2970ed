package dev.candor.core.cache;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A cache that evicts only when the test says so. */
public final class MapEntryCache implements EntryCache {
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  private final ArrayDeque<Entry> evicted = new ArrayDeque<>();
  private final long logCapacityBytes;
  private long pageBytes;

  public MapEntryCache() {
    this(Long.MAX_VALUE);
  }

  public MapEntryCache(long logCapacityBytes) {
    this.logCapacityBytes = logCapacityBytes;
  }

  /** Returns the memory that the slot logs have allocated and not freed. */
  public long getPageBytes() {
    return pageBytes;
  }

  @Override
  public long getLogCapacityBytes() {
    return logCapacityBytes;
  }

  @Override
  public MemorySegment allocateLogPage(int byteCount) {
    pageBytes += byteCount;
    return EntryCache.super.allocateLogPage(byteCount);
  }

  @Override
  public void freeLogPages() {
    pageBytes = 0;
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
