package dev.candor.core.cache;

import dev.candor.core.delta.KeySet;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The IDs of a {@link KeyIdIndex} as an array, with which it probes key sets that are larger than
 * itself (journal/storm-at-an-edge.md).
 *
 * <p>While {@code keyIds} is not null, {@code keyIds[0, idCount)} has every ID of the index, and
 * perhaps removed ones. It is sorted but for the IDs added since, and is discarded once they fill
 * it, so the steady stream keeps no list.
 */
final class ProbeList {
  /** The cost of probing with one ID, in IDs of a key set that are decoded and filtered. */
  private static final int PROBE_COST = 2;

  /** The cost of listing and sorting one ID, in the same unit. */
  private static final int BUILD_COST = 16;

  private final Supplier<int[]> idSupplier;
  private int @Nullable [] keyIds;
  private int idCount;

  /** What probes would have saved since the last build. */
  private long missedSaving;

  /** Takes a supplier of the IDs of the index, in any order. */
  ProbeList(Supplier<int[]> idSupplier) {
    this.idSupplier = idSupplier;
  }

  void add(int keyId) {
    if (keyIds == null) {
      return;
    }
    if (idCount == keyIds.length) {
      keyIds = null;
    } else {
      keyIds[idCount++] = keyId;
    }
  }

  /**
   * Returns whether a set of {@code setSize} IDs should be probed. The list is built once its
   * absence has cost as much as the build, so no order of deltas and fills costs more than twice
   * what iterating over each set would.
   */
  boolean prepareProbe(int setSize, int entryCount) {
    if (keyIds != null && idCount <= setSize / PROBE_COST && idCount / 2 <= entryCount) {
      return true;
    }
    long saving = setSize - (long) PROBE_COST * entryCount;
    missedSaving += Math.max(0, saving);
    if (saving <= 0 || missedSaving < (long) BUILD_COST * entryCount) {
      return false;
    }
    missedSaving = 0;
    int[] sortedIds = idSupplier.get();
    Arrays.sort(sortedIds);
    idCount = sortedIds.length;
    keyIds = Arrays.copyOf(sortedIds, idCount + idCount / 8 + 8);
    return true;
  }

  /** Visits the listed IDs that are in {@code set}, after {@link #prepareProbe} returned true. */
  void probeSet(KeySet set, IntConsumer action) {
    set.forEachContained(Objects.requireNonNull(keyIds), idCount, action);
  }
}
