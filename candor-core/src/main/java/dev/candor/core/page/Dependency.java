package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * A key that a page was rendered from.
 *
 * @param version the version that the page shows
 * @param throughTick the page reflects every write to {@code key} up to this tick, and is
 *     superseded by any later one
 * @param joinedTick the highest tick among the inputs whose past may hold a later write to {@code
 *     key}: those of other snapshots, or for a purge those written during the render; 0 if there
 *     are none
 */
public record Dependency(String key, Version version, long throughTick, long joinedTick) {
  public Dependency {
    throughTick = Math.max(throughTick, version.tick());
  }

  public Dependency(String key, Version version, long throughTick) {
    this(key, version, throughTick, 0);
  }

  public Dependency raiseJoinedTick(long tick) {
    return new Dependency(key, version, throughTick, Math.max(joinedTick, tick));
  }

  static Dependency decode(WireReader reader) {
    return new Dependency(
        reader.readString(), decodeVersion(reader), reader.readVarLong(), reader.readVarLong());
  }

  static Version decodeVersion(WireReader reader) {
    return new Version(
        Topology.decodeShard(reader),
        reader.readVarLong(),
        reader.readVarLong(Version.WHOLE_TICK_INDEX));
  }

  static void encodeVersion(Version version, WireWriter writer) {
    writer.writeVarLong(version.shard());
    writer.writeVarLong(version.tick());
    writer.writeVarLong(version.index());
  }

  void encode(WireWriter writer) {
    writer.writeString(key);
    encodeVersion(version, writer);
    writer.writeVarLong(throughTick);
    writer.writeVarLong(joinedTick);
  }
}
