package dev.candor.core.page;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** The renders of the pages that this edge owns: one at a time for each variant. */
final class OwnerRenders {
  private final PageStore store;
  private final PageTransfers transfers;
  private final Map<String, RenderFlight> flights = new LinkedHashMap<>();
  private final ArrayDeque<String> unstartedKeys = new ArrayDeque<>();

  OwnerRenders(PageStore store, PageTransfers transfers) {
    this.transfers = transfers;
    this.store = store;
  }

  void add(PageRead read, long nowNanos) {
    String variantKey = store.getVariantKey(read.client.request());
    if (!flights.containsKey(variantKey)) {
      if (transfers.tryAskStandby(read, variantKey, nowNanos)) {
        return;
      }
      unstartedKeys.add(variantKey);
    }
    flights.computeIfAbsent(variantKey, _ -> new RenderFlight(store, nowNanos)).add(read);
  }

  boolean isIdle() {
    return flights.isEmpty();
  }

  /** Every flight must have started. */
  void checkTimeouts(long nowNanos) {
    flights.values().forEach(RenderFlight::removeAbandonedFollowers);
    flights.values().removeIf(flight -> flight.resumeOverdueFollowers(nowNanos));
  }

  /** Runs at the end of a poll, so that a render covers all the reads that the last one did not. */
  void startRenders() {
    while (!unstartedKeys.isEmpty()) {
      String variantKey = unstartedKeys.removeFirst();
      RenderFlight flight = Objects.requireNonNull(flights.get(variantKey));
      if (!flight.removeCancelledWaiters()) {
        flights.remove(variantKey);
        continue;
      }
      flight.render(
          SealedTicks.NONE,
          (outcome, nowNanos) -> {
            flights.remove(variantKey, flight);
            flight.complete(outcome, true, flights.get(variantKey), nowNanos);
          });
    }
  }
}
