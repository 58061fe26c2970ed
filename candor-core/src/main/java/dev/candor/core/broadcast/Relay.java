package dev.candor.core.broadcast;

import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.delta.Delta;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.repair.Cursor;
import dev.candor.core.repair.DeltaHistory;
import dev.candor.core.repair.RepairMessage;
import dev.candor.core.wire.Message;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sending half of a node, on origins and edges alike: its feeds and their subscribers. */
final class Relay implements StateMachine {
  /** Further grafts are ignored, and those edges fail over to other parents. */
  static final int MAX_SUBSCRIBERS = 512;

  /** A larger bundle leaves at once, so that a storm is pipelined through the levels of a tree. */
  private static final int MAX_BUNDLE_BYTES = 16 << 10;

  private static final long HISTORY_BYTES = 12 << 20;
  private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final Peer self;
  private final Network network;
  private final BroadcastSettings settings;
  private final int firstShard;
  private final List<Feed> feeds;
  private final Map<Address, Subscriber> subscribers = new LinkedHashMap<>();
  private final Fragmenter fragmenter = new Fragmenter();
  private Push lastPush = Push.HEARTBEAT;
  private boolean hasBacklog;
  private Bundle bundle;
  private long lastFlushNanos = Stamps.NONE;
  private long flushDeadlineNanos = Long.MAX_VALUE;
  private long channelDeadlineNanos = Long.MAX_VALUE;
  private long nextExpiryNanos = Stamps.NONE;

  /** Creates a relay of the shards {@code [firstShard, endShard)}. */
  Relay(Peer self, Network network, BroadcastSettings settings, int firstShard, int endShard) {
    this.self = self;
    this.network = network;
    this.settings = settings;
    this.firstShard = firstShard;
    this.feeds =
        IntStream.range(firstShard, endShard)
            .mapToObj(shard -> new Feed(shard, HISTORY_BYTES / (endShard - firstShard)))
            .toList();
    this.bundle = new Bundle(firstShard, feeds.size());
  }

  Feed getFeed(int shard) {
    return feeds.get(shard - firstShard);
  }

  Collection<Subscriber> getSubscribers() {
    return subscribers.values();
  }

  /**
   * Queues {@code delta} for every subscriber of its shard except {@code source}.
   *
   * @param isBundled whether it may wait for other deltas until the bundling interval has passed
   */
  void forward(Delta delta, @Nullable Address source, boolean isBundled, long nowNanos) {
    Feed feed = getFeed(delta.shard());
    if (feed.subscriberCount == 0) {
      feed.finishFlush();
      return;
    }
    flushDeadlineNanos =
        Math.min(flushDeadlineNanos, lastFlushNanos + (isBundled ? settings.bundleNanos() : 0));
    if (bundle.add(delta, source) >= MAX_BUNDLE_BYTES) {
      flush(nowNanos);
    }
  }

  /**
   * Returns a tick since which subscribers need changes that the history lacks, or 0. It is the
   * lowest of the most recent group of such ticks, so that one answer serves that whole group.
   */
  long findMissingTick(int shard) {
    Feed feed = getFeed(shard);
    if (!hasBacklog || feed.subscriberCount == 0) {
      return 0;
    }
    TreeSet<Long> ticks = new TreeSet<>();
    for (Subscriber subscriber : subscribers.values()) {
      long tick = subscriber.getBacklogTick(shard);
      if (tick > 0 && tick < feed.history.getHeadTick() && !feed.history.reaches(tick)) {
        ticks.add(tick);
      }
    }
    return ticks.isEmpty() ? 0 : ticks.tailSet(ticks.last() - DeltaHistory.SLACK_TICKS).first();
  }

  /** Keeps {@code delta} if it covers the missing tick of its shard. */
  void offerBackfill(Delta delta) {
    long missingTick = findMissingTick(delta.shard());
    if (missingTick > 0 && delta.fromTick() <= missingTick && missingTick < delta.toTick()) {
      addBackfill(delta);
    }
  }

