package dev.candor.core.origin.values;

import dev.candor.core.cache.HeapShare;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.fill.FillMessage;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.PushPolicy;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** A leader's side of fills: one {@link RegionSlot} for each region that reports in this epoch. */
public final class FillService implements StateMachine {
  /** Reports of further regions are ignored. */
  private static final int MAX_REGION_COUNT = 256;

  private record SealedTick(Position position, SealedChanges changes) {}

  private record ReceivedReport(Peer edge, Report report, List<Address> relays) {}

  private final LeaderContext context;

  /** While all regions' queued requests exceed this, each keeps only an equal part of it. */
  private final long maxRequestBytes;

  private final Map<String, RegionSlot> slots = new LinkedHashMap<>();

  /**
   * The slots of an ended epoch. What they have answered is still sent, or it would be fetched
   * again.
   */
  private final List<RegionSlot> drainingSlots = new ArrayList<>();

  /**
   * The last report of each region without a slot. Owners also report to followers, so a new leader
   * sends their grants with its first delta, which saves a round trip.
   */
  private final Map<String, ReceivedReport> unansweredReports = new LinkedHashMap<>();

  private final Set<String> loadingRegions = new HashSet<>();
  private final List<SealedTick> unpushedTicks = new ArrayList<>();
  private final WriteBursts bursts = new WriteBursts();
  private Function<String, PushPolicy> pushPolicies = _ -> PushPolicy.RECENT;
  private long epoch;
  private boolean isPaused;
  private boolean hasUnflushedDelta;

  public FillService(
      int shard,
      Network network,
      ShardReader reader,
      GrantStore grants,
      FillObserver observer,
      HeapSize heap) {
    maxRequestBytes = heap.getShareBytes(HeapShare.FILL_REQUESTS) / 2;
    context = new LeaderContext(shard, network, reader, grants, observer, new SentVersions());
  }

  /** Sets the function that returns the push policy of a key. */
  public void setPushPolicies(Function<String, PushPolicy> pushPolicies) {
    this.pushPolicies = pushPolicies;
  }

  /**
   * Stops or resumes pushes and answers. A leader that hands over with none in transit makes its
   * successor repeat none.
   */
  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
  }

  /** Returns whether all that was read or pushed for each region is acknowledged, or sent twice. */
  public boolean isDelivered() {
    return unpushedTicks.isEmpty() && slots.values().stream().allMatch(RegionSlot::isDelivered);
  }

  /** Takes each sealed delta, with its changes in the order of their writes. */
  public void onSealed(Delta delta, SealedChanges changes) {
    setEpoch(delta.lineage().epoch());
    context.sentVersions().onSealed(delta);
    if (changes.size() > 0 && !slots.isEmpty() && !isPaused) {
      hasUnflushedDelta = unpushedTicks.isEmpty();
      unpushedTicks.add(new SealedTick(new Position(delta.lineage(), delta.toTick()), changes));
    }
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (message instanceof FillMessage fill && fill.shard() == context.shard()) {
      if (fill instanceof LogMessage.Detour(Peer edge, List<Address> relays, FillMessage relayed)) {
        dispatchMessage(edge, relayed, relays, nowNanos);
      } else {
        dispatchMessage(sender, fill, List.of(), nowNanos);
      }
    }
  }

  @Override
  public long poll(long nowNanos) {
    if (!isServing()) {
      setEpoch(0);
      return drainSlots(nowNanos);
    }
    if (hasUnflushedDelta) {
      // The driver flushes after this poll, so no push delays the delta. No read of the store
      // starts before the pushes either, or its answer and the push would both carry a body.
      hasUnflushedDelta = false;
      return nowNanos;
    }
    answerReports(nowNanos);
    for (SealedTick tick : unpushedTicks) {
      PushOffers offers = new PushOffers(tick.changes, pushPolicies, bursts, nowNanos);
      slots.values().forEach(slot -> slot.pushValues(tick.position, offers, nowNanos));
    }
    unpushedTicks.clear();
    long deadlineNanos = drainSlots(nowNanos);
    for (RegionSlot slot : slots.values()) {
      deadlineNanos = Math.min(deadlineNanos, slot.poll(isPaused, nowNanos));
    }
    return deadlineNanos;
  }

  private long drainSlots(long nowNanos) {
    long deadlineNanos = Long.MAX_VALUE;
    for (RegionSlot slot : List.copyOf(drainingSlots)) {
      long sendNanos = slot.sendSegments(nowNanos);
      deadlineNanos = Math.min(deadlineNanos, sendNanos);
      if (sendNanos == Long.MAX_VALUE && !slot.isReading()) {
        drainingSlots.remove(slot);
      }
    }
    return deadlineNanos;
  }

  private void dispatchMessage(
      Peer edge, FillMessage message, List<Address> relays, long nowNanos) {
    RegionSlot slot = isServing() ? slots.get(edge.region()) : null;
    if (message instanceof Report report) {
      if (slot != null && report.epoch() == epoch) {
        slot.onReport(edge, report, relays, nowNanos);
      } else if (slot == null && unansweredReports.size() < MAX_REGION_COUNT) {
        unansweredReports.put(edge.region(), new ReceivedReport(edge, report, relays));
      }
    } else if (message instanceof LogMessage.Request request
        && slot != null
        && hasRequestCapacity(slot)) {
      slot.onRequest(edge, request, nowNanos);
    }
  }

  /** Without capacity, a request is dropped, and its owner repeats it. */
  private boolean hasRequestCapacity(RegionSlot slot) {
    return slot.getRequestBytes() <= maxRequestBytes / slots.size()
        || slots.values().stream().mapToLong(RegionSlot::getRequestBytes).sum() < maxRequestBytes;
  }

  private void answerReports(long nowNanos) {
    for (ReceivedReport received : List.copyOf(unansweredReports.values())) {
      String region = received.edge.region();
      RegionSlot slot = slots.get(region);
      if (slot == null) {
        loadSlot(region, nowNanos);
      } else {
        unansweredReports.remove(region);
        slot.onReport(received.edge, received.report, received.relays, nowNanos);
      }
    }
  }

  private void loadSlot(String region, long nowNanos) {
    long loadEpoch = epoch;
    if (epoch != 0
        && slots.size() + loadingRegions.size() < MAX_REGION_COUNT
        && loadingRegions.add(region)) {
      context
          .grants()
          .loadGrant(
              region,
              stored -> {
                if (stored == null) {
                  unansweredReports.remove(region);
                }
                if (epoch == loadEpoch
                    && loadingRegions.remove(region)
                    && stored != null
                    && isServing()) {
                  slots.put(
                      region,
                      new RegionSlot(context, region, StoredGrant.decode(stored), nowNanos));
                }
              });
    }
  }

  private boolean isServing() {
    return context.reader().getSeal() != null;
  }

  private void setEpoch(long newEpoch) {
    if (epoch != newEpoch) {
      epoch = newEpoch;
      drainingSlots.addAll(slots.values());
      slots.clear();
      loadingRegions.clear();
      unpushedTicks.clear();
    }
  }
}
