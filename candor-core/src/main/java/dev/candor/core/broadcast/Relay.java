package dev.candor.core.broadcast;

import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.broadcast.BroadcastMessage.ShardChain;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.repair.FrameLog;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.TrafficKind;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The sending half of a node, on origins and edges alike: its feed and their subscribers. */
final class Relay implements StateMachine {
  /** Further edges are ignored, and follow others. */
  static final int MAX_SUBSCRIBERS = 512;

  /** The reserve gateways of one region that an origin admits at once. */
  static final int MAX_RESERVES = 4;

  static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Two ticks of a storm. A larger bundle leaves at once, to be pipelined through the tree. */
  private static final int MAX_BUNDLE_BYTES = 128 << 10;

  /** The same for rows that will be merged, which takes about 6 ms at this size. */
  private static final int MAX_MERGED_BUNDLE_BYTES = 4 * MAX_BUNDLE_BYTES;

  /**
   * A subscriber that requests this interval has 16 or more edges on a host that is short of CPU.
   */
  static final long MIN_MERGE_INTERVAL_NANOS = PushInterval.MAX_NANOS / 4;

  /** Bounds a push of small rows to about 1 MB. */
  private static final int MAX_BUNDLE_ROW_COUNT = 1_024;

  /** Announced in every push. */
  List<Integer> sourceRanks = List.of();

  /** Whether the log must serve children, and not only a failover. */
  boolean isRelay;

  /** Whether this origin sends to its standby gateways, and not to aggregators. */
  boolean bypassesAggregators;

  final Feed feed;
  final Network network;
  private final Peer self;
  private final BroadcastSettings settings;
  private final Bundle bundle;
  private final Map<Address, Subscriber> subscribers = new LinkedHashMap<>();
  private final Fragmenter fragmenter = new Fragmenter();
  private @Nullable Push lastPush;
  private long sequence;

  /** The first sequence after the last long stall of this node. */
  private long resumedSequence;

  private int bundleBytes;

  /**
   * Whether the next flush sends one row for each shard in a storm. A gateway then merges once what
   * every edge below it would parse, probe and record for each tick (journal/storm-at-an-edge.md).
   */
  private boolean mergesBundle;

  /** The least time between pushes that every subscriber has requested. */
  private long intervalNanos;

  private long lastFlushNanos = Stamps.NONE;
  private long flushDeadlineNanos = Long.MAX_VALUE;
  private long channelDeadlineNanos = Long.MAX_VALUE;

  /** Creates a relay of the shards {@code [firstShard, endShard)}. */
  Relay(Peer self, Network network, BroadcastSettings settings, int firstShard, int endShard) {
    this.self = self;
    this.network = network;
    this.settings = settings;
    feed = new Feed(firstShard, endShard);
    bundle = new Bundle(endShard, settings);
  }

  boolean isOrigin() {
    return self.role() == Role.ORIGIN;
  }

  /** Returns whether this node and {@code peer} are edges of one region. */
  boolean isLocal(Peer peer) {
    return !isOrigin() && peer.role() == Role.EDGE && self.region().equals(peer.region());
  }

  /** Allows for two lost acknowledgements. */
  long getWindowNanos() {
    return 3 * settings.renewNanos() + settings.silenceNanos();
  }

  boolean hasSubscriber(Peer peer) {
    return subscribers.containsKey(peer.address());
  }

  @Nullable Subscriber findSubscriber(Address address) {
    return subscribers.get(address);
  }

  void setBypassesAggregators(boolean bypasses) {
    if (bypasses != bypassesAggregators) {
      bypassesAggregators = bypasses;
      subscribers.values().forEach(Subscriber::updateStandby);
    }
  }

  Collection<Subscriber> getSubscribers() {
    return subscribers.values();
  }

  /** Returns the shortest push interval among the subscribers that {@code filter} accepts. */
  long findIntervalNanos(Predicate<Subscriber> filter) {
    long shortestNanos = PushInterval.MAX_NANOS;
    for (Subscriber subscriber : subscribers.values()) {
      if (subscriber.intervalNanos < shortestNanos && filter.test(subscriber)) {
        shortestNanos = subscriber.intervalNanos;
      }
    }
    return shortestNanos;
  }

  /**
   * Appends {@code row} to the log, and schedules its push. A filtered row ends the shard's log.
   *
   * @param isBundled whether it may wait for the rows of other shards
   */
  void appendRow(DeltaRow row, boolean isBundled, long nowNanos) {
    if (row.frame().isFiltered()) {
      skipTicks(row.shard(), row.toTick(), nowNanos);
      return;
    }
    if (!feed.log.continuesHead(row)) {
      restartStream(row.shard(), nowNanos);
    }
    feed.log.append(row);
    bundleBytes += row.getLargeKeySetBytes();
    if (isBundled) {
      mergesBundle |= row.isLarge() && hasOnlyPackedSubscribers();
      scheduleFlush(intervalNanos, bundle.addRow(row.shard(), nowNanos));
    } else {
      scheduleForwarding(nowNanos);
    }
  }

