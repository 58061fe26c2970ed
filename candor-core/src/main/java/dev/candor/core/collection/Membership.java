package dev.candor.core.collection;

import dev.candor.core.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where a stored key is in the collections of one definition.
 *
 * @param collectionKey null if the member is withheld, and its key does not tell its collection
 * @param entry its entry in the {@link MemberTree}: whether it has a position, its sort key, its
 *     key, and the length of that. A member without a position comes first, so that every read
 *     meets it, whatever the limit
 */
public record Membership(@Nullable String collectionKey, byte[] entry) {
  public static final int MAX_SORT_KEY_BYTES = 1_024;

  /** {@code sortKey} is null for a member without a position. */
  static Membership create(@Nullable String collectionKey, byte @Nullable [] sortKey, String key) {
    WireWriter entry = new WireWriter();
    entry.writeBoolean(sortKey != null);
    if (sortKey != null) {
      entry.writeRawBytes(sortKey, 0, sortKey.length);
    }
    // A key is ASCII, and the length's first byte is below all of its characters.
    entry.writeRawString(key);
    entry.writeByte(key.length() >> Byte.SIZE);
    entry.writeByte(key.length() & 0xFF);
    return new Membership(collectionKey, entry.toByteArray());
  }

  public static boolean hasPosition(byte[] entry) {
    return entry[0] != 0;
  }

  public static String getMemberKey(byte[] entry) {
    int end = entry.length - 2;
    int length = entry[end] << Byte.SIZE | Byte.toUnsignedInt(entry[end + 1]);
    return new String(entry, end - length, length, StandardCharsets.US_ASCII);
  }

  public boolean isSameAs(Membership other) {
    return collectionKey != null
        && collectionKey.equals(other.collectionKey)
        && Arrays.equals(entry, other.entry);
  }
}
