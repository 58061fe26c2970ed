package dev.candor.core.origin;

import dev.candor.core.wire.WireReader;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link KeyIndex} equal to a follower's store, so that its first writes as the leader read
 * nothing. Thread-safe.
 */
public final class StandbyKeyIndex {
  /** About 2 ms of work for each applied commit. */
  private static final long LOAD_WEIGHT = 1 << 20;

  private final LongSupplier seeds;
  private final long maxBytes;
  private @Nullable KeyIndex index;

  public StandbyKeyIndex(LongSupplier seeds, long maxBytes) {
    this.seeds = seeds;
    this.maxBytes = maxBytes;
  }

  /**
   * Must follow each write to the store.
   *
   * @param mutations the encoded {@link Mutations} of that write
   * @param view the store after it; null to neither begin nor load an index, as on a leader
   */
  public synchronized void applyCommit(byte[] mutations, @Nullable StoreView view) {
    if (index == null && view != null) {
      index = new KeyIndex(seeds.getAsLong(), maxBytes);
    }
    KeyIndex current = index;
    if (current == null) {
      return;
    }
    // An exception leaves no index that is partly updated.
    index = null;
    Mutations.forEach(
        new WireReader(mutations),
        (key, value) -> {
          if (!StoreKeys.isRecord(key)) {
            return;
          }
          if (value == null) {
            current.remove(current.findSlot(key));
          } else {
            current.put(current.findSlot(key), KeyRecord.decode(new WireReader(value)).keyId());
          }
        });
    if (view != null) {
      current.loadRecords(view, LOAD_WEIGHT);
    }
    index = current;
  }

  /** Gives up the index, for a new leadership or because the store is replaced. */
  public synchronized @Nullable KeyIndex takeIndex() {
    KeyIndex taken = index;
    index = null;
    return taken;
  }
}
