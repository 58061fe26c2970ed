package dev.candor.server.edge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryCache;
import dev.candor.core.cache.HeapPool;
import dev.candor.core.cache.HeapShare;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.node.Role;
import dev.candor.server.ProcessHeap;
import dev.candor.server.http.CompressedValues;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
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
 *
 * <p>The pages of the slot logs are outside the heap. They may take two thirds of the capacity, and
 * the {@link CompressedValues} one quarter. The entries get what both leave.
 */
public final class CaffeineEntryCache implements EntryCache {
  private static final long MAX_SEGMENT_BYTES = 32 << 20;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Holds a few values of the largest size, which a smaller log would evict before their use. */
  private static final long MIN_LOG_BYTES = 4 << 20;

  private static final double SWEEP_OCCUPANCY = 0.95;
  private static final int MAX_SWEPT_ENTRIES_PER_PUT = 8;

  private final Queue<Entry> evicted = new ConcurrentLinkedQueue<>();
  private final Segment[] segments;

  private final long capacityBytes;
  private final long maxHeapBytes;
  private final HeapPool memory;
  private final HeapSize heap;
  private final CompressedValues compressedValues;
  private long entryLimitBytes;
  private long pageBytes;

  /** Shared, so that closing it is safe while another thread loads from a page. */
  private @Nullable Arena arena;

  /** Creates a cache whose entries may take the whole capacity. */
  public CaffeineEntryCache(long capacityBytes) {
    this(capacityBytes, capacityBytes, new HeapPool(ProcessHeap.getSize(1), Role.EDGE));
  }

  /** Creates a cache whose entries take at most their share of the heap. */
  public CaffeineEntryCache(long capacityBytes, HeapPool memory) {
    this(capacityBytes, memory.getHeapSize().getShareBytes(HeapShare.CACHED_ENTRIES), memory);
  }

  private CaffeineEntryCache(long capacityBytes, long maxHeapBytes, HeapPool memory) {
    this.memory = memory;
    heap = memory.getHeapSize();
    this.capacityBytes = capacityBytes;
    this.maxHeapBytes = Math.min(capacityBytes, maxHeapBytes);
    entryLimitBytes = this.maxHeapBytes;
    compressedValues = new CompressedValues(this.maxHeapBytes / 4);
    int segmentCount = (int) Math.max(1, Math.ceilDiv(entryLimitBytes, MAX_SEGMENT_BYTES));
    segments = new Segment[segmentCount];
    Arrays.setAll(segments, _ -> new Segment(entryLimitBytes / segmentCount));
  }

  @Override
  public long getLogCapacityBytes() {
    return Math.max(MIN_LOG_BYTES, capacityBytes - capacityBytes / 3);
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // freeLogPages closes the arena.
  public MemorySegment allocateLogPage(int byteCount) {
    arena = arena == null ? Arena.ofShared() : arena;
    pageBytes += byteCount;
    updateEntryLimit();
    return arena.allocate(byteCount, Long.BYTES);
  }

  @Override
  public void freeLogPages() {
    if (arena != null) {
      arena.close();
      arena = null;
    }
    pageBytes = 0;
    updateEntryLimit();
  }

  @Override
  public @Nullable Entry get(String key) {
    return getSegment(key).cache.getIfPresent(key);
  }

  @Override
  public @Nullable Entry peek(String key) {
    return getSegment(key).cache.policy().getIfPresentQuietly(key);
  }

  public CompressedValues getCompressedValues() {
    return compressedValues;
  }

  @Override
  public void put(Entry entry) {
    updateEntryLimit();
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
  public HeapPool getHeapPool() {
    return memory;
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

  /** A change visits every segment, so the limit moves in steps of 1/64 of the capacity. */
  private void updateEntryLimit() {
    long stepBytes = Math.max(1, capacityBytes / 64);
    long freeBytes = Math.min(maxHeapBytes, Math.max(capacityBytes / 3, capacityBytes - pageBytes));
    long limitBytes = Math.max(maxHeapBytes / 8, freeBytes - compressedValues.getByteCount());
    if (limitBytes < entryLimitBytes || limitBytes >= entryLimitBytes + 2 * stepBytes) {
      entryLimitBytes = Math.max(maxHeapBytes / 8, limitBytes - stepBytes);
      for (Segment segment : segments) {
        segment.eviction.setMaximum(entryLimitBytes / segments.length);
      }
    }
  }

  private Segment getSegment(String key) {
    long hash = key.hashCode() * HASH_MULTIPLIER;
    return segments[(int) Math.unsignedMultiplyHigh(hash, segments.length)];
  }

  private final class Segment {
    private final Cache<String, Entry> cache;
    private final Policy.Eviction<String, Entry> eviction;
    private Iterator<Entry> sweepCursor = Collections.emptyIterator();

    Segment(long capacityBytes) {
      cache =
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .maximumWeight(capacityBytes)
              .<String, Entry>weigher((key, entry) -> heap.getWeight(entry))
              .evictionListener((key, entry, cause) -> evicted.add(Objects.requireNonNull(entry)))
              .build();
      eviction = cache.policy().eviction().orElseThrow();
    }

    long getByteCount() {
      return eviction.weightedSize().orElseThrow();
    }

    Iterator<Entry> iterateEntries() {
      return cache.asMap().values().iterator();
    }

    void evictInvalidated() {
      long excessBytes =
          getByteCount() - (long) (SWEEP_OCCUPANCY * (double) entryLimitBytes) / segments.length;
      for (int step = 0; step < MAX_SWEPT_ENTRIES_PER_PUT && excessBytes > 0; step++) {
        if (!sweepCursor.hasNext()) {
          sweepCursor = iterateEntries();
          continue;
        }
        Entry entry = sweepCursor.next();
        if (entry.isInvalidated() && cache.asMap().remove(entry.getKey(), entry)) {
          excessBytes -= heap.getWeight(entry);
          evicted.add(entry);
        }
      }
    }
  }
}
