package dev.candor.core.page;

import dev.candor.core.node.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gets pages from their owners. The reads of one variant share a query. */
final class OwnerClient {
  private static final class Query {
    final long id;
    final String variantKey;
    final RenderFlight flight;
    final List<Address> failedOwners = new ArrayList<>(0);
    Address owner;
    long sentNanos;
    long activityNanos;
    boolean isRendering;

    Query(long id, String variantKey, RenderFlight flight, Address owner) {
      this.id = id;
      this.variantKey = variantKey;
      this.flight = flight;
      this.owner = owner;
    }
  }

  /** After this many owners have failed a query, the edge renders without one. */
  private static final int MAX_OWNER_COUNT = 2;

  private final PageContext context;
  private final Address self;
  private final OwnerRenders renders;
  private final Map<Long, Query> queries = new LinkedHashMap<>();
  private final Map<String, Query> byVariantKey = new HashMap<>();
  private long nextId;

  OwnerClient(PageContext context, OwnerRenders renders) {
    this.context = context;
    this.self = context.environment().self().address();
    this.renders = renders;
    this.nextId = context.environment().self().bootId();
  }

  void add(PageRead read, long nowNanos) {
    String variantKey = context.store().getVariantKey(read.client.request());
    Query existing = byVariantKey.get(variantKey);
    if (existing != null) {
      existing.flight.add(read);
      return;
    }
    Query query =
        new Query(nextId++, variantKey, new RenderFlight(context.store(), nowNanos), self);
    query.flight.add(read);
    queries.put(query.id, query);
    byVariantKey.put(variantKey, query);
    selectOwner(query, nowNanos);
  }

  boolean isIdle() {
    return queries.isEmpty();
  }

  void onMessage(Address sender, PageMessage message, long nowNanos) {
    Query query = queries.get(message.id());
    if (query == null || !query.owner.equals(sender)) {
      if (message instanceof PageMessage.Grant) {
        context.send(
            sender, new PageMessage.Outcome(message.id(), false, new RenderOutcome.Abandoned(), 0));
      }
      return;
    }
    if (message instanceof PageMessage.Grant grant) {
      query.flight.setHasRemoteFollowers(grant.hasFollowers());
    }
    if (!query.isRendering) {
      query.activityNanos = nowNanos;
      switch (message) {
        case PageMessage.Grant grant -> render(query, grant.ticks(), grant.sentNanos() - nowNanos);
        case PageMessage.Outcome answer ->
            onAnswer(query, answer.getAgedOutcome(nowNanos), nowNanos);
        default -> {}
      }
    }
  }

  void checkTimeouts(long nowNanos) {
    for (Query query : List.copyOf(queries.values())) {
      query.flight.removeAbandonedFollowers();
      if (query.isRendering && query.flight.resumeOverdueFollowers(nowNanos)) {
        byVariantKey.remove(query.variantKey, query);
      }
      if (!query.isRendering && query.flight.endIfAbandoned()) {
        // The owner stops counting it as a follower once its heartbeats end.
        remove(query);
      } else if (!query.isRendering
          && nowNanos - query.activityNanos > PageContext.SILENCE_TIMEOUT_NANOS) {
        replaceOwner(query, nowNanos);
      } else if (nowNanos - query.sentNanos >= PageContext.HEARTBEAT_NANOS) {
        // Pings let later queries skip a dead owner at once.
        context.fills().pingPeer(query.owner, nowNanos);
        sendQuery(query, nowNanos);
      }
    }
  }

  private void replaceOwner(Query query, long nowNanos) {
    query.failedOwners.add(query.owner);
    selectOwner(query, nowNanos);
  }

  private void selectOwner(Query query, long nowNanos) {
    Address owner =
        context
            .fills()
            .getOwner(
                query.flight.getLeader().client.request().key(), query.failedOwners, nowNanos);
    if (owner.equals(self) || query.failedOwners.size() == MAX_OWNER_COUNT) {
      remove(query);
      if (!query.failedOwners.isEmpty()) {
        // A resumed read would ask the failed owner again.
        query.flight.forEachWaiter(PageRead::skipStandbyLookup);
      }
      query.flight.forEachWaiter(read -> renders.add(read, nowNanos));
    } else {
      query.owner = owner;
      query.activityNanos = nowNanos;
      sendQuery(query, nowNanos);
    }
  }

  private void sendQuery(Query query, long nowNanos) {
    query.sentNanos = nowNanos;
    PageRequest request = query.flight.getLeader().client.request();
    context.send(
        query.owner,
        new PageMessage.Query(query.id, request, SealedTicks.capture(context.state()), nowNanos));
  }

  /** Takes a lower bound of the owner's clock minus this edge's as {@code offsetNanos}. */
  private void render(Query query, SealedTicks ticks, long offsetNanos) {
    query.isRendering = true;
    Renderer.Callback callback =
        (outcome, nowNanos) -> {
          context.send(
              query.owner,
              new PageMessage.Outcome(query.id, false, outcome.toRemote(), nowNanos + offsetNanos));
          complete(query, outcome, true, nowNanos);
        };
    query.flight.render(ticks, callback);
  }

  private void onAnswer(Query query, RenderOutcome outcome, long nowNanos) {
    if (outcome instanceof RenderOutcome.Abandoned) {
      replaceOwner(query, nowNanos);
    } else {
      complete(query, outcome, false, nowNanos);
    }
  }

  private void complete(Query query, RenderOutcome outcome, boolean isOwn, long nowNanos) {
    remove(query);
    Query successor = byVariantKey.get(query.variantKey);
    query.flight.complete(outcome, isOwn, successor == null ? null : successor.flight, nowNanos);
  }

  private void remove(Query query) {
    queries.remove(query.id);
    byVariantKey.remove(query.variantKey, query);
  }
}
