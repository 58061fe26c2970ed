package dev.candor.core.broadcast;

import dev.candor.core.delta.DeltaRow;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.repair.FrameLog;
import dev.candor.core.repair.RepairMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where an edge receives one stripe: it follows whoever is ahead.
 *
 * <p>The edge always subscribes to its parent, or as a gateway to the other gateways. A digest that
 * shows a tick which they then fail to deliver makes it follow that digest's sender too: a peer, or
 * as a reserve gateway the origins. So does a digest that offers a later stamp for a lease that is
 * about to lapse. It stops once the parent has kept up for a hold time. No node judges its own
 * health, so a slow edge is bypassed whatever the cause.
 */
final class SourceSelector {
  static final int NO_SOURCE_RANK = Short.MAX_VALUE;

  /** Four times the reference rate of a shard. */
  private static final int STORM_IDS_PER_TICK = 16;

  /** The hold time doubles with each relapse, up to this. */
  private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The time for a reserve that an origin has admitted to pass a long gap on to the others. */
  private static final long RESERVE_TIMEOUT_NANOS = EdgeContext.LONG_GAP_NANOS * 3 / 4;

  /** A tick that {@code sender} had, and by when the present upstreams must deliver it. */
  private static final class Lead {
    final Address sender;
    final int shard;
    final long tick;
    long deadlineNanos;

