package dev.candor.core.delta;

import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * A block of scattered IDs in the Elias-Fano encoding. It is validated a word at a time, and a
 * membership test decodes nothing, so neither costs time per ID (journal/storm-at-an-edge.md).
 *
 * <pre>
 * body = length of highs (1 B), lows (lowBitCount bits per ID, padded to a byte), highs
 * </pre>
 *
 * <p>An ID is {@code firstId + (bucket << lowBitCount | low)}. The ID at {@code index} sets bit
 * {@code bucket + index} of highs, so the IDs of a bucket are the one bits after {@code bucket}
 * zero bits. The order of the lows in a bucket is not validated, and no method here depends on it.
 */
final class EliasFanoBlock implements KeyBlock {
  /** For each lowBitCount, the lowest bit of each low that fits in one window. */
  private static final long[] LANE_BITS =
      IntStream.rangeClosed(0, BlockHeader.MAX_PARAMETER)
          .mapToLong(EliasFanoBlock::computeLaneBits)
          .toArray();

  private final byte[] bytes;
  private final int firstId;
  private final int idCount;
  private final int lowBitCount;
  private final int lowsOffset;
  private final int highsOffset;
  private final int endOffset;
  private final int endId;

  EliasFanoBlock(byte[] bytes, BlockHeader header) {
    this.bytes = bytes;
    firstId = header.firstId();
    idCount = header.elementCount();
    lowBitCount = header.parameter();
    lowsOffset = header.bodyOffset() + 1;
    highsOffset = lowsOffset + Math.ceilDiv(idCount * lowBitCount, Byte.SIZE);
    endOffset = highsOffset + (int) (Bits.readWord(bytes, header.bodyOffset()) & 0xFF);
    if (idCount == 0
        || idCount > KeySetEncoder.BLOCK_CODES
        || lowBitCount == 0
        || endOffset > bytes.length
        || countHighBits() != idCount
        || bytes[endOffset - 1] == 0) {
      throw header.createException();
    }
    long lastId = findLastId();
    if (lastId >= Integer.MAX_VALUE) {
      throw header.createException();
    }
    endId = (int) lastId + 1;
  }

  @Override
  public int getEndId() {
    return endId;
  }

  @Override
  public int getEndOffset() {
    return endOffset;
  }

  @Override
  public int getIdCount() {
    return idCount;
  }

  @Override
  public boolean contains(int keyId) {
    int bucket = getBucket(keyId);
    int wordIndex = 0;
    int zeroCount = 0;
    long zeros = ~getHighWord(0);
    while (zeroCount + Long.bitCount(zeros) < bucket) {
      zeroCount += Long.bitCount(zeros);
      zeros = ~getHighWord(++wordIndex);
    }
    return isInBucket(keyId, wordIndex * Long.SIZE + skipBits(zeros, bucket - zeroCount));
  }

  @Override
  public void forEachContained(int[] sortedIds, int start, int end, IntConsumer action) {
    int wordIndex = 0;
    int zeroCount = 0;
    long zeros = ~getHighWord(0);
    for (int index = start; index < end; index++) {
      int keyId = sortedIds[index];
      int bucket = getBucket(keyId);
      while (zeroCount + Long.bitCount(zeros) < bucket) {
        zeroCount += Long.bitCount(zeros);
        zeros = ~getHighWord(++wordIndex);
      }
      int bitIndex = wordIndex * Long.SIZE + skipBits(zeros, bucket - zeroCount);
      if (mayBeInBucket(keyId, bitIndex) && isInBucket(keyId, bitIndex)) {
        action.accept(keyId);
      }
    }
  }

  @Override
  public void forEachBatch(int[] batch, ObjIntConsumer<int[]> action) {
    readBuckets(batch);
    addLows(batch);
    action.accept(batch, idCount);
  }

