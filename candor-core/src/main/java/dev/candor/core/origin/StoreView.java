package dev.candor.core.origin;

import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Blocking reads of a store. Only tasks that {@link Storage} runs may call these methods. */
public interface StoreView {
  byte @Nullable [] get(byte[] key);

  default KeyOwnership getOwnership() {
    return KeyOwnership.ALL_KEYS;
  }

  /** Returns a tick ceiling that is stored outside the keys; see {@link Storage#reserveTicks}. */
  default long getReservedTick() {
    return 0;
  }

  /** Visits the keys in {@code [fromKey, toKey)} in unsigned lexicographic order. */
  default void scan(byte[] fromKey, byte[] toKey, BiConsumer<byte[], byte[]> visitor) {
    scanWhile(
        fromKey,
        toKey,
        (key, value) -> {
          visitor.accept(key, value);
          return true;
        });
  }

  /** Like {@link #scan}, but stops when {@code visitor} returns false. */
  void scanWhile(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor);
}