  void addBackfill(Delta delta) {
    getFeed(delta.shard()).history.setBackfill(delta);
    flushDeadlineNanos = lastFlushNanos;
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    Subscriber subscriber = subscribers.get(sender.address());
    if (message instanceof BroadcastMessage.Graft graft) {
      onGraft(sender, graft, nowNanos);
    } else if (subscriber != null && message instanceof BroadcastMessage.Prune prune) {
      subscriber.unsubscribe(prune.shards());
      if (subscriber.getShardCount() == 0) {
        subscribers.remove(sender.address());
      }
    } else if (subscriber != null && message instanceof RepairMessage.Request request) {
      subscriber.requestRepair(request.cursor(), nowNanos);
      hasBacklog = true;
      flushDeadlineNanos = lastFlushNanos;
    }
  }

  private void onGraft(Peer sender, BroadcastMessage.Graft graft, long nowNanos) {
    Subscriber subscriber = subscribers.get(sender.address());
    if (subscriber != null && subscriber.peer.bootId() != sender.bootId()) {
      subscriber.unsubscribeAll();
      subscribers.remove(sender.address());
      subscriber = null;
    }
    if (subscriber == null) {
      if (subscribers.size() >= MAX_SUBSCRIBERS) {
        return;
      }
      subscriber = new Subscriber(sender, createChannel(sender));
      subscribers.put(sender.address(), subscriber);
    }
    int previousCount = subscriber.getShardCount();
    for (Cursor cursor : graft.cursors()) {
      if (cursor.shard() >= firstShard && cursor.shard() < firstShard + feeds.size()) {
        subscriber.subscribe(getFeed(cursor.shard()), cursor, nowNanos);
      }
    }
    if (subscriber.getShardCount() > previousCount) {
      hasBacklog = true;
      flushDeadlineNanos = lastFlushNanos;
    }
  }

  @Override
  public long poll(long nowNanos) {
    if (nowNanos >= nextExpiryNanos) {
      nextExpiryNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
      subscribers.values().forEach(subscriber -> subscriber.expireSubscriptions(nowNanos));
      subscribers.values().removeIf(subscriber -> subscriber.getShardCount() == 0);
    }
    if (nowNanos >= flushDeadlineNanos) {
      flush(nowNanos);
    } else if (nowNanos >= channelDeadlineNanos) {
      pollChannels(nowNanos);
    }
    return Math.min(flushDeadlineNanos, channelDeadlineNanos);
  }

  private void flush(long nowNanos) {
    hasBacklog = false;
    for (Subscriber subscriber : subscribers.values()) {
      hasBacklog |= subscriber.flush(bundle, this::internPush, nowNanos);
    }
    startBundle();
    lastFlushNanos = nowNanos;
    flushDeadlineNanos = hasBacklog ? nowNanos + RETRY_NANOS : Long.MAX_VALUE;
    pollChannels(nowNanos);
  }

  /** Discards the deltas that were not pushed. */
  void startBundle() {
    feeds.forEach(Feed::finishFlush);
    bundle = new Bundle(firstShard, feeds.size());
  }

  private void pollChannels(long nowNanos) {
    channelDeadlineNanos = Long.MAX_VALUE;
    long heartbeatNanos = settings.getHeartbeatNanos();
    for (Subscriber subscriber : subscribers.values()) {
      long deadlineNanos = subscriber.channel.poll(subscriber.getShardCount(), nowNanos);
      if (isTreeLink(subscriber.peer)) {
        // Heartbeats that are nearly due share this wake-up.
        if (nowNanos - subscriber.lastPushNanos >= heartbeatNanos * 3 / 4) {
          network.send(subscriber.peer.address(), Push.HEARTBEAT);
          subscriber.lastPushNanos = nowNanos;
        }
        deadlineNanos = Math.min(deadlineNanos, subscriber.lastPushNanos + heartbeatNanos);
      }
      channelDeadlineNanos = Math.min(channelDeadlineNanos, deadlineNanos);
    }
  }

  private Push internPush(Push push) {
    if (!push.equals(lastPush)) {
      lastPush = push;
    }
    return lastPush;
  }

  /** Returns whether this node and {@code peer} are edges of one region. */
  boolean isTreeLink(Peer peer) {
    return self.role() == Role.EDGE
        && peer.role() == Role.EDGE
        && self.region().equals(peer.region());
  }

  private PushChannel createChannel(Peer peer) {
    return isTreeLink(peer) || settings.wanPath() == BroadcastSettings.WanPath.TCP
        ? new PushChannel.Tcp(network, peer.address())
        : new DatagramChannel(network, peer.address(), settings, fragmenter);
  }
}