    Lead(Address sender, int shard, long tick, long deadlineNanos) {
      this.sender = sender;
      this.shard = shard;
      this.tick = tick;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final int stripe;
  private final EdgeContext context;
  private final BroadcastSettings settings;
  private final StreamMonitor monitor;
  private final Upstreams upstreams;
  private List<Address> parents = List.of();
  private boolean isRankedGateway;
  private boolean isActingReserve;
  private int reserveRank;
  private @Nullable Address followed;
  private @Nullable Lead peerLead;
  private @Nullable Lead originLead;

  /** The cause of the last failover, until it is delivered with a lease or its deadline passes. */
  private @Nullable Lead awaitedLead;

  private long lastRoundNanos;
  private long reserveStartNanos;
  private long switchNanos = Stamps.NONE;
  private long returnNanos = Stamps.NONE;
  private long parentLagNanos;
  private long followedLagNanos;
  private long holdNanos;
  private long failoverCount;
  private long stormEndNanos = Stamps.NONE;

  SourceSelector(int stripe, EdgeContext context, StreamMonitor monitor, Upstreams upstreams) {
    this.stripe = stripe;
    this.context = context;
    this.settings = context.settings();
    this.monitor = monitor;
    this.upstreams = upstreams;
    holdNanos = 2 * settings.renewNanos();
  }

  /** The previous upstreams stay until the new ones have kept up for the hold time. */
  void setPosition(TreePosition position, int newReserveRank, long nowNanos) {
    List<Address> newParents =
        position.depth() == 0 ? position.parents() : position.parents().subList(0, 1);
    if (!newParents.equals(parents) || isRankedGateway != (position.depth() == 0)) {
      if (followed == null && !parents.isEmpty()) {
        followed = parents.getFirst();
      }
      if (followed != null && newParents.contains(followed)) {
        followed = null;
      }
      parents = newParents;
      isActingReserve = isGateway() && position.depth() > 0;
      reserveStartNanos = isRankedGateway ? nowNanos : reserveStartNanos;
      isRankedGateway = position.depth() == 0;
      parentLagNanos = nowNanos;
      followedLagNanos = nowNanos;
      upstreams.requestUpdate();
    }
    reserveRank = newReserveRank;
  }

  boolean isGateway() {
    return isRankedGateway || isActingReserve;
  }

  /** Forgets who was ahead. After a stall of this edge, that may be due to its own backlog. */
  void discardLeads() {
    peerLead = null;
    originLead = null;
  }

  boolean isActingReserve() {
    return isActingReserve;
  }

  /** Returns whether this reserve has waited in vain for a lease of {@code shard}. */
  boolean isUnserved(int shard, long nowNanos) {
    return isActingReserve
        && nowNanos - reserveStartNanos > RESERVE_TIMEOUT_NANOS
        && context.isFarBehind(shard, nowNanos)
        && !monitor.awaitsLongGap(shard, nowNanos);
  }

  /**
   * Returns where this edge's stream enters the region: 0 at a gateway, and otherwise 1 plus the
   * rank of the reserve. A reserve yields only to a lower rank, and so never to its own stream. A
   * gateway that lacks its origins and follows a peer therefore has that peer's rank.
   */
  int getSourceRank() {
    boolean dependsOnPeer =
        isRankedGateway
            && followed != null
            && !monitor.shards.stream().allMatch(shard -> isOriginCurrent(shard, lastRoundNanos));
    if (isGateway() && !dependsOnPeer) {
      return isRankedGateway ? 0 : 1 + reserveRank;
    }
    Upstream upstream =
        upstreams.find(followed != null || parents.isEmpty() ? followed : parents.getFirst());
    return upstream == null ? NO_SOURCE_RANK : upstream.getSourceRank(stripe);
  }

  /** Lists the edges of this region to subscribe to. */
  List<Address> listSources() {
    return Stream.concat(parents.stream(), Stream.ofNullable(followed)).toList();
  }

  /** Lists the stripe's other gateways, or none unless this edge is a ranked gateway. */
  List<Address> listOtherGateways() {
    return isRankedGateway ? parents : List.of();
  }

  long getFailoverCount() {
    return failoverCount;
  }

  /** Returns when every edge that this one subscribes to will have been silent for the timeout. */
  long getSilenceDeadlineNanos() {
    long activeNanos = getActiveNanos(followed);
    for (Address parent : parents) {
      activeNanos = Math.max(activeNanos, getActiveNanos(parent));
    }
    return isGateway() ? Long.MAX_VALUE : activeNanos + context.getSilenceNanos();
  }

  /** Returns whether every parent has been silent for the timeout. */
  boolean isParentSilent(long nowNanos) {
    return parents.stream()
        .allMatch(parent -> nowNanos - getActiveNanos(parent) >= context.getSilenceNanos());
  }

  /** Stops following {@code peer}, and forgets that it was ahead. */
  void dropPeer(Address peer, long nowNanos) {
    if (peerLead != null && peerLead.sender.equals(peer)) {
      peerLead = null;
    }
    if (peer.equals(followed)) {
      followed = null;
      returnNanos = nowNanos;
      upstreams.requestUpdate();
    }
  }

  /**
   * Extends the deadlines by the time of a transfer: a second stream would only slow a busy one.
   */
  void recordTransfer(long transferNanos, long nowNanos) {
    extendLead(peerLead, transferNanos, nowNanos);
    extendLead(originLead, transferNanos, nowNanos);
  }

  /** Returns whether {@code row} has far more IDs a tick than the reference load. */
  static boolean isStormRow(DeltaRow row) {
    return isStorm(row.getIdCount(), row.toTick() - row.fromTick());
  }

  static boolean isStorm(long idCount, long tickCount) {
    return idCount > STORM_IDS_PER_TICK * Math.max(0, tickCount);
  }

  void recordLargeRow(DeltaRow row, long nowNanos) {
    if (isStormRow(row) || FrameLog.isBulk(row)) {
      recordStorm(nowNanos);
    }
  }

  void recordStorm(long nowNanos) {
    stormEndNanos = nowNanos + Stamps.LEASE_NANOS;
  }

  /**
   * Returns whether lag gets as much time as a long gap. A storm, like the gaps of a heal, slows
   * all edges at once, and their second streams would double its cost (journal/cursors.md).
   */
  boolean isInStorm(long nowNanos) {
    return nowNanos < stormEndNanos;
  }

  void onOriginDigest(Address origin, int shard, long tick, long stampNanos, long nowNanos) {
    // A peer with a better lease gets the first turn.
    if (!isGateway()
        && isBetterLease(shard, tick, stampNanos, nowNanos)
        && monitor.getOldLeaseDurationNanos(shard, nowNanos) > Stamps.LEASE_NANOS) {
      awaitLead(origin, shard, tick, nowNanos);
      actAsReserve(nowNanos);
    } else if (originLead == null && !isGateway() && monitor.lacksTick(shard, tick, nowNanos)) {
      // After a partition there is no lease to save, and the gateways are about to fetch the gap.
      long delayNanos =
          (context.isFarBehind(shard, nowNanos) || isInStorm(nowNanos))
              ? Relay.EXPIRY_NANOS
              : 2 * context.getSilenceNanos();
      originLead = new Lead(origin, shard, tick, nowNanos + delayNanos);
    }
  }

  void onPeerDigest(Address peer, RepairMessage.Digest digest, long nowNanos) {
    if (peer.equals(followed)
        || parents.contains(peer)
        || nowNanos - switchNanos < context.getSilenceNanos()) {
      return;
    }
    int leadIndex = -1;
    long leadTicks = 0;
    boolean isComplete = true;
    boolean hasBetterLease = false;
    for (int index = 0; index < monitor.shards.size(); index++) {
      int shard = monitor.shards.get(index);
      long stampNanos = digest.estimateStampNanos(index);
      // A peer that would yield no lease must not replace one that does.
      long tick =
          Stamps.isFresh(stampNanos, nowNanos) || !hasLease(shard, nowNanos)
              ? digest.ticks().get(index)
              : 0;
      hasBetterLease |= isBetterLease(shard, tick, stampNanos, nowNanos);
      // A lease that can still be saved comes first.
      long aheadTicks =
          hasLongGap(shard, nowNanos) ? 1 : 1 + tick - context.sink().getReceivedTick(shard);
      isComplete &= tick > 0 || monitor.isLagging(shard, nowNanos);
      if (aheadTicks > leadTicks && monitor.lacksTick(shard, tick, nowNanos)) {
        leadIndex = index;
        leadTicks = aheadTicks;
      }
    }
    if (isActingReserve
        && isComplete
        && digest.sourceRank() < getSourceRank()
        && nowNanos - switchNanos > holdNanos
        && !keepsUp(followed, nowNanos)) {
      followPeer(peer, nowNanos);
    } else if ((hasBetterLease && nowNanos - switchNanos > settings.renewNanos())
        || (leadIndex >= 0
            && nowNanos >= getSilenceDeadlineNanos()
            && !hasLongGap(monitor.shards.get(leadIndex), nowNanos))) {
      recordFailover(nowNanos);
      followPeer(peer, nowNanos);
    } else if (leadIndex >= 0) {
      int shard = monitor.shards.get(leadIndex);
      long delayNanos =
          (hasLongGap(shard, nowNanos) || isInStorm(nowNanos))
              ? EdgeContext.LONG_GAP_NANOS
              : settings.bundleNanos()
                  + context.getPushDelayNanos()
                  + (monitor.isLagging(shard, nowNanos) ? 0 : context.getSilenceNanos());
      if (peerLead == null
          || peerLead.deadlineNanos > nowNanos + delayNanos + Stamps.LEASE_NANOS / 2) {
        peerLead = new Lead(peer, shard, digest.ticks().get(leadIndex), nowNanos + delayNanos);
      }
    }
  }

  /** As {@link StreamMonitor#isBetterLease}, but in a storm only once the lease has lapsed. */
  boolean isBetterLease(int shard, long tick, long stampNanos, long nowNanos) {
    return monitor.isBetterLease(shard, tick, stampNanos, nowNanos)
        && !(isInStorm(nowNanos) && hasLease(shard, nowNanos));
  }

  /** Follows the sender of a tick that is overdue, and returns the next deadline. */
  long checkLeads(long nowNanos) {
    if (peerLead != null && !monitor.lacksTick(peerLead.shard, peerLead.tick, nowNanos)) {
      peerLead = null;
    } else if (peerLead != null && nowNanos >= getDeadlineNanos(peerLead)) {
      Address sender = peerLead.sender;
      awaitLead(sender, peerLead.shard, peerLead.tick, nowNanos);
      recordFailover(nowNanos);
      followPeer(sender, nowNanos);
    }
    if (originLead != null && !monitor.lacksTick(originLead.shard, originLead.tick, nowNanos)) {
      originLead = null;
    } else if (originLead != null && peerLead == null && nowNanos >= getDeadlineNanos(originLead)) {
      awaitLead(originLead.sender, originLead.shard, originLead.tick, nowNanos);
      actAsReserve(nowNanos);
    }
    Lead next = peerLead == null ? originLead : peerLead;
    return next == null ? Long.MAX_VALUE : getDeadlineNanos(next);
  }

  private long getDeadlineNanos(Lead lead) {
    return Math.max(lead.deadlineNanos, monitor.getEarliestFailoverNanos(lead.shard));
  }

  /** Subscribes to the origins, and to detours, until the parent or a peer keeps up. */
  void actAsReserve(long nowNanos) {
    recordFailover(nowNanos);
    originLead = null;
    isActingReserve = !isRankedGateway;
    followedLagNanos = nowNanos;
    upstreams.requestUpdate();
  }

  /** Drops the sources that are no longer needed. Runs before each sample of the monitor. */
  void checkReturn(long nowNanos) {
    lastRoundNanos = nowNanos;
    if (awaitedLead != null && !isAwaited(awaitedLead, nowNanos)) {
      awaitedLead = null;
    }
    if (awaitedLead != null
        || (followed == null && !isActingReserve)
        || monitor.awaitsLongGapExceptFrom(parents, nowNanos)) {
      // Every upstream of a stalled shard seems current, and a long gap takes several round trips.
      parentLagNanos = nowNanos;
      followedLagNanos = nowNanos;
      return;
    }
    boolean isDefaultCurrent =
        isRankedGateway
            ? monitor.shards.stream()
                .allMatch(
                    shard ->
                        isOriginCurrent(shard, nowNanos)
                            || parents.stream()
                                .anyMatch(parent -> isCurrent(parent, shard, nowNanos)))
            : !parents.isEmpty() && keepsUp(parents.getFirst(), nowNanos);
    parentLagNanos = isDefaultCurrent ? parentLagNanos : nowNanos;
    followedLagNanos = keepsUp(followed, nowNanos) ? followedLagNanos : nowNanos;
    boolean returnsToParent =
        (followed != null || isActingReserve) && nowNanos - parentLagNanos >= holdNanos;
    if (returnsToParent || (isActingReserve && nowNanos - followedLagNanos >= holdNanos)) {
      followed = returnsToParent ? null : followed;
      isActingReserve = false;
      returnNanos = nowNanos;
      upstreams.requestUpdate();
    }
  }

  boolean isOriginCurrent(int shard, long nowNanos) {
    return context.topology().origins().get(shard).stream()
        .anyMatch(origin -> isCurrent(origin, shard, nowNanos));
  }

  private void awaitLead(Address sender, int shard, long tick, long nowNanos) {
    awaitedLead =
        new Lead(
            sender, shard, tick, nowNanos + RESERVE_TIMEOUT_NANOS + EdgeContext.LONG_GAP_NANOS);
  }

  private boolean isAwaited(Lead lead, long nowNanos) {
    return (context.sink().getReceivedTick(lead.shard) < lead.tick
            || !hasLease(lead.shard, nowNanos))
        && (nowNanos < lead.deadlineNanos || monitor.awaitsLongGap(lead.shard, nowNanos));
  }

  boolean hasLease(int shard, long nowNanos) {
    return Stamps.isFresh(context.sink().getStampNanos(shard), nowNanos);
  }

  boolean hasLongGap(int shard, long nowNanos) {
    return context.sink().getReceivedTick(shard) > 0 && context.isFarBehind(shard, nowNanos);
  }

  private boolean isCurrent(Address address, int shard, long nowNanos) {
    Upstream upstream = upstreams.find(address);
    return upstream != null && monitor.isCurrent(upstream, shard, nowNanos);
  }

  private boolean keepsUp(@Nullable Address address, long nowNanos) {
    Upstream upstream = upstreams.find(address);
    return upstream != null
        && nowNanos - upstream.activeNanos < context.getSilenceNanos()
        // A stream from the same reserve may have passed through this edge.
        && upstream.getSourceRank(stripe) < Math.max(1, getSourceRank())
        && monitor.shards.stream().allMatch(shard -> monitor.isCurrent(upstream, shard, nowNanos));
  }

  private long getActiveNanos(@Nullable Address address) {
    Upstream upstream = upstreams.find(address);
    return upstream == null ? Stamps.NONE : upstream.activeNanos;
  }

  private static void extendLead(@Nullable Lead lead, long transferNanos, long nowNanos) {
    if (lead != null && lead.deadlineNanos < nowNanos + Stamps.LEASE_NANOS / 4) {
      lead.deadlineNanos += Math.min(transferNanos, Stamps.LEASE_NANOS / 4);
    }
  }

  private void recordFailover(long nowNanos) {
    failoverCount++;
    parentLagNanos = nowNanos;
    if (followed == null && !isActingReserve) {
      holdNanos =
          nowNanos - returnNanos < 4 * holdNanos && !context.pushInterval().isSaturated()
              ? Math.min(2 * holdNanos, MAX_HOLD_NANOS)
              : 2 * settings.renewNanos();
    }
  }

  private void followPeer(Address peer, long nowNanos) {
    followed = peer;
    peerLead = null;
    switchNanos = nowNanos;
    followedLagNanos = nowNanos;
    if (originLead != null) {
      originLead.deadlineNanos =
          Math.max(originLead.deadlineNanos, nowNanos + settings.getHeartbeatNanos());
    }
    upstreams.requestUpdate();
  }
}
