package dev.candor.core.origin.values;

import dev.candor.core.fill.Fill;
import java.util.List;

/** The changes of a sealed tick, in the order of their writes. A fill exists only on demand. */
public interface SealedChanges {
  SealedChanges NONE = of(List.of());

  int size();

  String getKey(int index);

  /** Returns whether a reader can see this change: it is its key's last, and not withheld. */
  boolean isVisible(int index);

  /** Returns the {@link Fill#estimateBytes} of {@link #createFill}. */
  int estimateFillBytes(int index);

  /** Returns the fill of a visible change, as a read of the store at its tick would find it. */
  Fill createFill(int index);

  /** Returns the changes of {@code fills}, which have distinct keys. */
  static SealedChanges of(List<Fill> fills) {
    return new SealedChanges() {
      @Override
      public int size() {
        return fills.size();
      }

      @Override
      public String getKey(int index) {
        return fills.get(index).key();
      }

      @Override
      public boolean isVisible(int index) {
        return true;
      }

      @Override
      public int estimateFillBytes(int index) {
        return fills.get(index).estimateBytes();
      }

      @Override
      public Fill createFill(int index) {
        return fills.get(index);
      }
    };
  }
}
