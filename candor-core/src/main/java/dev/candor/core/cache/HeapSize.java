package dev.candor.core.cache;

/** The heap of an edge, of which each queue of values may hold a fraction. */
public record HeapSize(long bytes) {
  /** The size that docs/sizing.md recommends. */
  public static final HeapSize DEFAULT = new HeapSize(2L << 30);

  private static final int LARGE_PAGE_BYTES = 2 << 20;

  /**
   * Returns the heap that an array of {@code length} bytes takes. ZGC may give a long one large
   * pages of its own. From a heap of 512 MiB, no body is that long.
   */
  public int getPaddedBytes(int length) {
    return length > Math.max(256 << 10, bytes / 500)
        ? Math.ceilDiv(length, LARGE_PAGE_BYTES) * LARGE_PAGE_BYTES
        : length;
  }

  public int getWeight(Entry entry) {
    return getPaddedBytes(entry.getWeight());
  }
}
