package dev.candor.core.cache;

import static dev.candor.core.cache.PagePool.PAGE_BYTES;
import static dev.candor.core.cache.PagePool.PAGE_SHIFT;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The bytes at the addresses {@code [tail, head)}, in pages. Addresses only rise, and none is
 * reused. One thread writes.
 *
 * <p>Any thread may load from any address without a lock, but the page of an address below {@code
 * tail} may hold other data. So a reader trusts what it has loaded only if {@link #isRetained} is
 * true afterwards. The writer raises {@code tail} before it releases a page.
 */
final class PagedLog {
  /** An address below every tail. */
  static final long NONE = 0;

  static final VarHandle LONG = ValueLayout.JAVA_LONG.varHandle();

  private final PagePool pool;

  /** A ring, indexed by page number. An element that is not in use holds any page. */
  private volatile MemorySegment[] pages;

  private volatile long tail = PAGE_BYTES;
  private volatile long head = PAGE_BYTES;

  /** The end of the last page. */
  private long limit = 2 * PAGE_BYTES;

  PagedLog(PagePool pool) {
    this.pool = pool;
    pages = new MemorySegment[] {pool.takePage()};
  }

  long getTail() {
    return tail;
  }

  long getHead() {
    return head;
  }

  /** Returns whether the preceding loads from {@code address} and above were of its own data. */
  boolean isRetained(long address) {
    VarHandle.acquireFence();
    return address >= tail;
  }

  /** Raises the head by {@code byteCount}, a multiple of 8, and returns its previous value. */
  long allocateBytes(int byteCount) {
    long address = head;
    for (; limit <= address + byteCount; limit += PAGE_BYTES) {
      if ((limit >>> PAGE_SHIFT) - (tail >>> PAGE_SHIFT) == pages.length) {
        // Each page number keeps its page, at one of two indexes.
        MemorySegment[] doubled = Arrays.copyOf(pages, 2 * pages.length);
        System.arraycopy(pages, 0, doubled, pages.length, pages.length);
        pages = doubled;
      }
      pages[(int) (limit >>> PAGE_SHIFT) & (pages.length - 1)] = pool.takePage();
    }
    head = address + byteCount;
    return address;
  }

  void raiseTail(long newTail) {
    long firstPage = tail >>> PAGE_SHIFT;
    tail = newTail;
    VarHandle.storeStoreFence();
    for (long page = firstPage; page < newTail >>> PAGE_SHIFT; page++) {
      pool.releasePage(getPage(page << PAGE_SHIFT));
    }
  }

  /** Releases every page. Only loads may follow. */
  void close() {
    raiseTail(limit);
  }

  long getLong(long address) {
    return (long) LONG.getAcquire(getPage(address), getOffset(address));
  }

  void setLong(long address, long value) {
    LONG.setRelease(getPage(address), getOffset(address), value);
  }

  int getInt(long address) {
    return getPage(address).get(ValueLayout.JAVA_INT, getOffset(address));
  }

  void setInt(long address, int value) {
    getPage(address).set(ValueLayout.JAVA_INT, getOffset(address), value);
  }

  byte[] readBytes(long address, int length) {
    byte[] bytes = new byte[length];
    for (int index = 0, count; index < length; index += count) {
      long start = address + index;
      count = Math.min(length - index, getPageRemainder(start));
      MemorySegment.copy(
          getPage(start), ValueLayout.JAVA_BYTE, getOffset(start), bytes, index, count);
    }
    return bytes;
  }

  void writeBytes(long address, byte[] bytes) {
    for (int index = 0, count; index < bytes.length; index += count) {
      long start = address + index;
      count = Math.min(bytes.length - index, getPageRemainder(start));
      MemorySegment.copy(
          bytes, index, getPage(start), ValueLayout.JAVA_BYTE, getOffset(start), count);
    }
  }

  private MemorySegment getPage(long address) {
    MemorySegment[] ring = pages;
    return ring[(int) (address >>> PAGE_SHIFT) & (ring.length - 1)];
  }

  private static long getOffset(long address) {
    return address & (PAGE_BYTES - 1);
  }

  private static int getPageRemainder(long address) {
    return PAGE_BYTES - (int) getOffset(address);
  }
}
