package dev.candor.core.broadcast;

import dev.candor.core.node.Address;
import dev.candor.core.repair.Cursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the edges of this region from which one stripe is received.
 *
 * <p>An edge is always grafted onto its parent. While that parent is silent, or lags behind what a
 * digest or another upstream has shown, the edge is also grafted onto one fallback, and prunes it
 * after the parent has been healthy for a while. A duplicate never changes the tree. Gateways are
 * always grafted onto each other, so each gets the earlier of their copies of a delta.
 */
final class TreeUpstream {
  /** Added to the silence timeout of a new parent, which may need a connection first. */
  private static final long CONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Added after a large push. In a storm every relay queues, and a graft would double the load. */
  private static final long CONGESTION_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** Added during a heal, where silence usually means that the parent is receiving the gap. */
  private static final long HEAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  /** A shard that has not caught up this long after the first one did is probably down. */
  private static final long MAX_HEAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long LONG_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(350);
  private static final int CONGESTION_BYTES = 12 << 10;

  private static final long PRUNE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** A graft onto one edge. */
  private static final class Link {
    final Address address;
    long silenceStartNanos;
    boolean isSuspected;

    Link(Address address, long silenceStartNanos) {
      this.address = address;
      this.silenceStartNanos = silenceStartNanos;
    }
  }

  private final EdgeContext context;
  private final List<Integer> shards;
  private final SilenceTimeout timeout;
  private final LagDetector lagDetector;
  private List<Address> candidates = List.of();
  private List<Address> siblings = List.of();
  private List<Address> grafted = List.of();
  private @Nullable Link parent;
  private @Nullable Link fallback;
  private int failedFallbackCount;
  private long unhealthyNanos;
  private long failoverCount;
  private boolean isPartitioned;

  /** True from a partition until every shard has caught up, or until the deadline. */
  private boolean isHealing;

  private long healDeadlineNanos;

  TreeUpstream(EdgeContext context, List<Integer> shards, SilenceTimeout timeout) {
    this.context = context;
    this.shards = shards;
    this.timeout = timeout;
    this.lagDetector = new LagDetector(shards, context.sink());
  }

  void setPosition(TreePosition position, long nowNanos) {
    siblings = position.depth() == 0 ? position.parents() : List.of();
    candidates = position.depth() == 0 ? List.of() : position.parents();
    if (candidates.isEmpty()) {
      parent = null;
      fallback = null;
      failedFallbackCount = 0;
    } else if (parent == null || !parent.address.equals(candidates.getFirst())) {
      // The previous parent stays as the fallback until the new one has proved healthy.
      fallback = parent == null || parent.isSuspected ? fallback : parent;
      parent = new Link(candidates.getFirst(), nowNanos + CONNECT_NANOS);
      if (fallback != null && fallback.address.equals(parent.address)) {
        fallback = null;
      }
      failedFallbackCount = 0;
      unhealthyNanos = nowNanos;
      lagDetector.resetParent();
    }
    updateGrafts(nowNanos);
  }

  void onPush(Address sender, int keySetBytes, long nowNanos) {
    long silenceStartNanos =
        nowNanos
            + (keySetBytes >= CONGESTION_BYTES ? CONGESTION_NANOS : 0)
            + (isHealing ? HEAL_NANOS : 0);
    if (parent != null && parent.address.equals(sender)) {
      if (parent.isSuspected) {
        parent.isSuspected = false;
        timeout.recordRecovery(nowNanos - parent.silenceStartNanos);
      }
      parent.silenceStartNanos = Math.max(parent.silenceStartNanos, silenceStartNanos);
      failedFallbackCount = 0;
    } else if (fallback != null && fallback.address.equals(sender)) {
      fallback.silenceStartNanos = Math.max(fallback.silenceStartNanos, silenceStartNanos);
      failedFallbackCount = 0;
    }
  }

  /** Records that {@code sender} has reached {@code tick} on the stripe's shard {@code index}. */
  void onProgress(Address sender, int index, long tick, boolean isDelivered) {
    lagDetector.recordTick(
        index, tick, isDelivered && parent != null && parent.address.equals(sender));
  }

  /** Discounts a time in which this node did not run, and so could not receive. */
  void onLocalPause(long pauseNanos, long nowNanos) {
    for (Link link : Arrays.asList(parent, fallback)) {
      if (link != null && !link.isSuspected && link.silenceStartNanos < nowNanos) {
        link.silenceStartNanos = Math.min(nowNanos, link.silenceStartNanos + pauseNanos);
      }
    }
  }

  /** Fails over if the upstream in use is silent, and returns when to check again. */
  long checkSilence(long nowNanos) {
    if (parent == null) {
      return Long.MAX_VALUE;
    }
    Link active = parent.isSuspected && fallback != null ? fallback : parent;
    long deadlineNanos =
        active.silenceStartNanos + timeout.getNanos() + (isOrphaned() ? CONNECT_NANOS : 0);
    if (nowNanos < deadlineNanos) {
      return deadlineNanos;
    }
    parent.isSuspected = true;
    if (fallback == null || nowNanos - fallback.silenceStartNanos >= timeout.getNanos()) {
      failedFallbackCount = Math.min(failedFallbackCount + 1, candidates.size());
      graftNextFallback(nowNanos);
    }
    return nowNanos + timeout.getNanos();
  }

