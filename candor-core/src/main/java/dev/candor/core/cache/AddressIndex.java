package dev.candor.core.cache;

import static dev.candor.core.cache.PagePool.PAGE_BYTES;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * A multimap from hash codes to the addresses of one {@link PagedLog}, by extendible hashing: each
 * bucket is a page with linear probing, and a full one is split by itself, so no step rehashes the
 * whole index.
 *
 * <p>One thread writes. {@link #findAddress} may run on any thread; during a change it may miss an
 * address, but it returns none that was never added.
 */
final class AddressIndex {
  /** An entry has the low bits of an address divided by 8, which limits {@code head - tail}. */
  private static final int ADDRESS_BITS = 35;

  static final long MAX_SPAN_BYTES = 8L << ADDRESS_BITS;

  private static final int HASH_BITS = Long.SIZE - ADDRESS_BITS;
  private static final int ENTRY_COUNT = PAGE_BYTES / Long.BYTES;
  private static final int POSITION_BITS = Integer.numberOfTrailingZeros(ENTRY_COUNT);
  private static final int MAX_LOAD = ENTRY_COUNT * 3 / 4;
  private static final long EMPTY = 0;
  private static final int CACHE_LINE_BYTES = 64;

  static final int MAX_PREFETCH_COUNT = Long.SIZE;

  private static final class Bucket {
    final MemorySegment page;

    /** The number of hash bits above the position that this bucket's entries share. */
    int depth;

    int entryCount;

    Bucket(MemorySegment page, int depth) {
      this.page = page.fill((byte) 0);
      this.depth = depth;
    }

    long getEntry(int position) {
      return (long) PagedLog.LONG.getAcquire(page, getOffset(position));
    }

    void setEntry(int position, long entry) {
      PagedLog.LONG.setRelease(page, getOffset(position), entry);
    }

    void addEntry(long entry) {
      int position = getHash(entry);
      while (getEntry(position) != EMPTY) {
        position++;
      }
      setEntry(position, entry);
      entryCount++;
    }

    private static long getOffset(int position) {
      return (long) (position & (ENTRY_COUNT - 1)) * Long.BYTES;
    }
  }

  private final PagePool pool;
  private final PagedLog log;
  private final List<Bucket> buckets = new ArrayList<>();
  private final long[] prefetched = new long[MAX_PREFETCH_COUNT];
  private volatile Bucket[] directory;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  AddressIndex(PagePool pool, PagedLog log) {
    this.pool = pool;
    this.log = log;
    buckets.add(new Bucket(pool.takePage(), 0));
    directory = buckets.toArray(Bucket[]::new);
  }

  /** Reduces a 64-bit hash code to the bits that an entry keeps. The result is not 0. */
  static int reduceHash(long hashCode) {
    return Math.max(1, (int) (hashCode >>> ADDRESS_BITS));
  }

  /** Returns the bytes of the pages after the first. */
  long getGrownBytes() {
    return (buckets.size() - 1L) * PAGE_BYTES;
  }

  /** Returns an address under {@code hash} that {@code isMatch} accepts, or {@code NONE}. */
  long findAddress(int hash, LongPredicate isMatch) {
    Bucket bucket = getBucket(hash);
    for (int position = hash; position < hash + ENTRY_COUNT; position++) {
      long entry = bucket.getEntry(position);
      if (entry == EMPTY) {
        break;
      }
      if (getHash(entry) == hash) {
        long address = getAddress(entry);
        if (address < log.getHead() && isMatch.test(address)) {
          return address;
        }
      }
    }
    return PagedLog.NONE;
  }

  /**
   * Loads the entries under {@code hashes}, and then their records, so that the cache misses of the
   * lookups that follow overlap. Returns a bit for each hash that has an address. Only the writer
   * may call it.
   */
  long prefetchAddresses(int[] hashes, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum +=
          getBucket(hashes[index]).page.get(ValueLayout.JAVA_LONG, Bucket.getOffset(hashes[index]));
    }
    long found = 0;
    for (int index = 0; index < count; index++) {
      prefetched[index] = findAddress(hashes[index], _ -> true);
      found |= prefetched[index] == PagedLog.NONE ? 0 : 1L << index;
    }
    for (long remaining = found; remaining != 0; remaining &= remaining - 1) {
      long address = prefetched[Long.numberOfTrailingZeros(remaining)];
      sum += log.getInt(address) + log.getInt(address + CACHE_LINE_BYTES);
    }
    prefetchedSum = sum;
    return found;
  }

  /** Visits every address. Only the writer may call it, and {@code action} must change nothing. */
  void forEachAddress(LongConsumer action) {
    for (Bucket bucket : buckets) {
      for (int position = 0; position < ENTRY_COUNT; position++) {
        long entry = bucket.getEntry(position);
        if (entry != EMPTY && getAddress(entry) < log.getHead()) {
          action.accept(getAddress(entry));
        }
      }
    }
  }

  /** Returns the number of entries that {@link #forEachAddress} loads. */
  long getCapacity() {
    return (long) buckets.size() * ENTRY_COUNT;
  }

  /** Returns false if too many entries have nearly the same {@code hash}. */
  boolean tryAdd(int hash, long address) {
    while (getBucket(hash).entryCount >= MAX_LOAD) {
      if (getBucket(hash).depth == HASH_BITS - POSITION_BITS) {
        return false;
      }
      splitBucket(hash);
    }
    getBucket(hash).addEntry(createEntry(hash, address));
    return true;
  }

  /** Replaces {@code address}, if it is present, by {@code newAddress}; {@code NONE} removes it. */
  void replaceAddress(int hash, long address, long newAddress) {
    Bucket bucket = getBucket(hash);
    long entry = createEntry(hash, address);
    int position = hash;
    for (; bucket.getEntry(position) != entry; position++) {
      if (bucket.getEntry(position) == EMPTY) {
        return;
      }
    }
    if (newAddress != PagedLog.NONE) {
      bucket.setEntry(position, createEntry(hash, newAddress));
      return;
    }
    // Each later entry of the run whose probe passes the gap moves into it.
    for (int next = position + 1; bucket.getEntry(next) != EMPTY; next++) {
      if (((next - getHash(bucket.getEntry(next))) & (ENTRY_COUNT - 1)) >= next - position) {
        bucket.setEntry(position, bucket.getEntry(next));
        position = next;
      }
    }
    bucket.setEntry(position, EMPTY);
    bucket.entryCount--;
  }

  /** Releases every page. The log must have been closed. */
  void close() {
    buckets.forEach(bucket -> pool.releasePage(bucket.page));
  }

  private void splitBucket(int hash) {
    Bucket bucket = getBucket(hash);
    int stride = 1 << bucket.depth++;
    Bucket[] changed = directory;
    if (stride == changed.length) {
      changed = Arrays.copyOf(changed, 2 * stride);
      System.arraycopy(changed, 0, changed, stride, stride);
    }
    Bucket sibling = new Bucket(pool.takePage(), bucket.depth);
    buckets.add(sibling);
    long[] entries = new long[ENTRY_COUNT];
    for (int position = 0; position < ENTRY_COUNT; position++) {
      entries[position] = bucket.getEntry(position);
      bucket.setEntry(position, EMPTY);
    }
    bucket.entryCount = 0;
    for (long entry : entries) {
      if (entry != EMPTY) {
        ((getHash(entry) >>> POSITION_BITS & stride) == 0 ? bucket : sibling).addEntry(entry);
      }
    }
    // A reader that finds the sibling must not see what its page held before.
    VarHandle.releaseFence();
    int firstIndex = (hash >>> POSITION_BITS & (stride - 1)) | stride;
    for (int index = firstIndex; index < changed.length; index += 2 * stride) {
      changed[index] = sibling;
    }
    directory = changed;
  }

  /** An address that the tail has just passed is restored to one above the head. */
  private long getAddress(long entry) {
    long tail = log.getTail();
    return tail + ((entry * 8 - tail) & (MAX_SPAN_BYTES - 1));
  }

  private Bucket getBucket(int hash) {
    Bucket[] current = directory;
    return current[hash >>> POSITION_BITS & (current.length - 1)];
  }

  private static long createEntry(int hash, long address) {
    return (long) hash << ADDRESS_BITS | (address & (MAX_SPAN_BYTES - 1)) / 8;
  }

  private static int getHash(long entry) {
    return (int) (entry >>> ADDRESS_BITS);
  }
}
