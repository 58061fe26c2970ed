package dev.candor.core.delta;

import dev.candor.core.wire.TaggedField;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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

  /** The ignorable field with {@link CommitTimes#encodeMargins}. */
  private static final int MARGINS_TAG = 1;

  /** Reads what follows the key set, and returns null if {@code header} announces nothing. */
  static @Nullable RowFields decode(WireReader reader, int header, long toTick) {
    CommitTimes times =
        (header & HAS_COMMIT_TIMES) == 0 ? null : CommitTimes.decode(reader, toTick);
    if ((header & HAS_TAGGED_FIELDS) == 0) {
      return times == null ? null : new RowFields(times, List.of());
    }
    List<TaggedField> unknownFields = new ArrayList<>();
    for (TaggedField field : reader.readList(TaggedField::decode)) {
      if (field.tag() == MARGINS_TAG && times != null) {
        times =
            times.withMargins(
                new WireReader(
                    field.value().array(), field.value().arrayOffset(), field.value().capacity()));
      } else {
        unknownFields.add(field);
      }
    }
    return new RowFields(times, unknownFields);
  }

  int getFlags() {
    return (commitTimes == null ? 0 : HAS_COMMIT_TIMES)
        | (unknownFields.isEmpty() && (commitTimes == null || !commitTimes.hasMargins())
            ? 0
            : HAS_TAGGED_FIELDS);
  }

  void encode(WireWriter writer, long toTick) {
    if (commitTimes != null) {
      commitTimes.encode(writer, toTick);
    }
    List<TaggedField> fields = unknownFields;
    if (commitTimes != null && commitTimes.hasMargins()) {
      fields = new ArrayList<>(unknownFields);
      fields.add(new TaggedField(MARGINS_TAG, ByteBuffer.wrap(commitTimes.encodeMargins())));
    }
    if (!fields.isEmpty()) {
      writer.writeList(fields, TaggedField::encode);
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
    if (commitTimes != null && commitTimes.hasMargins()) {
      byteCount += 8 + 2 * (commitTimes.spans().size() + commitTimes.countMarginHashes());
    }
    return byteCount + (commitTimes == null ? 0 : 36 + 8 * commitTimes.spans().size());
  }

  int estimateHeapBytes() {
    return estimateWireBytes()
        + (commitTimes == null
            ? 64
            : 128 + 52 * commitTimes.spans().size() + 48 * commitTimes.countMarginHashes());
  }
}
