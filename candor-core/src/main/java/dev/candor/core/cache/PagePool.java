package dev.candor.core.cache;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;

/** The pages of one edge's slot logs. A released page is reused while readers may still load it. */
final class PagePool {
  static final int PAGE_SHIFT = 14;
  static final int PAGE_BYTES = 1 << PAGE_SHIFT;

  private final EntryCache cache;
  private final ArrayDeque<MemorySegment> freePages = new ArrayDeque<>(0);

  PagePool(EntryCache cache) {
    this.cache = cache;
  }

  /** Returns a page with any content. */
  MemorySegment takePage() {
    return freePages.isEmpty() ? cache.allocateLogPage(PAGE_BYTES) : freePages.removeLast();
  }

  void releasePage(MemorySegment page) {
    freePages.add(page);
  }

  /** Returns all memory to the cache. Every page must have been released. */
  void freePages() {
    freePages.clear();
    cache.freeLogPages();
  }
}
