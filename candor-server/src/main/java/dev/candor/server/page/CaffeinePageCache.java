package dev.candor.server.page;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.page.PageCache;
import dev.candor.core.page.PageSlot;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The edge's page cache, with W-TinyLFU admission and lock-free reads. It is emptied when the clock
 * has missed a part of a suspend, because its pages are then older than their ages say.
 */
final class CaffeinePageCache implements PageCache {
  private record Generation(long uncountedNanos, Cache<String, PageSlot> slots) {}

  private final long capacityBytes;
  private final HeapSize heap;
  private final LeaseClock clock;
  private final Predicate<String> keyFilter;
  private volatile Generation generation;

  /** Creates a cache that keeps only the slots whose keys pass {@code keyFilter}. */
  CaffeinePageCache(
      long capacityBytes, HeapSize heap, LeaseClock clock, Predicate<String> keyFilter) {
    this.keyFilter = keyFilter;
    this.capacityBytes = capacityBytes;
    this.heap = heap;
    this.clock = clock;
    generation = createGeneration();
  }

  @Override
  public @Nullable PageSlot get(String key) {
    return getSlots().getIfPresent(key);
  }

  @Override
  public @Nullable PageSlot peek(String key) {
    return getSlots().policy().getIfPresentQuietly(key);
  }

  @Override
  public void updateWeight(String key, PageSlot slot) {
    getSlots().asMap().replace(key, slot, slot);
  }

  @Override
  public Iterator<PageSlot> iterateSlots() {
    return getSlots().asMap().values().iterator();
  }

  @Override
  public void put(String key, PageSlot slot) {
    getSlots().put(key, slot);
    // In this order, either the test or removeRejectedSlots sees a concurrent change of the filter.
    if (!keyFilter.test(key)) {
      remove(key, slot);
    }
  }

  @Override
  public void remove(String key, PageSlot slot) {
    getSlots().asMap().remove(key, slot);
  }

  /** Applies a new state of the key filter, even if a later one has followed. Thread-safe. */
  void removeRejectedSlots(Predicate<String> filter) {
    getSlots().asMap().keySet().removeIf(filter.negate());
  }

  long getByteCount() {
    return getSlots().policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  private Cache<String, PageSlot> getSlots() {
    Generation current = generation;
    if (current.uncountedNanos != clock.getUncountedNanos()) {
      // Threads that race here only lose each other's new pages.
      current = createGeneration();
      generation = current;
    }
    return current.slots;
  }

  private Generation createGeneration() {
    return new Generation(
        clock.getUncountedNanos(),
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .<String, PageSlot>weigher((key, slot) -> key.length() + slot.getWeight(heap))
            .build());
  }
}
