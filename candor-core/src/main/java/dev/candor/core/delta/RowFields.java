package dev.candor.core.delta;

import dev.candor.core.wire.TaggedField;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What only some rows have, apart from their {@link LargeKeySets}. On the wire, both follow a
 * header: the row above a flag for each.
 *
 * @param unknownFields the fields of a later release, which are relayed as they are
 */
record RowFields(@Nullable CommitTimes commitTimes, List<TaggedField> unknownFields) {
  static final RowFields NONE = new RowFields(null, List.of());
  static final int FLAG_BITS = 3;
  static final int HAS_KEY_SET = 1;

  private static final int HAS_COMMIT_TIMES = 2;
  private static final int HAS_TAGGED_FIELDS = 4;

  /** Reads what follows the key set, and returns null if {@code header} announces nothing. */
  static @Nullable RowFields decode(WireReader reader, int header, long toTick) {
    return (header & (HAS_COMMIT_TIMES | HAS_TAGGED_FIELDS)) == 0
        ? null
        : new RowFields(
            (header & HAS_COMMIT_TIMES) == 0 ? null : CommitTimes.decode(reader, toTick),
            (header & HAS_TAGGED_FIELDS) == 0 ? List.of() : reader.readList(TaggedField::decode));
  }

  int getFlags() {
    return (commitTimes == null ? 0 : HAS_COMMIT_TIMES)
        | (unknownFields.isEmpty() ? 0 : HAS_TAGGED_FIELDS);
  }

  void encode(WireWriter writer, long toTick) {
    if (commitTimes != null) {
      commitTimes.encode(writer, toTick);
    }
    if (!unknownFields.isEmpty()) {
      writer.writeList(unknownFields, TaggedField::encode);
    }
  }

  boolean isSupported() {
    return unknownFields.isEmpty() || unknownFields.stream().allMatch(TaggedField::isIgnorable);
  }

  /** Returns an upper estimate of the encoded size, without the header. */
  int estimateWireBytes() {
    int byteCount = 0;
    for (TaggedField field : unknownFields) {
      byteCount += 8 + field.value().capacity();
    }
    return byteCount + (commitTimes == null ? 0 : 36 + 8 * commitTimes.spans().size());
  }

  int estimateHeapBytes() {
    return estimateWireBytes() + (commitTimes == null ? 64 : 128 + 44 * commitTimes.spans().size());
  }
}
