package dev.candor.core.origin;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/** What has become of the last writes in a copy of a store, which precede their tick's seal. */
public enum CommitOutcome {
  /** The leader may still undo them. */
  PENDING,
  SEALED,

  /** Their commit, or a later one, was undone. */
  UNDONE;

  /**
   * Returns the outcome of the last writes of {@code copy}, as the later {@code store} shows it.
   */
  public static CommitOutcome findOutcome(StoreView copy, StoreView store) {
    ShardMetadata copied = ShardMetadata.load(copy);
    if (copied.lastWriteTick <= copied.sealedTick) {
      return SEALED;
    }
    byte[] undoneTick = store.get(StoreKeys.forUndoneTick());
    if (undoneTick != null && new WireReader(undoneTick).readVarLong() >= copied.lastWriteTick) {
      return UNDONE;
    }
    return ShardMetadata.load(store).sealedTick >= copied.lastWriteTick ? SEALED : PENDING;
  }

  static void recordUndo(long tick, Mutations inverse) {
    WireWriter writer = new WireWriter();
    writer.writeVarLong(tick);
    inverse.put(StoreKeys.forUndoneTick(), writer);
  }
}
