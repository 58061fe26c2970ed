package dev.candor.core.repair;

import dev.candor.core.node.Topology;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * One entry of a subscriber's version vector.
 *
 * @param epoch the last epoch of the subscriber's chain, or 0; any other chain is sent to it
 * @param tick the subscriber's received tick, or 0 before it has joined the stream
 * @param missingTick the tick after which the subscriber requests every change, for itself or for a
 *     subscriber of its own; 0 if none
 * @param isStandby whether the subscriber gets only what it requests, and no live deltas
 */
public record Cursor(int shard, long epoch, long tick, long missingTick, boolean isStandby) {
  public Cursor(int shard, long epoch, long tick, long missingTick) {
    this(shard, epoch, tick, missingTick, false);
  }

  public static Cursor decode(WireReader reader) {
    return new Cursor(
        Topology.decodeShard(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean());
  }

  public void encode(WireWriter writer) {
    writer.writeVarLong(shard);
    writer.writeVarLong(epoch);
    writer.writeVarLong(tick);
    writer.writeVarLong(missingTick);
    writer.writeBoolean(isStandby);
  }
}
