package dev.candor.core.delta;

import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * The start of a block of {@link KeySetEncoder}.
 *
 * @param kind one of the constants of this class
 * @param parameter the low bits of each code
 * @param elementCount the codes, or the words of a bitmap
 * @param bodyOffset the offset of the byte after the header
 */
record BlockHeader(int kind, int parameter, int firstId, int elementCount, int bodyOffset) {
  static final int DISTANCES = 0x00;
  static final int RUNS = 0x20;
  static final int BITMAP = 0x40;
  static final int ELIAS_FANO = 0x60;
  static final int MAX_PARAMETER = 30;

  private static final int KIND_MASK = 0x60;

  static BlockHeader decode(byte[] bytes, int offset) {
    WireReader reader = new WireReader(bytes, offset, bytes.length - offset);
    int mode = reader.readByte();
    int firstId = reader.readVarInt(Integer.MAX_VALUE - 1);
    int elementCount = reader.readVarInt(Short.MAX_VALUE);
    int parameter = mode & ~KIND_MASK;
    if (parameter > MAX_PARAMETER) {
      throw new MalformedMessageException("invalid key set mode " + mode + " at offset " + offset);
    }
    int bodyOffset = bytes.length - reader.getRemainingBytes();
    return new BlockHeader(mode & KIND_MASK, parameter, firstId, elementCount, bodyOffset);
  }

  static void encode(WireWriter writer, int kind, int parameter, int firstId, int elementCount) {
    writer.writeByte(kind | parameter);
    writer.writeVarLong(firstId);
    writer.writeVarLong(elementCount);
  }

  MalformedMessageException createException() {
    return new MalformedMessageException("invalid key set block: " + this);
  }
}
