package dev.candor.core.repair;

import dev.candor.core.delta.Delta;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The deltas of one shard that arrived beyond a gap. Runs of small deltas are merged, which takes a
 * sixth of the heap. On overflow it drops the oldest, which only widens the gap that a repair has
 * to fill.
 */
public final class ReorderBuffer {
  private static final int MAX_BYTES = 192 << 10;
  private static final int MERGE_PERIOD = 48;

  private final TreeMap<Long, Delta> deltasByFromTick = new TreeMap<>();
  private long retainedBytes;
  private int unmergedCount;

  /** Returns false if {@code delta} covers no tick, or a buffered delta covers all of its ticks. */
  public boolean add(Delta delta) {
    Map.Entry<Long, Delta> preceding = deltasByFromTick.floorEntry(delta.fromTick());
    if (delta.fromTick() == delta.toTick()
        || (preceding != null && preceding.getValue().toTick() >= delta.toTick())) {
      return false;
    }
    Delta replaced = deltasByFromTick.put(delta.fromTick(), delta);
    retainedBytes +=
        delta.estimateHeapBytes() - (replaced == null ? 0 : replaced.estimateHeapBytes());
    if (deltasByFromTick.size() >= MERGE_PERIOD && ++unmergedCount >= MERGE_PERIOD) {
      unmergedCount = 0;
      mergeSmallDeltas();
    }
    while (retainedBytes > MAX_BYTES && deltasByFromTick.size() > 1) {
      removeOldest();
    }
    return getFirstTick() <= delta.fromTick();
  }

  private void mergeSmallDeltas() {
    List<List<Delta>> runs = new ArrayList<>();
    while (!isEmpty()) {
      Delta delta = removeOldest();
      if (runs.isEmpty() || !canExtend(runs.getLast(), delta)) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(delta);
    }
    for (List<Delta> run : runs) {
      Delta merged = Delta.merge(run);
      deltasByFromTick.put(merged.fromTick(), merged);
      retainedBytes += merged.estimateHeapBytes();
    }
  }

  /** A merged delta stays short enough for the history to answer any tick inside it. */
  private static boolean canExtend(List<Delta> run, Delta delta) {
    Delta last = run.getLast();
    return last.keyIds().isSmall()
        && delta.keyIds().isSmall()
        && last.toTick() == delta.fromTick()
        && last.lineage().epoch() == delta.lineage().epoch()
        && delta.toTick() - run.getFirst().fromTick() <= DeltaHistory.SLACK_TICKS;
  }

  /** Removes and returns a delta that starts at or before {@code receivedTick}, if there is one. */
  public @Nullable Delta pollContiguous(long receivedTick) {
    return isEmpty() || getFirstTick() > receivedTick ? null : removeOldest();
  }

  public boolean isEmpty() {
    return retainedBytes == 0;
  }

  /** Returns the end of the gap. The buffer must not be empty. */
  public long getFirstTick() {
    return deltasByFromTick.firstKey();
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  private Delta removeOldest() {
    Delta delta = deltasByFromTick.pollFirstEntry().getValue();
    retainedBytes -= delta.estimateHeapBytes();
    return delta;
  }
}
