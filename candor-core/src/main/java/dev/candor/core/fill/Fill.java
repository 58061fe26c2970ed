package dev.candor.core.fill;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version on the wire. It carries no stamp: the receiver's own stream says how fresh its {@code
 * currentThrough} is.
 *
 * @param isBodyOmitted the receiver said that it holds this version, so the value has no body
 */
public record Fill(ShardReader.StoredVersion stored, boolean isBodyOmitted) {
  private static final int OVERHEAD_BYTES = 48;

  /** Keeps an answer below the message limit. Versions in the middle of a range are left out. */
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  /** Creates the fill for a receiver that holds {@code heldVersions}. */
  static Fill create(ShardReader.StoredVersion stored, List<Version> heldVersions) {
    Version version = stored.value().version();
    if (stored.value().body() == null || !heldVersions.contains(version)) {
      return new Fill(stored, false);
    }
    return new Fill(replaceValue(stored, new Value(version, "", null)), true);
  }

  /** Creates the fills of one answer. */
  static List<Fill> createFills(
      List<ShardReader.StoredVersion> versions, List<Version> heldVersions) {
    List<Fill> fills = new ArrayList<>(versions.size());
    int byteCount = 0;
    for (int index = 0; index < versions.size(); index++) {
      if (byteCount < MAX_ANSWER_BYTES || index == versions.size() - 1) {
        fills.add(create(versions.get(index), heldVersions));
        byteCount += fills.getLast().estimateBytes();
      }
    }
    return fills;
  }

  /** Returns an edge's own entry in the form in which it is passed on. */
  static ShardReader.StoredVersion toStoredVersion(Entry entry, EntryStore store) {
    return new ShardReader.StoredVersion(
        entry.getKeyId(), entry.getValue(), store.getCurrentThrough(entry));
  }

  /** Returns the version with its body, or null if that was omitted and is not in {@code held}. */
  ShardReader.@Nullable StoredVersion restoreBody(List<Entry> held) {
    if (!isBodyOmitted) {
      return stored;
    }
    for (Entry entry : held) {
      if (entry.getVersion().equals(stored.value().version())) {
        return replaceValue(stored, entry.getValue());
      }
    }
    return null;
  }

  int estimateBytes() {
    return OVERHEAD_BYTES + stored.value().contentType().length() + stored.value().getBodyLength();
  }

  static Fill decode(int shard, WireReader reader) {
    int keyId = reader.readVarInt(Integer.MAX_VALUE);
    Version version = decodeVersion(shard, reader);
    long currentThrough = reader.readVarLong();
    boolean isBodyOmitted = reader.readBoolean();
    // Cached entries share the few distinct content types.
    Value value =
        reader.readBoolean()
            ? new Value(version, reader.readString().intern(), reader.readBytes())
            : new Value(version, "", null);
    return new Fill(new ShardReader.StoredVersion(keyId, value, currentThrough), isBodyOmitted);
  }

  void encode(WireWriter writer) {
    writer.writeVarLong(stored.keyId());
    encodeVersion(stored.value().version(), writer);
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

  private static ShardReader.StoredVersion replaceValue(
      ShardReader.StoredVersion stored, Value value) {
    return new ShardReader.StoredVersion(stored.keyId(), value, stored.currentThrough());
  }
}
