package dev.candor.simulator.cluster;

import dev.candor.core.page.PageCache;
import dev.candor.core.page.PageSlot;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A deterministic page cache, bounded in slots. */
final class LruPageCache implements PageCache {
  private final int maxSlotCount;
  private final LinkedHashMap<String, PageSlot> slots =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  LruPageCache(int maxSlotCount) {
    this.maxSlotCount = maxSlotCount;
  }

  @Override
  public @Nullable PageSlot get(String key) {
    return slots.get(key);
  }

  @Override
  public Iterator<PageSlot> iterateSlots() {
    return List.copyOf(slots.values()).iterator();
  }

  @Override
  public void put(String key, PageSlot slot) {
    slots.put(key, slot);
    if (slots.size() > maxSlotCount) {
      slots.pollFirstEntry();
    }
  }

  @Override
  public void remove(String key, PageSlot slot) {
    slots.remove(key, slot);
  }
}