  /** Stores the bucket of each ID in {@code batch}. */
  private void readBuckets(int[] batch) {
    for (int wordIndex = 0, index = 0; index < idCount; wordIndex++) {
      long word = getHighWord(wordIndex);
      for (int end = Math.min(idCount, index + Long.bitCount(word)); index < end; index++) {
        batch[index] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word) - index;
        word &= word - 1;
      }
    }
  }

  /** Turns the buckets in {@code batch} into IDs, with one load for four lows if they fit. */
  private void addLows(int[] batch) {
    int width = lowBitCount;
    int index = 0;
    for (; index + 3 < idCount && 4 * width <= Bits.WINDOW_BITS; index += 4) {
      long lows = getLowWindow(index);
      batch[index] = combineParts(batch[index], lows);
      batch[index + 1] = combineParts(batch[index + 1], lows >>> width);
      batch[index + 2] = combineParts(batch[index + 2], lows >>> (2 * width));
      batch[index + 3] = combineParts(batch[index + 3], lows >>> (3 * width));
    }
    for (; index < idCount; index++) {
      batch[index] = combineParts(batch[index], getLowWindow(index));
    }
  }

  private int combineParts(int bucket, long lowWindow) {
    return firstId + (bucket << lowBitCount | maskLow((int) lowWindow));
  }

  /** Returns the index of the bit after the first {@code bitCount} one bits of {@code word}. */
  private static int skipBits(long word, int bitCount) {
    return bitCount == 0
        ? 0
        : Long.numberOfTrailingZeros(Long.expand(1L << (bitCount - 1), word)) + 1;
  }

  /** Tests the bucket of {@code keyId}, which starts at {@code bitIndex} of highs. */
  private boolean isInBucket(int keyId, int bitIndex) {
    int bucket = getBucket(keyId);
    for (int index = bitIndex - bucket; index < idCount && isHighBitSet(bucket + index); index++) {
      if (getLow(index) == maskLow(keyId - firstId)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns false only if {@link #isInBucket} does. It compares a window of lows at once, because a
   * loop over a bucket of random length mispredicts a branch in most tests.
   */
  private boolean mayBeInBucket(int keyId, int bitIndex) {
    int bucketBitCount = lowBitCount * Long.numberOfTrailingZeros(~getHighWindow(bitIndex));
    long laneBits = LANE_BITS[lowBitCount];
    long differences =
        getLowWindow(bitIndex - getBucket(keyId)) ^ (laneBits * maskLow(keyId - firstId));
    // The subtraction sets the top bit of the first lane that is zero, and of none below it.
    long matches = (differences - laneBits) & ~differences & (laneBits << (lowBitCount - 1));
    return bucketBitCount >= Bits.WINDOW_BITS || (matches & ((1L << bucketBitCount) - 1)) != 0;
  }

  private int countHighBits() {
    int bitCount = 0;
    for (int offset = highsOffset; offset < endOffset; offset += Long.BYTES) {
      int excessBytes = Math.max(0, offset + Long.BYTES - endOffset);
      bitCount += Long.bitCount(Bits.readWord(bytes, offset) << (Byte.SIZE * excessBytes));
    }
    return bitCount;
  }

  /** Returns the highest ID of the last bucket. */
  private long findLastId() {
    int lastBitIndex =
        (endOffset - 1 - highsOffset) * Byte.SIZE
            + (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(bytes[endOffset - 1] & 0xFF));
    int bucket = lastBitIndex - (idCount - 1);
    int highestLow = 0;
    for (int index = idCount - 1; index >= 0 && isHighBitSet(bucket + index); index--) {
      highestLow = Math.max(highestLow, getLow(index));
    }
    return firstId + ((long) bucket << lowBitCount | highestLow);
  }

  private int getBucket(int keyId) {
    return (keyId - firstId) >>> lowBitCount;
  }

  private int maskLow(int bits) {
    return bits & ((1 << lowBitCount) - 1);
  }

  private int getLow(int index) {
    return maskLow((int) getLowWindow(index));
  }

  private long getLowWindow(int index) {
    return Bits.readWindow(bytes, lowsOffset * Byte.SIZE + index * lowBitCount);
  }

  private boolean isHighBitSet(int bitIndex) {
    return (getHighWindow(bitIndex) & 1) != 0;
  }

  private long getHighWindow(int bitIndex) {
    return Bits.readWindow(bytes, highsOffset * Byte.SIZE + bitIndex);
  }

  /** The last word continues into the next block. */
  private long getHighWord(int wordIndex) {
    return Bits.readWord(bytes, highsOffset + wordIndex * Long.BYTES);
  }

  private static long computeLaneBits(int laneWidth) {
    long laneBits = 0;
    for (int shift = 0;
        laneWidth > 0 && shift + laneWidth <= Bits.WINDOW_BITS;
        shift += laneWidth) {
      laneBits |= 1L << shift;
    }
    return laneBits;
  }
}
