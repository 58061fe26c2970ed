package dev.candor.core.broadcast;

import dev.candor.core.causal.DeltaSink;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.repair.Cursor;
import dev.candor.core.repair.FrameLog;
import dev.candor.core.repair.ReorderBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The receiving half of one shard on an edge: offers deltas to the sink, reorders them, appends
 * them to the log, and requests what is missing.
 *
 * <p>Every upstream sends live deltas, but only one at a time is asked for a gap, so an edge
 * receives a gap once. What a subscriber needs from before the log is requested in the same way,
 * and so reaches the origin if no relay has it. So is a long gap that the sink has skipped.
 */
final class ShardReceiver {
  private final int shard;
  private final ShardReceivers table;
  private final EdgeContext context;
  private final DeltaSink sink;
  private final Relay relay;

  private final ReorderBuffer reorderBuffer = new ReorderBuffer();

  /** The upstream that is asked, and when it was chosen. */
  private @Nullable Upstream repairSource;

  private long requestNanos;

  /** For how long this edge has stalled since then. The answer may be in its own backlog. */
  private long stalledNanos;

  private long backfillTick;

  private long nextSeenPositionNanos = Stamps.NONE;

  ShardReceiver(int shard, ShardReceivers table, EdgeContext context, Relay relay) {
    this.table = table;
    this.shard = shard;
    this.context = context;
    this.sink = context.sink();
    this.relay = relay;
  }

  void acceptChain(EpochChain chain, Upstream upstream, long nowNanos) {
    EpochChain previous = sink.getChain(shard);
    if (sink.acceptChain(shard, chain, nowNanos)) {
      if (!chain.equals(previous)) {
        table.newChainShards.set(shard);
        upstream.scheduleAcknowledgement();
      }
    } else {
      reportSeenPosition(nowNanos);
    }
  }

  /** Sends the seen position and the highest tick to the shard's origins, at a limited rate. */
  void reportSeenPosition(long nowNanos) {
    if (nowNanos >= nextSeenPositionNanos) {
      nextSeenPositionNanos = nowNanos + Stamps.LEASE_NANOS / 2;
      context.sendToOrigins(
          shard,
          new BroadcastMessage.SeenPosition(
              shard, sink.getSeenPosition(shard), context.findHighestTick()));
    }
  }

  /** Takes a row whose stamp is on this node's clock. */
  void acceptRow(DeltaRow row, Upstream upstream, Stripe stripe, long nowNanos) {
    long previousTick = sink.getReceivedTick(shard);
    if (backfillTick > 0 && isBackfill(row)) {
      if (FrameLog.continues(row, sink.getMissedTick(shard))) {
        sink.acceptMissedRow(row, nowNanos);
      }
      relay.addBackfill(row);
      updateBackfillTick();
      upstream.scheduleAcknowledgement();
      if (reorderBuffer.isEmpty() || !FrameLog.continues(row, previousTick)) {
        // Applying it would invalidate entries that this edge has cached since.
        return;
      }
    }
    offerRow(row, stripe, nowNanos);
    if (table.repairingShards.get(shard)) {
      continueRepair(previousTick, upstream, stripe, nowNanos);
    }
  }

  private void continueRepair(long previousTick, Upstream upstream, Stripe stripe, long nowNanos) {
    DeltaRow buffered;
    while ((buffered = reorderBuffer.pollContiguous(sink.getReceivedTick(shard))) != null) {
      offerRow(buffered, stripe, nowNanos);
    }
    if (reorderBuffer.isEmpty() && backfillTick == 0) {
      repairSource = null;
      table.repairingShards.clear(shard);
      return;
    }
    if (!isRequestPending(nowNanos) || (!upstream.isLocal && isLocalRequestOverdue(nowNanos))) {
      if (repairSource == null && !upstream.isLocal && !isLongGap(nowNanos)) {
        requestRepair(Objects.requireNonNullElse(stripe.findOtherGateway(), upstream), nowNanos);
      } else if (upstream.isLocal || !isLongGap(nowNanos) || stripe.admitsLongGap(nowNanos)) {
        requestRepair(upstream, nowNanos);
      }
    } else if (upstream.equals(repairSource)
        && !reorderBuffer.isEmpty()
        && sink.getReceivedTick(shard) > previousTick) {
      requestRepair(upstream, nowNanos);
    }
  }

  /** Makes {@code upstream} the one that is asked for what this edge lacks. */
  void requestRepair(Upstream upstream, long nowNanos) {
    repairSource = upstream;
    table.repairingShards.set(shard);
    requestNanos = nowNanos;
    stalledNanos = 0;
    table.requestCount++;
    upstream.scheduleAcknowledgement();
  }

  void recordStall(long durationNanos) {
    stalledNanos += durationNanos;
  }

