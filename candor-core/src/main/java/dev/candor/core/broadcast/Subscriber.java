package dev.candor.core.broadcast;

import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.broadcast.BroadcastMessage.ShardChain;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.repair.Cursor;
import dev.candor.core.repair.FrameLog;
import dev.candor.core.wire.TrafficKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sender's state for one downstream edge. It holds no queue. At most a window of bytes is
 * unacknowledged; beyond it the subscriber falls behind, and later gets a merge from the log.
 */
final class Subscriber {
  /** Holds a storm. With less, starved relays spend their time on merges (journal/cursors.md). */
  static final int WINDOW_BYTES = 4 << 20;

  /**
   * Inside a region, a backfill waits while this many bytes of repairs are unacknowledged. Live
   * rows queue behind one shard's bitmap, for 40 ms if eight children share 250 Mbit/s.
   */
  private static final int BACKFILL_WINDOW_BYTES = 128 << 10;

  private static final int MAX_LOST_ANSWER_COUNT = 3;

  /** The merges of several shards share a push until it has this size. */
  private static final int MAX_JOINED_REPAIR_BYTES = 16 << 10;

  /**
   * A push of resent frames ends after this size, so that the window and the channel can stop the
   * next.
   */
  private static final int MAX_RESENT_BYTES = 128 << 10;

  private record SentPush(long sequence, int byteCount, boolean isRepair, long sentNanos) {}

  final Peer peer;
  final PushChannel channel;

  /** Whether this edge is the subscriber's source of live deltas inside its region. */
  boolean needsHeartbeats;

  /** The least time between pushes that it requests. One that takes no live deltas needs none. */
  long intervalNanos;

  boolean isReserve;
  long renewedNanos = Stamps.NONE;

  /** When the subscription ends unless it is renewed. */
  long expiryNanos;

  long lastPushNanos = Stamps.NONE;
  private final ArrayDeque<SentPush> unacknowledgedPushes = new ArrayDeque<>();
  private @Nullable Subscription[] subscriptionsByShard;
  private List<Subscription> subscriptions = List.of();
  private final Relay relay;
  private @Nullable SubscriberFilters filters;

  /** By shard, the tick through which rows were sent. */
  private final long[] sentTicks;

  /** By shard, the acknowledged epoch. Until it is current, pushes carry the chain. */
  private final long[] epochs;

  /** Whether it subscribes to each shard of the feed, and {@link Subscription#isOnlyLive} holds. */
  private boolean takesWholeFeed;

  /** As {@link #intervalNanos}, on an origin, whose other subscribers must not wait. */
  private long ownIntervalNanos;

  private int availableBytes = WINDOW_BYTES;
  private int unacknowledgedRepairBytes;
  private boolean isAcceptingLiveDeltas;
  private int nextRepairIndex;
  private long lastNumber = -1;
  private long acknowledgedSequence;

  /** The sequence of the last push with a long gap. */
  private long longGapSequence;

  /** The lowest time from a push to its acknowledgement. It rises slowly, as paths change. */
  private long roundTripNanos;

  Subscriber(Relay relay, Peer peer, PushChannel channel) {
    this.relay = relay;
    this.peer = peer;
    this.channel = channel;
    subscriptionsByShard = new Subscription[relay.feed.flushedTicks.length];
    sentTicks = new long[subscriptionsByShard.length];
    epochs = new long[subscriptionsByShard.length];
  }

