package dev.candor.core.fill;

import dev.candor.core.cache.Entry;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one shard's keys for the region, each version at most once.
 *
 * <p>A key has one flight at a time, and a query lists the versions already held. A slow answer is
 * never asked for again: an overdue flight sends a barrier, which the origin answers in order, so
 * only an answer that is missing when the barrier returns is lost. On a new route a query keeps its
 * ID, and the origin executes only the first copy. The flight of a hot key becomes a subscription,
 * and lasts while its pushed versions are read.
 */
final class OriginFetcher {
  static final int MAX_FLIGHT_COUNT = 16_384;

  private static final long BARRIER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * Barriers follow an overdue query this often. On an otherwise idle connection, their
   * acknowledgements let TCP detect a loss in one round trip, without its timeout's backoff.
   */
  private static final long LOSS_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(70);

  /** The transport closes a silent connection within this time, so no answer arrives later. */
  private static final long DIRECT_ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A silent detour may be paused, with answers that it will still relay. */
  private static final long DETOUR_ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(7);

  private static final long FAILING_NANOS = TimeUnit.MILLISECONDS.toNanos(1_400);
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final FillContext context;
  private final int shard;
  private final Owners owners;
  private final LostFills lostFills;
  private final HandoverSender handover;
  private final OriginRoute route;
  private final boolean isPushEnabled;
  private final HotKeyDetector hotKeys = new HotKeyDetector();
  private final Map<String, OriginFlight> flights = new LinkedHashMap<>();
  private final Long2ObjectHashMap<OriginFlight> byQueryId = new Long2ObjectHashMap<>();
  private long progressNanos;
  private long checkedNanos;

  /** A clock that stops while this edge is paused, and so reads no answers. */
  private long runningNanos;

  /** When the first query since the last installed answer was sent. */
  private long unfilledSinceNanos = Long.MAX_VALUE;

  private long barrierNanos = Stamps.NONE;
  private long countedBarrierNanos = Stamps.NONE;

  OriginFetcher(
      FillContext context,
      int shard,
      Owners owners,
      LostFills lostFills,
      HandoverSender handover,
      OriginRoute route,
      boolean isPushEnabled) {
    this.context = context;
    this.shard = shard;
    this.owners = owners;
    this.lostFills = lostFills;
    this.handover = handover;
    this.route = route;
    this.isPushEnabled = isPushEnabled;
    context.state().getStream(shard).extendRetention();
  }

  @Nullable OriginFlight getFlight(String key) {
    return flights.get(key);
  }

  /** Returns a new flight, which {@link #resume} starts, or null at the limit. */
  @Nullable OriginFlight createFlight(String key) {
    return flights.size() >= MAX_FLIGHT_COUNT
        ? null
        : flights.computeIfAbsent(key, OriginFlight::new);
  }

  /**
   * Answers what it can for a flight with no outstanding query, then asks the origin or ends it.
   */
  void resume(OriginFlight flight, long nowNanos) {
    flight.completeCovered(context.store(), nowNanos);
    Address nextHop = route.getNextHop();
    if (nextHop == null || flight.waiters.isEmpty()) {
      endFlight(flight, FillStatus.UNAVAILABLE, nowNanos);
    } else {
      sendQuery(flight, nextHop, nowNanos);
    }
  }

  void onAnswer(Address sender, FillAnswer answer, boolean isInHistory, long nowNanos) {
    OriginFlight flight = byQueryId.get(answer.queryId());
    boolean isFromNextHop = sender.equals(route.getNextHop());
    if (isFromNextHop) {
      progressNanos = nowNanos;
    }
    if (flight == null) {
      // An edge's answer to a ping is empty too.
      if (isFromNextHop && answer.status() == FillStatus.OK && answer.fills().isEmpty()) {
        onBarrier(sender, answer.queryId(), nowNanos);
      }
    } else if (answer.status() == FillStatus.OVERLOADED) {
      endFlight(flight, FillStatus.OVERLOADED, nowNanos);
    } else if (answer.fills().isEmpty()) {
      detachQuery(flight);
    } else {
      Entry newest =
          isInHistory ? context.install(flight.key, answer, flight.held, true, nowNanos) : null;
      if (newest != null) {
        onVersions(flight, answer, newest, nowNanos);
      } else if (runningNanos >= flight.formerRouteExpiryNanos) {
        onUnusableAnswer(flight, sender, answer);
      }
    }
  }

  /** A subscription has to end before the next query, or both would deliver the same versions. */
  private void onUnusableAnswer(OriginFlight flight, Address sender, FillAnswer answer) {
    if (answer.status() != FillStatus.SUBSCRIBED) {
      abandonQuery(flight);
    } else if (!flight.isCancelled) {
      cancelSubscription(flight, sender);
    }
  }

  private void cancelSubscription(OriginFlight flight, Address nextHop) {
    flight.isCancelled = true;
    sendControl(nextHop, flight.queryId, FillQuery.Mode.CANCEL);
  }

