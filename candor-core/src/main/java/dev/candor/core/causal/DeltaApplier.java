package dev.candor.core.causal;

import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.IdFilter;
import dev.candor.core.delta.KeySet;
import dev.candor.core.lease.Stamps;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries out the decisions of a {@link DeltaReceiver} on the cache and the {@link CausalState}, in
 * their order. It runs under the edge's control lock.
 */
final class DeltaApplier {
  /**
   * A row that changed something.
   *
   * @param previousTick the shard's received tick before this row
   * @param stampNanos the stamp of the shard's received tick after this row
   */
  record Decision(DeltaRow row, boolean isGap, long previousTick, long stampNanos) {}

  private final CausalState state;
  private final Invalidator invalidator;
  private final int[] keyIds = new int[DeltaRow.MAX_PACKED_ID_COUNT];
  private final AtomicLong invalidationCount = new AtomicLong();

  DeltaApplier(CausalState state, Invalidator invalidator) {
    this.state = state;
    this.invalidator = invalidator;
  }

  /** Thread-safe. */
  long getInvalidationCount() {
    return invalidationCount.get();
  }

  void applyDecisions(List<Decision> decisions, long nowNanos) {
    long idCount = 0;
    for (Decision decision : decisions) {
      idCount +=
          applyRow(
              decision.row, decision.isGap, decision.previousTick, decision.stampNanos, nowNanos);
    }
    finishRows(idCount, nowNanos);
  }

  /**
   * Applies a frame without a gap. The arrays have the fields of a {@link Decision} for each row,
   * and 0 for a row that changes nothing.
   */
  void applyFrame(DeltaFrame frame, long[] previousTicks, long[] stampsNanos, long nowNanos) {
    invalidator.prepareRows(stampsNanos.length);
    long idCount = 0;
    for (int index = 0; index < stampsNanos.length; index++) {
      if (previousTicks[index] == 0) {
        continue;
      }
      DeltaRow row = frame.getRow(index);
      idCount +=
          applyRow(row, /* isGap= */ false, previousTicks[index], stampsNanos[index], nowNanos);
    }
    finishRows(idCount, nowNanos);
  }

  /** Follows {@code chain}. If it replaces the history, the stream is then joined anew. */
  void applyChain(int shard, EpochChain chain, boolean replacesHistory) {
    ShardStream stream = state.getStream(shard);
    if (replacesHistory) {
      stream.stampNanos = Stamps.NONE;
      invalidator.dropShard(shard);
      state.raiseFloor(stream.receivedTick);
      stream.recentDeltas.reset(Long.MAX_VALUE);
      stream.receivedTick = 0;
      stream.highestTick = 0;
      stream.setSeenPosition(Position.NONE);
    }
    stream.setChain(chain);
  }

  /** Closes the unconfirmed versions that {@code row} names, which confirms the others further. */
  void applyMissedRow(DeltaRow row) {
    ShardStream stream = state.getStream(row.shard());
    MissedTicks missed = stream.missedTicks;
    // After a deferred join, this stream has missed fewer ticks than the receiver.
    if (!missed.isContinuedBy(row)) {
      return;
    }
    // The live stream had the later ticks, so a version that was fetched since then stays open.
    long toTick = Math.min(row.toTick(), missed.toTick());
    invalidator.invalidate(row.toDelta().withToTick(toTick));
    stream.missedTicks = missed.removeThrough(toTick);
    invalidationCount.setOpaque(invalidationCount.getPlain() + row.getIdCount());
  }

  /** Lists the open IDs of {@code shard} as its filter, unless they are too many. */
  void publishFilter(int shard) {
    if (!state.filters.isDue(shard, state.getStream(shard).receivedTick)) {
      return;
    }
    KeySet openIds = invalidator.listOpenIds(shard, IdFilter.MAX_ID_COUNT);
    if (openIds == null) {
      state.getStream(shard).revokeFilter();
    } else {
      state.filters.publish(shard, openIds);
    }
  }

  private void finishRows(long idCount, long nowNanos) {
    state.finishRows(nowNanos);
    invalidationCount.setOpaque(invalidationCount.getPlain() + idCount);
  }

  /** Accounts for the ticks before {@code row}, which is yet to be published. */
  private void joinStream(ShardStream stream, DeltaRow row) {
    if (stream.receivedTick > 0) {
      stream.missedTicks = stream.missedTicks.addGap(stream.receivedTick, row.fromTick());
      stream.recentDeltas.forgetThrough(row.fromTick());
    }
    // The dependencies of earlier ticks are unknown, but none is above toTick.
    state.raiseFloor(row.toTick());
  }

  /** Returns the number of IDs that advanced a stream. */
  private int applyRow(
      DeltaRow row, boolean isGap, long previousTick, long stampNanos, long nowNanos) {
    ShardStream stream = state.getStream(row.shard());

    boolean hasNewTicks = row.toTick() > previousTick;
    int packedCount = hasNewTicks ? row.readIds(keyIds) : 0;
    if (stream.receivedTick == 0) {
      // While the cache drops the shard, the join waits for a later row at the receiver's tick.
      if (isGap || row.toTick() < previousTick || invalidator.isDropping(row.shard())) {
        return 0;
      }
      stream.recentDeltas.reset(row.toTick());
      // Until the drop has ended, a reader may hold an unconfirmed entry of a replaced history.
      stream.missedTicks = MissedTicks.NONE;
    } else if (hasNewTicks && row.isLarge()) {
      invalidator.invalidate(row.toLargeInvalidation());
    } else if (hasNewTicks) {
      invalidator.invalidateIds(row.shard(), row.fromTick(), row.toTick(), keyIds, 0, packedCount);
    }
    if (stream.receivedTick == 0 || (!isGap && row.fromTick() > stream.receivedTick)) {
      joinStream(stream, row);
    }
    if (isGap) {
      stream.recentDeltas.addOutOfOrder(row);
    } else {
      state.advance(row, keyIds, packedCount, stampNanos, nowNanos);
    }
    stream.recordSeenRow(row);
    return isGap || !hasNewTicks ? 0 : row.getIdCount();
  }
}