  /** Reacts to sustained lag, and prunes a fallback that is no longer needed. */
  void maintain(boolean isOverloaded, long nowNanos) {
    updatePartitionState(nowNanos);
    LagDetector.Lag lag =
        lagDetector.checkLag(parent != null && parent.silenceStartNanos > nowNanos, isHealing);
    if (parent == null) {
      return;
    }
    if (parent.isSuspected || lag != LagDetector.Lag.NONE) {
      unhealthyNanos = nowNanos;
    }
    if (lag == LagDetector.Lag.ALL_UPSTREAMS && !isOverloaded) {
      graftNextFallback(nowNanos);
    } else if (fallback != null
        && nowNanos - unhealthyNanos > PRUNE_DELAY_NANOS + timeout.getNanos()) {
      fallback = null;
      updateGrafts(nowNanos);
    }
  }

  private void updatePartitionState(long nowNanos) {
    Predicate<Integer> hasLapsed =
        shard -> context.isFarBehind(shard, nowNanos) && context.sink().getReceivedTick(shard) > 0;
    isPartitioned = shards.stream().allMatch(hasLapsed);
    if (isPartitioned) {
      isHealing = true;
      healDeadlineNanos = nowNanos + MAX_HEAL_NANOS;
    } else if (isHealing
        && (nowNanos >= healDeadlineNanos || shards.stream().noneMatch(hasLapsed))) {
      isHealing = false;
      for (Link link : Arrays.asList(parent, fallback)) {
        if (link != null) {
          link.silenceStartNanos = Math.min(link.silenceStartNanos, nowNanos + CONGESTION_NANOS);
        }
      }
    }
  }

  void renewGrafts(long nowNanos) {
    grafted.forEach(upstream -> sendGraft(upstream, false, nowNanos));
  }

  /** Returns the lazy links: the first fallbacks, whose digests show whether the parent lags. */
  List<Address> listDigestPeers() {
    return candidates.size() < 2
        ? candidates
        : candidates.subList(1, Math.min(3, candidates.size()));
  }

  /** Returns whether every candidate is silent, so that this edge must act as a gateway. */
  boolean isOrphaned() {
    return parent != null && failedFallbackCount >= candidates.size();
  }

  /** Returns whether every shard of the stripe was far behind at the last maintenance. */
  boolean isPartitioned() {
    return isPartitioned;
  }

  List<Address> getUpstreams() {
    return grafted;
  }

  /** Tolerates silence until the next request for a long gap, which keeps upstreams busy. */
  void postponeFailover(long nowNanos) {
    for (Link link : Arrays.asList(parent, fallback)) {
      if (link != null && !link.isSuspected) {
        link.silenceStartNanos = Math.max(link.silenceStartNanos, nowNanos + LONG_GAP_NANOS);
      }
    }
  }

  /** Returns the upstreams, with the one to ask for a long gap first. */
  List<Address> listRepairUpstreams() {
    return parent != null && parent.isSuspected ? grafted.reversed() : grafted;
  }

  long getFailoverCount() {
    return failoverCount;
  }

  private void graftNextFallback(long nowNanos) {
    if (candidates.size() > 1) {
      int previousIndex = fallback == null ? 0 : Math.max(0, candidates.indexOf(fallback.address));
      Address address = candidates.get(1 + previousIndex % (candidates.size() - 1));
      failoverCount += grafted.contains(address) ? 0 : 1;
      fallback = new Link(address, nowNanos);
      updateGrafts(nowNanos);
    }
  }

  private void updateGrafts(long nowNanos) {
    List<Address> upstreams = new ArrayList<>(siblings);
    for (Link link : Arrays.asList(parent, fallback)) {
      if (link != null) {
        upstreams.add(link.address);
      }
    }
    for (Address upstream : upstreams) {
      if (!grafted.contains(upstream)) {
        sendGraft(upstream, true, nowNanos);
      }
    }
    for (Address upstream : grafted) {
      if (!upstreams.contains(upstream)) {
        context.network().send(upstream, new BroadcastMessage.Prune(shards));
      }
    }
    grafted = List.copyOf(upstreams);
  }

  /** A long gap is left to a repair request, which goes to one upstream only. */
  private void sendGraft(Address upstream, boolean isNew, long nowNanos) {
    context.clocks().requestSample(upstream, nowNanos);
    List<Cursor> cursors = new ArrayList<>(shards.size());
    for (int shard : shards) {
      cursors.add(context.createCursor(shard, isNew && !context.isFarBehind(shard, nowNanos)));
    }
    context.network().send(upstream, new BroadcastMessage.Graft(cursors));
  }
}
