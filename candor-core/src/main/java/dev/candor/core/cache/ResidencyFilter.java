package dev.candor.core.cache;

import java.util.function.IntConsumer;

/**
 * A blocked Bloom filter that rules out most key IDs of a delta before the index is probed.
 *
 * <p>Nearly every ID in the stream belongs to a key that this edge does not hold, and probing a
 * hash table for each stalls on one cache miss after another. Testing a block of IDs without a
 * branch lets those misses overlap (journal/stream-cost.md). An ID sets three bits of one word, and
 * there are 13 to 26 bits per entry, which keeps a million objects in 3 MB. Bits are cleared only
 * when the filter is rebuilt, so it may admit an ID but never misses one.
 */
final class ResidencyFilter {

  private static final int MAX_IDS_PER_WORD = 5;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private long[] words = new long[1];
  private int idCount;

  /** Adds an ID, and returns false if the filter is full and has to be rebuilt. */
  boolean add(int keyId) {
    idCount += getMissingBits(keyId) == 0 ? 0 : 1;
    words[getWordIndex(keyId)] |= computeMask(keyId);
    return idCount <= MAX_IDS_PER_WORD * words.length;
  }

  void clear(int expectedIdCount) {
    words = new long[1 + 2 * expectedIdCount / MAX_IDS_PER_WORD];
    idCount = 0;
  }

  /** Visits the IDs in {@code keyIds[start, end)} that may have been added. */
  void forEachCandidate(int[] keyIds, int start, int end, IntConsumer action) {
    for (int offset = start; offset < end; offset += Long.SIZE) {
      testBlock(keyIds, offset, Math.min(Long.SIZE, end - offset), action);
    }
  }

  private void testBlock(int[] keyIds, int offset, int idCount, IntConsumer action) {
    long candidates = 0;
    for (int index = 0; index < idCount; index++) {
      // The count of leading zeros is 64 exactly if no bit is missing.
      candidates |=
          (long) (Long.numberOfLeadingZeros(getMissingBits(keyIds[offset + index])) >>> 6) << index;
    }
    for (; candidates != 0; candidates &= candidates - 1) {
      action.accept(keyIds[offset + Long.numberOfTrailingZeros(candidates)]);
    }
  }

  private long getMissingBits(int keyId) {
    return computeMask(keyId) & ~words[getWordIndex(keyId)];
  }

  private int getWordIndex(int keyId) {
    return (int) Math.unsignedMultiplyHigh(keyId * HASH_MULTIPLIER, words.length);
  }

  private static long computeMask(int keyId) {
    return 1L << keyId | 1L << (keyId >>> 6) | 1L << (keyId >>> 12);
  }
}
