package dev.candor.core.delta;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Little-endian loads from a frame or an encoded key set. Bits past the end are zeros. */
final class Bits {
  /** The bits that {@link #readWindow} yields at any bit offset. */
  static final int WINDOW_BITS = 56;

  /** The bytes after the end of an array's content that {@link #readPaddedWord} may load. */
  static final int PADDING_BYTES = Long.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bits() {}

  /** Returns the bits that a non-negative {@code value} needs. */
  static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  static long readWindow(byte[] bytes, int bitOffset) {
    return readWord(bytes, bitOffset >>> 3) >>> (bitOffset & 7);
  }

  static long readPaddedWindow(byte[] bytes, int bitOffset) {
    return readPaddedWord(bytes, bitOffset >>> 3) >>> (bitOffset & 7);
  }

  /** Loads without a branch, from an array that ends with {@link #PADDING_BYTES}. */
  static long readPaddedWord(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  static long readWord(byte[] bytes, int offset) {
    return offset <= bytes.length - Long.BYTES
        ? (long) LONGS.get(bytes, offset)
        : readPartialWord(bytes, offset);
  }

  private static long readPartialWord(byte[] bytes, int offset) {
    int lastOffset = bytes.length - Long.BYTES;
    if (offset < bytes.length && lastOffset >= 0) {
      return (long) LONGS.get(bytes, lastOffset) >>> (Byte.SIZE * (offset - lastOffset));
    }
    long word = 0;
    for (int index = bytes.length - 1; index >= offset; index--) {
      word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[index]);
    }
    return word;
  }
}
