package dev.candor.core.delta;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;

/**
 * A table of non-negative numbers that is read in place. Each column is its minimum, and for each
 * row the excess over it in as many bytes as the largest needs. No value is too large for a column,
 * and a constant column takes no byte per row.
 *
 * <pre>
 * table  = column, for each column
 * column = minimum (varint), then, if there is more than one row: width (1 B), excesses
 * </pre>
 */
final class Columns {
  private final byte[] bytes;

  /** For each column: its minimum, then {@code offset << 8 | width}. */
  private final long[] layout;

  private final int endOffset;

  /** Reads the table at the start of padded {@code bytes}. A sum that overflows is negative. */
  Columns(byte[] bytes, int columnCount, int rowCount) {
    this.bytes = bytes;
    layout = new long[2 * columnCount];
    WireReader reader = new WireReader(bytes, 0, bytes.length - Bits.PADDING_BYTES);
    for (int column = 0; column < columnCount; column++) {
      layout[2 * column] = reader.readVarLong();
      int width = rowCount == 1 ? 0 : reader.readVarInt(Long.BYTES);
      layout[2 * column + 1] = (long) reader.advance(width * rowCount) << 8 | width;
    }
    endOffset = reader.advance(0);
  }

  /** Writes {@code values}, which holds the {@code rowCount} values of each column in turn. */
  static void encode(long[] values, int rowCount, WireWriter writer) {
    for (int start = 0; start < values.length; start += rowCount) {
      long minimum = Long.MAX_VALUE;
      long maximum = 0;
      for (int index = start; index < start + rowCount; index++) {
        minimum = Math.min(minimum, values[index]);
        maximum = Math.max(maximum, values[index]);
      }
      writer.writeVarLong(minimum);
      int width = Math.ceilDiv(Bits.countBits(maximum - minimum), Byte.SIZE);
      if (rowCount > 1) {
        writer.writeByte(width);
      }
      for (int index = start; width > 0 && index < start + rowCount; index++) {
        writer.writeLowBytes(values[index] - minimum, width);
      }
    }
  }

  long getValue(int column, int row) {
    long position = layout[2 * column + 1];
    int width = (int) position & 0xFF;
    long word = Bits.readPaddedWord(bytes, (int) (position >>> 8) + row * width);
    // Two shifts give the masks of 0 and 8 bytes without a branch.
    return layout[2 * column] + (word & ~(-1L << (4 * width) << (4 * width)));
  }

  /** Returns the offset of the byte after the table. */
  int getEndOffset() {
    return endOffset;
  }
}