  /** Returns whether this edge's queries have stopped yielding versions. */
  boolean isFailing(long nowNanos) {
    return unfilledSinceNanos < nowNanos - FAILING_NANOS;
  }

  boolean isIdle() {
    return flights.isEmpty() && !route.isSuspected();
  }

  /** Expires waiters, follows a new leader or route, renews subscriptions and retries queries. */
  void checkTimeouts(long nowNanos) {
    runningNanos += Math.clamp(nowNanos - checkedNanos, 0, PeerLiveness.MAX_UPDATE_INTERVAL_NANOS);
    checkedNanos = nowNanos;
    route.update(byQueryId.isEmpty() ? 0 : nowNanos - progressNanos, nowNanos);
    Address nextHop = route.getNextHop();
    flights.values().stream()
        .filter(
            flight ->
                flight.query != null
                    && (flight.epoch != getEpoch() || !Objects.equals(flight.nextHop, nextHop)))
        .sorted((left, right) -> Long.signum(left.queryId - right.queryId))
        .forEachOrdered(flight -> rerouteQuery(flight, nextHop));
    for (OriginFlight flight : List.copyOf(flights.values())) {
      flight.fail(demand -> demand.deadlineNanos() <= nowNanos, FillStatus.TIMED_OUT, nowNanos);
      if (flight.nextHop != null) {
        maintainQuery(flight, flight.nextHop, nowNanos);
      } else if (flight.query == null && flight.formerOwnerCount == 0) {
        resume(flight, nowNanos);
      } else if (flight.query != null && runningNanos >= flight.formerRouteExpiryNanos) {
        abandonQuery(flight);
      }
    }
  }

  private void rerouteQuery(OriginFlight flight, @Nullable Address nextHop) {
    if (flight.epoch != getEpoch()) {
      abandonQuery(flight);
      return;
    }
    if (flight.nextHop != null) {
      boolean wasDirect = flight.nextHop.equals(context.getLeader(shard));
      flight.formerRouteExpiryNanos =
          Math.max(
              flight.formerRouteExpiryNanos,
              runningNanos
                  + (wasDirect ? DIRECT_ANSWER_TIMEOUT_NANOS : DETOUR_ANSWER_TIMEOUT_NANOS));
    }
    flight.nextHop = nextHop;
    FillQuery query = Objects.requireNonNull(flight.query);
    if (nextHop != null) {
      enqueueQuery(nextHop, query);
      if (query.mode() == FillQuery.Mode.SUBSCRIBE) {
        enqueueQuery(nextHop, FillQuery.createRedirect(query.id(), ++flight.routeNumber));
      }
    }
  }

  private void sendQuery(OriginFlight flight, Address nextHop, long nowNanos) {
    boolean isHot =
        hotKeys.shouldSubscribe(flight.key, getInvalidNanos(flight.key), nowNanos)
            && isPushEnabled
            && isOwner(flight, nowNanos);
    flight.fromTick = ShardReader.Lookup.LATEST;
    for (OriginFlight.Waiter waiter : flight.waiters) {
      flight.fromTick =
          Math.min(flight.fromTick, isHot ? waiter.demand().tick() : waiter.demand().fromTick());
    }
    flight.held = context.store().listVersions(flight.key, flight.fromTick);
    flight.nextHop = nextHop;
    flight.epoch = getEpoch();
    flight.queryId = context.queries().allocateQueryId();
    flight.activityNanos = nowNanos;
    flight.startTerm(nowNanos);
    if (byQueryId.isEmpty()) {
      progressNanos = nowNanos;
    }
    byQueryId.put(flight.queryId, flight);
    unfilledSinceNanos = Math.min(unfilledSinceNanos, nowNanos);

    boolean isLatest = flight.fromTick == ShardReader.Lookup.LATEST;
    FillQuery.Mode rangeMode = isHot ? FillQuery.Mode.SUBSCRIBE : FillQuery.Mode.EXACT;
    flight.query =
        new FillQuery(
            flight.queryId,
            isLatest ? FillQuery.Mode.LATEST : rangeMode,
            flight.key,
            isLatest ? 0 : flight.fromTick,
            flight.held.stream().map(Entry::getVersion).toList(),
            getReason(flight));
    enqueueQuery(nextHop, flight.query);
  }

  private long getInvalidNanos(String key) {
    Entry newest = context.store().getNewest(key);
    long currentThrough = newest == null ? 0 : context.store().getCurrentThrough(newest);
    return TimeUnit.MILLISECONDS.toNanos(
        context.state().getStream(shard).getReceivedTick() - currentThrough);
  }

  private FillReason getReason(OriginFlight flight) {
    boolean isHeld = !flight.held.isEmpty() && flight.held.getFirst().isOwned();

    return lostFills.getReason(flight.key, isHeld);
  }

