package dev.candor.core.delta;

import dev.candor.core.wire.MalformedMessageException;
import java.util.function.ObjIntConsumer;

/**
 * A view of one bitmap block of a key set: {@code wordCount} little-endian words at {@code offset},
 * in which bit {@code n} stands for the ID {@code firstId + n}.
 */
final class BitmapBlock {
  private final byte[] bytes;
  private final int offset;
  private final int wordCount;
  private final int firstId;

  BitmapBlock(byte[] bytes, int offset, int wordCount, int firstId) {
    this.bytes = bytes;
    this.offset = offset;
    this.wordCount = wordCount;
    this.firstId = firstId;
    if (wordCount == 0
        || wordCount > (bytes.length - offset) / Long.BYTES
        || getEndId() > Integer.MAX_VALUE) {
      throw new MalformedMessageException(
          "invalid key set bitmap of " + wordCount + " words at offset " + offset);
    }
  }

  /** Returns the exclusive end of the block's range of IDs. */
  long getEndId() {
    return firstId
        + (long) wordCount * Long.SIZE
        - Long.numberOfLeadingZeros(getWord(wordCount - 1) | 1);
  }

  int countIds() {
    int idCount = 0;
    for (int index = 0; index < wordCount; index++) {
      idCount += Long.bitCount(getWord(index));
    }
    return idCount;
  }

  boolean contains(int keyId) {
    int bitIndex = keyId - firstId;
    return keyId >= firstId
        && bitIndex / Long.SIZE < wordCount
        && (getWord(bitIndex / Long.SIZE) >>> bitIndex & 1) != 0;
  }

  /** Visits the IDs in ascending order, as prefixes of {@code batch}, which holds at least 64. */
  void forEachBatch(int[] batch, ObjIntConsumer<int[]> action) {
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

  private long getWord(int index) {
    return (long) KeySetDecoder.LONGS.get(bytes, offset + index * Long.BYTES);
  }
}
