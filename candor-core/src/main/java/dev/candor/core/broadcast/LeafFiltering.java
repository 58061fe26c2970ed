package dev.candor.core.broadcast;

import dev.candor.core.broadcast.BroadcastMessage.FilteredPush;
import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.causal.DeltaSink;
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
 * A leaf's side of filtered pushes (journal/storm-filters.md). Once pushes are large, the leaf
 * sends its parent the IDs that it caches of each shard without a recent miss. From then on it gets
 * one row of such a shard in a push, with only the changes of those IDs. The sink decides whether a
 * filter still held when its row arrived. A rejected row is a gap, whose repair is never filtered.
 */
final class LeafFiltering {
  /** A filtered push counts as the latest for this long. */
  private static final long RECENT_NANOS = Stamps.LEASE_NANOS / 4;

  private final long bootId;
  private final EdgeContext context;
  private final Relay relay;
  private final Upstreams upstreams;
  private final ShardReceivers receivers;
  private final List<Stripe> stripes;
  private final List<FilterSender> senders = new ArrayList<>();
  private long filteredNanos = Stamps.NONE;
  private long filteredStormNanos = Stamps.NONE;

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

  /** Returns whether a follower would make this edge receive a storm whole. */
  boolean isFilteringStorm(long nowNanos) {
    return nowNanos - filteredStormNanos < RECENT_NANOS;
  }

  /** Returns the push with the rows that this edge may use, and requests the others whole. */
  Push admitRows(Peer sender, FilteredPush filtered, long nowNanos) {
    Push push = filtered.push();
    Upstream upstream = upstreams.find(sender.address());
    if (upstream == null || filtered.bootId() != bootId) {
      return push.withFrames(List.of());
    }
    filteredNanos = nowNanos;
    DeltaSink sink = context.sink();
    long[] toTicks = findLastTicks(push);
    BitSet rejectedShards = new BitSet();
    for (FilteredPush.Omission omission : filtered.omissions()) {
      int shard = omission.shard();
      if (shard >= toTicks.length) {
        continue;
      }
      long tickCount = toTicks[shard] - sink.getReceivedTick(shard);
      if (SourceSelector.isStorm(omission.omittedIdCount(), tickCount)
          && omission.omittedIdCount() > DeltaRow.MAX_PACKED_ID_COUNT) {
        filteredStormNanos = nowNanos;
        stripes.get(shard % stripes.size()).selector.recordStorm(nowNanos);
      }
      if (!sink.acceptFilteredRows(
          shard, omission.version(), toTicks[shard], omission.omittedIdCount())) {
        rejectedShards.set(shard);
        getSender(upstream).recordRejection(shard);
        if (tickCount > 0 && !receivers.get(shard).isRequestPending(nowNanos)) {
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

  /** Follows a push that arrived whole. */
  void followWholePush(Peer sender, Push push, long nowNanos) {
    if (!relay.isLeaf()
        || !relay.isLocal(sender)
        || push.trafficKind() != TrafficKind.DELTA
        || !SubscriberFilters.isWorthFiltering(push, context.pushInterval().getNanos())) {
      return;
    }
    Upstream upstream = upstreams.find(sender.address());
    if (upstream != null) {
      context.sink().requestFilters(nowNanos);
      FilterSender filterSender = getSender(upstream);
      if (nowNanos - filteredNanos >= RECENT_NANOS) {
        filterSender.recordWholePush(nowNanos);
      }
    }
  }

  /** Follows a filtered push. */
  void followFilteredPush(long nowNanos) {
    if (relay.isLeaf()) {
      context.sink().requestFilters(nowNanos);
    }
  }

  /** Sends each upstream the filters that have changed. */
  void sendUpdates(long nowNanos) {
    for (int index = senders.size() - 1; index >= 0; index--) {
      FilterSender sender = senders.get(index);
      if (sender.upstream.shards.isEmpty()) {
        senders.remove(index);
      } else {
        sender.sendUpdate(relay.isLeaf(), nowNanos);
      }
    }
  }

  private FilterSender getSender(Upstream upstream) {
    for (FilterSender sender : senders) {
      if (sender.upstream.equals(upstream)) {
        return sender;
      }
    }
    senders.add(new FilterSender(context, upstream));
    return senders.getLast();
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
