package dev.candor.core.region;

import dev.candor.core.cache.HeldVersion;
import dev.candor.core.cache.SlotLog;
import dev.candor.core.fill.FillQuery;
import dev.candor.core.fill.FillReason;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes the next step for a version that this edge lacks: it asks an edge or the leader, or waits.
 */
final class FlightRouter {
  /** Ends a loop among edges that disagree on the owner. */
  private static final int MAX_HOP_COUNT = 4;

  /** A push arrives within this time of its delta, also if parity has to restore it. */
  private static final long PUSH_DELAY_TICKS = 40;

  /** What became of a flight. */
  enum Step {
    /** It is routed again at its retry time, or when the ownership changes. */
    WAIT,
    /** It is also routed again when the stream advances. */
    AWAIT_STREAM,
    REFUSE
  }

  private final RegionContext context;
  private final SlotState slot;
  private final LeaderLink link;
  private final RequestSender requests;
  private long pushedTick;

  FlightRouter(RegionContext context, SlotState slot, LeaderLink link, RequestSender requests) {
    this.context = context;
    this.slot = slot;
    this.link = link;
    this.requests = requests;
  }

  void onPush(long tick) {
    pushedTick = Math.max(pushedTick, tick);
  }

  /**
   * Routes {@code flight}. With {@code hasOtherRequest}, another flight of its key has asked the
   * leader.
   */
  Step route(Flight flight, boolean hasOtherRequest, long nowNanos) {
    Peer target = slot.isOwner() ? context.self() : selectTarget(flight, nowNanos);
    if (context.self().equals(target)) {
      link.markActive(nowNanos);
      return hasOtherRequest || !requestCopies(flight, nowNanos)
          ? Step.WAIT
          : requestVersion(flight, nowNanos);
    }
    flight.requestLogId = 0;
    if (target != null && target.equals(flight.target) && nowNanos < flight.retryNanos) {
      // The edge that has the query may have become its owner.
      return Step.WAIT;
    }
    if (target != null && flight.hopCount < MAX_HOP_COUNT) {
      sendQuery(flight, target, nowNanos);
    } else if (target == null && slot.getOwnership().owner() == null) {
      // No candidate answers, so a report has to get the owner from the leader.
      link.markActive(nowNanos);
    }
    return Step.WAIT;
  }

  /**
   * Returns whether this edge knows every version of the key that its region was sent. If not, it
   * asks the former owners, whose whole copy can take minutes.
   */
  private boolean requestCopies(Flight flight, long nowNanos) {
    boolean isKnown = true;
    for (Peer former : slot.mayRequest() ? List.<Peer>of() : slot.getAwaitedOwners()) {
      if (!flight.copiedOwners.contains(former)) {
        context.send(
            former.address(), new RegionMessage.KeyRequest(slot.shard, flight.fetchRequest.key()));
        flight.target = null;
        flight.retryNanos = nowNanos + 2 * Report.INTERVAL_NANOS;
        isKnown = false;
      }
    }
    return isKnown;
  }

  /** Returns the first edge that a new flight asks, if it is another edge and is healthy. */
  @Nullable Address selectHolder(long nowNanos) {
    Peer owner = slot.getOwnership().owner();
    if (owner == null) {
      return selectPreferredHolder(context, slot.shard);
    }
    Peer holder = Objects.requireNonNullElse(slot.getAssignedFollower(nowNanos), owner);
    if (owner.equals(context.self())) {
      return null;
    }
    if (context.assignment().isInPool()) {
      return isHealthy(holder, nowNanos) ? holder.address() : null;
    }
    boolean isKnown =
        slot.getCandidates().contains(holder)
            || slot.getFollowers().contains(holder)
            || !context.peers().isSuspected(holder);
    return isKnown && !context.peers().isDoubted(holder) ? holder.address() : null;
  }

