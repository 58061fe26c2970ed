package dev.candor.core.region;

import dev.candor.core.cache.HeldVersion;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.FillQuery;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one shard that this edge waits for. Messages need no IDs: a flight ends when the
 * store covers it, whether by an answer, a push, a copy or the stream.
 */
final class Flights {
  static final int MAX_FLIGHT_COUNT = 16_384;

  /** A version for an older tick may no longer be fresh, so the read starts again. */
  private static final long TIMEOUT_NANOS = Stamps.LEASE_NANOS;

  private static final long CHECK_INTERVAL_NANOS = Report.INTERVAL_NANOS / 2;

  /**
   * A check repeats this many overdue flights, and one more for each {@link #ANSWERS_PER_RETRY}
   * that were answered since the last. Under load most are queued and not lost, and repeating them
   * all would multiply the load (journal/read-admission.md).
   */
  static final int MIN_RETRY_COUNT = 8;

  private static final int ANSWERS_PER_RETRY = 8;

  private final RegionContext context;
  private final SlotState slot;
  private final FlightRouter router;
  private final Map<String, List<Flight>> flightsByKey = new HashMap<>();

  /** In the order of their start. A flight that has ended stays until the next check. */
  private final List<Flight> checkedFlights = new ArrayList<>(0);

  private final ArrayDeque<Flight> deferred = new ArrayDeque<>(0);
  private int flightCount;
  private int answeredCount;
  private long routedRevision;
  private long routedTick;
  private long nextCheckNanos;

  Flights(RegionContext context, SlotState slot, FlightRouter router) {
    this.context = context;
    this.slot = slot;
    this.router = router;
  }

  boolean isIdle() {
    return flightCount == 0;
  }

  /** Returns whether the stream has advanced for a flight that waits for it. */
  boolean hasStreamAdvanced() {
    return !deferred.isEmpty() && routedTick != slot.stream.getReceivedTick();
  }

  void fetch(FetchRequest fetchRequest, VersionCallback callback, long nowNanos) {
    if (!joinFlight(fetchRequest, 0, flight -> flight.callbacks.add(callback), nowNanos)) {
      callback.onFetched(FillStatus.OVERLOADED, null, nowNanos);
    }
  }

  void onQuery(Address sender, RegionMessage.Query message, long nowNanos) {
    FillQuery query = message.query();
    if (context.environment().topology().getShard(query.key()) != slot.shard) {
      // The asker has other placement rules, and would take an entry for one of its own shard.
      context.send(sender, new RegionMessage.Refusal(slot.shard, query.key()));
      return;
    }
    var asker = new Flight.Asker(sender, query.heldVersions());
    StoredVersion stored =
        context.store().findCovering(slot.shard, query.key(), query.tick(), query.isExact());
    if (stored == null && slot.isServing(context.self())) {
      stored = findProbableVersion(query);
    }
    if (stored != null) {
      sendAnswer(asker, query.key(), stored, nowNanos);
    } else if (!joinFlight(
        new FetchRequest(query.key(), slot.shard, query.tick(), query.isExact(), Long.MAX_VALUE),
        message.hopCount(),
        flight -> flight.askers.add(asker),
        nowNanos)) {
      context.send(sender, new RegionMessage.Refusal(slot.shard, query.key()));
    }
  }

  /**
   * A version that {@code isNew} and ends no flight may be a probable one, which this edge's stream
   * has refuted.
   */
  void onAnswer(Peer sender, String key, StoredVersion stored, boolean isNew, long nowNanos) {
    if (onVersion(key, stored, nowNanos) || !isNew) {
      return;
    }
    for (Flight flight : flightsByKey.getOrDefault(key, List.of())) {
      if (sender.equals(flight.target)
          && flight.queryCount == 1
          && stored.value().version().tick() <= flight.fetchRequest.tick()) {
        flight.retryNanos = nowNanos;
        routeFlight(flight, nowNanos);
        return;
      }
    }
  }

  /**
   * Ends the flights that {@code stored} covers, and routes those that it has unblocked. Returns
   * whether it has ended any.
   */
  boolean onVersion(String key, StoredVersion stored, long nowNanos) {
    List<Flight> flights = flightsByKey.get(key);
    if (flights == null) {
      return false;
    }
    boolean hasEndedFlight = false;
    var held = new HeldVersion(stored.value().version(), stored.currentThrough(), false);
    for (Flight flight : List.copyOf(flights)) {
      if (held.covers(flight.fetchRequest.tick(), flight.fetchRequest.isExact())) {
        endFlight(flight, FillStatus.OK, stored, nowNanos);
        hasEndedFlight = true;
      }
    }
    for (Flight flight : List.copyOf(flights)) {
      if (flight.target == null && nowNanos >= flight.retryNanos) {
        routeFlight(flight, nowNanos);
      }
    }
    return hasEndedFlight;
  }

