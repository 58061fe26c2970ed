package dev.candor.core.broadcast;

import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.broadcast.BroadcastMessage.ShardChain;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import dev.candor.core.repair.Cursor;
import dev.candor.core.wire.TrafficKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The sender's state for one downstream edge. It holds no queue. At most a window of bytes is
 * unacknowledged; beyond it the subscriber falls behind, and later gets a merge from the log.
 */
final class Subscriber {
  /** Holds a storm. With less, starved relays spend their time on merges (journal/cursors.md). */
  static final int WINDOW_BYTES = 4 << 20;

  private static final int MAX_LOST_ANSWER_COUNT = 3;

  private record SentPush(long sequence, int byteCount, long sentNanos) {}

  final Peer peer;
  final PushChannel channel;

  /** Whether this edge is the subscriber's source of live deltas inside its region. */
  boolean needsHeartbeats;

  /** The least time between pushes that it requests. One that takes no live deltas needs none. */
  long intervalNanos;

  boolean isReserve;
  long renewedNanos = Stamps.NONE;
  long lastPushNanos = Stamps.NONE;
  private final ArrayDeque<SentPush> unacknowledgedPushes = new ArrayDeque<>();
  private final Map<Integer, Subscription> subscriptionsByShard = new LinkedHashMap<>();
  private List<Subscription> subscriptions = List.of();
  private final Relay relay;
  private int availableBytes = WINDOW_BYTES;
  private boolean isAcceptingLiveDeltas;
  private int nextRepairIndex;
  private long lastNumber = -1;

  /** The lowest time from a push to its acknowledgement. It rises slowly, as paths change. */
  private long roundTripNanos;

  Subscriber(Relay relay, Peer peer, PushChannel channel) {
    this.relay = relay;
    this.peer = peer;
    this.channel = channel;
  }

  /** Applies {@code message} unless a later one has overtaken it. */
  void applySubscribe(BroadcastMessage.Subscribe message, long nowNanos) {
    if (message.number() <= lastNumber) {
      return;
    }
    lastNumber = message.number();
    roundTripNanos += (nowNanos - renewedNanos) / StreamMonitor.AGE_GROWTH_DIVISOR;
    renewedNanos = nowNanos;
    isReserve = message.isReserve();
    while (!unacknowledgedPushes.isEmpty()
        && unacknowledgedPushes.getFirst().sequence <= message.sequence()) {
      SentPush acknowledged = unacknowledgedPushes.removeFirst();
      availableBytes += acknowledged.byteCount;
      roundTripNanos = Math.min(roundTripNanos, nowNanos - acknowledged.sentNanos);
    }
    channel.onQueueingDelay(getQueueingNanos(nowNanos));
    Map<Integer, Subscription> previous = new HashMap<>(subscriptionsByShard);
    unsubscribeAll();
    for (Cursor cursor : message.cursors()) {
      if (relay.hasFeed(cursor.shard())) {
        Subscription subscription =
            previous.computeIfAbsent(
                cursor.shard(), shard -> new Subscription(relay.getFeed(shard)));
        subscription.acknowledge(cursor, message.sequence(), relay.isOrigin());
        subscriptionsByShard.put(cursor.shard(), subscription);
      }
    }
    subscriptions = List.copyOf(subscriptionsByShard.values());
    subscriptions.forEach(subscription -> subscription.feed.subscriberCount++);
    boolean isStandby = message.cursors().stream().allMatch(Cursor::isStandby);
    needsHeartbeats = relay.isLocal(peer) && !isStandby;
    long requestedNanos =
        relay.isLocal(peer) ? TimeUnit.MILLISECONDS.toNanos(message.intervalMillis()) : 0;
    intervalNanos = isStandby ? Long.MAX_VALUE : requestedNanos;
  }

  void unsubscribeAll() {
    subscriptions.forEach(subscription -> subscription.feed.subscriberCount--);
    subscriptions = List.of();
    subscriptionsByShard.clear();
  }