  /** Applies {@code message} unless a later one has overtaken it. */
  void applySubscribe(BroadcastMessage.Subscribe message, long nowNanos) {
    if (message.number() <= lastNumber) {
      return;
    }
    lastNumber = message.number();
    acknowledgedSequence = message.sequence();
    roundTripNanos += (nowNanos - renewedNanos) / StreamMonitor.AGE_GROWTH_DIVISOR;
    renewedNanos = nowNanos;
    expiryNanos = Math.max(expiryNanos, nowNanos + Relay.EXPIRY_NANOS);
    isReserve = message.isReserve();
    while (!unacknowledgedPushes.isEmpty()
        && unacknowledgedPushes.getFirst().sequence <= message.sequence()) {
      SentPush acknowledged = unacknowledgedPushes.removeFirst();
      availableBytes += acknowledged.byteCount;
      unacknowledgedRepairBytes -= acknowledged.isRepair ? acknowledged.byteCount : 0;
      roundTripNanos = Math.min(roundTripNanos, nowNanos - acknowledged.sentNanos);
    }
    channel.onQueueingDelay(getQueueingNanos(nowNanos));
    @Nullable Subscription[] previous = subscriptionsByShard;
    subscriptionsByShard = new Subscription[previous.length];
    subscriptions = new ArrayList<>(message.cursors().size());
    boolean isStandby = true;
    for (Cursor cursor : message.cursors()) {
      int shard = cursor.shard();
      isStandby &= cursor.isStandby();
      if (relay.feed.hasShard(shard) && subscriptionsByShard[shard] == null) {
        Subscription subscription = previous[shard];
        if (subscription == null) {
          subscription = new Subscription(relay.feed, shard, sentTicks);
        }
        epochs[shard] = cursor.epoch();
        subscription.acknowledge(cursor, message.sequence(), relay.isOrigin());
        subscriptionsByShard[shard] = subscription;
        subscriptions.add(subscription);
      }
    }
    needsHeartbeats = relay.isLocal(peer) && !isStandby;
    updateStandby();
    long requestedNanos = TimeUnit.MILLISECONDS.toNanos(message.intervalMillis());
    if (relay.isOrigin()) {
      ownIntervalNanos = Math.min(requestedNanos, PushInterval.MAX_NANOS);
    } else {
      intervalNanos = isStandby ? Long.MAX_VALUE : relay.isLocal(peer) ? requestedNanos : 0;
    }
  }

  void applyFilterUpdate(BroadcastMessage.FilterUpdate update) {
    if (filters == null) {
      filters = new SubscriberFilters(peer.bootId(), sentTicks.length);
    }
    filters.applyUpdate(update);
  }

  /** Follows the cursors, or {@link Relay#bypassesAggregators}. */
  void updateStandby() {
    for (Subscription subscription : subscriptions) {
      subscription.setStandby(
          relay.bypassesAggregators ? peer.role() == Role.ORIGIN : subscription.isStandbyRequested);
    }
    updateTakesWholeFeed();
  }

  boolean isStandbyRequested() {
    return subscriptions.stream().allMatch(subscription -> subscription.isStandbyRequested);
  }

  IntStream streamShards() {
    return subscriptions.stream().mapToInt(subscription -> subscription.shard);
  }

  int getShardCount() {
    return subscriptions.size();
  }

  boolean hasAnyShard(BitSet shards) {
    return subscriptions.stream().anyMatch(subscription -> shards.get(subscription.shard));
  }