  void onKeyCopied(Peer formerOwner, String key, long nowNanos) {
    for (Flight flight : List.copyOf(flightsByKey.getOrDefault(key, List.of()))) {
      if (!flight.copiedOwners.contains(formerOwner)) {
        flight.copiedOwners.add(formerOwner);
        routeFlight(flight, nowNanos);
      }
    }
  }

  void onRefusal(Peer sender, String key, long nowNanos) {
    for (Flight flight : List.copyOf(flightsByKey.getOrDefault(key, List.of()))) {
      if (sender.equals(flight.target)) {
        endFlight(flight, FillStatus.OVERLOADED, null, nowNanos);
      }
    }
  }

  /** Returns the time by which it must be called again. */
  long poll(long nowNanos) {
    for (int remaining = hasStreamAdvanced() ? deferred.size() : 0; remaining > 0; remaining--) {
      Flight flight = deferred.removeFirst();
      flight.isDeferred = false;
      routeFlight(flight, nowNanos);
    }
    routedTick = slot.stream.getReceivedTick();
    boolean isRerouted = routedRevision != slot.getRevision();
    routedRevision = slot.getRevision();
    if (isRerouted || nowNanos >= nextCheckNanos) {
      nextCheckNanos = RegionContext.alignNanos(nowNanos, CHECK_INTERVAL_NANOS);
      checkFlights(isRerouted, nowNanos);
    }
    return checkedFlights.isEmpty() ? Long.MAX_VALUE : nextCheckNanos;
  }

  private void checkFlights(boolean isRerouted, long nowNanos) {
    checkedFlights.removeIf(flight -> flight.isEnded);
    Peer target = null;
    boolean isTargetBypassed = false;
    List<Flight> overdueFlights = new ArrayList<>(0);
    for (Flight flight : checkedFlights.toArray(Flight[]::new)) {
      if (!Objects.equals(flight.target, target)) {
        target = flight.target;
        isTargetBypassed = target != null && router.isBypassed(target, nowNanos);
      }
      if (nowNanos >= flight.fetchRequest.deadlineNanos()) {
        router.onTimeout(flight);
        endFlight(flight, FillStatus.OK, null, nowNanos);
      } else if (flight.fetchRequest.isExact()
          && FetchRequest.isBeyondHistory(slot.stream, flight.fetchRequest.tick())) {
        // Its repeated requests would also hold back the key's flights of later ticks.
        endFlight(flight, FillStatus.OK, null, nowNanos);
      } else if (isRerouted || isTargetBypassed) {
        routeFlight(flight, nowNanos);
      } else if (nowNanos >= flight.retryNanos) {
        overdueFlights.add(flight);
      }
    }
    retryFlights(overdueFlights, nowNanos);
  }

  /** Starts with the flights that were routed longest ago, so that each gets its turn. */
  private void retryFlights(List<Flight> overdueFlights, long nowNanos) {
    int remainingCount = MIN_RETRY_COUNT + answeredCount / ANSWERS_PER_RETRY;
    answeredCount = 0;
    overdueFlights.sort(Comparator.comparingLong(flight -> flight.routedNanos));
    for (int index = 0; index < overdueFlights.size() && remainingCount > 0; index++) {
      if (checkRetryDue(overdueFlights.get(index), nowNanos)) {
        routeFlight(overdueFlights.get(index), nowNanos);
        remainingCount--;
      }
    }
  }

  /**
   * A late answer is usually queued, not lost, and repeats would slow its sender further. So a
   * query is repeated only when a later ping has passed that queue, or the target is silent
   * (journal/read-admission.md).
   */
  private boolean checkRetryDue(Flight flight, long nowNanos) {
    Peer target = flight.target;
    if (nowNanos < flight.retryNanos || target == null) {
      return nowNanos >= flight.retryNanos;
    }
    context.peers().probeHolder(target);
    return context.peers().hasEchoed(target, nowNanos - flight.retryNanos)
        || !context.peers().isHealthy(target, Expectation.ANSWER);
  }

