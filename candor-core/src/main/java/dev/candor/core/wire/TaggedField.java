package dev.candor.core.wire;

import java.nio.ByteBuffer;

/**
 * An optional field: a tag, a length and bytes. It is how the wire format grows. A node that does
 * not know an odd tag skips the field, and one that does not know an even tag must not act on what
 * contains it.
 */
public record TaggedField(int tag, ByteBuffer value) {
  private static final int NO_TAG = -1;

  public boolean isIgnorable() {
    return tag % 2 == 1;
  }

  public static TaggedField decode(WireReader reader) {
    return new TaggedField(
        reader.readVarInt(Integer.MAX_VALUE), ByteBuffer.wrap(reader.readBytes()));
  }

  /**
   * Reads the fields that follow a message, none of which this release knows.
   *
   * @throws MalformedMessageException if one of them is not ignorable
   */
  public static void skipRemaining(WireReader reader) {
    var _ = readByteField(NO_TAG, reader);
  }

  /** Appends a field of one byte to a message, unless {@code value} is 0. */
  public static void writeByteField(int tag, int value, WireWriter writer) {
    if (value != 0) {
      new TaggedField(tag, ByteBuffer.wrap(new byte[] {(byte) value})).encode(writer);
    }
  }

  /**
   * Reads the fields that follow a message, and returns the unsigned byte with {@code tag}, or 0.
   *
   * @throws MalformedMessageException if another field is not ignorable
   */
  public static int readByteField(int tag, WireReader reader) {
    int value = 0;
    while (reader.getRemainingBytes() > 0) {
      TaggedField field = decode(reader);
      if (field.tag == tag && field.value.hasRemaining()) {
        value = Byte.toUnsignedInt(field.value.get());
      } else if (!field.isIgnorable()) {
        throw new MalformedMessageException(
            "the message has the unknown field " + field.tag + ", which needs a later release");
      }
    }
    return value;
  }

  public void encode(WireWriter writer) {
    writer.writeVarLong(tag);
    writer.writeVarLong(value.capacity());
    writer.writeRawBytes(value.array(), value.arrayOffset(), value.capacity());
  }
}
