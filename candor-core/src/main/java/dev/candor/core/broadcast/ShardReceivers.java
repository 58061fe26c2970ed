package dev.candor.core.broadcast;

import dev.candor.core.causal.DeltaSink;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.lease.Stamps;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The {@link ShardReceiver} of each shard, and the part of their state that the steady stream uses.
 * That part is in arrays, so a frame or a round of maintenance loads no receiver.
 */
final class ShardReceivers {
  /** A shard that is no further below the floor soon reaches it by its own clock. */
  private static final long MAX_TICKS_BELOW_FLOOR = 1_000;

  /** By shard, when the received tick or its stamp last advanced. */
  final long[] advancedNanos;

  /** By shard, the latest stamp in the log. */
  final long[] appendedStampsNanos;

  /** The shards that have a gap or a backfill to fetch. */
  final BitSet repairingShards = new BitSet();

  /** The shards whose feed has yet to get the sink's chain, which it does with the next row. */
  final BitSet newChainShards = new BitSet();

  long requestCount;
  long duplicateCount;

  private final ShardReceiver[] receivers;
  private final EdgeContext context;
  private final Relay relay;

  ShardReceivers(EdgeContext context, Relay relay) {
    this.context = context;
    this.relay = relay;
    receivers = new ShardReceiver[context.topology().shardCount()];
    Arrays.setAll(receivers, shard -> new ShardReceiver(shard, this, context, relay));
    advancedNanos = new long[receivers.length];
    Arrays.fill(advancedNanos, Stamps.NONE);
    appendedStampsNanos = advancedNanos.clone();
  }

  ShardReceiver get(int shard) {
    return receivers[shard];
  }

  int size() {
    return receivers.length;
  }

  /**
   * Makes the clock of each live shard that is far below the floor jump. Its subscribers may never
   * have seen the ticks that raised this edge's floor.
   */
  void reportShardsBelowFloor(long nowNanos) {
    DeltaSink sink = context.sink();
    long minTick = sink.getFloor() - MAX_TICKS_BELOW_FLOOR;
    for (int shard = 0; shard < receivers.length; shard++) {
      if (sink.getReceivedTick(shard) < minTick
          && Stamps.isFresh(sink.getStampNanos(shard), nowNanos)) {
        receivers[shard].reportSeenPosition(nowNanos);
      }
    }
  }

  /**
   * Takes a frame as a whole if each row only continues its shard's stream. Otherwise it changes
   * nothing and returns false, and each row needs {@link ShardReceiver#acceptRow}.
   */
  boolean tryAcceptFrame(DeltaFrame frame, Upstream upstream, long nowNanos) {
    if (frame.hasAnyShard(repairingShards)
        || frame.hasAnyShard(newChainShards)
        || !context.sink().tryAcceptFrame(frame, nowNanos)) {
      return false;
    }
    for (int row = 0; row < frame.getRowCount(); row++) {
      int shard = frame.getShard(row);
      long stampNanos = frame.getStampNanos(row);
      upstream.recordRow(shard, frame.getToTick(row), stampNanos);
      recordAdvance(shard, stampNanos, nowNanos);
    }
    relay.appendFrame(frame, nowNanos);
    return true;
  }

  /** Skips a row whose ticks have arrived from another upstream, unless its stamp is much later. */
  boolean trySkipRow(DeltaFrame frame, int row, Upstream upstream) {
    int shard = frame.getShard(row);
    long toTick = frame.getToTick(row);
    long stampNanos = frame.getStampNanos(row);
    if (toTick > context.sink().getReceivedTick(shard)
        || frame.getFromTick(row) == toTick
        || repairingShards.get(shard)
        || stampNanos - context.sink().getStampNanos(shard) > context.settings().silenceNanos()) {
      return false;
    }
    upstream.recordRow(shard, toTick, stampNanos);
    duplicateCount++;
    return true;
  }

  void recordAdvance(int shard, long stampNanos, long nowNanos) {
    advancedNanos[shard] = nowNanos;
    appendedStampsNanos[shard] = Math.max(appendedStampsNanos[shard], stampNanos);
  }

  void recordStall(long durationNanos) {
    repairingShards.stream().forEach(shard -> receivers[shard].recordStall(durationNanos));
  }

  /** Returns the heap of the rows that wait beyond a gap. */
  long getRetainedBytes() {
    return repairingShards.isEmpty()
        ? 0
        : repairingShards.stream().mapToLong(shard -> receivers[shard].getRetainedBytes()).sum();
  }
}
