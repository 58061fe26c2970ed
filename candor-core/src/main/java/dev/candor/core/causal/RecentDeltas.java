package dev.candor.core.causal;

import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.delta.KeySet;
import dev.candor.core.lease.Stamps;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The last deltas of one shard. They tell whether a fill was overtaken on its way here, and they
 * give the stamp of a past tick.
 */
final class RecentDeltas {
  private static final int MAX_OUT_OF_ORDER_COUNT = 128;

  /** The logs that the shards of one edge share. Their addresses are disjoint. */
  static final class Logs {
    private final ReceiptLog standard = new ReceiptLog(0, TimeUnit.MILLISECONDS.toNanos(1_200));

    /** A fill from an origin can be delayed for much longer than one from inside the region. */
    private final ReceiptLog extended = new ReceiptLog(1L << 62, TimeUnit.SECONDS.toNanos(5));

    /** The receipts that lookups have searched. */
    long searchedCount;

    ReceiptLog.@Nullable Receipt findReceipt(long address) {
      ReceiptLog.Receipt receipt = standard.findReceipt(address);
      return receipt != null ? receipt : extended.findReceipt(address);
    }

    /**
     * Searches back from the receipt of {@code lastTick} at {@code lastAddress}. Returns false only
     * if none of those after {@code tick} names {@code keyId}.
     */
    boolean mayContain(long lastAddress, long lastTick, int keyId, long tick) {
      for (long address = lastAddress, receiptTick = lastTick; receiptTick > tick; ) {
        searchedCount++;
        ReceiptLog.Receipt receipt = findReceipt(address);
        if (receipt == null || receipt.contains(keyId)) {
          return true;
        }
        address = receipt.getPreviousAddress();
        receiptTick = receipt.getPreviousTick();
      }
      return false;
    }

    /**
     * Searches as {@link #mayContain} does. Returns the tick before the first receipt after {@code
     * tick} that names {@code keyId}, or else {@code lastTick}, and at least {@code tick}.
     */
    long findUnchangedThrough(long lastAddress, long lastTick, int keyId, long tick) {
      long throughTick = lastTick;
      for (long address = lastAddress, receiptTick = lastTick; receiptTick > tick; ) {
        searchedCount++;
        ReceiptLog.Receipt receipt = findReceipt(address);
        if (receipt == null) {
          return tick;
        }
        if (receipt.contains(keyId)) {
          throughTick = Math.min(receipt.getPreviousTick(), receiptTick - 1);
        }
        address = receipt.getPreviousAddress();
        receiptTick = receipt.getPreviousTick();
      }
      return Math.max(tick, throughTick);
    }
  }

  /** A row beyond a gap, whose IDs are parsed at the first lookup. */
  private static final class OutOfOrderRow {
    final DeltaRow row;
    private @Nullable KeySet keyIds;

    OutOfOrderRow(DeltaRow row) {
      this.row = row;
    }

    boolean contains(int keyId) {
      keyIds = keyIds == null ? row.parseKeySet() : keyIds;
      return keyIds.contains(keyId);
    }
  }

  private final Logs logs;
  private final ArrayDeque<OutOfOrderRow> outOfOrder = new ArrayDeque<>(0);

  /** Saves the steady stream a load of {@link #outOfOrder}. */
  private boolean hasOutOfOrder;

  /** Null unless the retention is extended. */
  private @Nullable ReceiptGroups groups;

  /** The address and the tick of the last receipt. */
  private long lastAddress = ReceiptLog.NO_ADDRESS;

  private long lastTick;

  /** Any ID may have changed at a tick up to this one without a record here. */
  private long forgottenThrough;

  RecentDeltas(Logs logs) {
    this.logs = logs;
  }

  /** Forgets everything: joining at {@code tick} counts as a delta that names every ID. */
  void reset(long tick) {
    lastAddress = ReceiptLog.NO_ADDRESS;
    lastTick = 0;
    groups = groups == null ? null : new ReceiptGroups(logs, lastAddress, lastTick);
    outOfOrder.clear();
    hasOutOfOrder = false;
    forgottenThrough = tick;
  }

