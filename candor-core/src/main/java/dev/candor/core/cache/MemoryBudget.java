package dev.candor.core.cache;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes of one holder against {@code maxBytes}. Those above {@code reservedBytes} also
 * count against {@code pool}, which a holder below that never accesses. Thread-safe.
 */
public final class MemoryBudget {
  private final long reservedBytes;
  private final long maxBytes;
  private final @Nullable MemoryBudget pool;
  private final AtomicLong usedBytes = new AtomicLong();

  /** Creates a budget that borrows nothing. */
  public MemoryBudget(long maxBytes) {
    this(maxBytes, maxBytes, null);
  }

  MemoryBudget(long reservedBytes, long maxBytes, @Nullable MemoryBudget pool) {
    this.reservedBytes = reservedBytes;
    this.maxBytes = maxBytes;
    this.pool = pool;
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the most that this holder can have while the pool's other holders keep theirs. */
  public long getLimitBytes() {
    return pool == null
        ? maxBytes
        : Math.min(
            maxBytes,
            Math.max(reservedBytes, usedBytes.get())
                + Math.max(0, pool.maxBytes - pool.getUsedBytes()));
  }

  public boolean isFull() {
    long byteCount = getUsedBytes();
    return byteCount >= Math.min(reservedBytes, maxBytes) && byteCount >= getLimitBytes();
  }

  /** Counts {@code byteCount} bytes and returns true, unless that exceeds a limit. */
  public boolean tryReserve(long byteCount) {
    if (byteCount > 0 && !addBytes(byteCount)) {
      release(byteCount);
      return false;
    }
    return true;
  }

  /** Like {@link #tryReserve}, but leaves {@code 1 / spareDivisor} of the limit to other calls. */
  public boolean tryReserveLeaving(long byteCount, int spareDivisor) {
    long limitBytes = getLimitBytes();
    return getUsedBytes() + byteCount <= limitBytes - limitBytes / spareDivisor
        && tryReserve(byteCount);
  }

  /** Counts bytes that cannot be refused, even beyond the limits. */
  public void reserveUnconditionally(long byteCount) {
    if (byteCount > 0) {
      var _ = addBytes(byteCount);
    }
  }

  public void release(long byteCount) {
    if (byteCount > 0) {
      long borrowedBytes = usedBytes.getAndAdd(-byteCount) - reservedBytes;
      if (pool != null && borrowedBytes > 0) {
        pool.release(Math.min(byteCount, borrowedBytes));
      }
    }
  }

  /** Returns whether the new counts are within their limits. */
  private boolean addBytes(long byteCount) {
    long totalBytes = usedBytes.addAndGet(byteCount);
    long borrowedBytes = totalBytes - reservedBytes;
    boolean fitsPool =
        pool == null || borrowedBytes <= 0 || pool.addBytes(Math.min(byteCount, borrowedBytes));
    return fitsPool && totalBytes <= maxBytes;
  }
}
