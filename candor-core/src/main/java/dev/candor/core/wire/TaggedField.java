package dev.candor.core.wire;

import java.nio.ByteBuffer;

/**
 * An optional field: a tag, a length and bytes. It is how the wire format grows. A node that does
 * not know an odd tag skips the field, and one that does not know an even tag must not act on what
 * contains it.
 */
public record TaggedField(int tag, ByteBuffer value) {
  public boolean isIgnorable() {
    return tag % 2 == 1;
  }

  public static TaggedField decode(WireReader reader) {
    return new TaggedField(
        reader.readVarInt(Integer.MAX_VALUE), ByteBuffer.wrap(reader.readBytes()));
  }

  public void encode(WireWriter writer) {
    writer.writeVarLong(tag);
    writer.writeVarLong(value.capacity());
    writer.writeRawBytes(value.array(), value.arrayOffset(), value.capacity());
  }
}
