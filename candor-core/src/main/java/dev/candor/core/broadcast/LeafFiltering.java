package dev.candor.core.broadcast;

import dev.candor.core.broadcast.BroadcastMessage.FilteredPush;
import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.TrafficKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A leaf's side of filtered storms (journal/storm-filters.md). After a storm's first push, the leaf
 * sends its parent the IDs that it caches of each shard without a recent miss, and from then on
 * gets only their changes. The sink decides whether a filter still held when its rows arrived.
 * Rejected rows are a gap, whose repair is never filtered.
 */
final class LeafFiltering {
  private final long bootId;
  private final EdgeContext context;
  private final Relay relay;
  private final Upstreams upstreams;
  private final ShardReceivers receivers;
  private final List<Stripe> stripes;
  private long filteredNanos = Stamps.NONE;

  LeafFiltering(
      Peer self,
      EdgeContext context,
      Relay relay,
      Upstreams upstreams,
      ShardReceivers receivers,
      List<Stripe> stripes) {
    bootId = self.bootId();
    this.context = context;
    this.relay = relay;
    this.upstreams = upstreams;
    this.receivers = receivers;
    this.stripes = stripes;
  }

  /** Returns whether the log lacks recent rows, so that this edge is a poor source for a peer. */
  boolean isActive(long nowNanos) {
    return nowNanos - filteredNanos < Stamps.LEASE_NANOS / 4;
  }

  /** Returns the push with the rows that this edge may use, and requests the others whole. */
  Push admitRows(Peer sender, FilteredPush filtered, long nowNanos) {
    Push push = filtered.push();
    Upstream upstream = upstreams.find(sender.address());
    if (upstream == null || filtered.bootId() != bootId) {
      return push.withFrames(List.of());
    }
    filteredNanos = nowNanos;
    long[] toTicks = findLastTicks(push);
    BitSet rejectedShards = new BitSet();
    for (FilteredPush.Omission omission : filtered.omissions()) {
      int shard = omission.shard();
      if (shard >= toTicks.length) {
        continue;
      }
      stripes.get(shard % stripes.size()).selector.recordStorm(nowNanos);
      if (!context
          .sink()
          .acceptFilteredRows(
              shard, omission.version(), toTicks[shard], omission.omittedIdCount())) {
        rejectedShards.set(shard);
        getSender(upstream).recordRejection(shard);
        if (toTicks[shard] > context.sink().getReceivedTick(shard)
            && !receivers.get(shard).isRequestPending(nowNanos)) {
          receivers.get(shard).requestRepair(upstream, nowNanos);
        }
      }
    }
    List<DeltaFrame> frames = new ArrayList<>(push.frames().size());
    for (DeltaFrame frame : push.frames()) {
      removeRows(frame, rejectedShards).forEach(rest -> frames.add(rest.markFiltered()));
    }
    return push.withFrames(frames);
  }

  /** Follows each push that was accepted, whole or filtered. */
  void followPush(Peer sender, Push push, long nowNanos) {
    Upstream upstream = upstreams.find(sender.address());
    if (upstream == null || !upstream.isLocal) {
      return;
    }
    if (relay.isLeaf()
        && push.trafficKind() == TrafficKind.DELTA
        && SubscriberFilters.isWorthFiltering(push)) {
      push.frames().forEach(frame -> context.sink().requestFilters(frame, nowNanos));
      if (!isActive(nowNanos)) {
        getSender(upstream).recordWholePush(nowNanos);
      }
    }
    if (upstream.filterSender != null) {
      upstream.filterSender.sendUpdate(relay.isLeaf(), nowNanos);
    }
  }

  private FilterSender getSender(Upstream upstream) {
    if (upstream.filterSender == null) {
      upstream.filterSender = new FilterSender(context, upstream.address);
    }
    return upstream.filterSender;
  }

  /** Returns the end of each shard's rows in {@code push}, or 0. */
  private long[] findLastTicks(Push push) {
    long[] toTicks = new long[receivers.size()];
    for (DeltaFrame frame : push.frames()) {
      for (int row = frame.findEndRow(toTicks.length - 1) - 1; row >= 0; row--) {
        int shard = frame.getShard(row);
        toTicks[shard] = Math.max(toTicks[shard], frame.getToTick(row));
      }
    }
    return toTicks;
  }

  private static List<DeltaFrame> removeRows(DeltaFrame frame, BitSet shards) {
    if (!frame.hasAnyShard(shards)) {
      return List.of(frame);
    }
    List<DeltaRow> rows = frame.listRows();
    rows.removeIf(row -> shards.get(row.shard()));
    return FrameBuilder.packRows(rows);
  }
}
