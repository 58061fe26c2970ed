package dev.candor.core.fill;

import dev.candor.core.cache.Entry;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.node.Address;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Queries other edges of the region. Equal queries share one flight. */
final class PeerFetcher {
  /** Repeating a query to an edge is harmless, because the owner collapses it. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  private static final long MIN_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private record FlightKey(Address address, FillMessage.Target target, String key, long fromTick) {}

  private record Flight(
      FlightKey key,
      long queryId,
      long sentNanos,
      List<Entry> held,
      List<Fetcher.Callback> callbacks) {}

  private final FillContext context;
  private final Map<FlightKey, Flight> flights = new LinkedHashMap<>();
  private final Long2ObjectHashMap<Flight> byQueryId = new Long2ObjectHashMap<>();

  PeerFetcher(FillContext context) {
    this.context = context;
  }

  /**
   * Calls back once with the peer's answer, which need not cover {@code demand} if the flight began
   * earlier, or with {@link FillStatus#TIMED_OUT}.
   */
  void query(
      Address address,
      FillMessage.Target target,
      Demand demand,
      Fetcher.Callback callback,
      long nowNanos) {
    FlightKey key = new FlightKey(address, target, demand.key(), demand.fromTick());
    Flight flight = flights.get(key);
    if (flight == null) {
      List<Entry> held = context.store().listVersions(demand.key(), demand.fromTick());
      flight =
          new Flight(key, context.queries().allocateQueryId(), nowNanos, held, new ArrayList<>(1));
      flights.put(key, flight);
      byQueryId.put(flight.queryId, flight);
      FillQuery query =
          new FillQuery(
              flight.queryId,
              demand.isExact() ? FillQuery.Mode.EXACT : FillQuery.Mode.LATEST,
              demand.key(),
              demand.tick(),
              held.stream().map(Entry::getVersion).toList(),
              FillReason.FIRST_READ);
      context.queries().add(address, demand.shard(), target, query);
    }
    flight.callbacks.add(callback);
  }

  /**
   * Completes the flight of {@code answer}, and returns false if there is none.
   *
   * @param isInHistory whether the answer was read from the history that this edge follows
   */
  boolean onAnswer(FillAnswer answer, boolean isInHistory, long nowNanos) {
    Flight flight = byQueryId.get(answer.queryId());
    if (flight != null && (isInHistory || answer.fills().isEmpty())) {
      boolean isOwner = flight.key.target == FillMessage.Target.FORMER_OWNER;
      completeFlight(
          flight,
          answer.status(),
          context.install(flight.key.key, answer, flight.held, isOwner, nowNanos),
          nowNanos);
    }
    return flight != null;
  }

  boolean isIdle() {
    return flights.isEmpty();
  }

  void checkTimeouts(long nowNanos) {
    List<Flight> expired = new ArrayList<>();
    for (Flight flight : flights.values()) {
      long ageNanos = nowNanos - flight.sentNanos;
      if (ageNanos < MIN_OVERDUE_NANOS) {
        break;
      }
      if (ageNanos >= getOverdueNanos(flight.key, nowNanos)
          || context.network().isRefusing(flight.key.address)) {
        context.liveness().pingPeer(flight.key.address, nowNanos);
      }
      if (ageNanos > TIMEOUT_NANOS || isAbandoned(flight.key, nowNanos)) {
        expired.add(flight);
      }
    }
    expired.forEach(flight -> completeFlight(flight, FillStatus.TIMED_OUT, null, nowNanos));
  }

  private boolean isAbandoned(FlightKey key, long nowNanos) {
    return key.target == FillMessage.Target.FORMER_OWNER
        ? context.liveness().isGone(key.address, nowNanos)
        : context.liveness().isUnreachable(key.address, nowNanos);
  }

  /** An owner may have to ask the origin, whose round trip the lease's age estimates. */
  private long getOverdueNanos(FlightKey key, long nowNanos) {
    if (key.target == FillMessage.Target.FORMER_OWNER) {
      return MIN_OVERDUE_NANOS;
    }
    ShardStream stream = context.state().getStream(context.topology().getShard(key.key));
    return Math.min(MIN_OVERDUE_NANOS + stream.getLeaseAgeNanos(nowNanos), MAX_OVERDUE_NANOS);
  }

  private void completeFlight(
      Flight flight, FillStatus status, @Nullable Entry entry, long nowNanos) {
    flights.remove(flight.key);
    byQueryId.remove(flight.queryId);
    flight.callbacks.forEach(callback -> callback.onFetched(status, entry, nowNanos));
  }
}