  /**
   * As {@link #appendRow} for each row of a frame that continues the log and waits for no other.
   */
  void appendFrame(DeltaFrame frame, long nowNanos) {
    if (frame.isFiltered()) {
      for (int row = 0; row < frame.getRowCount(); row++) {
        skipTicks(frame.getShard(row), frame.getToTick(row), nowNanos);
      }
      return;
    }
    feed.log.appendFrame(frame);
    bundleBytes += frame.estimateWireBytes();
    scheduleForwarding(nowNanos);
  }

  private boolean hasOnlyPackedSubscribers() {
    return intervalNanos >= MIN_MERGE_INTERVAL_NANOS
        && subscribers.values().stream().anyMatch(subscriber -> subscriber.needsHeartbeats);
  }

  /** Below a gateway, pushes that already arrive at about the interval must not wait once more. */
  private void scheduleForwarding(long nowNanos) {
    scheduleFlush(intervalNanos * 3 / 4, nowNanos);
  }

  private void scheduleFlush(long minIntervalNanos, long dueNanos) {
    flushDeadlineNanos =
        Math.min(flushDeadlineNanos, Math.max(lastFlushNanos + minIntervalNanos, dueNanos));
  }

  /** Follows the rows of one push. */
  void finishRows(long nowNanos) {
    if (bundleBytes >= (mergesBundle ? MAX_MERGED_BUNDLE_BYTES : MAX_BUNDLE_BYTES)
        || feed.log.getUnsentRowCount() >= MAX_BUNDLE_ROW_COUNT) {
      flush(nowNanos);
    }
  }

  /** Discards the log of {@code shard}, whose stream starts anew. */
  void restartStream(int shard, long nowNanos) {
    if (feed.log.hasUnsentRow(shard)) {
      flush(nowNanos);
    }
    feed.clear(shard);
  }

  /** Discards the log of {@code shard}, so that it requests the ticks through {@code toTick}. */
  private void skipTicks(int shard, long toTick, long nowNanos) {
    restartStream(shard, nowNanos);
    feed.log.startAt(shard, toTick);
    feed.flushedTicks[shard] = toTick;
  }

  /**
   * Returns a tick since which subscribers need changes that the log lacks, or 0. It is the lowest
   * of the most recent group of such ticks, so that one answer serves that whole group.
   *
   * @param ownTick a tick since which this node needs changes itself, or 0
   */
  long findMissingTick(int shard, long ownTick) {
    TreeSet<Long> ticks = new TreeSet<>();
    if (ownTick > 0) {
      ticks.add(ownTick);
    }
    for (Subscriber subscriber : subscribers.values()) {
      long tick = subscriber.getMissingTick(shard);
      if (tick > 0 && tick < feed.log.getHeadTick(shard) && !feed.log.reaches(shard, tick)) {
        ticks.add(tick);
      }
    }
    return ticks.isEmpty() ? 0 : ticks.tailSet(ticks.last() - FrameLog.SLACK_TICKS).first();
  }

  void addBackfill(DeltaRow row) {
    if (!row.frame().isFiltered()) {
      feed.log.addBackfill(row);
      flushDeadlineNanos = lastFlushNanos;
    }
  }

  void applyFilterUpdate(Peer sender, BroadcastMessage.FilterUpdate update) {
    Subscriber subscriber = subscribers.get(sender.address());
    if (subscriber != null && subscriber.peer.bootId() == sender.bootId() && isLocal(sender)) {
      subscriber.applyFilterUpdate(update);
    }
  }

  /** Returns whether no other edge needs this one's rows. */
  boolean isLeaf() {
    return !isRelay && subscribers.isEmpty();
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (!(message instanceof BroadcastMessage.Subscribe subscribe)) {
      return;
    }
    Subscriber subscriber = subscribers.get(sender.address());
    if (subscriber == null || subscriber.peer.bootId() != sender.bootId()) {
      removeSubscribers(other -> other.peer.address().equals(sender.address()));
      if (subscribe.cursors().isEmpty()
          || subscribers.size() >= MAX_SUBSCRIBERS
          || (subscribe.isReserve() && !admitReserve(sender, subscribe.isUnserved(), nowNanos))) {
        return;
      }
      subscriber = new Subscriber(this, sender, createChannel(sender));
      subscribers.put(sender.address(), subscriber);
    }
    subscriber.applySubscribe(subscribe, nowNanos);
    channelDeadlineNanos = nowNanos;
    intervalNanos = findIntervalNanos(_ -> true);
    if (flushDeadlineNanos != Long.MAX_VALUE) {
      flushDeadlineNanos =
          Math.min(
              flushDeadlineNanos,
              Math.max(lastFlushNanos + intervalNanos, nowNanos + settings.bundleNanos()));
    }
    if (subscriber.getShardCount() == 0) {
      subscribers.remove(sender.address());
    } else if (subscriber.isWindowFull(nowNanos)) {
      subscriber.sendHeartbeat(nowNanos);
    } else if (subscriber.needsRepair()) {
      flushDeadlineNanos = lastFlushNanos;
    }
  }

