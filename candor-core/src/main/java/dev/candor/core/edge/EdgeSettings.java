package dev.candor.core.edge;

import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.fill.Value;
import dev.candor.core.read.ReadRequest;
import java.util.function.Supplier;

/**
 * The tunables of an edge's protocol.
 *
 * @param snapshotBudgets creates an edge's limit on the fetched entries that waiting snapshots hold
 * @param maxGapMillis the longest gap that a stream waits for, instead of rejoining beyond it
 */
public record EdgeSettings(
    BroadcastSettings broadcast, Supplier<MemoryBudget> snapshotBudgets, long maxGapMillis) {
  /** What the largest snapshot needs, with its keys and overhead. */
  public static final long LARGEST_SNAPSHOT_BYTES =
      ReadRequest.MAX_KEY_COUNT * (Value.MAX_BODY_BYTES + 2_048L);

  public static final EdgeSettings DEFAULT = new EdgeSettings(BroadcastSettings.DEFAULT);

  public EdgeSettings(BroadcastSettings broadcast) {
    this(broadcast, () -> new MemoryBudget(LARGEST_SNAPSHOT_BYTES));
  }

  public EdgeSettings(BroadcastSettings broadcast, Supplier<MemoryBudget> snapshotBudgets) {
    this(broadcast, snapshotBudgets, DeltaReceiver.DEFAULT_MAX_GAP_MILLIS);
  }
}
