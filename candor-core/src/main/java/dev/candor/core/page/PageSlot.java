package dev.candor.core.page;

import dev.candor.core.cache.HeapSize;
import java.util.List;

/** A value of the {@link PageCache}. */
public sealed interface PageSlot permits CachedPage, PageSlot.Variants, PageSlot.Bypass {
  /** The approximate heap cost of a slot, and of each string or dependency in it. */
  int OVERHEAD_BYTES = 128;

  /** Returns the bytes that the slot counts against the cache's capacity, without its key. */
  default int getWeight(HeapSize heap) {
    return OVERHEAD_BYTES;
  }

  /** The lists of request fields that select among the pages of one key, the latest first. */
  record Variants(List<List<String>> varyLists) implements PageSlot {
    @Override
    public int getWeight(HeapSize heap) {
      return varyLists.size() * OVERHEAD_BYTES;
    }
  }

  /**
   * Marks a variant whose last response was not shareable, so that its reads do not queue, or was
   * oversized, so that they ask no other edge.
   */
  record Bypass(long expiryNanos, boolean isOversized) implements PageSlot {}
}
