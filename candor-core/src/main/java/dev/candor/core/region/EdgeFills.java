package dev.candor.core.region;

import dev.candor.core.cache.EntryCache;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.cache.HeldValues;
import dev.candor.core.causal.CausalState;
import dev.candor.core.fill.FillMessage;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.read.HolderRoutes;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An edge's side of fills: a {@link Slot} for each shard that it reads or is a candidate for. */
public final class EdgeFills implements StateMachine {
  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** An edge of the pool checks all routes this often, and in each check while it doubts a peer. */
  private static final long ROUTES_INTERVAL_NANOS = 2 * Report.IDLE_INTERVAL_NANOS;

  /** Any other edge would spend more on these checks than on its few misses. */
  private static final long OUTSIDER_ROUTES_INTERVAL_NANOS = 8 * ROUTES_INTERVAL_NANOS;

  private final RegionContext context;
  private final PageOwners pageOwners;
  private final @Nullable Slot[] slots;

  /** The slots with flights, duties, a log or news. Most edges have none for most of the time. */
  private final BitSet activeShards = new BitSet();

  private volatile HolderRoutes routes;
  private long nextRoutesNanos = Stamps.NONE;
  private boolean hasPeer;
  private boolean hasTimer;
  private boolean isOverloaded;
  private boolean hadDoubt;
  private long absenceMask;
  private boolean isLeaving;
  private boolean isCompacting;
  private long pollNanos;
  private long nextCheckNanos = Stamps.NONE;
  private long nextCompactionNanos = Stamps.NONE;

  /**
   * What an edge knows of the nodes around it.
   *
   * @param detours the next hops toward a shard's leader: first the node from which its freshest
   *     stamps arrive, which may be an origin, and then edges of other regions
   * @param gatewaySelector returns the gateways among the given members
   */
  public record Environment(
      Peer self,
      Topology topology,
      Network network,
      MemberView members,
      IntFunction<List<Address>> detours,
      Function<List<Peer>, Set<Address>> gatewaySelector) {}

  public EdgeFills(Environment environment, CausalState state, EntryCache cache) {
    int shardCount = environment.topology.shardCount();
    EntryStore store = new EntryStore(state, cache);
    FailureDetector peers =
        new FailureDetector(environment.self, environment.network, environment.members);
    context =
        new RegionContext(
            environment,
            state,
            store,
            new Assignment(
                environment.self, environment.members, shardCount, environment.gatewaySelector),
            peers,
            new StallMeter(),
            new AnswerOutbox(environment.network, cache.getHeapPool()));
    pageOwners = new PageOwners(environment, peers);
    slots = new Slot[shardCount];
    routes = new HolderRoutes(shardCount);
  }

  public EntryStore getStore() {
    return context.store();
  }

  /** Returns the versions that the HTTP loops may look up. */
  public HeldValues getHeldValues() {
    return context.store();
  }

  /** Returns the holders that the HTTP loops ask. Thread-safe. */
  public HolderRoutes getRoutes() {
    return routes;
  }

  public Fetcher getFetcher() {
    return (fetchRequest, callback, nowNanos) ->
        fetchVersion(
            fetchRequest,
            (status, stored, fetchedNanos) ->
                callback.onFetched(
                    status,
                    stored == null ? null : context.store().install(fetchRequest.key(), stored),
                    fetchedNanos),
            nowNanos);
  }

  /** As {@link Fetcher#fetch}, without caching a version that a slot log has. */
  public void fetchVersion(FetchRequest fetchRequest, VersionCallback callback, long nowNanos) {
    getSlot(fetchRequest.shard()).fetch(fetchRequest, callback, nowNanos);
  }

  /**
   * Returns the edge that fetches {@code shard} for this region: the last known owner, or else the
   * preferred one.
   */
  public Address getSlotOwner(int shard) {
    return Stream.concat(
            Stream.ofNullable(getSlot(shard).getOwner()),
            context.assignment().getCandidates(shard).stream())
        .findFirst()
        .orElse(context.self())
        .address();
  }

  /** Lists the shards whose slots are granted to this edge. */
  public List<Integer> listOwnedShards() {
    return IntStream.range(0, slots.length)
        .filter(shard -> slots[shard] != null && getSlot(shard).isOwner())
        .boxed()
        .toList();
  }

  /**
   * Returns the edge that renders the page {@code key}, apart from {@code excluded}, which are
   * other edges.
   */
  public Address getOwner(String key, List<Address> excluded, long nowNanos) {
    return pageOwners.selectOwner(key, excluded, isLeaving);
  }

  /** Pings another edge, so that {@link #getOwner} skips it if it stays silent. */
  public void pingPeer(Address address, long nowNanos) {
    pageOwners.pingOwner(address);
  }

  /** Pings the holder that a loop has asked in vain for a value of {@code shard}. */
  public void pingHolder(int shard, Address address) {
    getSlot(shard).pingHolder(address);
  }

  /** Records that {@code peer} has answered a query of an HTTP loop. */
  public void recordAnswer(Peer peer) {
    context.peers().recordMessage(peer, Lane.DATAGRAM);
    context.peers().recordAnswer(peer);
  }

  /** Returns the replica that last led {@code shard}, as far as this edge knows. */
  public Address getLeader(int shard) {
    return context.getLeader(shard);
  }

  /** Lists the edges through which the leader of {@code shard} may be reached, best first. */
  public List<Address> listDetours(int shard) {
    return context.listDetours(shard);
  }

  /** Returns the next node toward the leader of {@code shard} on the path of its stream. */
  public Address getNextHop(int shard) {
    return context.getNextHop(shard);
  }

