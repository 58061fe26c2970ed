package dev.candor.core.repair;

import dev.candor.core.delta.DeltaRow;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest deltas of one shard that arrived beyond a gap. Dropping one only widens the gap. */
public final class ReorderBuffer {
  private static final int MAX_BYTES = 192 << 10;
  private static final int MAX_DELTA_COUNT = 64;

  private final TreeMap<Long, DeltaRow> deltasByFromTick = new TreeMap<>();
  private long retainedBytes;

  public void add(DeltaRow delta) {
    DeltaRow known = deltasByFromTick.get(delta.fromTick());
    if (known != null && known.toTick() >= delta.toTick()) {
      return;
    }
    deltasByFromTick.put(delta.fromTick(), delta);
    retainedBytes += estimateHeapBytes(delta) - (known == null ? 0 : estimateHeapBytes(known));
    while (deltasByFromTick.size() > (retainedBytes > MAX_BYTES ? 1 : MAX_DELTA_COUNT)) {
      removeOldest();
    }
  }

  /** Removes and returns a delta that starts at or before {@code receivedTick}, if there is one. */
  public @Nullable DeltaRow pollContiguous(long receivedTick) {
    return isEmpty() || deltasByFromTick.firstKey() > receivedTick ? null : removeOldest();
  }

  public boolean isEmpty() {
    return retainedBytes == 0;
  }

  public long getRetainedBytes() {
    return retainedBytes;
  }

  private DeltaRow removeOldest() {
    DeltaRow delta = deltasByFromTick.pollFirstEntry().getValue();
    retainedBytes -= estimateHeapBytes(delta);
    return delta;
  }

  /** The other rows of a frame are in the log, or in the buffers of their shards. */
  private static int estimateHeapBytes(DeltaRow row) {
    return row.frame().estimateHeapBytes() / row.frame().getRowCount();
  }
}