  /**
   * Returns a version that is current as far as this edge's stream has come, and that the asker
   * lacks. Its own stream is ahead and usually confirms the version, which saves the wait for this
   * one.
   */
  private @Nullable StoredVersion findProbableVersion(FillQuery query) {
    HeldVersion newest = context.store().findNewest(slot.shard, query.key());
    return newest != null
            && newest.isOpen()
            && newest.version().tick() <= query.tick()
            && query.heldVersions().stream().allMatch(held -> held.compareTo(newest.version()) < 0)
        ? context.store().loadVersion(query.key(), newest.version())
        : null;
  }

  /** Returns false if the fetch request needs a new flight and the limit is reached. */
  private boolean joinFlight(
      FetchRequest fetchRequest, int hopCount, Consumer<Flight> joiner, long nowNanos) {
    for (Flight flight : flightsByKey.getOrDefault(fetchRequest.key(), List.of())) {
      if (flight.fetchRequest.tick() == fetchRequest.tick()
          && flight.fetchRequest.isExact() == fetchRequest.isExact()) {
        flight.hopCount = Math.min(flight.hopCount, hopCount);
        joiner.accept(flight);
        return true;
      }
    }
    if (flightCount >= MAX_FLIGHT_COUNT) {
      return false;
    }
    long deadlineNanos = Math.min(fetchRequest.deadlineNanos(), nowNanos + TIMEOUT_NANOS);
    Flight flight =
        new Flight(
            new FetchRequest(
                fetchRequest.key(),
                slot.shard,
                fetchRequest.tick(),
                fetchRequest.isExact(),
                deadlineNanos));
    flight.hopCount = hopCount;
    joiner.accept(flight);
    flightsByKey.computeIfAbsent(fetchRequest.key(), _ -> new ArrayList<>(1)).add(flight);
    checkedFlights.add(flight);
    flightCount++;
    routeFlight(flight, nowNanos);
    return true;
  }

  private void routeFlight(Flight flight, long nowNanos) {
    if (flight.isEnded) {
      return;
    }
    flight.routedNanos = nowNanos;
    FetchRequest fetchRequest = flight.fetchRequest;
    StoredVersion stored =
        context
            .store()
            .findCovering(
                slot.shard, fetchRequest.key(), fetchRequest.tick(), fetchRequest.isExact());
    if (stored != null) {
      endFlight(flight, FillStatus.OK, stored, nowNanos);
      return;
    }
    boolean hasOtherRequest = false;
    for (Flight other : getSiblings(flight)) {
      hasOtherRequest |=
          other.isRequested() && other.retryNanos > nowNanos && !other.equals(flight);
    }
    FlightRouter.Step step = router.route(flight, hasOtherRequest, nowNanos);
    if (step == FlightRouter.Step.REFUSE) {
      endFlight(flight, FillStatus.OVERLOADED, null, nowNanos);
    } else if (step == FlightRouter.Step.AWAIT_STREAM && !flight.isDeferred) {
      flight.isDeferred = true;
      deferred.add(flight);
    }
  }

  private void endFlight(
      Flight flight, FillStatus status, @Nullable StoredVersion stored, long nowNanos) {
    if (flight.isEnded) {
      return;
    }
    flight.isEnded = true;
    flightCount--;
    answeredCount += stored == null ? 0 : 1;
    List<Flight> siblings = getSiblings(flight);
    siblings.remove(flight);
    if (siblings.isEmpty()) {
      flightsByKey.remove(flight.fetchRequest.key());
    }
    for (Flight.Asker asker : flight.askers) {
      if (stored != null) {
        sendAnswer(asker, flight.fetchRequest.key(), stored, nowNanos);
      } else if (status == FillStatus.OVERLOADED) {
        context.send(
            asker.address(), new RegionMessage.Refusal(slot.shard, flight.fetchRequest.key()));
      }
    }
    flight.callbacks.forEach(callback -> callback.onFetched(status, stored, nowNanos));
  }

  private List<Flight> getSiblings(Flight flight) {
    return Objects.requireNonNull(flightsByKey.get(flight.fetchRequest.key()));
  }

  private void sendAnswer(Flight.Asker asker, String key, StoredVersion stored, long nowNanos) {
    Fill fill = new Fill(key, stored, false);
    boolean isHeld = asker.heldVersions().contains(fill.getVersion());
    context
        .answers()
        .send(
            asker.address(),
            new RegionMessage.Answer(
                slot.shard, slot.stream.getSeenPosition(), isHeld ? fill.omitBody() : fill),
            nowNanos);
  }
}
