package dev.candor.core.fill;

import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.node.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An owner's one outstanding fetch of a key, with the demands that wait for it. */
final class OriginFlight {
  record Waiter(Demand demand, Fetcher.Callback callback) {}

  final String key;
  final List<Waiter> waiters = new ArrayList<>(1);

  /** The former owners that have yet to answer. The origin is asked after them. */
  int formerOwnerCount;

  /** Whether another edge may be fetching the key, so the former owners are asked again. */
  boolean isContended;

  /** Where the outstanding query went last; null without a query or a route. */
  @Nullable Address nextHop;

  /** The outstanding query, which is sent again when the route changes. */
  @Nullable FillQuery query;

  /** Until this running time of the fetcher, an answer may still arrive over a former route. */
  long formerRouteExpiryNanos = Long.MIN_VALUE;

  int routeNumber;
  long queryId;
  long epoch;
  long fromTick;
  List<Entry> held = List.of();

  /** When the query was sent or last answered. */
  long activityNanos;

  boolean isSubscribed;
  boolean isCancelled;

  /** The versions replaced by a push since the last renewal, and how many of them were read. */
  int pushedVersionCount;

  int readVersionCount;
  long renewedNanos;
  int missedBarrierCount;

  OriginFlight(String key) {
    this.key = key;
  }

  void startTerm(long nowNanos) {
    renewedNanos = nowNanos;
    isCancelled = false;
    pushedVersionCount = 0;
    readVersionCount = 0;
  }

  /** Calls back, and removes, the waiters whose demands {@code store} now covers. */
  void completeCovered(EntryStore store, long nowNanos) {
    List<Waiter> candidates = List.copyOf(waiters);
    waiters.clear();
    for (Waiter waiter : candidates) {
      Entry entry = store.find(key, waiter.demand.tick(), waiter.demand.isExact());
      if (entry == null) {
        waiters.add(waiter);
      } else {
        waiter.callback.onFetched(FillStatus.OK, entry, nowNanos);
      }
    }
  }

  /** Calls back without an entry, and removes, the waiters whose demands meet {@code condition}. */
  void fail(Predicate<Demand> condition, FillStatus status, long nowNanos) {
    if (waiters.isEmpty()) {
      return;
    }
    List<Waiter> failed = new ArrayList<>();
    waiters.removeIf(waiter -> condition.test(waiter.demand) && failed.add(waiter));
    failed.forEach(waiter -> waiter.callback.onFetched(status, null, nowNanos));
  }
}
