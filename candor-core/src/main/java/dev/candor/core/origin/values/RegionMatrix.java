package dev.candor.core.origin.values;

import java.util.Arrays;
import java.util.BitSet;

/**
 * A set of region indexes for each key ID. The bits of one ID are adjacent, so a write costs one
 * cache miss however many regions there are (journal/storm-at-an-origin.md).
 */
final class RegionMatrix {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_ID_COUNT = 1 << PAGE_BITS;
  private static final long[] EMPTY_PAGE = {};

  /**
   * A page has the same number of bits for each of its IDs: the lowest power of 2 above its highest
   * region index, or 0 if it is empty.
   */
  private long[][] pages = {};

  /** Returns false if {@code keyId} has the region already. */
  boolean addRegion(int keyId, int regionIndex) {
    int pageIndex = keyId >> PAGE_BITS;
    if (pageIndex >= pages.length) {
      int pageCount = pages.length;
      pages = Arrays.copyOf(pages, Math.max(2 * pageCount, pageIndex + 1));
      Arrays.fill(pages, pageCount, pages.length, EMPTY_PAGE);
    }
    if (regionIndex >= getBitsPerId(pages[pageIndex])) {
      pages[pageIndex] =
          widenPage(pages[pageIndex], Math.max(1, 2 * Integer.highestOneBit(regionIndex)));
    }
    long[] page = pages[pageIndex];
    int bitIndex = keyId % PAGE_ID_COUNT * getBitsPerId(page) + regionIndex;
    long word = page[bitIndex / Long.SIZE];
    page[bitIndex / Long.SIZE] = word | 1L << bitIndex;
    return (word & 1L << bitIndex) == 0;
  }

  /**
   * Removes 64 regions from {@code keyId}, and returns those that it had.
   *
   * @param firstRegion a multiple of 64, which is bit 0 of the result
   */
  long takeMask(int keyId, int firstRegion) {
    long[] page = keyId >> PAGE_BITS < pages.length ? pages[keyId >> PAGE_BITS] : EMPTY_PAGE;
    int bitsPerId = getBitsPerId(page);
    if (firstRegion >= bitsPerId) {
      return 0;
    }
    int bitIndex = keyId % PAGE_ID_COUNT * bitsPerId + firstRegion;
    long idMask = -1L >>> Math.max(0, Long.SIZE - bitsPerId);
    long mask = (page[bitIndex / Long.SIZE] >>> bitIndex) & idMask;
    page[bitIndex / Long.SIZE] ^= mask << bitIndex;
    return mask;
  }

  private static int getBitsPerId(long[] page) {
    return page.length / (PAGE_ID_COUNT / Long.SIZE);
  }

  private static long[] widenPage(long[] page, int bitsPerId) {
    long[] widened = new long[PAGE_ID_COUNT / Long.SIZE * bitsPerId];
    int formerBitsPerId = getBitsPerId(page);
    BitSet.valueOf(page).stream()
        .map(bitIndex -> bitIndex / formerBitsPerId * bitsPerId + bitIndex % formerBitsPerId)
        .forEach(bitIndex -> widened[bitIndex / Long.SIZE] |= 1L << bitIndex);
    return widened;
  }
}
