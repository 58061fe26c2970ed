package dev.candor.core.page;

import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A map that is bounded by {@link PageSlot#getWeight}. It may evict any slot. */
public interface PageCache {
  /** Evicts every slot at once. */
  PageCache NONE =
      new PageCache() {
        @Override
        public @Nullable PageSlot get(String key) {
          return null;
        }

        @Override
        public Iterator<PageSlot> iterateSlots() {
          return Collections.emptyIterator();
        }

        @Override
        public void put(String key, PageSlot slot) {}

        @Override
        public void remove(String key, PageSlot slot) {}
      };

  /** Returns the slot, and records a client's read of it. Thread-safe. */
  @Nullable PageSlot get(String key);

  /**
   * Returns the slot without recording a read, so that the steps of a miss count as one.
   * Thread-safe.
   */
  default @Nullable PageSlot peek(String key) {
    return get(key);
  }

  /** Counts the present weight of {@code slot}, if {@code key} maps to it. Thread-safe. */
  default void updateWeight(String key, PageSlot slot) {}

  /** Returns an iterator that tolerates changes. */
  Iterator<PageSlot> iterateSlots();

  void put(String key, PageSlot slot);

  /** Removes {@code key} if it maps to {@code slot}. */
  void remove(String key, PageSlot slot);
}