  /**
   * As {@link #selectHolder}, while the owner is unknown. The first candidate usually has the
   * grant, and otherwise refuses the query.
   */
  static @Nullable Address selectPreferredHolder(RegionContext context, int shard) {
    List<Peer> candidates = context.assignment().getCandidates(shard);
    return candidates.isEmpty()
            || candidates.getFirst().equals(context.self())
            || context.peers().isDoubted(candidates.getFirst())
        ? null
        : candidates.getFirst().address();
  }

  /** Only a large answer may have been lost. In the pool, the other candidates are checked too. */
  void onTimeout(Flight flight) {
    if (flight.target != null) {
      context.peers().probePath(flight.target);
      if (context.assignment().isInPool()) {
        slot.getCandidates().forEach(context.peers()::probePath);
      }
    }
  }

  /** Returns whether the flights that wait for {@code peer} are routed again before their retry. */
  boolean isBypassed(Peer peer, long nowNanos) {
    Verdict verdict = getVerdict(peer, nowNanos);
    return verdict == Verdict.FAILED
        || (verdict == Verdict.SUSPECT && !peer.equals(slot.getOwnership().owner()));
  }

  private Verdict getVerdict(Peer peer, long nowNanos) {
    if (context.environment().members().isSuspected(peer.address())) {
      context.peers().probePeer(peer);
    }
    boolean hasReports = peer.equals(slot.getOwnership().owner()) && mayAskLeader();
    return context
        .peers()
        .getVerdict(
            peer, hasReports ? link.getOwnerExpectation(nowNanos) : Expectation.TIMELY_ANSWER);
  }

  /**
   * Returns whether this edge reports to the leader to learn why the owner is late. Most of a large
   * region is outside the pool, and leaves that to the candidates while one of them is timely.
   */
  private boolean mayAskLeader() {
    return context.assignment().isInPool()
        || slot.getCandidates().stream()
            .noneMatch(peer -> context.peers().isHealthy(peer, Expectation.TIMELY_ANSWER));
  }

  private boolean isHealthy(Peer peer, long nowNanos) {
    return getVerdict(peer, nowNanos) == Verdict.HEALTHY;
  }

  private boolean isUsable(Peer peer, Flight flight, long nowNanos) {
    return isHealthy(peer, nowNanos) && !flight.isUnansweredBy(peer, nowNanos);
  }

  /** Returns the edge to ask: this one to fetch without a grant, and null to wait for a grant. */
  private @Nullable Peer selectTarget(Flight flight, long nowNanos) {
    Peer owner = slot.getOwnership().owner();
    if (context.self().equals(owner)) {
      return null;
    }
    Peer follower = flight.hopCount == 0 ? slot.getAssignedFollower(nowNanos) : null;
    if (follower != null && isUsable(follower, flight, nowNanos)) {
      return follower;
    }
    boolean isInPool = context.assignment().isInPool();
    if (owner != null && context.peers().isLate(owner) && mayAskLeader()) {
      // The answers to reports tell whether the owner itself is busy, so that no other path helps.
      link.markActive(nowNanos);
    }
    if (owner != null && isUsable(owner, flight, nowNanos)) {
      return owner;
    }
    List<Peer> candidates = slot.getCandidates();
    if (owner != null || !candidates.stream().allMatch(peer -> isHealthy(peer, nowNanos))) {
      // Most of a large region is outside the pool, and checks one alternative at a time.
      candidates.stream()
          .filter(peer -> isInPool || (!peer.equals(owner) && isHealthy(peer, nowNanos)))
          .limit(isInPool ? candidates.size() : 1)
          .forEach(context.peers()::probePeer);
    }
    if (owner != null && getVerdict(owner, nowNanos) == Verdict.FAILED) {
      // Unlike an owner, a suspect candidate has no values that justify a wait until it has failed.
      return candidates.stream()
          .filter(peer -> isHealthy(peer, nowNanos))
          .findFirst()
          .orElse(context.self());
    }
    // The candidates are the first to learn of a takeover, and may have a path to the owner.
    Peer candidate =
        candidates.stream()
            .filter(peer -> !peer.equals(context.self()) && isUsable(peer, flight, nowNanos))
            .findFirst()
            .orElse(owner);
    return flight.hopCount == 0 || slot.isServing(context.self()) ? candidate : owner;
  }

