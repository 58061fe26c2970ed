package dev.candor.core.page;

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
        public void put(String key, PageSlot slot) {}

        @Override
        public void remove(String key, PageSlot slot) {}
      };

  /** Returns the slot and records the access. This is the only method that any thread may call. */
  @Nullable PageSlot get(String key);

  void put(String key, PageSlot slot);

  /** Removes {@code key} if it maps to {@code slot}. */
  void remove(String key, PageSlot slot);
}
