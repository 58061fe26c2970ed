package dev.candor.core.cache;

import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A follower's position in a {@link SlotLog}. It holds no values, however far behind it is.
 *
 * <p>It has two addresses. {@code address} passes every record and outputs those of ordinary keys.
 * {@code hotAddress} trails it and outputs those of hot keys. It can wait for such a record to be
 * replaced, and then omits it: those are most pushes, and of little use to a follower that serves
 * no reads, because after a takeover the key's next push answers them.
 */
public final class LogCursor {
  /** Bounds the time of one call, if it skips most records. */
  private static final int MAX_VISIT_COUNT = 8_192;

  private final SlotLog log;
  private final Records records;
  private final int receiverSource;

  /** The receiver is not sent its own records from this address on. */
  private final long startAddress;

  private long address;
  private long hotAddress;

  /** Moved records below this address may have left the tail before this cursor passed them. */
  private long scanEnd;

  private long minRequestTick;

  /**
   * Creates a cursor at the tail of {@code log}.
   *
   * @param startAddress the head when the follower was added
   * @param skipsStart whether the follower has the records below {@code startAddress}
   */
  public LogCursor(SlotLog log, int receiverSource, long startAddress, boolean skipsStart) {
    this.log = log;
    records = log.records;
    this.receiverSource = receiverSource;
    this.startAddress = startAddress;
    address = skipsStart ? startAddress : PagedLog.NONE;
    hotAddress = address;
  }

  /** Returns the address of the next record that {@code log} appends. */
  public static long getHead(SlotLog log) {
    return log.pages.getHead();
  }

  public boolean isInLog(@Nullable SlotLog other) {
    return log.equals(other);
  }

  /** Returns the bytes that this cursor has yet to pass for the first time. */
  public long getBacklogBytes() {
    return log.pages.getHead() - Math.max(address, log.pages.getTail());
  }

  /** Returns whether the follower may lack versions that were appended before it was added. */
  public boolean isScanning() {
    return hotAddress < Math.max(scanEnd, log.pages.getTail());
  }

  /** Returns whether every version appended below {@code head} was output or omitted. */
  public boolean hasPassed(long head) {
    return !isScanning() && hotAddress >= head;
  }

  /** Returns a tick at or after the replacement of every omitted version. */
  public long getMinRequestTick() {
    return minRequestTick;
  }

  /**
   * Adds the next versions to {@code fills}, until they reach {@code maxBytes}. Returns whether
   * another call would continue at once.
   */
  public boolean readFills(boolean delaysHotKeys, int maxBytes, List<Fill> fills, long nowNanos) {
    long tail = log.pages.getTail();
    long head = log.pages.getHead();
    if (hotAddress < tail) {
      hotAddress = tail;
      address = Math.max(address, tail);
      scanEnd = head;
    }
    int byteCount = 0;
    for (int visitCount = 0; byteCount < maxBytes && visitCount < MAX_VISIT_COUNT; visitCount++) {
      if (hotAddress < address && !(delaysHotKeys && isDelayed(hotAddress, nowNanos))) {
        if (delaysHotKeys && isOmitted(hotAddress)) {
          minRequestTick = log.stream.getSeenPosition().tick();
        } else if (isHot(hotAddress)) {
          byteCount += addFill(hotAddress, fills, nowNanos);
        }
        hotAddress += records.getSize(hotAddress);
      } else if (address < head) {
        byteCount += isHot(address) ? 0 : addFill(address, fills, nowNanos);
        address += records.getSize(address);
      } else {
        return false;
      }
    }
    // The last record's second visit is due even if the first has filled the list.
    if (hotAddress < address && !isHot(hotAddress)) {
      hotAddress += records.getSize(hotAddress);
    }
    return true;
  }

  private boolean isHot(long recordAddress) {
    return records.hasFlags(recordAddress, Records.STREAK);
  }

  private boolean isDelayed(long recordAddress, long nowNanos) {
    return isHot(recordAddress)
        && !records.hasFlags(recordAddress, Records.REPLACED)
        && records.getAgeNanos(recordAddress, nowNanos) < Copy.MAX_DELAY_NANOS;
  }

  private boolean isOmitted(long recordAddress) {
    return records.hasFlags(recordAddress, Records.STREAK | Records.REPLACED)
        && !records.hasFlags(recordAddress, Records.DUPLICATE);
  }

  /** Returns the bytes added. */
  private int addFill(long recordAddress, List<Fill> fills, long nowNanos) {
    boolean isKnown =
        records.hasFlags(recordAddress, Records.MOVED)
            ? recordAddress >= scanEnd
            : recordAddress >= startAddress && records.getSource(recordAddress) == receiverSource;
    if (isKnown || log.isExpired(recordAddress, nowNanos)) {
      return 0;
    }
    fills.add(
        new Fill(
            records.readKey(recordAddress),
            Objects.requireNonNull(
                records.readVersion(recordAddress, log.stream.getReceivedTick())),
            false));
    return fills.getLast().estimateBytes();
  }
}
