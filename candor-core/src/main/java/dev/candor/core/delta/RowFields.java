package dev.candor.core.delta;

import dev.candor.core.wire.TaggedField;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What only some rows have. On the wire they follow a header: the row above a flag for each.
 *
 * @param largeKeySet the row's IDs if its payload cannot hold them, and otherwise empty
 * @param unknownFields the fields of a later release, which are relayed as they are
 */
record RowFields(
    KeySet largeKeySet, @Nullable CommitTimes commitTimes, List<TaggedField> unknownFields) {
  static final RowFields NONE = new RowFields(KeySet.EMPTY, null, List.of());

  static final int FLAG_BITS = 3;
  private static final int HAS_KEY_SET = 1;
  private static final int HAS_COMMIT_TIMES = 2;
  private static final int HAS_TAGGED_FIELDS = 4;

  static RowFields decode(WireReader reader, int header, long toTick) {
    return new RowFields(
        (header & HAS_KEY_SET) == 0 ? KeySet.EMPTY : KeySet.decode(reader),
        (header & HAS_COMMIT_TIMES) == 0 ? null : CommitTimes.decode(reader, toTick),
        (header & HAS_TAGGED_FIELDS) == 0 ? List.of() : reader.readList(TaggedField::decode));
  }

  void encode(WireWriter writer, int row, long toTick) {
    writer.writeVarLong(
        row << FLAG_BITS
            | (largeKeySet.size() == 0 ? 0 : HAS_KEY_SET)
            | (commitTimes == null ? 0 : HAS_COMMIT_TIMES)
            | (unknownFields.isEmpty() ? 0 : HAS_TAGGED_FIELDS));
    if (largeKeySet.size() > 0) {
      largeKeySet.encode(writer);
    }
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

  /** Returns an upper estimate of the encoded size. */
  int estimateWireBytes() {
    int byteCount = 8 + largeKeySet.getEncodedBytes();
    for (TaggedField field : unknownFields) {
      byteCount += 8 + field.value().capacity();
    }
    return byteCount + (commitTimes == null ? 0 : 36 + 8 * commitTimes.spans().size());
  }

  int estimateHeapBytes() {
    return estimateWireBytes()
        + (largeKeySet.estimateHeapBytes() - largeKeySet.getEncodedBytes())
        + (commitTimes == null ? 64 : 128 + 44 * commitTimes.spans().size());
  }
}