  /**
   * Finds what the sink or subscribers need from before the log. The next upstream that delivers is
   * asked.
   */
  void updateBackfillTick() {
    backfillTick = relay.findMissingTick(shard, sink.getMissedTick(shard));
    if (backfillTick > 0) {
      table.repairingShards.set(shard);
    }
  }

  Cursor createCursor(Upstream upstream, boolean isStandby) {
    long tick = sink.getReceivedTick(shard);
    if (backfillTick > 0) {
      updateBackfillTick();
    }
    long missingTick = backfillTick > 0 && reorderBuffer.isEmpty() ? backfillTick : tick;
    return new Cursor(
        shard,
        sink.getEpoch(shard),
        tick,
        upstream.equals(repairSource) ? missingTick : 0,
        isStandby);
  }

  /** Returns whether a long gap is on its way from another region. */
  boolean isFetchingLongGap(long nowNanos) {
    return repairSource != null
        && !repairSource.isLocal
        && isLongGap(nowNanos)
        && isRequestPending(nowNanos);
  }

  /** Returns whether an upstream was asked, and is still expected to answer. */
  boolean isRequestPending(long nowNanos) {
    if (repairSource == null || !repairSource.shards.get(shard)) {
      return false;
    }
    long waitNanos = nowNanos - Math.max(requestNanos, repairSource.repairNanos);
    if (!isLongGap(nowNanos)) {
      return waitNanos < context.getSilenceNanos();
    }
    // An edge that still pushes is applying the gaps of other shards, and will answer after them.
    long silenceNanos =
        repairSource.isLocal ? Math.min(waitNanos, nowNanos - repairSource.activeNanos) : waitNanos;
    return waitNanos - stalledNanos < EdgeContext.LONG_GAP_NANOS
        && silenceNanos - stalledNanos < EdgeContext.LONG_GAP_NANOS / 2;
  }

  /** Returns whether {@code address} is the upstream that is asked. */
  boolean isRepairSource(Address address) {
    return repairSource != null && repairSource.address.equals(address);
  }

  long getRetainedBytes() {
    return reorderBuffer.getRetainedBytes();
  }

  /**
   * Returns whether a gateway should turn from an edge of its region to the origin. That edge may
   * lack the same ticks and wait for this one, while its repairs of other shards keep arriving. An
   * edge is asked for a long gap only once it has sent later ticks, so that request keeps its
   * timeout.
   */
  private boolean isLocalRequestOverdue(long nowNanos) {
    return repairSource != null
        && repairSource.isLocal
        && (reorderBuffer.isEmpty() || !isLongGap(nowNanos))
        && nowNanos - requestNanos >= context.settings().renewNanos();
  }

  private boolean isLongGap(long nowNanos) {
    return reorderBuffer.isEmpty() ? backfillTick > 0 : context.isFarBehind(shard, nowNanos);
  }

  private boolean isBackfill(DeltaRow row) {
    EpochChain chain = relay.feed.getChain(shard);
    long missedTick = sink.getMissedTick(shard);
    return (FrameLog.continues(row, backfillTick)
            || (missedTick > 0 && FrameLog.continues(row, missedTick)))
        && chain != null
        && row.incarnation() == chain.incarnation()
        && row.isSupported();
  }

  private void offerRow(DeltaRow row, Stripe stripe, long nowNanos) {
    long previousTick = sink.getReceivedTick(shard);
    switch (sink.acceptRow(row, nowNanos)) {
      case JOINED -> {
        relay.restartStream(shard, nowNanos);
        appendRow(row, stripe, nowNanos);
        updateBackfillTick();
      }
      case ADVANCED -> {
        if (row.toTick() > previousTick || row.fromTick() == previousTick) {
          appendRow(row, stripe, nowNanos);
        } else if (row.stampNanos() - table.appendedStampsNanos[shard]
            > context.settings().renewNanos()) {
          // The first copy came from an upstream whose clock this edge has not sampled.
          appendRow(createRenewal(row, previousTick), stripe, nowNanos);
        } else {
          table.duplicateCount++;
        }
      }
      case GAP -> {
        reorderBuffer.add(row);
        table.repairingShards.set(shard);
      }
      case DUPLICATE, UNKNOWN_EPOCH, REJECTED -> table.duplicateCount++;
    }
  }

  private DeltaRow createRenewal(DeltaRow row, long tick) {
    return DeltaRow.of(
        new Delta(
            shard,
            row.getLineage(),
            tick,
            tick,
            KeySet.EMPTY,
            Dependencies.NONE,
            row.stampNanos(),
            row.getCommitTimes()));
  }

  private void appendRow(DeltaRow row, Stripe stripe, long nowNanos) {
    table.recordAdvance(shard, row.stampNanos(), nowNanos);
    if (table.newChainShards.get(shard)) {
      table.newChainShards.clear(shard);
      relay.feed.setChain(shard, sink.getChain(shard));
    }
    relay.appendRow(row, stripe.isGateway(), nowNanos);
  }
}