  /** Yields every slot to its standby. */
  public void leave() {
    isLeaving = true;
    IntStream.range(0, slots.length)
        .filter(shard -> slots[shard] != null)
        .forEach(shard -> getSlot(shard).leave());
  }

  /** Returns the versions that were copied to others, which rises while a handover progresses. */
  public long getCopiedCount() {
    return Stream.of(slots).filter(Objects::nonNull).mapToLong(Slot::getCopiedCount).sum();
  }

  public boolean isHandoverComplete() {
    return Stream.of(slots)
        .filter(Objects::nonNull)
        .allMatch(slot -> slot.isHandoverComplete(pollNanos));
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (!(message instanceof FillMessage fill) || fill.shard() >= slots.length) {
      return;
    }
    context.peers().recordMessage(sender, fill.lane());
    switch (fill) {
      case RegionMessage.Ping ping -> context.peers().onPing(sender, ping);
      case LogMessage.Detour detour -> LeaderRoute.relayMessage(context, detour);
      case RegionMessage _ when !sender.region().equals(context.self().region()) -> {}
      default -> getSlot(fill.shard()).onMessage(sender, fill, nowNanos);
    }
  }

  /** Records whether the control thread is so far behind that queries are refused. */
  public void setOverloaded(boolean isOverloaded) {
    this.isOverloaded = isOverloaded;
  }

  /** Returns whether a fill waits for ticks that have arrived since the last poll. */
  public boolean hasStreamAdvanced() {
    for (int shard = findActive(0); shard >= 0; shard = findActive(shard + 1)) {
      if (getSlot(shard).hasStreamAdvanced()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long poll(long nowNanos) {
    pollNanos = nowNanos;
    if (!hasTimer) {
      context.peers().skipClock(nowNanos);
    }
    context.peers().advanceClock(nowNanos);
    if (nowNanos >= nextCheckNanos) {
      if (hasTimer) {
        context.stalls().recordTimer(nowNanos - nextCheckNanos, isOverloaded, nowNanos);
      }
      nextCheckNanos = RegionContext.alignNanos(nowNanos, Report.INTERVAL_NANOS);
      checkPeers(nowNanos);
    }
    boolean isDropping = context.store().runDropStep();
    if (nowNanos >= nextCompactionNanos) {
      isCompacting = context.logs().runCompactionStep(nowNanos);
      nextCompactionNanos = nowNanos + STEP_INTERVAL_NANOS;
    }
    context.store().releaseEvicted();
    // The routes of an idle edge are checked in the polls that its membership needs anyway.
    hasTimer = !activeShards.isEmpty() || !context.peers().isIdle() || hadDoubt;
    long checkNanos = hasTimer ? nextCheckNanos : Long.MAX_VALUE;
    long deadlineNanos = isDropping || isCompacting ? nowNanos + STEP_INTERVAL_NANOS : checkNanos;
    for (int shard = findActive(0); shard >= 0; shard = findActive(shard + 1)) {
      deadlineNanos = Math.min(deadlineNanos, getSlot(shard).poll(hasPeer, nowNanos));
    }
    context.answers().flush(nowNanos);
    return deadlineNanos;
  }

  private void checkPeers(long nowNanos) {
    boolean isReassigned = context.assignment().update(nowNanos);
    for (int shard = 0; isReassigned && shard < slots.length; shard++) {
      if (context.assignment().getCandidates(shard).contains(context.self())) {
        getSlot(shard).scheduleDuties();
      }
    }
    if (isReassigned) {
      context
          .peers()
          .setPoolRole(context.assignment().isInPool(), context.assignment().getHostPoolCount());
    }
    context.peers().sendPings();
    boolean hasDoubt = context.peers().hasDoubt();
    long previousMask = absenceMask;
    absenceMask = context.peers().computeAbsenceMask(context.assignment().getPool());
    boolean checksAllRoutes =
        nowNanos >= nextRoutesNanos
            || isReassigned
            || absenceMask != previousMask
            || hasDoubt
            || hadDoubt;
    hadDoubt = hasDoubt;
    if (checksAllRoutes) {
      nextRoutesNanos =
          nowNanos
              + (context.assignment().isInPool()
                  ? ROUTES_INTERVAL_NANOS
                  : OUTSIDER_ROUTES_INTERVAL_NANOS);
    }
    boolean isReporting = false;
    HolderRoutes changed = routes;
    for (int shard = 0; shard < slots.length; shard++) {
      Slot slot = slots[shard];
      if (slot == null && checksAllRoutes) {
        changed = changed.withHolder(shard, FlightRouter.selectPreferredHolder(context, shard), 0);
      } else if (slot != null
          && (checksAllRoutes
              || (activeShards.get(shard)
                  && (slot.isRouteOutdated() || routes.getHolder(shard) == null)))) {
        changed = changed.withHolder(shard, slot.selectHolder(nowNanos), slot.getRouteStamp());
      }
      if (slot != null && activeShards.get(shard)) {
        slot.checkLog(nowNanos);
        isReporting |= slot.hasDuties();
        activeShards.set(shard, !slot.isIdle());
      }
    }
    routes = changed;
    hasPeer = !isReporting || context.peers().checkHasPeer();
  }

  private int findActive(int fromShard) {
    return activeShards.nextSetBit(fromShard);
  }

  /** Returns the slot, which is polled from now until it is idle. */
  private Slot getSlot(int shard) {
    activeShards.set(shard);
    Slot slot = slots[shard];
    if (slot == null) {
      slot = new Slot(context, shard);
      slots[shard] = slot;

      if (isLeaving) {
        slot.leave();
      }
    }
    return slot;
  }
}
