package dev.candor.core.delta;

import dev.candor.core.wire.MalformedMessageException;

/**
 * Reads the Rice codes of one block of {@link KeySetEncoder}. A code that does not end inside
 * {@code bytes} throws {@link MalformedMessageException}, or moves {@link #getOffset} past the end.
 */
final class RiceDecoder {
  private final byte[] bytes;
  private final int parameter;
  private int bitOffset;

  RiceDecoder(byte[] bytes, int offset, int parameter) {
    this.bytes = bytes;
    this.parameter = parameter;
    this.bitOffset = offset * Byte.SIZE;
  }

  /**
   * Returns {@code firstId} and the IDs at the next {@code codeCount} distances. This is the inner
   * loop of the steady stream, so its state stays in registers.
   */
  int[] readIds(int firstId, int codeCount) {
    int[] keyIds = new int[codeCount + 1];
    long remainderMask = (1L << parameter) - 1;
    long keyId = firstId;
    int offset = bitOffset;
    keyIds[0] = firstId;
    for (int index = 1; index < keyIds.length; index++) {
      long window = Bits.readWindow(bytes, offset);
      int zeroCount = Long.numberOfTrailingZeros(window);
      if (zeroCount + parameter < Bits.WINDOW_BITS) {
        keyId +=
            (((long) zeroCount << parameter) | ((window >>> (zeroCount + 1)) & remainderMask)) + 1;
        offset += zeroCount + 1 + parameter;
      } else {
        bitOffset = offset;
        keyId += readCode() + 1;
        offset = bitOffset;
      }
      if (keyId >= Integer.MAX_VALUE) {
        throw new MalformedMessageException("key set contains the ID " + keyId);
      }
      keyIds[index] = (int) keyId;
    }
    bitOffset = offset;
    return keyIds;
  }

  long readCode() {
    long quotient = 0;
    long window = Bits.readWindow(bytes, bitOffset);
    int zeroCount = Long.numberOfTrailingZeros(window);
    while (zeroCount + parameter >= Bits.WINDOW_BITS) {
      if (getOffset() > bytes.length) {
        throw new MalformedMessageException("key set of " + bytes.length + " bytes is truncated");
      }
      int skippedBits = Math.min(zeroCount, Bits.WINDOW_BITS);
      quotient += skippedBits;
      bitOffset += skippedBits;
      window = Bits.readWindow(bytes, bitOffset);
      zeroCount = Long.numberOfTrailingZeros(window);
    }
    bitOffset += zeroCount + 1 + parameter;
    long remainder = (window >>> (zeroCount + 1)) & ((1L << parameter) - 1);
    return ((quotient + zeroCount) << parameter) | remainder;
  }

  /** Returns the offset of the first unread byte. */
  int getOffset() {
    return (bitOffset + Byte.SIZE - 1) / Byte.SIZE;
  }
}
