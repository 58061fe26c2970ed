package dev.candor.core.broadcast;

import dev.candor.core.causal.DeltaSink;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.repair.Cursor;
import dev.candor.core.repair.DeltaHistory;
import dev.candor.core.repair.ReorderBuffer;
import dev.candor.core.repair.RepairMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The receiving half of one shard on an edge: offers deltas to the sink, reorders them, hands what
 * is new to the relay, and requests what is missing.
 *
 * <p>A delta beyond a gap is relayed at once, because it invalidates in any order. The delta that
 * fills the gap is relayed like any other, so a region fetches a gap once. A request that the
 * history cannot answer is repeated upstream, and so reaches the origin if no relay can answer it.
 *
 * <p>Beyond a long gap, deltas are withheld instead: the subscribers' leases have lapsed too, and
 * each would buffer them and repeat its request. They are merged and relayed once the gap is
 * filled.
 */
final class ShardReceiver {
  /** A repeat, parity or the other gateway usually fills a gap within this time. */
  private static final long REORDER_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** A gap on a tree link is nearly always the parent's own, and the parent relays its repair. */
  private static final long TREE_REORDER_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(320);
  private static final long SOURCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long WITNESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A second copy is relayed if its stamp is this much newer: the first may have had none. */
  private static final long STAMP_RENEWAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final int shard;
  private final EdgeContext context;
  private final DeltaSink sink;
  private final Relay relay;
  private final Feed feed;
  private final ReorderBuffer reorderBuffer = new ReorderBuffer();

  /** Where requests go: the nearest to the origin of the upstreams that are delivering. */
  private @Nullable Address source;

  /** The upstream that was asked for the open gap. */
  private @Nullable Address gapSource;

  private @Nullable Address origin;
  private long originNanos = Stamps.NONE;
  private int sourcePriority;
  private long sourceNanos = Stamps.NONE;
  private long nextRequestNanos = Long.MAX_VALUE;
  private long retryNanos;
  private long gapNanos;
  private long nextBackfillNanos = Stamps.NONE;
  private long nextWitnessNanos = Stamps.NONE;
  private long forwardedStampNanos = Stamps.NONE;
  private boolean hasHistory;
  private boolean hasWithheldDeltas;
  private long requestCount;
  private long duplicateCount;

  ShardReceiver(int shard, EdgeContext context, Relay relay) {
    this.shard = shard;
    this.context = context;
    this.sink = context.sink();
    this.relay = relay;
    this.feed = relay.getFeed(shard);
  }

  void acceptChain(EpochChain chain, long nowNanos) {
    if (!sink.acceptChain(shard, chain, nowNanos) && nowNanos >= nextWitnessNanos) {
      nextWitnessNanos = nowNanos + WITNESS_INTERVAL_NANOS;
      context.sendToOrigins(
          shard,
          new BroadcastMessage.Witness(shard, sink.getWitness(shard), context.findHighestTick()));
    }
  }

  /** Takes a delta whose stamp is on this node's clock. */
  void acceptDelta(Peer sender, Delta delta, Stripe stripe, long nowNanos) {
    int priority = sender.role() == Role.ORIGIN ? 2 : relay.isTreeLink(sender) ? 0 : 1;
    if (priority >= sourcePriority || nowNanos - sourceNanos > SOURCE_TIMEOUT_NANOS) {
      // Storing a reference, even an unchanged one, makes the collector scan this object.
      if (!sender.address().equals(source)) {
        source = sender.address();
      }
      sourcePriority = Stamps.isFresh(delta.stampNanos(), nowNanos) ? priority : 0;
      sourceNanos = nowNanos;
    }
    if (sender.role() == Role.ORIGIN) {
      if (!sender.address().equals(origin)) {
        origin = sender.address();
      }
      originNanos = nowNanos;
    }
    boolean lacksChain =
        offerDelta(delta, sender.address(), stripe, nowNanos) == DeltaSink.Outcome.UNKNOWN_EPOCH;
    if (!reorderBuffer.isEmpty()) {
      drainReorderBuffer(sender.address(), stripe, nowNanos);
    }
    if (reorderBuffer.isEmpty() && !lacksChain) {
      nextRequestNanos = Long.MAX_VALUE;
    } else if (nextRequestNanos == Long.MAX_VALUE) {
      gapNanos = nowNanos;
      gapSource = null;
      boolean awaitsParent = relay.isTreeLink(sender) && !hasWithheldDeltas;
      nextRequestNanos = nowNanos + (awaitsParent ? TREE_REORDER_NANOS : REORDER_NANOS);
      retryNanos = MIN_RETRY_NANOS;
    }
  }

