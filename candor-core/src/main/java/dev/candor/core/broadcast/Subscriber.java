package dev.candor.core.broadcast;

import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.broadcast.BroadcastMessage.ShardChain;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import dev.candor.core.repair.Cursor;
import dev.candor.core.repair.DeltaHistory;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.TrafficKind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sender's state for one downstream edge. It holds no queue: while the channel is not writable
 * it remembers one tick per shard, and later sends everything after that tick as one merged delta.
 */
final class Subscriber {
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long BULK_TRANSIT_NANOS_PER_BYTE = 35_000;
  private static final long TCP_BULK_TRANSIT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long DATAGRAM_BULK_TRANSIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);
  private static final int MAX_LOST_REPAIRS = 4;

  final Peer peer;
  final PushChannel channel;
  long lastPushNanos = Stamps.NONE;
  private final List<Subscription> subscriptions = new ArrayList<>();

  Subscriber(Peer peer, PushChannel channel) {
    this.peer = peer;
    this.channel = channel;
  }

  /** Starts or renews a subscription. Only a new one is caught up from its cursor. */
  void subscribe(Feed feed, Cursor cursor, long nowNanos) {
    Subscription subscription = findSubscription(feed.shard);
    if (subscription == null) {
      subscription = new Subscription(feed);
      subscription.extendBacklog(cursor.tick());
      subscriptions.add(subscription);
      feed.subscriberCount++;
    } else if (feed.chain == null) {
      // A follower tracks the cursor, so that it can catch the subscriber up once it leads.
      subscription.backlogTick = cursor.tick();
    }
    subscription.renewedNanos = nowNanos;
    subscription.epoch = cursor.epoch();
  }

  void requestRepair(Cursor cursor, long nowNanos) {
    Subscription subscription = findSubscription(cursor.shard());
    if (subscription == null) {
      return;
    }
    subscription.epoch = cursor.epoch();
    if (!subscription.isInTransit(cursor.tick(), nowNanos)
        && subscription.tryAcceptRequest(cursor, nowNanos)) {
      subscription.backlogTick = cursor.tick();
      if (subscription.lostRepairCount >= MAX_LOST_REPAIRS) {
        channel.onRepairsLost(nowNanos);
      }
    }
  }

  void unsubscribe(List<Integer> shards) {
    removeSubscriptions(subscription -> shards.contains(subscription.feed.shard));
  }

  void unsubscribeAll() {
    removeSubscriptions(subscription -> true);
  }

  void expireSubscriptions(long nowNanos) {
    removeSubscriptions(subscription -> nowNanos - subscription.renewedNanos > EXPIRY_NANOS);
  }

  int getShardCount() {
    return subscriptions.size();
  }

  long getBacklogTick(int shard) {
    Subscription subscription = findSubscription(shard);
    return subscription == null ? 0 : subscription.backlogTick;
  }

  /**
   * Sends this subscriber's backlog, and the pending deltas of its feeds.
   *
   * @param interner returns one instance for equal pushes, which the transport then encodes once
   * @return whether a backlog remains
   */
  boolean flush(Bundle bundle, Function<Push, Push> interner, long nowNanos) {
    boolean isWritable = channel.isWritable(Lane.LIVE);
    boolean hasBacklog = false;
    List<ShardChain> chains = new ArrayList<>();
    List<Delta> deltas = new ArrayList<>();
    for (Subscription subscription : subscriptions) {
      Feed feed = subscription.feed;
      subscription.resumeRequest(peer.address(), bundle, nowNanos);
      long sentTick = 0;
      if (isWritable && subscription.backlogTick > 0) {
        sentTick = sendBacklog(subscription, nowNanos);
        isWritable = channel.isWritable(Lane.LIVE);
      }
      int previousCount = deltas.size();
      for (Bundle.Pending pending : bundle.listPending(feed.shard)) {
        Delta delta = pending.delta();
        // A bulk delta is sent only on request: another upstream may be sending it already.
        if (delta.toTick() <= sentTick
            || peer.address().equals(pending.source())
            || DeltaHistory.isBulk(delta)) {
          continue;
        }
        if (isWritable) {
          deltas.add(delta);
          subscription.recordSent(delta, Subscription.TRANSIT_NANOS, nowNanos);
        } else {
          subscription.extendBacklog(Math.max(sentTick, feed.flushedTick));
        }
      }
      if (deltas.size() > previousCount) {
        chains.addAll(takeMissingChain(subscription, Lane.LIVE));
      }
      hasBacklog |= subscription.backlogTick > 0 && feed.history.getHeadTick() > 0;
    }
    if (!deltas.isEmpty()) {
      channel.send(
          interner.apply(new Push(Lane.LIVE, TrafficKind.DELTA, chains, deltas)), nowNanos);
      lastPushNanos = nowNanos;
    }
    return hasBacklog;
  }

  /** Returns the tick through which the subscriber was caught up, or 0. */
  private long sendBacklog(Subscription subscription, long nowNanos) {
    long headTick = subscription.feed.history.getHeadTick();
    long sentTick = 0;
    while (subscription.backlogTick < headTick) {
      if (subscription.backlogTick == subscription.blockedTick && !channel.isWritable(Lane.BULK)) {
        return sentTick;
      }
      Delta answer = subscription.feed.findSince(subscription.backlogTick);
      if (answer == null) {
        return sentTick;
      }
      if (!sendRepair(subscription, answer, nowNanos)) {
        subscription.blockedTick = subscription.backlogTick;
        return sentTick;
      }
      if (DeltaHistory.isBulk(answer) && !subscription.feed.history.hasBulkAfter(answer.toTick())) {
        // The subscriber has buffered the live deltas that follow it, or will request them.
        break;
      }
      sentTick = answer.toTick();
      subscription.backlogTick = sentTick;
    }
    if (headTick > 0) {
      subscription.backlogTick = 0;
    }
    return sentTick;
  }

  private boolean sendRepair(Subscription subscription, Delta delta, long nowNanos) {
    Lane lane = DeltaHistory.isBulk(delta) ? Lane.BULK : Lane.LIVE;
    if (lane == Lane.BULK && !channel.isWritable(lane)) {
      return false;
    }
    subscription.recordSent(
        delta,
        lane == Lane.BULK ? estimateBulkTransitNanos(delta) : Subscription.TRANSIT_NANOS,
        nowNanos);
    channel.send(
        new Push(lane, TrafficKind.REPAIR, takeMissingChain(subscription, lane), List.of(delta)),
        nowNanos);
    return true;
  }

  /** In a storm, a gap of a few seconds is bulk too. Resending it costs less than a long wait. */
  private long estimateBulkTransitNanos(Delta delta) {
    long spanNanos = TimeUnit.MILLISECONDS.toNanos(delta.toTick() - delta.fromTick());
    return Math.min(
        Math.max(spanNanos / 3, BULK_TRANSIT_NANOS_PER_BYTE * delta.keyIds().getEncodedBytes()),
        channel.isReliable() ? TCP_BULK_TRANSIT_NANOS : DATAGRAM_BULK_TRANSIT_NANOS);
  }

  /** A chain is repeated until the subscriber confirms it, unless later deltas cannot pass it. */
  private List<ShardChain> takeMissingChain(Subscription subscription, Lane lane) {
    EpochChain chain = subscription.feed.chain;
    if (chain == null || subscription.epoch == Feed.getEpoch(chain)) {
      return List.of();
    }
    if (lane == Lane.LIVE && channel.isReliable()) {
      subscription.epoch = Feed.getEpoch(chain);
    }
    return List.of(new ShardChain(subscription.feed.shard, chain));
  }

  private @Nullable Subscription findSubscription(int shard) {
    for (Subscription subscription : subscriptions) {
      if (subscription.feed.shard == shard) {
        return subscription;
      }
    }
    return null;
  }

  private void removeSubscriptions(Predicate<Subscription> condition) {
    for (Iterator<Subscription> iterator = subscriptions.iterator(); iterator.hasNext(); ) {
      Subscription subscription = iterator.next();
      if (condition.test(subscription)) {
        subscription.feed.subscriberCount--;
        iterator.remove();
      }
    }
  }
}