  long getMissingTick(int shard) {
    Subscription subscription = subscriptionsByShard[shard];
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

  boolean hasUnacknowledgedLongGap() {
    return acknowledgedSequence < longGapSequence;
  }

  boolean needsRepair() {
    return !isCurrent() && subscriptions.stream().anyMatch(Subscription::needsRepair);
  }

  /** Sends repairs while the window and the channel have room. */
  void sendRepairs(long nowNanos) {
    isAcceptingLiveDeltas = isWritable(nowNanos) && !isThrottled(nowNanos);
    if (!isAcceptingLiveDeltas || !needsRepair()) {
      return;
    }

    boolean mayResend = relay.isLocal(peer);
    while (mayResend && isWritable(nowNanos)) {
      mayResend = resendFrames(nowNanos);
    }
    boolean mayBeOutdated = relay.precedesLongStall(acknowledgedSequence);
    sendAnswers(
        () -> isWritable(nowNanos),
        subscription -> subscription.takeRepair(relay.getNextSequence(), mayBeOutdated),
        nowNanos);
    sendAnswers(
        () -> admitsBackfill(nowNanos),
        subscription -> subscription.takeBackfill(relay.getNextSequence(), mayBeOutdated),
        nowNanos);
    updateTakesWholeFeed();
  }

  private void updateTakesWholeFeed() {
    takesWholeFeed =
        subscriptions.size() == relay.feed.getShardCount()
            && subscriptions.stream().allMatch(Subscription::isOnlyLive);
  }

  /** Returns whether the unflushed rows of all shards continue what was sent, and need no chain. */
  private boolean isCurrent() {
    return takesWholeFeed
        && Arrays.equals(sentTicks, relay.feed.flushedTicks)
        && Arrays.equals(epochs, relay.feed.epochs);
  }

  /** Sends the rows that {@code source} takes from each subscription, while {@code hasRoom}. */
  private void sendAnswers(
      BooleanSupplier hasRoom, Function<Subscription, List<DeltaRow>> source, long nowNanos) {
    List<ShardChain> chains = new ArrayList<>();
    List<DeltaRow> rows = new ArrayList<>();
    int byteCount = 0;
    // The shards take turns, so that none waits for the window indefinitely.
    for (int count = 0; count < subscriptions.size() && hasRoom.getAsBoolean(); count++) {
      nextRepairIndex = (nextRepairIndex + 1) % subscriptions.size();
      Subscription subscription = subscriptions.get(nextRepairIndex);
      List<DeltaRow> repair = source.apply(subscription);
      if (!repair.isEmpty()) {
        if (subscription.lostAnswerCount >= MAX_LOST_ANSWER_COUNT) {
          subscription.lostAnswerCount = 0;
          channel.onRepairsLost(nowNanos);
        }
        if (repair.stream().anyMatch(FrameLog::isBulk)) {
          // A subscriber that stalls on this answer would otherwise be new, and get it again.
          expiryNanos = nowNanos + 2 * EdgeContext.LONG_GAP_NANOS;
          longGapSequence = relay.getNextSequence();
        }
        addMissingChain(subscription, chains);
        rows.addAll(repair);
        byteCount += repair.stream().mapToInt(DeltaRow::estimateWireBytes).sum();
        // Between regions, a loss must not cost the repairs of several shards.
        if (!relay.isLocal(peer) || byteCount >= MAX_JOINED_REPAIR_BYTES) {
          sendRepair(chains, rows, nowNanos);
          byteCount = 0;
        }
      }
    }
    if (!rows.isEmpty()) {
      sendRepair(chains, rows, nowNanos);
    }
  }

  /** Sends and clears {@code chains} and {@code rows}. */
  private void sendRepair(List<ShardChain> chains, List<DeltaRow> rows, long nowNanos) {
    sendPush(
        relay.createPush(TrafficKind.REPAIR, List.copyOf(chains), FrameBuilder.packRows(rows)),
        nowNanos);
    chains.clear();
    rows.clear();
  }

  /** Sends the rows of {@code flush}. The repairs of the same flush do not hold them back. */
  void sendLiveRows(Flush flush, long nowNanos) {
    if (!isAcceptingLiveDeltas || flush.frames.isEmpty()) {
      return;
    }
    if (isCurrent() && !flush.hasBulkRow) {
      relay.feed.log.copyHeadTicks(sentTicks);
      sendLivePush(relay.createPush(TrafficKind.DELTA, List.of(), flush.frames), flush, nowNanos);
      return;
    }
    List<DeltaRow> rows = flush.getRows();
    List<DeltaRow> selected = new ArrayList<>(rows.size());
    for (DeltaRow row : rows) {
      Subscription subscription = subscriptionsByShard[row.shard()];
      if (subscription != null && subscription.takesLiveRows() && !FrameLog.isBulk(row)) {
        selected.add(row);
      }
    }
    List<ShardChain> chains = new ArrayList<>();
    for (DeltaRow row : selected) {
      Subscription subscription = Objects.requireNonNull(subscriptionsByShard[row.shard()]);
      subscription.recordSent(row.toTick());
      addMissingChain(subscription, chains);
    }
    if (!selected.isEmpty()) {
      List<DeltaFrame> selectedFrames =
          selected.size() == rows.size() ? flush.frames : FrameBuilder.packRows(selected);
      sendLivePush(relay.createPush(TrafficKind.DELTA, chains, selectedFrames), flush, nowNanos);
    }
  }

  private boolean admitsBackfill(long nowNanos) {
    return isWritable(nowNanos)
        && (!relay.isLocal(peer) || unacknowledgedRepairBytes < BACKFILL_WINDOW_BYTES);
  }

  /** Sends one push of logged frames, and returns whether it had any. */
  private boolean resendFrames(long nowNanos) {
    // A merge saves bytes, but costs several times the CPU of the live stream. A subscriber that
    // requests an interval shares a host that is short of CPU, so it gets frames for any gap.
    boolean takesLongGap = intervalNanos > 0;
    long[] startTicks = new long[subscriptionsByShard.length];
    for (Subscription subscription : subscriptions) {
      startTicks[subscription.shard] = subscription.findResendTick(takesLongGap);
    }
    long[] endTicks = startTicks.clone();
    List<DeltaFrame> frames = relay.feed.log.readFrames(endTicks, MAX_RESENT_BYTES);
    if (frames.isEmpty()) {
      return false;
    }
    List<ShardChain> chains = new ArrayList<>();
    for (Subscription subscription : subscriptions) {
      if (startTicks[subscription.shard] > 0) {
        subscription.recordResent(endTicks[subscription.shard], relay.getNextSequence());
        addMissingChain(subscription, chains);
      }
    }
    sendPush(relay.createPush(TrafficKind.REPAIR, chains, frames), nowNanos);
    return true;
  }

  /** Shows that this node is alive, and lets the subscriber acknowledge past any lost push. */
  void sendHeartbeat(long nowNanos) {
    lastPushNanos = nowNanos;
    if (channel.isWritable(nowNanos)) {
      channel.send(relay.createPush(TrafficKind.CONTROL, List.of(), List.of()), nowNanos);
    }
  }

  /** A request is answered at once, and a storm is not held back. */
  private boolean isThrottled(long nowNanos) {
    return nowNanos - lastPushNanos < ownIntervalNanos
        && !relay.bypassesAggregators
        && subscriptions.stream().allMatch(subscription -> subscription.missingTick == 0);
  }

  private boolean isWritable(long nowNanos) {
    return !isWindowFull(nowNanos) && channel.isWritable(nowNanos);
  }

  private void sendLivePush(Push push, Flush flush, long nowNanos) {
    BroadcastMessage.FilteredPush filtered =
        filters == null ? null : filters.filterPush(push, flush, intervalNanos);
    if (filtered == null) {
      sendPush(push, nowNanos);
    } else {
      recordPush(filtered.push(), nowNanos);
      relay.network.send(peer.address(), filtered);
    }
  }

  private void sendPush(Push push, long nowNanos) {
    recordPush(push, nowNanos);
    channel.send(push, nowNanos);
  }

  private void recordPush(Push push, long nowNanos) {
    int byteCount = push.estimateBytes();
    availableBytes -= byteCount;
    boolean isRepair = push.trafficKind() == TrafficKind.REPAIR;
    unacknowledgedRepairBytes += isRepair ? byteCount : 0;
    unacknowledgedPushes.add(new SentPush(push.sequence(), byteCount, isRepair, nowNanos));
    lastPushNanos = nowNanos;
  }

  private void addMissingChain(Subscription subscription, List<ShardChain> chains) {
    int shard = subscription.shard;
    EpochChain chain =
        epochs[shard] == relay.feed.getEpoch(shard) ? null : relay.feed.getChain(shard);
    if (chain != null && chains.stream().noneMatch(entry -> entry.shard() == shard)) {
      chains.add(new ShardChain(shard, chain));
    }
  }
}