  private void drainReorderBuffer(Address sender, Stripe stripe, long nowNanos) {
    List<Delta> withheld = new ArrayList<>();
    Delta buffered;
    while ((buffered = reorderBuffer.pollContiguous(sink.getReceivedTick(shard))) != null) {
      nextRequestNanos = Long.MAX_VALUE;
      boolean isNew = buffered.toTick() > sink.getReceivedTick(shard);
      DeltaSink.Outcome outcome = sink.acceptDelta(buffered, nowNanos);
      if (hasWithheldDeltas && isNew && outcome == DeltaSink.Outcome.ADVANCED) {
        withheld.add(buffered);
      } else if (withheld.isEmpty()) {
        recordHistory(buffered, outcome, stripe);
      }
    }
    hasWithheldDeltas &= !reorderBuffer.isEmpty();
    if (!withheld.isEmpty() && keepsHistory(stripe)) {
      Delta merged = Delta.merge(withheld);
      recordHistory(merged, DeltaSink.Outcome.ADVANCED, stripe);
      relay.forward(merged, sender, stripe.isGateway(), nowNanos);
    }
  }

  private DeltaSink.Outcome offerDelta(Delta delta, Address sender, Stripe stripe, long nowNanos) {
    long previousTick = sink.getReceivedTick(shard);
    // A long gap that a current edge fetched for a subscriber must not replace its live deltas.
    boolean isBackfill =
        DeltaHistory.isBulk(delta)
            && previousTick - delta.fromTick() > delta.toTick() - previousTick
            && !context.isFarBehind(shard, nowNanos);
    DeltaSink.Outcome outcome =
        isBackfill ? DeltaSink.Outcome.DUPLICATE : sink.acceptDelta(delta, nowNanos);
    recordHistory(delta, outcome, stripe);
    boolean isNew =
        switch (outcome) {
          case JOINED -> true;
          case ADVANCED ->
              delta.toTick() > previousTick
                  || delta.fromTick() == delta.toTick()
                  || delta.stampNanos() - forwardedStampNanos > STAMP_RENEWAL_NANOS;
          case GAP -> reorderBuffer.add(delta);
          case DUPLICATE, UNKNOWN_EPOCH, REJECTED -> false;
        };
    if (isNew) {
      forwardedStampNanos = Math.max(forwardedStampNanos, delta.stampNanos());
      EpochChain chain = sink.getChain(shard);
      if (!Objects.equals(chain, feed.chain)) {
        feed.chain = chain;
      }
      if (outcome == DeltaSink.Outcome.GAP && context.isFarBehind(shard, nowNanos)) {
        hasWithheldDeltas = true;
      } else if (keepsHistory(stripe)) {
        relay.forward(delta, sender, stripe.isGateway(), nowNanos);
      }
    } else {
      duplicateCount++;
    }
    if (delta.fromTick() < previousTick
        && feed.chain != null
        && feed.chain.isCurrent(delta.lineage())) {
      relay.offerBackfill(delta);
    }
    return outcome;
  }

  /** A leaf keeps none. If it gains a subscriber that is behind, it asks upstream. */
  private boolean keepsHistory(Stripe stripe) {
    return stripe.isRelay() || feed.subscriberCount > 0;
  }

