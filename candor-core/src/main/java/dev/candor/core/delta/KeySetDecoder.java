package dev.candor.core.delta;

import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the output of {@link KeySetEncoder} as bitmaps and ascending, possibly empty runs
 * of IDs. Any other input throws {@link MalformedMessageException}.
 */
final class KeySetDecoder {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The bits that one load yields at any bit offset. */
  private static final int WINDOW_BITS = 56;

  private final byte[] bytes;
  private int bitOffset;
  private int parameter;
  private boolean codesRuns;
  private int remainingCodes;
  private int runStart;
  private int runEnd;
  private @Nullable BitmapBlock bitmap;

  KeySetDecoder(byte[] bytes, int blockOffset) {
    this.bytes = bytes;
    this.bitOffset = blockOffset * Byte.SIZE;
  }

  /** Moves from the end of a block to the first run of the next; returns false at the end. */
  boolean nextBlock() {
    int offset = getOffset();
    if (offset == bytes.length) {
      return false;
    }
    WireReader header = new WireReader(bytes, offset, bytes.length - offset);
    int mode = header.readByte();
    int firstId = header.readVarInt(Integer.MAX_VALUE - 1);
    remainingCodes = header.readVarInt(Short.MAX_VALUE);
    bitOffset = (bytes.length - header.getRemainingBytes()) * Byte.SIZE;
    codesRuns = (mode & KeySetEncoder.RUNS_FLAG) != 0;
    parameter = mode & ~KeySetEncoder.RUNS_FLAG;
    boolean isBitmap = mode == KeySetEncoder.BITMAP_MODE;
    if ((parameter > KeySetEncoder.MAX_PARAMETER && !isBitmap)
        || firstId < runEnd
        || (codesRuns && remainingCodes == 0)) {
      throw new MalformedMessageException("invalid key set block header at offset " + offset);
    }
    runStart = firstId;
    bitmap = isBitmap ? new BitmapBlock(bytes, getOffset(), remainingCodes, firstId) : null;
    if (bitmap != null) {
      runEnd = (int) bitmap.getEndId();
      bitOffset += remainingCodes * Long.SIZE;
      remainingCodes = 0;
      return true;
    }
    runEnd = codesRuns ? firstId - 1 : firstId + 1;
    return !codesRuns || nextRun();
  }

  /** Moves to the next run of this block; returns false if there is none. */
  boolean nextRun() {
    if (remainingCodes == 0) {
      return false;
    }
    remainingCodes--;
    long end = runEnd + readCode() + 1;
    if (end > Integer.MAX_VALUE || (codesRuns && end - runEnd - 1 > KeySetEncoder.MAX_RUN_LENGTH)) {
      throw new MalformedMessageException("key set run from " + runEnd + " ends at " + end);
    }
    runStart = codesRuns ? runEnd + 1 : (int) end - 1;
    runEnd = (int) end;
    return true;
  }

  /** Returns whether the current block lists single IDs, and no more than the encoder writes. */
  boolean isSparseBlock() {
    return bitmap == null && !codesRuns && remainingCodes < KeySetEncoder.BLOCK_CODES;
  }

  /** Returns how many IDs {@link #readSparseBlock} yields. */
  int getSparseBlockSize() {
    return remainingCodes + 1;
  }

  /**
   * Stores the current and the remaining IDs of a sparse block, and returns their count. This is
   * the inner loop of a storm, so its state stays in registers.
   */
  int readSparseBlock(int[] keyIds) {
    int idCount = getSparseBlockSize();
    long remainderMask = (1L << parameter) - 1;
    long keyId = runStart;
    int offset = bitOffset;
    keyIds[0] = runStart;
    for (int index = 1; index < idCount; index++) {
      long window =
          (offset >>> 3) + Long.BYTES <= bytes.length
              ? (long) LONGS.get(bytes, offset >>> 3) >>> (offset & 7)
              : 0;
      int zeroCount = Long.numberOfTrailingZeros(window);
      if (zeroCount + parameter < WINDOW_BITS) {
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
    remainingCodes = 0;
    runStart = (int) keyId;
    runEnd = runStart + 1;
    return idCount;
  }

  /** Returns the current block if it is a bitmap, which has no runs. */
  @Nullable BitmapBlock getBitmap() {
    return bitmap;
  }

  int getRunStart() {
    return runStart;
  }

  /** Returns the exclusive end of the current run. */
  int getRunEnd() {
    return runEnd;
  }

  /** Returns the offset of the first unread byte. */
  int getOffset() {
    return (bitOffset + Byte.SIZE - 1) / Byte.SIZE;
  }

  private long readCode() {
    long quotient = 0;
    long window = peekBits();
    int zeroCount = Long.numberOfTrailingZeros(window);
    while (zeroCount + parameter >= WINDOW_BITS) {
      if (getOffset() > bytes.length) {
        throw new MalformedMessageException("key set of " + bytes.length + " bytes is truncated");
      }
      int skippedBits = Math.min(zeroCount, WINDOW_BITS);
      quotient += skippedBits;
      bitOffset += skippedBits;
      window = peekBits();
      zeroCount = Long.numberOfTrailingZeros(window);
    }
    bitOffset += zeroCount + 1 + parameter;
    long remainder = (window >>> (zeroCount + 1)) & ((1L << parameter) - 1);
    return ((quotient + zeroCount) << parameter) | remainder;
  }

  /** Returns the bits at {@code bitOffset}, padded with zeros past the end. */
  private long peekBits() {
    int offset = bitOffset >>> 3;
    long word = 0;
    if (offset + Long.BYTES <= bytes.length) {
      word = (long) LONGS.get(bytes, offset);
    } else if (offset < bytes.length && bytes.length >= Long.BYTES) {
      int lastOffset = bytes.length - Long.BYTES;
      word = (long) LONGS.get(bytes, lastOffset) >>> (Byte.SIZE * (offset - lastOffset));
    } else {
      for (int index = bytes.length - 1; index >= offset; index--) {
        word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[index]);
      }
    }
    return word >>> (bitOffset & 7);
  }
}
