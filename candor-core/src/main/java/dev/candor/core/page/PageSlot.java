package dev.candor.core.page;

import java.util.List;

/** A value of the {@link PageCache}. */
public sealed interface PageSlot permits CachedPage, PageSlot.Variants, PageSlot.Bypass {
  /** The approximate heap cost of a slot, and of each string or dependency in it. */
  int OVERHEAD_BYTES = 128;

  /** Returns the bytes that the slot counts against the cache's capacity, without its key. */
  default int getWeight() {
    return OVERHEAD_BYTES;
  }

  /** The lists of request fields that select among the pages of one key, the latest first. */
  record Variants(List<List<String>> varyLists) implements PageSlot {
    @Override
    public int getWeight() {
      return varyLists.size() * OVERHEAD_BYTES;
    }
  }

  /** Marks a variant whose last response was not shareable, so that its reads do not queue. */
  record Bypass(long expiryNanos) implements PageSlot {}
}
