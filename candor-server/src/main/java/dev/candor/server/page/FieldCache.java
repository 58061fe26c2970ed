package dev.candor.server.page;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;

/**
 * Remembers a pure function's results for recent field values, which an application repeats in most
 * responses. It is direct-mapped, so a lookup costs less than a parse. Thread-safe.
 */
final class FieldCache<V> {
  private static final int SLOT_COUNT = 256;
  private static final int MAX_TEXT_LENGTH = 256;

  private record Slot<V>(String text, V result) {}

  private final AtomicReferenceArray<Slot<V>> slots = new AtomicReferenceArray<>(SLOT_COUNT);
  private final Function<String, V> function;

  FieldCache(Function<String, V> function) {
    this.function = function;
  }

  V getResult(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      return function.apply(text);
    }
    int index = Math.floorMod(text.hashCode(), SLOT_COUNT);
    Slot<V> slot = slots.get(index);
    if (slot == null || !slot.text.equals(text)) {
      slot = new Slot<>(text, function.apply(text));
      slots.set(index, slot);
    }
    return slot.result;
  }
}
