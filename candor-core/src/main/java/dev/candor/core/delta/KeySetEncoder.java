package dev.candor.core.delta;

import dev.candor.core.wire.WireWriter;

/**
 * Encodes sorted IDs as independent, byte-aligned blocks, each with its own kind and parameter.
 *
 * <pre>
 * block = mode (1 B: kind | parameter), first ID (varint), element count (varint), body
 * code  = (value >> parameter) zero bits, a one bit, the low parameter bits of value
 * </pre>
 *
 * <p>A small set of scattered IDs is one block of Rice codes, each the number of absent IDs before
 * a further ID. That stays near the entropy, but must be decoded in order. The scattered IDs of a
 * larger set are therefore {@link EliasFanoBlock}s, which take half a bit more per ID.
 *
 * <p>At densities from 1/5 to 4/5, a {@link BitmapBlock} is at most 39% above the entropy, and is
 * validated a word at a time (journal/heal.md). Denser IDs are a {@link RunBlock}.
 */
final class KeySetEncoder {
  static final int MAX_RUN_LENGTH = 16_384;

  /** The scattered IDs in a full block. A block of runs has at most twice as many codes. */
  static final int BLOCK_CODES = 256;

  /** A code with this quotient fits in 63 bits together with 7 pending bits. */
  private static final int MAX_INLINE_QUOTIENT = 55 - BlockHeader.MAX_PARAMETER;

  private final WireWriter writer = new WireWriter();
  private long pendingBits;
  private int pendingBitCount;

  private KeySetEncoder() {}

  static byte[] encode(int[] sortedIds, int idCount) {
    KeySetEncoder encoder = new KeySetEncoder();
    int[] values = new int[Math.min(2 * BLOCK_CODES, idCount)];
    int start = 0;
    while (start < idCount) {
      int end = findBitmapEnd(sortedIds, start, idCount);
      if (end > start) {
        encoder.writeBitmap(sortedIds, start, end);
        start = end;
        continue;
      }
      end = findDenseEnd(sortedIds, start, idCount);
      int valueCount = 0;
      if (end > start) {
        values[valueCount++] = 1;
        for (int index = start + 1; index < end; index++) {
          for (int absentId = sortedIds[index - 1] + 1; absentId < sortedIds[index]; absentId++) {
            values[valueCount++] = 0;
          }
          values[valueCount - 1]++;
        }
        encoder.writeRiceCodes(BlockHeader.RUNS, sortedIds[start], values, valueCount);
      } else if (idCount > BLOCK_CODES) {
        end = Math.min(idCount, start + BLOCK_CODES);
        encoder.writeEliasFano(sortedIds, start, end);
      } else {
        end = idCount;
        for (int index = start + 1; index < end; index++) {
          values[valueCount++] = sortedIds[index] - sortedIds[index - 1] - 1;
        }
        encoder.writeRiceCodes(BlockHeader.DISTANCES, sortedIds[start], values, valueCount);
      }
      start = end;
    }
    return encoder.writer.toByteArray();
  }

  /** Returns the end of a bitmap block at {@code start}, or {@code start} at other densities. */
  private static int findBitmapEnd(int[] sortedIds, int start, int idCount) {
    int end = start;
    while (idCount - end >= BLOCK_CODES && end - start < MAX_RUN_LENGTH) {
      int bitCount = sortedIds[end + BLOCK_CODES - 1] - sortedIds[Math.max(start, end - 1)];
      if (bitCount > 5 * BLOCK_CODES || bitCount < 5 * BLOCK_CODES / 4) {
        break;
      }
      end += BLOCK_CODES;
    }
    return end;
  }

  private void writeBitmap(int[] sortedIds, int start, int end) {
    long[] words = new long[(sortedIds[end - 1] - sortedIds[start]) / Long.SIZE + 1];
    for (int index = start; index < end; index++) {
      int bitIndex = sortedIds[index] - sortedIds[start];
      words[bitIndex / Long.SIZE] |= 1L << bitIndex;
    }
    BlockHeader.encode(writer, BlockHeader.BITMAP, 0, sortedIds[start], words.length);
    for (long word : words) {
      writer.writeLong(word);
    }
  }

  private void writeEliasFano(int[] sortedIds, int start, int end) {
    int firstId = sortedIds[start];
    int idCount = end - start;
    int span = sortedIds[end - 1] - firstId;
    // floor(log2(mean distance)) gives fewer than two buckets per ID, and is the optimum.
    int lowBitCount = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(Math.max(2, span / idCount));
    byte[] highs = new byte[Math.ceilDiv((span >>> lowBitCount) + idCount, Byte.SIZE)];
    BlockHeader.encode(writer, BlockHeader.ELIAS_FANO, lowBitCount, firstId, idCount);
    writer.writeByte(highs.length);
    for (int index = 0; index < idCount; index++) {
      int distance = sortedIds[start + index] - firstId;
      int bitIndex = (distance >>> lowBitCount) + index;
      highs[bitIndex >>> 3] |= (byte) (1 << (bitIndex & 7));
      writeBits(distance & ((1L << lowBitCount) - 1), lowBitCount);
    }
    padToByte();
    writer.writeRawBytes(highs, 0, highs.length);
  }

  /** Returns the end of a block of runs at {@code start}, or {@code start} below density 2/3. */
  private static int findDenseEnd(int[] sortedIds, int start, int idCount) {
    int end = start;
    int absentCount = 0;
    while (end < idCount && end - start < MAX_RUN_LENGTH && absentCount < BLOCK_CODES) {
      int nextEnd = Math.min(idCount, end + BLOCK_CODES);
      int nextAbsentCount = sortedIds[nextEnd - 1] - sortedIds[start] - (nextEnd - 1 - start);
      if (nextAbsentCount - absentCount >= (nextEnd - end) / 2) {
        break;
      }
      end = nextEnd;
      absentCount = nextAbsentCount;
    }
    return end;
  }

  private void writeRiceCodes(int kind, int firstId, int[] values, int valueCount) {
    long sum = 0;
    for (int index = 0; index < valueCount; index++) {
      sum += values[index];
    }
    // floor(log2(mean + 1/2)) is near the optimum for geometrically distributed values.
    long mean = Math.max(1, (sum + valueCount / 2) / Math.max(1, valueCount));
    int parameter = Long.SIZE - 1 - Long.numberOfLeadingZeros(mean);
    BlockHeader.encode(writer, kind, parameter, firstId, valueCount);
    for (int index = 0; index < valueCount; index++) {
      int quotient = values[index] >>> parameter;
      for (; quotient > MAX_INLINE_QUOTIENT; quotient -= MAX_INLINE_QUOTIENT) {
        writeBits(0, MAX_INLINE_QUOTIENT);
      }
      long remainder = values[index] & ((1L << parameter) - 1);
      writeBits((remainder << 1 | 1) << quotient, quotient + 1 + parameter);
    }
    padToByte();
  }

  private void padToByte() {
    writeBits(0, -pendingBitCount & (Byte.SIZE - 1));
  }

  private void writeBits(long bits, int bitCount) {
    pendingBits |= bits << pendingBitCount;
    pendingBitCount += bitCount;
    int byteCount = pendingBitCount >>> 3;
    writer.writeLowBytes(pendingBits, byteCount);
    pendingBits >>>= Byte.SIZE * byteCount;
    pendingBitCount &= 7;
  }
}
