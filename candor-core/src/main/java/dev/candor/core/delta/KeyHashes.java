package dev.candor.core.delta;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A superset of a few keys, by 16 bits of their hashes. Unlike IDs, hashes let an edge test a key
 * that it has not cached.
 *
 * @param isAll whether it stands for every key; {@code hashes} is then empty
 */
public record KeyHashes(Set<Integer> hashes, boolean isAll) {
  public static final int MAX_KEY_COUNT = 32;
  public static final KeyHashes NONE = new KeyHashes(Set.of(), false);
  public static final KeyHashes ALL = new KeyHashes(Set.of(), true);

  public static KeyHashes of(Collection<String> keys) {
    return create(keys.stream().map(KeyHashes::computeHash).toList());
  }

  public boolean isEmpty() {
    return !isAll && hashes.isEmpty();
  }

  public boolean mayContain(String key) {
    return isAll || hashes.contains(computeHash(key));
  }

  public KeyHashes union(KeyHashes other) {
    if (isAll || other.isEmpty()) {
      return this;
    } else if (other.isAll || isEmpty()) {
      return other;
    }
    Set<Integer> joined = new HashSet<>(hashes);
    joined.addAll(other.hashes);
    return create(joined);
  }

  /** Writes 0 for {@link #ALL}, or else the count plus 1 and the hashes in ascending order. */
  void encode(WireWriter writer) {
    writer.writeVarLong(isAll ? 0 : hashes.size() + 1);
    hashes.stream()
        .sorted()
        .forEach(
            hash -> {
              writer.writeByte(hash & 0xff);
              writer.writeByte(hash >>> Byte.SIZE);
            });
  }

  static KeyHashes decode(WireReader reader) {
    int count = reader.readVarInt(MAX_KEY_COUNT + 1) - 1;
    if (count < 0) {
      return ALL;
    }
    Integer[] decoded = new Integer[count];
    for (int index = 0; index < count; index++) {
      decoded[index] = (reader.readByte() & 0xff) | (reader.readByte() & 0xff) << Byte.SIZE;
    }
    return create(List.of(decoded));
  }

  private static KeyHashes create(Collection<Integer> hashes) {
    Set<Integer> distinct = Set.copyOf(hashes);
    return distinct.size() > MAX_KEY_COUNT ? ALL : new KeyHashes(distinct, false);
  }

  /** The language specifies {@link String#hashCode}, so all nodes agree on it. */
  private static int computeHash(String key) {
    return (key.hashCode() * 0x9e3779b9) >>> Character.SIZE;
  }
}
