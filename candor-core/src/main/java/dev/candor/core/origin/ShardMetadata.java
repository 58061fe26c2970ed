package dev.candor.core.origin;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/** The counters of a shard, which every commit reads and rewrites. */
public final class ShardMetadata {
  /** No tick above this one has been sealed, by any replica. */
  long ceilingTick;

  /** The tick that had been sealed when the last commit began. */
  long sealedTick;

  long lastWriteTick;

  /**
   * Every version is served with at least this tick, so that a new incarnation lifts all of them
   * above the lost ones without rewriting the store.
   */
  long minimumTick;

  long writeCount;
  int nextKeyId = StoreKeys.FIRST_KEY_ID;
  int freeIdCount;

  public static ShardMetadata load(StoreView view) {
    ShardMetadata metadata = new ShardMetadata();
    byte[] encoded = view.get(StoreKeys.forMetadata());
    if (encoded != null) {
      WireReader reader = new WireReader(encoded);
      metadata.ceilingTick = reader.readVarLong();
      metadata.sealedTick = reader.readVarLong();

      metadata.lastWriteTick = reader.readVarLong();
      metadata.minimumTick = reader.readVarLong();
      metadata.writeCount = reader.readVarLong();
      metadata.nextKeyId = reader.readVarInt(Integer.MAX_VALUE);
      metadata.freeIdCount = reader.readVarInt(Integer.MAX_VALUE);
    }
    metadata.ceilingTick = Math.max(metadata.ceilingTick, view.getReservedTick());
    return metadata;
  }

  void save(Mutations mutations) {
    WireWriter writer = new WireWriter();
    writer.writeVarLong(ceilingTick);
    writer.writeVarLong(sealedTick);

    writer.writeVarLong(lastWriteTick);
    writer.writeVarLong(minimumTick);
    writer.writeVarLong(writeCount);
    writer.writeVarLong(nextKeyId);
    writer.writeVarLong(freeIdCount);
    mutations.put(StoreKeys.forMetadata(), writer);
  }

  public long getWriteCount() {
    return writeCount;
  }

  long getKeyCount() {
    return (long) nextKeyId - StoreKeys.FIRST_KEY_ID - freeIdCount;
  }
}
