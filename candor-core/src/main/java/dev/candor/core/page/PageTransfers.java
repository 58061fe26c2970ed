package dev.candor.core.page;

import dev.candor.core.node.Address;
import dev.candor.core.wire.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a region's pages when their owner changes. A page's standby is the edge that would own it
 * without this one. A stopping edge offers its pages to their standbys, and an owner without a copy
 * asks the standby before it renders. A copy is validated by each read that finds it, so a
 * superseded one costs only its transfer (journal/page-limits.md).
 */
final class PageTransfers {
  /** How long a read waits for the standby. */
  private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Bounds the heap of the requests in {@link #lookups}, and of those in {@link #unanswered}. */
  private static final long MAX_REQUEST_BYTES = 4 << 20;

  /** The slots that a stopping edge visits between two checks of the timeouts. */
  private static final int OFFER_STEP_SIZE = 1_024;

  private record SentLookup(
      PageMessage.Lookup message, Address holder, String variantKey, List<PageRead> waiters) {}

  private record ReceivedLookup(PageMessage.Lookup message, Address sender, long receivedNanos) {}

  private final PageContext context;
  private final Address self;
  private final Map<Long, SentLookup> lookups = new LinkedHashMap<>();
  private final Map<String, SentLookup> awaitedByVariantKey = new HashMap<>();
  private final ArrayDeque<ReceivedLookup> unanswered = new ArrayDeque<>();
  private Iterator<PageSlot> unofferedSlots = Collections.emptyIterator();
  private long sentBytes;
  private long unansweredBytes;
  private long offerCount;
  private long lastOfferNanos;
  private boolean isOffering;

  /** Falls, while the IDs of an {@link OwnerClient} rise from the same start. */
  private long lastId;

  PageTransfers(PageContext context) {
    this.context = context;
    self = context.environment().self().address();
    lastId = context.environment().self().bootId();
  }

  boolean isIdle() {
    return lookups.isEmpty() && unanswered.isEmpty() && !isOffering;
  }

  long getOfferCount() {
    return offerCount;
  }

  /** Returns true if {@code read} is resumed once the standby has answered or timed out. */
  boolean tryAskStandby(PageRead read, String variantKey, long nowNanos) {
    if (!read.claimStandbyLookup()) {
      return false;
    }
    SentLookup lookup = awaitedByVariantKey.get(variantKey);
    if (lookup == null) {
      PageRequest request = read.client.request();
      Address standby = context.fills().getOwner(request.key(), List.of(self), nowNanos);
      // An edge that sends a query has no current copy.
      if (standby.equals(self)
          || standby.equals(read.client.edge())
          || sentBytes > MAX_REQUEST_BYTES) {
        return false;
      }
      lookup = sendLookup(standby, request, variantKey, nowNanos);
      awaitedByVariantKey.put(variantKey, lookup);
    }
    lookup.waiters.add(read);
    return true;
  }

  /** Starts to offer each of this edge's pages. */
  void startOffers() {
    unofferedSlots = context.store().iterateSlots();
    isOffering = unofferedSlots.hasNext();
  }

  void onOffer(Address sender, PageMessage.Offer offer, long nowNanos) {
    PageRequest request = offer.request();
    if (sentBytes <= MAX_REQUEST_BYTES && context.store().find(request.key(), request) == null) {
      var _ = sendLookup(sender, request, request.key(), nowNanos);
    }
  }

  void onLookup(Address sender, PageMessage.Lookup lookup, long nowNanos) {
    if (unansweredBytes <= MAX_REQUEST_BYTES) {
      unansweredBytes += lookup.request().getWeight();
      unanswered.add(new ReceivedLookup(lookup, sender, nowNanos));
    }
  }

  /** Takes {@code answer} and returns true, if it answers a lookup. */
  boolean tryComplete(Address sender, PageMessage.Outcome answer, long nowNanos) {
    SentLookup lookup = lookups.get(answer.id());
    if (lookup == null || !lookup.holder.equals(sender)) {
      return false;
    }
    PageRequest request = lookup.message.request();
    if (context.store().find(request.key(), request) == null) {
      var _ = context.store().add(request, answer.getAgedOutcome(nowNanos), nowNanos);
    }
    removeLookup(lookup);
    return true;
  }

  void checkTimeouts(long nowNanos) {
    for (SentLookup lookup : List.copyOf(lookups.values())) {
      long ageNanos = nowNanos - lookup.message.sentNanos();
      if (ageNanos > PageContext.SILENCE_TIMEOUT_NANOS) {
        removeLookup(lookup);
      } else if (ageNanos > WAIT_NANOS && !lookup.waiters.isEmpty()) {
        context.fills().pingPeer(lookup.holder, nowNanos);
        resumeWaiters(lookup);
      }
    }
    if (isOffering && unanswered.isEmpty()) {
      sendOffers(nowNanos);
    }
  }

  /** Sends the answers that the links take, and returns whether any is left. */
  boolean sendAnswers(long nowNanos) {
    for (int remaining = unanswered.size(); remaining > 0; remaining--) {
      ReceivedLookup lookup = unanswered.removeFirst();
      long waitNanos = nowNanos - lookup.receivedNanos;
      PageRequest request = lookup.message.request();
      if (context.environment().network().isWritable(lookup.sender, Lane.FILL)) {
        CachedPage page = context.store().find(request.key(), request);
        RenderOutcome outcome =
            page == null
                    || page.getPage().isOversized()
                    || page.isInvalidated()
                    || page.isExpired(nowNanos)
                ? new RenderOutcome.Abandoned()
                : new RenderOutcome.Storable(
                    context.paths().confirmPath(page), page.getAgeMillis(nowNanos));
        context.send(
            lookup.sender,
            new PageMessage.Outcome(
                lookup.message.id(), true, outcome, lookup.message.sentNanos() + waitNanos));
      } else if (waitNanos < PageContext.SILENCE_TIMEOUT_NANOS) {
        unanswered.add(lookup);
        continue;
      }
      unansweredBytes -= request.getWeight();
    }
    return !unanswered.isEmpty();
  }

  private void sendOffers(long nowNanos) {
    long byteCount = 0;
    for (int step = 0;
        step < OFFER_STEP_SIZE && byteCount < MAX_REQUEST_BYTES && unofferedSlots.hasNext();
        step++) {
      if (unofferedSlots.next() instanceof CachedPage page && !page.getPage().isOversized()) {
        PageRequest request = PageRequest.createSelecting(page.getPage());
        Address successor = context.fills().getOwner(request.key(), List.of(self), nowNanos);
        if (!successor.equals(self)) {
          context.send(successor, new PageMessage.Offer(0, request));
          byteCount += request.getWeight() + page.getPage().body().length;
          offerCount++;
          lastOfferNanos = nowNanos;
        }
      }
    }
    isOffering =
        unofferedSlots.hasNext()
            || (offerCount > 0 && nowNanos - lastOfferNanos < PageContext.HEARTBEAT_NANOS);
  }

  private SentLookup sendLookup(
      Address holder, PageRequest request, String variantKey, long nowNanos) {
    var message = new PageMessage.Lookup(--lastId, request, nowNanos);
    var lookup = new SentLookup(message, holder, variantKey, new ArrayList<>(1));
    lookups.put(message.id(), lookup);
    sentBytes += request.getWeight();
    context.send(holder, message);
    return lookup;
  }

  private void removeLookup(SentLookup lookup) {
    lookups.remove(lookup.message.id());
    sentBytes -= lookup.message.request().getWeight();
    resumeWaiters(lookup);
  }

  private void resumeWaiters(SentLookup lookup) {
    if (!lookup.waiters.isEmpty()) {
      awaitedByVariantKey.remove(lookup.variantKey);
      lookup.waiters.forEach(PageRead::resume);
      lookup.waiters.clear();
    }
  }
}