  @Override
  public long poll(long nowNanos) {
    if (nowNanos >= flushDeadlineNanos) {
      flush(nowNanos);
    } else if (nowNanos >= channelDeadlineNanos) {
      pollChannels(nowNanos);
    }
    // Without subscribers, rows can wait for the next wake-up.
    return subscribers.isEmpty()
        ? Long.MAX_VALUE
        : Math.min(flushDeadlineNanos, channelDeadlineNanos);
  }

  /** Records a stall in which a subscriber may have asked another source for its long gap. */
  void recordLongStall() {
    resumedSequence = ++sequence;
  }

  /** Returns whether a request that acknowledges {@code acknowledgedSequence} may be outdated. */
  boolean precedesLongStall(long acknowledgedSequence) {
    return acknowledgedSequence < resumedSequence;
  }

  /** Returns the sequence of the next repair. */
  long getNextSequence() {
    return sequence + 1;
  }

  /** Returns one instance for equal pushes, which the transport then encodes once. */
  Push createPush(TrafficKind kind, List<ShardChain> chains, List<DeltaFrame> frames) {
    sequence += kind == TrafficKind.REPAIR ? 1 : 0;
    Push push = new Push(Lane.LIVE, kind, sequence, sourceRanks, chains, frames);
    if (lastPush == null || !push.equals(lastPush)) {
      lastPush = push;
    }
    return lastPush;
  }

  /**
   * A reserve that has missed two renewals loses its subscription to one that is running, unless it
   * has stalled on a long gap, which it would then get again. One that the others do not serve is
   * admitted beside them, while that leaves room for every gateway.
   */
  private boolean admitReserve(Peer peer, boolean isUnserved, long nowNanos) {
    Predicate<Subscriber> isRival =
        other -> other.isReserve && other.peer.region().equals(peer.region());
    Predicate<Subscriber> isStalled =
        other -> nowNanos - other.renewedNanos > 2 * settings.renewNanos();
    removeSubscribers(isRival.and(isStalled).and(other -> !other.hasUnacknowledgedLongGap()));
    return subscribers.values().stream().filter(isRival.and(isStalled.negate())).count()
            < MAX_RESERVES
        || (isUnserved && subscribers.size() < MAX_SUBSCRIBERS / 2);
  }

  private void removeSubscribers(Predicate<Subscriber> condition) {
    subscribers.values().removeIf(condition);
  }

  private void flush(long nowNanos) {
    if (mergesBundle) {
      mergesBundle = false;
      feed.log.mergeOpenRows();
    }
    boolean hasBulkRow = feed.log.hasUnsentBulkRow();
    Flush flush = new Flush(feed.log.sealRows(isRelay), hasBulkRow);
    for (Subscriber subscriber : subscribers.values()) {
      subscriber.sendRepairs(nowNanos);
    }
    sequence++;
    for (Subscriber subscriber : subscribers.values()) {
      subscriber.sendLiveRows(flush, nowNanos);
    }
    feed.finishFlush();
    bundle.finishFlush(nowNanos);
    bundleBytes = 0;
    lastFlushNanos = nowNanos;
    flushDeadlineNanos = Long.MAX_VALUE;
    pollChannels(nowNanos);
  }

  private void pollChannels(long nowNanos) {
    removeSubscribers(subscriber -> nowNanos >= subscriber.expiryNanos);
    channelDeadlineNanos = Long.MAX_VALUE;
    long heartbeatNanos = settings.getHeartbeatNanos() + intervalNanos;
    for (Subscriber subscriber : subscribers.values()) {
      // Heartbeats that are nearly due share this wake-up.
      if (subscriber.needsHeartbeats
          && nowNanos - subscriber.lastPushNanos >= heartbeatNanos * 3 / 4) {
        subscriber.sendHeartbeat(nowNanos);
      }
      long timerNanos =
          subscriber.needsHeartbeats
              ? subscriber.lastPushNanos + heartbeatNanos
              : subscriber.expiryNanos;
      channelDeadlineNanos =
          Math.min(
              channelDeadlineNanos,
              Math.min(timerNanos, subscriber.channel.poll(subscriber.getShardCount(), nowNanos)));
    }
  }

  private PushChannel createChannel(Peer peer) {
    return isLocal(peer) || settings.wanPath() == BroadcastSettings.WanPath.TCP
        ? new PushChannel.Tcp(network, peer.address())
        : new DatagramChannel(network, peer.address(), settings, fragmenter);
  }
}
