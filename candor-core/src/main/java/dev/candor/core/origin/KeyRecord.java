package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/** The header of a stored key. The content type and the body follow it in the same record. */
record KeyRecord(int keyId, long tick, long index) {
  static KeyRecord decode(WireReader reader) {
    return new KeyRecord(decodeKeyId(reader), reader.readVarLong(), reader.readVarLong());
  }

  static int decodeKeyId(WireReader reader) {
    return reader.readVarInt(Integer.MAX_VALUE);
  }

  void encode(WireWriter writer) {
    encode(keyId, tick, index, writer);
  }

  static void encode(int keyId, long tick, long index, WireWriter writer) {
    writer.writeVarLong(keyId);
    writer.writeVarLong(tick);
    writer.writeVarLong(index);
  }

  /** Raises the version to {@link ShardMetadata#minimumTick}. */
  Version toVersion(int shard, long minimumTick) {
    return tick < minimumTick
        ? new Version(shard, minimumTick, 0)
        : new Version(shard, tick, index);
  }
}
