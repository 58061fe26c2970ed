package dev.candor.server.edge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryCache;
import java.util.Iterator;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The edge's cache, with W-TinyLFU admission and lock-free reads. */
public final class CaffeineEntryCache implements EntryCache {
  private final Queue<Entry> evicted = new ConcurrentLinkedQueue<>();
  private final Cache<String, Entry> cache;

  public CaffeineEntryCache(long capacityBytes) {
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .<String, Entry>weigher((key, entry) -> entry.getWeight())
            .evictionListener((key, entry, cause) -> evicted.add(Objects.requireNonNull(entry)))
            .build();
  }

  @Override
  public @Nullable Entry get(String key) {
    return cache.getIfPresent(key);
  }

  @Override
  public void put(Entry entry) {
    cache.put(entry.getKey(), entry);
  }

  @Override
  public Iterator<Entry> iterateEntries() {
    return cache.asMap().values().iterator();
  }

  @Override
  public void removeShard(int shard) {
    cache.asMap().values().removeIf(entry -> entry.getShard() == shard);
  }

  @Override
  public @Nullable Entry pollEvicted() {
    return evicted.poll();
  }

  long getEntryCount() {
    return cache.estimatedSize();
  }

  long getByteCount() {
    return cache.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }
}