  private void recordHistory(Delta delta, DeltaSink.Outcome outcome, Stripe stripe) {
    if (hasHistory && !keepsHistory(stripe)) {
      feed.history.clear();
      feed.finishFlush();
    }
    hasHistory = keepsHistory(stripe);
    if (!hasHistory) {
      return;
    }
    if (outcome == DeltaSink.Outcome.JOINED) {
      feed.history.clear();
    } else if (outcome != DeltaSink.Outcome.ADVANCED
        || delta.toTick() < feed.history.getHeadTick()) {
      return;
    }
    feed.history.append(delta, /* coarsens= */ stripe.isGateway());
  }

  long getNextRequestNanos() {
    return nextRequestNanos;
  }

  /** Returns when the open gap was detected. */
  long getGapNanos() {
    return gapNanos;
  }

  boolean hasLongGap() {
    return nextRequestNanos != Long.MAX_VALUE
        && !reorderBuffer.isEmpty()
        && context.isFarBehind(shard, gapNanos);
  }

  /** Returns the replica that is sending to this edge, if any. */
  List<Address> listLiveOrigins(long nowNanos) {
    return origin == null || nowNanos - originNanos > Stamps.LEASE_NANOS
        ? List.of()
        : List.of(origin);
  }

  /** After a heal a detour may deliver first, while the origin is already sending the gap. */
  boolean awaitsOrigin(long nowNanos) {
    return nowNanos - gapNanos < MAX_RETRY_NANOS && listLiveOrigins(nowNanos).isEmpty();
  }

  void postponeRequest(long nowNanos) {
    if (nowNanos >= nextRequestNanos) {
      nextRequestNanos = nowNanos + REORDER_NANOS;
    }
  }

  /**
   * Requests the open gap if that is due.
   *
   * @param upstreams the first is asked, unless another of them was asked before; if empty, the
   *     best upstream that delivers
   */
  void requestGap(List<Address> upstreams, Reassembler reassembler, long nowNanos) {
    if (nowNanos < nextRequestNanos) {
      return;
    }
    if (source == null || nowNanos - sourceNanos > Stamps.LEASE_NANOS) {
      nextRequestNanos = Long.MAX_VALUE;
    } else if (nowNanos - gapNanos < MAX_RETRY_NANOS && reassembler.isReceiving(source, nowNanos)) {
      nextRequestNanos = nowNanos + MIN_RETRY_NANOS;
    } else {
      if (gapSource == null || !upstreams.contains(gapSource)) {
        gapSource = upstreams.isEmpty() ? source : upstreams.getFirst();
      }
      sendRequest(gapSource, sink.getReceivedTick(shard));
      nextRequestNanos = nowNanos + retryNanos + context.clocks().getRoundTripNanos(source, 0) / 2;
      retryNanos = Math.min(2 * retryNanos, MAX_RETRY_NANOS);
    }
  }

  /** Requests what subscribers need from before the start of the history. */
  void requestBackfill(long nowNanos) {
    if (source != null && nowNanos >= nextBackfillNanos) {
      long missingTick = relay.findMissingTick(shard);
      if (missingTick > 0) {
        sendRequest(source, missingTick);
        nextBackfillNanos =
            nowNanos + MIN_RETRY_NANOS + context.clocks().getRoundTripNanos(source, 0);
      }
    }
  }

  private void sendRequest(Address upstream, long tick) {
    requestCount++;
    context
        .network()
        .send(
            upstream,
            new RepairMessage.Request(
                new Cursor(shard, Feed.getEpoch(sink.getChain(shard)), tick)));
  }

  long getRequestCount() {
    return requestCount;
  }

  long getDuplicateCount() {
    return duplicateCount;
  }

  long getRetainedBytes() {
    return reorderBuffer.getRetainedBytes() + feed.history.getRetainedBytes();
  }
}
