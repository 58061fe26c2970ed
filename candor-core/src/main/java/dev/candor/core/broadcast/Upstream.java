package dev.candor.core.broadcast;

import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.TrafficKind;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The receiver's state for one node to which it subscribes. */
final class Upstream {
  final Address address;

  /** For each shard, the highest tick that this upstream has delivered. */
  final long[] deliveredTicks;

  /** For each shard, the latest stamp that this upstream has delivered, on the local clock. */
  final long[] stampsNanos;

  BitSet shards = new BitSet();

  /** The subset of {@link #shards} of which this upstream sends every delta unrequested. */
  BitSet liveShards = new BitSet();

  boolean isAcknowledgementDue;
  boolean isLocal;

  /** The end of the last push, allowing for the transfer of another of its size. */
  long activeNanos;

  /** When the last repair of any shard arrived. */
  long repairNanos = Stamps.NONE;

  private final Consumer<Upstream> acknowledgementScheduler;
  private List<Integer> sourceRanks = List.of();
  private long bootId;
  private long sequence;
  private int unacknowledgedBytes;

  /** Creates an upstream that is acknowledged only by renewals. */
  Upstream(Address address, int shardCount, long nowNanos) {
    this(address, shardCount, _ -> {}, nowNanos);
  }

  Upstream(
      Address address, int shardCount, Consumer<Upstream> acknowledgementScheduler, long nowNanos) {
    this.acknowledgementScheduler = acknowledgementScheduler;
    this.address = address;
    this.deliveredTicks = new long[shardCount];
    this.activeNanos = nowNanos;
    stampsNanos = new long[shardCount];
    Arrays.fill(stampsNanos, Stamps.NONE);
  }

  /** Records {@code push}, and returns the time that its transfer may take. */
  long recordPush(
      Peer sender, BroadcastMessage.Push push, BroadcastSettings settings, long nowNanos) {
    sequence = sender.bootId() == bootId ? Math.max(sequence, push.sequence()) : push.sequence();
    bootId = sender.bootId();
    if (!sourceRanks.equals(push.sourceRanks())) {
      sourceRanks = push.sourceRanks();
    }
    int byteCount = push.estimateBytes();
    unacknowledgedBytes += byteCount;
    if (unacknowledgedBytes >= Subscriber.WINDOW_BYTES / 2) {
      scheduleAcknowledgement();
    }
    if (push.trafficKind() == TrafficKind.REPAIR) {
      repairNanos = nowNanos;
    }
    long transferNanos =
        TimeUnit.SECONDS.toNanos((long) Byte.SIZE * byteCount) / settings.wanBitsPerSecond();
    activeNanos = Math.max(activeNanos, nowNanos + Math.min(transferNanos, settings.renewNanos()));
    return transferNanos;
  }

  /** Returns {@code frame} with its stamps on this node's clock. */
  static DeltaFrame translateFrame(
      DeltaFrame frame, Peer sender, PeerClocks clocks, long nowNanos) {
    // After a freeze of both local clocks, earlier samples translate a stamp into the future.
    return frame.withBaseStamp(
        Math.min(nowNanos, clocks.translate(sender, frame.getBaseStampNanos())));
  }

  /** Takes a row whose stamp is on this node's clock. */
  void recordRow(int shard, long toTick, long stampNanos) {
    deliveredTicks[shard] = Math.max(deliveredTicks[shard], toTick);
    stampsNanos[shard] = Math.max(stampsNanos[shard], stampNanos);
  }

  void scheduleAcknowledgement() {
    isAcknowledgementDue = true;
    acknowledgementScheduler.accept(this);
  }

  int getSourceRank(int stripe) {
    return stripe < sourceRanks.size() ? sourceRanks.get(stripe) : SourceSelector.NO_SOURCE_RANK;
  }

  BroadcastMessage.Subscribe createSubscribe(
      long number,
      boolean isReserve,
      boolean isUnserved,
      int intervalMillis,
      List<Cursor> cursors) {
    isAcknowledgementDue = false;
    unacknowledgedBytes = 0;
    return new BroadcastMessage.Subscribe(
        number, sequence, isReserve, isUnserved, intervalMillis, cursors);
  }
}
