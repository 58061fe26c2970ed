package dev.candor.core.delta;

import dev.candor.core.wire.MalformedMessageException;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/**
 * A block of {@code wordCount} little-endian words at {@code offset}, in which bit {@code n} stands
 * for the ID {@code firstId + n}.
 */
final class BitmapBlock implements KeyBlock {
  private final byte[] bytes;
  private final int offset;
  private final int wordCount;
  private final int firstId;

  BitmapBlock(byte[] bytes, BlockHeader header) {
    this.bytes = bytes;
    offset = header.bodyOffset();
    wordCount = header.elementCount();
    firstId = header.firstId();
    if (wordCount == 0
        || wordCount > (bytes.length - offset) / Long.BYTES
        || countBits() > Integer.MAX_VALUE - firstId) {
      throw new MalformedMessageException(
          "invalid key set bitmap of " + wordCount + " words at offset " + offset);
    }
  }

  @Override
  public int getEndId() {
    return firstId + countBits();
  }

  @Override
  public int getEndOffset() {
    return offset + wordCount * Long.BYTES;
  }

  @Override
  public int getIdCount() {
    int idCount = 0;
    for (int index = 0; index < wordCount; index++) {
      idCount += Long.bitCount(getWord(index));
    }
    return idCount;
  }

  @Override
  public boolean contains(int keyId) {
    int bitIndex = keyId - firstId;
    return (getWord(bitIndex / Long.SIZE) >>> bitIndex & 1) != 0;
  }

  @Override
  public void forEachContained(int[] sortedIds, int start, int end, IntConsumer action) {
    for (int index = start; index < end; index++) {
      if (contains(sortedIds[index])) {
        action.accept(sortedIds[index]);
      }
    }
  }

  @Override
  public void forEachBatch(int[] batch, ObjIntConsumer<int[]> action) {
    int idCount = 0;
    for (int index = 0; index < wordCount; index++) {
      if (idCount > batch.length - Long.SIZE) {
        action.accept(batch, idCount);
        idCount = 0;
      }
      for (long word = getWord(index); word != 0; word &= word - 1) {
        batch[idCount++] = firstId + index * Long.SIZE + Long.numberOfTrailingZeros(word);
      }
    }
    action.accept(batch, idCount);
  }

  /** Counts the bits through the last ID. */
  private int countBits() {
    return wordCount * Long.SIZE - Long.numberOfLeadingZeros(getWord(wordCount - 1) | 1);
  }

  private long getWord(int index) {
    return Bits.readWord(bytes, offset + index * Long.BYTES);
  }
}
