package dev.candor.core.fill;

import dev.candor.client.Version;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * One version of a key on the wire. It carries no stamp: the receiver's own stream says how fresh
 * its {@code currentThrough} is.
 *
 * @param isBodyOmitted the region already has this version, so the value has no body
 */
public record Fill(String key, ShardReader.StoredVersion stored, boolean isBodyOmitted) {
  private static final int OVERHEAD_BYTES = 28;

  public Version getVersion() {
    return stored.value().version();
  }

  /** Returns this fill without its body. An absent key has none to omit. */
  public Fill omitBody() {
    return stored.value().body() == null
        ? this
        : new Fill(key, replaceValue(new Value(getVersion(), "", null)), true);
  }

  public ShardReader.StoredVersion replaceValue(Value value) {
    return new ShardReader.StoredVersion(stored.keyId(), value, stored.currentThrough());
  }

  public int estimateBytes() {
    return OVERHEAD_BYTES
        + key.length()
        + stored.value().contentType().length()
        + stored.value().getBodyLength();
  }

  public static Fill decode(int shard, WireReader reader) {
    String key = reader.readString();
    int keyId = reader.readVarInt(Integer.MAX_VALUE);
    Version version = decodeVersion(shard, reader);
    long currentThrough = reader.readVarLong();
    boolean isBodyOmitted = reader.readBoolean();
    // Cached entries share the few distinct content types.
    Value value =
        reader.readBoolean()
            ? new Value(version, reader.readString().intern(), reader.readBytes())
            : new Value(version, "", null);
    return new Fill(
        key, new ShardReader.StoredVersion(keyId, value, currentThrough), isBodyOmitted);
  }

  public void encode(WireWriter writer) {
    writer.writeString(key);
    writer.writeVarLong(stored.keyId());
    encodeVersion(getVersion(), writer);
    writer.writeVarLong(stored.currentThrough());
    writer.writeBoolean(isBodyOmitted);
    byte[] body = stored.value().body();
    writer.writeBoolean(body != null);
    if (body != null) {
      writer.writeString(stored.value().contentType());
      writer.writeBytes(body);
    }
  }

  static Version decodeVersion(int shard, WireReader reader) {
    return new Version(shard, reader.readVarLong(), reader.readVarInt(Integer.MAX_VALUE));
  }

  static void encodeVersion(Version version, WireWriter writer) {
    writer.writeVarLong(version.tick());
    writer.writeVarLong(version.index());
  }
}
