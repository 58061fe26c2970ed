package dev.candor.server.edge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryCache;
import dev.candor.core.cache.HeapSize;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The edge's cache, with W-TinyLFU admission and lock-free reads (journal/cache-churn.md).
 *
 * <p>W-TinyLFU prefers a deleted key that was read often to a new key, and an edge cannot tell a
 * delete from an update. So a segment that is nearly full sweeps for invalidated entries, and
 * evicts those first. Segments have a bounded size, because a hash table resizes in one step.
 */
public final class CaffeineEntryCache implements EntryCache {
  private static final long MAX_SEGMENT_BYTES = 32 << 20;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final double SWEEP_OCCUPANCY = 0.95;
  private static final int MAX_SWEPT_ENTRIES_PER_PUT = 8;

  private static final HeapSize HEAP = new HeapSize(Runtime.getRuntime().maxMemory());

  private final Queue<Entry> evicted = new ConcurrentLinkedQueue<>();
  private final Segment[] segments;

  public CaffeineEntryCache(long capacityBytes) {
    int segmentCount = (int) Math.max(1, Math.ceilDiv(capacityBytes, MAX_SEGMENT_BYTES));
    segments = new Segment[segmentCount];
    Arrays.setAll(segments, _ -> new Segment(capacityBytes / segmentCount));
  }

  @Override
  public @Nullable Entry get(String key) {
    return getSegment(key).cache.getIfPresent(key);
  }

  @Override
  public void put(Entry entry) {
    Segment segment = getSegment(entry.getKey());
    segment.cache.put(entry.getKey(), entry);
    segment.evictInvalidated();
  }

  @Override
  public Iterator<Entry> iterateEntries() {
    // Stream.flatMap would copy a whole segment in one step.
    return new Iterator<>() {
      private int nextSegmentIndex;
      private Iterator<Entry> entries = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        while (!entries.hasNext() && nextSegmentIndex < segments.length) {
          entries = segments[nextSegmentIndex++].iterateEntries();
        }
        return entries.hasNext();
      }

      @Override
      public Entry next() {
        var _ = hasNext();
        return entries.next();
      }
    };
  }

  @Override
  public HeapSize getHeapSize() {
    return HEAP;
  }

  @Override
  public void remove(Entry entry) {
    getSegment(entry.getKey()).cache.asMap().remove(entry.getKey(), entry);
  }

  @Override
  public @Nullable Entry pollEvicted() {
    return evicted.poll();
  }

  long getEntryCount() {
    return Arrays.stream(segments).mapToLong(segment -> segment.cache.estimatedSize()).sum();
  }

  long getByteCount() {
    return Arrays.stream(segments).mapToLong(Segment::getByteCount).sum();
  }

  private Segment getSegment(String key) {
    long hash = key.hashCode() * HASH_MULTIPLIER;
    return segments[(int) Math.unsignedMultiplyHigh(hash, segments.length)];
  }

  private final class Segment {
    private final Cache<String, Entry> cache;
    private final Policy.Eviction<String, Entry> eviction;
    private final long sweepThresholdBytes;
    private Iterator<Entry> sweepCursor = Collections.emptyIterator();

    Segment(long capacityBytes) {
      cache =
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .maximumWeight(capacityBytes)
              .<String, Entry>weigher((key, entry) -> HEAP.getWeight(entry))
              .evictionListener((key, entry, cause) -> evicted.add(Objects.requireNonNull(entry)))
              .build();
      eviction = cache.policy().eviction().orElseThrow();
      sweepThresholdBytes = (long) (capacityBytes * SWEEP_OCCUPANCY);
    }

    long getByteCount() {
      return eviction.weightedSize().orElseThrow();
    }

    Iterator<Entry> iterateEntries() {
      return cache.asMap().values().iterator();
    }

    void evictInvalidated() {
      long excessBytes = getByteCount() - sweepThresholdBytes;
      for (int step = 0; step < MAX_SWEPT_ENTRIES_PER_PUT && excessBytes > 0; step++) {
        if (!sweepCursor.hasNext()) {
          sweepCursor = iterateEntries();
          continue;
        }
        Entry entry = sweepCursor.next();
        if (entry.isInvalidated() && cache.asMap().remove(entry.getKey(), entry)) {
          excessBytes -= HEAP.getWeight(entry);
          evicted.add(entry);
        }
      }
    }
  }
}
