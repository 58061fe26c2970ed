package dev.candor.core.fill;

import dev.candor.client.Version;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a key on the wire. It carries no stamp: the receiver's own stream says how fresh
 * its {@code currentThrough} is.
 *
 * @param isBodyOmitted the region already has this version, so the value has no body
 */
public record Fill(String key, ShardReader.StoredVersion stored, boolean isBodyOmitted) {
  private static final int OVERHEAD_BYTES = 28;

  /** Bounds the memory that a list of short encodings can take. */
  private static final int MAX_PREFIX_LENGTH = 127;

  // The flags of the first byte.
  private static final int BODY_OMITTED = 1;
  private static final int HAS_BODY = 2;
  private static final int HAS_CONTENT_TYPE = 4;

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
    return estimateBytes(key, stored.value().contentType(), stored.value().getBodyLength());
  }

  public static int estimateBytes(String key, String contentType, int bodyLength) {
    return OVERHEAD_BYTES + key.length() + contentType.length() + bodyLength;
  }

  /** Reads what {@link #encode} wrote with the same {@code baseTick} and {@code previous}. */
  public static Fill decode(int shard, long baseTick, @Nullable Fill previous, WireReader reader) {
    int flags = reader.readVarInt(BODY_OMITTED | HAS_BODY | HAS_CONTENT_TYPE);
    String previousKey = previous == null ? "" : previous.key;
    int prefixLength = reader.readVarInt(Math.min(MAX_PREFIX_LENGTH, previousKey.length()));
    String key = previousKey.substring(0, prefixLength).concat(reader.readString());
    int keyId = reader.readVarInt(Integer.MAX_VALUE);
    Version version =
        new Version(shard, decodeTick(baseTick, reader), decodeIndex(previous, reader));
    long currentThrough = decodeTick(baseTick, reader);
    // Cached entries share the few distinct content types.
    String contentType =
        (flags & HAS_CONTENT_TYPE) == 0 ? getContentType(previous) : reader.readString().intern();
    Value value =
        (flags & HAS_BODY) == 0
            ? new Value(version, "", null)
            : new Value(version, contentType, reader.readBytes());
    return new Fill(
        key,
        new ShardReader.StoredVersion(keyId, value, currentThrough),
        (flags & BODY_OMITTED) != 0);
  }

  /**
   * Writes the ticks relative to {@code baseTick}, and the index relative to that of the {@code
   * previous} fill of the message, which usually has the same tag. Omits the key prefix and the
   * content type that {@code previous} has too.
   */
  public void encode(long baseTick, @Nullable Fill previous, WireWriter writer) {
    byte[] body = stored.value().body();
    boolean hasContentType = body != null && !getContentType(this).equals(getContentType(previous));
    writer.writeByte(
        (isBodyOmitted ? BODY_OMITTED : 0)
            | (body != null ? HAS_BODY : 0)
            | (hasContentType ? HAS_CONTENT_TYPE : 0));
    int prefixLength = previous == null ? 0 : computePrefixLength(previous.key);
    writer.writeByte(prefixLength);
    writer.writeString(key.substring(prefixLength));
    writer.writeVarLong(stored.keyId());
    writer.writeSignedVarLong(baseTick - getVersion().tick());
    writer.writeSignedVarLong(getVersion().index() - getIndex(previous));
    writer.writeSignedVarLong(baseTick - stored.currentThrough());
    if (hasContentType) {
      writer.writeString(getContentType(this));
    }
    if (body != null) {
      writer.writeBytes(body);
    }
  }

  /** Returns the length of the common prefix with {@code otherKey}, which splits no code point. */
  private int computePrefixLength(String otherKey) {
    int maxLength = Math.min(MAX_PREFIX_LENGTH, Math.min(key.length(), otherKey.length()));
    int length = 0;
    while (length < maxLength
        && key.charAt(length) == otherKey.charAt(length)
        && !Character.isSurrogate(key.charAt(length))) {
      length++;
    }
    return length;
  }

  private static String getContentType(@Nullable Fill fill) {
    return fill == null ? "" : fill.stored.value().contentType();
  }

  private static long getIndex(@Nullable Fill fill) {
    return fill == null ? 0 : fill.getVersion().index();
  }

  private static long decodeIndex(@Nullable Fill previous, WireReader reader) {
    long index = getIndex(previous) + reader.readSignedVarLong();
    if (index < 0 || index > Version.WHOLE_TICK_INDEX) {
      throw new MalformedMessageException("index " + index + " is outside [0, 10^18)");
    }
    return index;
  }

  private static long decodeTick(long baseTick, WireReader reader) {
    long tick = baseTick - reader.readSignedVarLong();
    if (tick < 0 || tick > Long.MAX_VALUE / 2) {
      throw new MalformedMessageException("tick " + tick + " is outside [0, 2^62)");
    }
    return tick;
  }

  /** Reads fills until the end of {@code reader}. */
  public static List<Fill> decodeAll(int shard, long baseTick, WireReader reader) {
    List<Fill> fills = new ArrayList<>();
    for (Fill fill = null; reader.getRemainingBytes() > 0; ) {
      fill = decode(shard, baseTick, fill, reader);
      fills.add(fill);
    }
    return fills;
  }

  /**
   * Writes the first of {@code fills}, and as many more as keep {@code writer} within {@code
   * maxBytes}. Returns their number.
   */
  public static int encodePrefix(List<Fill> fills, long baseTick, int maxBytes, WireWriter writer) {
    for (int index = 0; index < fills.size(); index++) {
      int startSize = writer.size();
      fills.get(index).encode(baseTick, index == 0 ? null : fills.get(index - 1), writer);
      if (index > 0 && writer.size() > maxBytes) {
        writer.truncate(startSize);
        return index;
      }
    }
    return fills.size();
  }

  static Version decodeVersion(int shard, WireReader reader) {
    return new Version(shard, reader.readVarLong(), reader.readVarLong(Version.WHOLE_TICK_INDEX));
  }

  static void encodeVersion(Version version, WireWriter writer) {
    writer.writeVarLong(version.tick());
    writer.writeVarLong(version.index());
  }
}
