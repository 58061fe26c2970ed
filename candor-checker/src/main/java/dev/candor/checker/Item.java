package dev.candor.checker;

import dev.candor.client.Version;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One key of a read or a write.
 *
 * @param key the normalized key
 * @param version null if the client did not learn it
 * @param bodyHash {@link #hashBody} of the body, or {@link #ABSENT} for a delete or a 404
 * @param listing null unless a read was served a collection of stored keys
 */
public record Item(
    String key, @Nullable Version version, long bodyHash, @Nullable Listing listing) {
  public static final long ABSENT = 0;

  /** The entries of a collection's body, in its order. */
  public record Listing(List<Item> members) {
    public Listing {
      EventValidation.requireVersions(members);
    }
  }

  public Item {
    Objects.requireNonNull(key, "key is missing");
  }

  public Item(String key, @Nullable Version version, long bodyHash) {
    this(key, version, bodyHash, null);
  }

  /** Creates an item; {@code body} is null for a delete, a 404 or a read that was not served. */
  public static Item of(String key, @Nullable Version version, byte @Nullable [] body) {
    return new Item(key, version, body == null ? ABSENT : hashBody(ByteBuffer.wrap(body)));
  }

  public Item withMembers(List<Item> members) {
    return new Item(key, version, bodyHash, new Listing(members));
  }

  /** Returns CRC-32 and CRC-32C of the remaining bytes as one nonzero value; consumes nothing. */
  public static long hashBody(ByteBuffer body) {
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    high.update(body.duplicate());
    low.update(body.duplicate());
    long hash = high.getValue() << 32 | low.getValue();
    return hash == ABSENT ? 1 : hash;
  }
}