  private void sendQuery(Flight flight, Peer target, long nowNanos) {
    FetchRequest fetchRequest = flight.fetchRequest;
    HeldVersion held = context.store().findNewest(slot.shard, fetchRequest.key());
    FillQuery query =
        new FillQuery(
            fetchRequest.key(),
            fetchRequest.tick(),
            fetchRequest.isExact(),
            held == null ? List.of() : List.of(held.version()),
            FillReason.FIRST_READ);
    context.send(
        target.address(),
        new RegionMessage.Query(slot.shard, slot.getGeneration(), flight.hopCount + 1, query));
    flight.target = target;
    // The owner may have to ask the leader, whose round trip the lease's age estimates.
    flight.retryNanos =
        nowNanos
            + ++flight.queryCount * Report.INTERVAL_NANOS
            + Math.min(slot.stream.getLeaseAgeNanos(nowNanos), Report.SILENCE_NANOS);
  }

  private Step requestVersion(Flight flight, long nowNanos) {
    FetchRequest fetchRequest = flight.fetchRequest;
    List<HeldVersion> held =
        context.store().listVersions(slot.shard, fetchRequest.key(), fetchRequest.tick());
    slot.getPlaceholders(fetchRequest.key())
        .forEach(placeholder -> held.add(context.store().toHeldVersion(placeholder)));
    for (HeldVersion version : held) {
      if (version.covers(fetchRequest.tick(), fetchRequest.isExact())) {
        // Only a former owner has the body of this placeholder.
        return Step.WAIT;
      }
      // The stream may yet show that the version is current, or a push may replace it.
      if (version.version().tick() <= fetchRequest.tick()
          && (version.isOpen() || isPushExpected(fetchRequest.key(), version))) {
        return Step.AWAIT_STREAM;
      }
    }
    long tick = Math.max(fetchRequest.tick(), slot.getMinRequestTick());
    if (fetchRequest.isExact() && tick > fetchRequest.tick()) {
      // The region may have had this version, so the snapshot has to start again at a later tick.
      return Step.WAIT;
    }
    if (link.isOverloaded() && !flight.isRequested()) {
      return Step.REFUSE;
    }
    if (link.getLogId() != 0) {
      requests.add(
          new FillQuery(
              fetchRequest.key(),
              tick,
              fetchRequest.isExact(),
              held.stream().map(HeldVersion::version).distinct().toList(),
              getReason(flight, held)));
      flight.requestLogId = link.getLogId();
      flight.target = null;
      flight.retryNanos = nowNanos + link.getRoundTripNanos() + Report.INTERVAL_NANOS;
    }
    return Step.WAIT;
  }

  /** A key whose last version had to be requested may be one that is never pushed. */
  private boolean isPushExpected(String key, HeldVersion invalidated) {
    SlotLog log = context.logs().findLog(slot.shard);
    long oldestTick = slot.stream.getReceivedTick() - PUSH_DELAY_TICKS;
    return pushedTick > oldestTick
        && invalidated.currentThrough() > oldestTick
        && log != null
        && log.isPushed(key);
  }

  private FillReason getReason(Flight flight, List<HeldVersion> held) {
    if (context.logs().getEvictedKeys().contains(slot.shard, flight.fetchRequest.key())) {
      return FillReason.EVICTED;
    }
    if (!held.isEmpty()) {
      return FillReason.INVALIDATED;
    }
    boolean isRetry = flight.isRequested() && flight.requestLogId != link.getLogId();
    return isRetry ? FillReason.RETRY : FillReason.FIRST_READ;
  }
}
