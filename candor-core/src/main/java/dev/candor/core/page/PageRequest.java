package dev.candor.core.page;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What selects a stored page.
 *
 * @param key identifies the target and the principal; it contains no line feed
 * @param fields one for each lower-case name
 */
public record PageRequest(String key, List<Field> fields) implements FieldSource {
  /** Begins the keys of a route with {@code consistency: ttl}. */
  public static final String TTL_KEY_PREFIX = "~";

  /** Returns a request that selects {@code page}: the inverse of {@link #getVariantKey}. */
  static PageRequest createSelecting(Page page) {
    List<String> lines = List.of(page.variantKey().split("\n", -1));
    return new PageRequest(
        lines.getFirst(),
        lines.stream()
            .skip(1)
            .map(line -> line.split(":", 2))
            .filter(parts -> parts.length == 2)
            .map(parts -> new Field(parts[0], parts[1]))
            .toList());
  }

  @Override
  public @Nullable String getField(String name) {
    for (Field field : fields) {
      if (field.name().equals(name)) {
        return field.value();
      }
    }
    return null;
  }

  /** Returns the approximate heap size of the request and of a variant key. */
  int getWeight() {
    int weight = 4 * PageSlot.OVERHEAD_BYTES + 2 * key.length();
    return weight + fields.stream().mapToInt(Field::getWeight).sum();
  }

  boolean selects(Page page) {
    return getVariantKey(key, page.varyNames()).equals(page.variantKey());
  }

  static PageRequest decode(WireReader reader) {
    return new PageRequest(reader.readString(), reader.readList(Field::decode));
  }

  void encode(WireWriter writer) {
    writer.writeString(key);
    writer.writeList(fields, Field::encode);
  }
}
