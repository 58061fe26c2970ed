package dev.candor.core.cache;

/** The heap of a process, which its {@code nodeCount} nodes divide equally. */
public record HeapSize(long bytes, int nodeCount) {
  /** The size that docs/sizing.md recommends. */
  public static final HeapSize DEFAULT = new HeapSize(2L << 30);

  private static final int LARGE_PAGE_BYTES = 2 << 20;

  /** Holds a value of the largest size with its padding, however many nodes a process has. */
  private static final long MIN_DIVIDED_SHARE_BYTES = 4 << 20;

  public HeapSize(long bytes) {
    this(bytes, 1);
  }

  /** Returns one node's limit for {@code share}, including what it may borrow. */
  public long getShareBytes(HeapShare share) {
    long processBytes = Math.round(bytes / share.maxDivisor);
    return Math.max(processBytes / nodeCount, Math.min(processBytes, MIN_DIVIDED_SHARE_BYTES));
  }

  /** Returns what one node has for {@code share}, whatever its other holders take. */
  public long getReservedBytes(HeapShare share) {
    return Math.round(bytes / share.reservedDivisor) / nodeCount;
  }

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