  int getShardCount() {
    return subscriptions.size();
  }

  boolean hasAnyShard(BitSet shards) {
    return subscriptions.stream().anyMatch(subscription -> shards.get(subscription.feed.shard));
  }

  long getMissingTick(int shard) {
    Subscription subscription = subscriptionsByShard.get(shard);
    return subscription == null ? 0 : subscription.missingTick;
  }

  /** Between regions the window is also a time, since one socket receives from every origin. */
  boolean isWindowFull(long nowNanos) {
    return availableBytes <= 0
        || (!relay.isLocal(peer) && getQueueingNanos(nowNanos) > relay.getWindowNanos());
  }

  /** Returns by how much the acknowledgement of the oldest push is overdue. */
  private long getQueueingNanos(long nowNanos) {
    SentPush oldest = unacknowledgedPushes.peekFirst();
    return oldest == null ? 0 : nowNanos - oldest.sentNanos - roundTripNanos;
  }

  boolean needsRepair() {
    return subscriptions.stream()
        .anyMatch(subscription -> subscription.missingTick > 0 || subscription.isBehind());
  }

  /** Sends repairs while the window and the channel have room. */
  void sendRepairs(long nowNanos) {
    isAcceptingLiveDeltas = isWritable(nowNanos);
    if (!isAcceptingLiveDeltas) {
      return;
    }
    // The shards take turns, so that none waits for the window indefinitely.
    for (int count = 0; count < subscriptions.size(); count++) {
      nextRepairIndex = (nextRepairIndex + 1) % subscriptions.size();
      Subscription subscription = subscriptions.get(nextRepairIndex);
      List<Delta> repair = subscription.takeRepair(relay.getNextSequence());
      if (!repair.isEmpty()) {
        if (subscription.lostAnswerCount >= MAX_LOST_ANSWER_COUNT) {
          subscription.lostAnswerCount = 0;
          channel.onRepairsLost(nowNanos);
        }
        List<ShardChain> chains = new ArrayList<>();
        addMissingChain(subscription, chains);
        sendPush(relay.createPush(TrafficKind.REPAIR, chains, repair), nowNanos);
        if (!isWritable(nowNanos)) {
          break;
        }
      }
    }
  }

  /** Sends the unflushed deltas. The repairs of the same flush do not hold them back. */
  void sendLiveDeltas(long nowNanos) {
    if (!isAcceptingLiveDeltas) {
      return;
    }
    List<ShardChain> chains = new ArrayList<>();
    List<Delta> deltas = new ArrayList<>();
    for (Subscription subscription : subscriptions) {
      if (deltas.addAll(subscription.takeLiveDeltas())) {
        addMissingChain(subscription, chains);
      }
    }
    if (!deltas.isEmpty()) {
      sendPush(relay.createPush(TrafficKind.DELTA, chains, deltas), nowNanos);
    }
  }

  /** Shows that this node is alive, and lets the subscriber acknowledge past any lost push. */
  void sendHeartbeat(long nowNanos) {
    lastPushNanos = nowNanos;
    if (channel.isWritable(nowNanos)) {
      channel.send(relay.createPush(TrafficKind.CONTROL, List.of(), List.of()), nowNanos);
    }
  }

  private boolean isWritable(long nowNanos) {
    return !isWindowFull(nowNanos) && channel.isWritable(nowNanos);
  }

  private void sendPush(Push push, long nowNanos) {
    int byteCount = push.estimateBytes();
    availableBytes -= byteCount;
    unacknowledgedPushes.add(new SentPush(push.sequence(), byteCount, nowNanos));
    lastPushNanos = nowNanos;
    channel.send(push, nowNanos);
  }

  private static void addMissingChain(Subscription subscription, List<ShardChain> chains) {
    EpochChain chain = subscription.feed.chain;
    if (chain != null && subscription.epoch != chain.getCurrentEpoch()) {
      chains.add(new ShardChain(subscription.feed.shard, chain));
    }
  }
}
