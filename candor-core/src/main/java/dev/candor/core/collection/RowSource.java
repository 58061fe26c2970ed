package dev.candor.core.collection;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.Base64;

/**
 * The settings under which a shard stores the rows of a private table. Between nodes, the content
 * type of each row and collection carries them, because the serving node's settings can be those of
 * another table.
 *
 * @param tableHash stands for the table's name, its shard, and the name of that shard's database
 * @param systemHash stands for the {@code system_identifier} of that database
 * @param accessHash stands for the routes that say who may read {@code keys}
 */
public record RowSource(WildcardPattern keys, int tableHash, int systemHash, int accessHash) {
  /** The type of a row, as a shard stores it and clients receive it. */
  public static final String PUBLIC_TYPE = "application/json";

  private static final String TYPE_PREFIX = PUBLIC_TYPE + "; candor-row=";

  /**
   * Returns whether {@code contentType} is a result of {@link #formatType}. No write may use it.
   */
  public static boolean isRowType(String contentType) {
    return contentType.startsWith(TYPE_PREFIX);
  }

  public String formatType() {
    WireWriter writer = new WireWriter();
    encode(writer);
    return TYPE_PREFIX
        + Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  /** Reverses {@link #formatType}; throws a {@code RuntimeException} for any other text. */
  public static RowSource parseType(String contentType) {
    return decode(
        new WireReader(Base64.getUrlDecoder().decode(contentType.substring(TYPE_PREFIX.length()))));
  }

  public static RowSource decode(WireReader reader) {
    return new RowSource(
        new WildcardPattern(reader.readString()),
        reader.readInt(),
        reader.readInt(),
        reader.readInt());
  }

  public void encode(WireWriter writer) {
    writer.writeString(keys.text());
    writer.writeInt(tableHash);
    writer.writeInt(systemHash);
    writer.writeInt(accessHash);
  }
}