  /** Records that any ID may have changed in the ticks through {@code tick}. */
  void forgetThrough(long tick) {
    forgottenThrough = Math.max(forgottenThrough, tick);
  }

  void extendRetention() {
    groups = groups == null ? new ReceiptGroups(logs, lastAddress, lastTick) : groups;
  }

  /**
   * Records the ticks through {@code toTick}, with the IDs of {@code largeRow} or else {@code
   * keyIds}.
   */
  void addInOrder(
      long toTick,
      @Nullable DeltaRow largeRow,
      int[] keyIds,
      int idCount,
      long stampNanos,
      long nowNanos) {
    if (groups != null) {
      groups.addReceipt(lastAddress, lastTick, largeRow == null ? idCount : largeRow.getIdCount());
    }
    ReceiptLog log = groups != null ? logs.extended : logs.standard;
    // A receipt retains its row's frame, and the extended log has only a few of its shards.
    DeltaRow retainedRow =
        largeRow != null && groups != null
            ? FrameBuilder.packRows(List.of(largeRow)).getFirst().getRow(0)
            : largeRow;
    lastAddress =
        log.add(lastAddress, lastTick, retainedRow, keyIds, idCount, stampNanos, nowNanos);
    lastTick = toTick;
    while (hasOutOfOrder && outOfOrder.getFirst().row.toTick() <= toTick) {
      outOfOrder.removeFirst();
      hasOutOfOrder = !outOfOrder.isEmpty();
    }
  }

  void addOutOfOrder(DeltaRow delta) {
    if (delta.getIdCount() == 0) {
      return;
    }
    // Deltas arrive nearly in order, and a duplicate that is kept does no harm.
    for (OutOfOrderRow known : outOfOrder.reversed()) {
      if (known.row.toTick() < delta.toTick()) {
        break;
      }
      if (known.row.fromTick() == delta.fromTick() && known.row.toTick() == delta.toTick()) {
        return;
      }
    }
    if (outOfOrder.size() == MAX_OUT_OF_ORDER_COUNT) {
      forgetThrough(outOfOrder.removeFirst().row.toTick());
    }
    outOfOrder.add(new OutOfOrderRow(delta));
    hasOutOfOrder = true;
  }

  /** Returns false only if no delta after {@code tick}, in or out of order, names {@code keyId}. */
  boolean mayHaveChanged(int keyId, long tick) {
    if (tick < forgottenThrough || mayHaveChangedInOrder(keyId, tick)) {
      return true;
    }
    for (OutOfOrderRow delta : outOfOrder) {
      if (delta.row.toTick() > tick && delta.contains(keyId)) {
        return true;
      }
    }
    return false;
  }

  /** As {@link ShardStream#findUnchangedThrough}. A delta beyond a gap proves no tick. */
  long findUnchangedThrough(int keyId, long tick) {
    if (tick < forgottenThrough) {
      return tick;
    }
    if (groups == null || tick >= groups.getLastTick()) {
      return logs.findUnchangedThrough(lastAddress, lastTick, keyId, tick);
    }
    long groupedTick = groups.findUnchangedThrough(keyId, tick);
    return groupedTick < groups.getLastTick()
        ? groupedTick
        : logs.findUnchangedThrough(lastAddress, lastTick, keyId, groupedTick - 1);
  }

  private boolean mayHaveChangedInOrder(int keyId, long tick) {
    if (groups == null || tick >= groups.getLastTick()) {
      return logs.mayContain(lastAddress, lastTick, keyId, tick);
    }
    return groups.mayContain(keyId, tick)
        || logs.mayContain(lastAddress, lastTick, keyId, groups.getLastTick() - 1);
  }

  /** Returns the latest stamp that accompanied {@code tick} or an earlier one. */
  long getStampNanos(long tick) {
    ReceiptLog.Receipt receipt = logs.findReceipt(lastAddress);
    for (long receiptTick = lastTick; receipt != null && receiptTick > tick; ) {
      receiptTick = receipt.getPreviousTick();
      receipt = logs.findReceipt(receipt.getPreviousAddress());
    }
    return receipt == null ? Stamps.NONE : receipt.getStampNanos();
  }
}
