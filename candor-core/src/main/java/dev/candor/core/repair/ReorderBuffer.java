package dev.candor.core.repair;

import dev.candor.core.delta.Delta;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest deltas of one shard that arrived beyond a gap. Dropping one only widens the gap. */
public final class ReorderBuffer {
  private static final int MAX_BYTES = 192 << 10;
  private static final int MAX_DELTA_COUNT = 64;

  private final TreeMap<Long, Delta> deltasByFromTick = new TreeMap<>();
  private long retainedBytes;

  public void add(Delta delta) {
    Delta known = deltasByFromTick.get(delta.fromTick());
    if (known != null && known.toTick() >= delta.toTick()) {
      return;
    }
    deltasByFromTick.put(delta.fromTick(), delta);
    retainedBytes += delta.estimateHeapBytes() - (known == null ? 0 : known.estimateHeapBytes());
    while (deltasByFromTick.size() > (retainedBytes > MAX_BYTES ? 1 : MAX_DELTA_COUNT)) {
      removeOldest();
    }
  }

  /** Removes and returns a delta that starts at or before {@code receivedTick}, if there is one. */
  public @Nullable Delta pollContiguous(long receivedTick) {
    return isEmpty() || deltasByFromTick.firstKey() > receivedTick ? null : removeOldest();
  }

  public boolean isEmpty() {
    return retainedBytes == 0;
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