  private void onVersions(OriginFlight flight, FillAnswer answer, Entry newest, long nowNanos) {
    lostFills.setUnanswered(flight.key, false);
    unfilledSinceNanos = Long.MAX_VALUE;
    boolean hasChanged =
        !flight.held.isEmpty() && !flight.held.getFirst().getVersion().equals(newest.getVersion());
    if (answer.status() != FillStatus.SUBSCRIBED) {
      hotKeys.onFilled(flight, hasChanged, nowNanos);
    } else if (hasChanged && flight.isSubscribed) {
      flight.pushedVersionCount++;
      flight.readVersionCount += flight.held.getFirst().isRead() ? 1 : 0;
    }
    flight.isSubscribed = answer.status() == FillStatus.SUBSCRIBED;
    flight.completeCovered(context.store(), nowNanos);
    // The origin no longer has these ticks, or will not push them. Their reads start again.
    long answeredTick = answer.fills().getLast().stored().currentThrough();
    flight.fail(
        demand ->
            demand.tick() <= answeredTick
                && (flight.isSubscribed || demand.tick() >= flight.fromTick),
        FillStatus.OK,
        nowNanos);
    if (flight.isSubscribed) {
      // A push over a former route can arrive after a newer one.
      flight.held =
          List.of(
              Objects.requireNonNullElse(context.store().getNewest(flight.key), newest), newest);
      flight.activityNanos = nowNanos;
      flight.missedBarrierCount = 0;
    } else {
      detachQuery(flight);
      resume(flight, nowNanos);
    }
  }

  private void maintainQuery(OriginFlight flight, Address nextHop, long nowNanos) {
    if (flight.isSubscribed && !flight.isCancelled) {
      renewOrCancel(flight, nextHop, nowNanos);
    }
    ShardStream stream = context.state().getStream(shard);
    // The lease's age estimates the round trip.
    boolean isOverdue =
        !flight.isSubscribed && nowNanos - flight.activityNanos > stream.getLeaseAgeNanos(nowNanos);
    if (nowNanos - Math.max(flight.activityNanos, barrierNanos)
            >= (isOverdue ? LOSS_PROBE_INTERVAL_NANOS : BARRIER_INTERVAL_NANOS)
        && stream.isLeaseLive(nowNanos)) {
      barrierNanos = nowNanos;
      sendControl(nextHop, context.queries().allocateQueryId(), FillQuery.Mode.BARRIER);
    }
  }

  private void renewOrCancel(OriginFlight flight, Address nextHop, long nowNanos) {
    boolean isDue = nowNanos - flight.renewedNanos >= RENEWAL_INTERVAL_NANOS;
    if (!isOwner(flight, nowNanos) || (isDue && HotKeyDetector.isMostlyUnread(flight))) {
      cancelSubscription(flight, nextHop);
    } else if (isDue && flight.readVersionCount > 0) {
      flight.startTerm(nowNanos);
      sendControl(nextHop, flight.queryId, FillQuery.Mode.RENEW);
    }
  }

  private boolean isOwner(OriginFlight flight, long nowNanos) {
    return context
        .self()
        .address()
        .equals(owners.selectOwner(flight.key, shard, List.of(), nowNanos));
  }

  private void onBarrier(Address sender, long barrierId, long nowNanos) {
    boolean isCounted = nowNanos - countedBarrierNanos >= BARRIER_INTERVAL_NANOS * 3 / 4;
    if (isCounted) {
      countedBarrierNanos = nowNanos;
    }
    for (OriginFlight flight : flights.values()) {

      // Pushes are not ordered with barriers, so a subscription may miss one.
      if (sender.equals(flight.nextHop)
          && FillQuery.isLaterId(barrierId, flight.queryId)
          && runningNanos >= flight.formerRouteExpiryNanos
          && (!flight.isSubscribed || (isCounted && ++flight.missedBarrierCount > 2))) {
        abandonQuery(flight);
      }
    }
  }

  private void sendControl(Address nextHop, long queryId, FillQuery.Mode mode) {
    enqueueQuery(nextHop, FillQuery.createControl(queryId, mode));
  }

  private void enqueueQuery(Address nextHop, FillQuery query) {
    context.queries().add(nextHop, shard, FillMessage.Target.ORIGIN, query);
  }

  /** Gives up on a query that the origin may have answered. */
  private void abandonQuery(OriginFlight flight) {
    lostFills.setUnanswered(flight.key, true);
    detachQuery(flight);
  }

  private void detachQuery(OriginFlight flight) {
    byQueryId.remove(flight.queryId);
    flight.query = null;
    flight.nextHop = null;
    flight.isSubscribed = false;
  }

  private void endFlight(OriginFlight flight, FillStatus status, long nowNanos) {
    detachQuery(flight);
    flights.remove(flight.key);
    if (!owners.isPrimary(flight.key, shard, nowNanos)) {
      owners.addOwnedKey(flight.key, shard, nowNanos);
      handover.addKey(flight.key);
    }
    flight.fail(demand -> true, status, nowNanos);
  }

  private long getEpoch() {
    return context.state().getStream(shard).getWitness().lineage().epoch();
  }
}
