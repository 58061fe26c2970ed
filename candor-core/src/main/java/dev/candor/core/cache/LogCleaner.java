package dev.candor.core.cache;

import dev.candor.core.lease.Stamps;
import java.util.function.Consumer;

/**
 * Frees the tail of one {@link SlotLog}. Compaction drops replaced versions and moves the others to
 * the head. Eviction is CLOCK: of the current versions, it moves only those that were read.
 */
final class LogCleaner {
  /** Less garbage than this is not worth a compaction. */
  private static final long MIN_GARBAGE_BYTES = 256 << 10;

  private final SlotLog log;
  private final long capacityBytes;
  private final Consumer<String> evictionListener;

  /** {@link SlotLog#getTotalReplacedBytes} at the start of this retention period and the last. */
  private long periodStartBytes;

  private long previousStartBytes;
  private long periodStartNanos = Stamps.NONE;

  LogCleaner(SlotLog log, long capacityBytes, Consumer<String> evictionListener) {
    this.capacityBytes = capacityBytes;
    this.log = log;
    this.evictionListener = evictionListener;
  }

  /**
   * Visits up to {@code maxBytes} while expired versions are half of the log, or, if memory {@code
   * isShort}, replaced ones are an eighth. Returns the bytes visited.
   */
  long compactLog(boolean isShort, long maxBytes, long nowNanos) {
    if (nowNanos - periodStartNanos >= SlotLog.RETENTION_NANOS) {
      periodStartNanos = nowNanos;
      previousStartBytes = periodStartBytes;
      periodStartBytes = log.getTotalReplacedBytes();
    }
    long startTail = log.pages.getTail();
    while (log.pages.getTail() - startTail < maxBytes
        && (getExpiredBytes() > Math.max(MIN_GARBAGE_BYTES, log.getRecordBytes() / 2)
            || (isShort && hasGarbage()))) {
      compactTail(isShort, nowNanos);
    }
    return log.pages.getTail() - startTail;
  }

  /** Frees {@code byteCount} bytes, or all. It moves at most {@code maxMovedBytes} for that. */
  void freeBytes(long byteCount, long maxMovedBytes, long nowNanos) {
    long targetBytes = Math.max(0, log.getRecordBytes() - byteCount);
    long maxHead = log.pages.getHead() + maxMovedBytes;
    while (log.getRecordBytes() > targetBytes) {
      long address = log.pages.getTail();
      boolean mayMove = log.pages.getHead() < maxHead;
      if (mayMove && hasGarbage()) {
        compactTail(true, nowNanos);
      } else if (mayMove
          && log.records.hasFlags(address, Records.REFERENCED)
          && log.records.isOpen(address)) {
        log.removeTail(true, Records.REFERENCED);
      } else {
        dropTail(nowNanos);
      }
    }
  }

  private boolean hasGarbage() {
    return getExpiredBytes() > log.getRecordBytes() / 8 || isCrowdedByRecentVersions();
  }

  /** The versions of one large value that changes often must not displace every other key. */
  private boolean isCrowdedByRecentVersions() {
    return log.getReplacedBytes() > Math.max(log.getRecordBytes() / 2, capacityBytes / 8);
  }

  /** Returns a lower bound. */
  private long getExpiredBytes() {
    return log.getReplacedBytes() - (log.getTotalReplacedBytes() - previousStartBytes);
  }

  private void compactTail(boolean isShort, long nowNanos) {
    long address = log.pages.getTail();
    if (log.isExpired(address, nowNanos)
        || (isShort
            && isCrowdedByRecentVersions()
            && log.records.hasFlags(address, Records.REPLACED))) {
      dropTail(nowNanos);
    } else {
      log.removeTail(true, 0);
    }
  }

  private void dropTail(long nowNanos) {
    long address = log.pages.getTail();
    if (!log.isExpired(address, nowNanos)) {
      evictionListener.accept(log.records.readKey(address));
    }
    log.removeTail(false, 0);
  }
}
