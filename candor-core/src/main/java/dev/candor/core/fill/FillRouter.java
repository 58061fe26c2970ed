package dev.candor.core.fill;

import dev.candor.core.cache.Entry;
import dev.candor.core.node.Address;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends each demand along its path: this edge's memory, a relay if the key is hot, the key's owner,
 * its former owners, and last the origin.
 */
final class FillRouter implements Fetcher {
  private final FillContext context;
  private final Owners owners;
  private final PeerFetcher peers;
  private final IntFunction<OriginFetcher> origins;

  FillRouter(
      FillContext context, Owners owners, PeerFetcher peers, IntFunction<OriginFetcher> origins) {
    this.context = context;
    this.owners = owners;
    this.peers = peers;
    this.origins = origins;
  }

  @Override
  public void fetch(Demand demand, Callback callback, long nowNanos) {
    routeDemand(demand, FillMessage.Target.OWNER, List.of(), callback, nowNanos);
  }

  /** Passes on another edge's demand. The next edge may not pass it on again. */
  void forward(Demand demand, Callback callback, long nowNanos) {
    routeDemand(demand, FillMessage.Target.FINAL_OWNER, List.of(), callback, nowNanos);
  }

  /** Fetches as the region's owner of the key. */
  void fetchAsOwner(Demand demand, Callback callback, long nowNanos) {
    OriginFetcher origin = origins.apply(demand.shard());
    OriginFlight existing = origin.getFlight(demand.key());
    OriginFlight flight = existing != null ? existing : origin.createFlight(demand.key());
    if (flight == null) {
      callback.onFetched(FillStatus.OVERLOADED, null, nowNanos);
      return;
    }
    flight.waiters.add(new OriginFlight.Waiter(demand, callback));
    if (existing == null) {
      queryFormerOwners(demand, flight, nowNanos);
    }
  }

  /** Returns whether this edge fetches the key ahead of {@code newOwner}, or else yields to it. */
  boolean contendFor(Address newOwner, String key, int shard) {
    OriginFlight flight = findFlight(key, shard);
    // Of two edges that ask each other at the same time, the lower-ranked one waits.
    if (flight != null && flight.formerOwnerCount > 0 && owners.outranksSelf(newOwner, key)) {
      flight.isContended = true;
      return false;
    }
    return flight != null;
  }

  /** Joins a flight that this edge has begun for a key which {@code newOwner} now fetches. */
  void fetchAsFormerOwner(Address newOwner, Demand demand, Callback callback, long nowNanos) {
    OriginFlight flight = findFlight(demand.key(), demand.shard());
    if (flight == null || !contendFor(newOwner, demand.key(), demand.shard())) {
      callback.onFetched(FillStatus.OK, null, nowNanos);
    } else {
      flight.waiters.add(new OriginFlight.Waiter(demand, callback));
    }
  }

  boolean isOriginFailing(int shard, long nowNanos) {
    return owners.hasOwnedKeys(shard) && origins.apply(shard).isFailing(nowNanos);
  }

  private @Nullable OriginFlight findFlight(String key, int shard) {
    return owners.hasOwnedKeys(shard) ? origins.apply(shard).getFlight(key) : null;
  }

  private void queryFormerOwners(Demand demand, OriginFlight flight, long nowNanos) {
    List<Address> formerOwners = owners.listFormerOwners(demand.key(), demand.shard(), nowNanos);
    flight.formerOwnerCount = formerOwners.size();
    flight.isContended = false;
    formerOwners.forEach(address -> queryFormerOwner(address, demand, flight, nowNanos));
    if (formerOwners.isEmpty()) {
      origins.apply(demand.shard()).resume(flight, nowNanos);
    }
  }

  /** The origin is asked only after a round in which no other edge was fetching the key. */
  private void endRound(int shard, OriginFlight flight, long nowNanos) {
    flight.completeCovered(context.store(), nowNanos);
    if (flight.isContended && !flight.waiters.isEmpty()) {
      queryFormerOwners(flight.waiters.getFirst().demand(), flight, nowNanos);
    } else {
      origins.apply(shard).resume(flight, nowNanos);
    }
  }

  private void queryFormerOwner(
      Address address, Demand demand, OriginFlight flight, long nowNanos) {
    peers.query(
        address,
        FillMessage.Target.FORMER_OWNER,
        demand,
        (status, entry, answeredNanos) -> {
          flight.isContended |= status == FillStatus.BUSY || status == FillStatus.TIMED_OUT;
          if (status == FillStatus.BUSY) {
            flight.completeCovered(context.store(), answeredNanos);
            // That edge's flight does not cover this demand's tick, so its read starts again.
            flight.fail(demand::equals, FillStatus.OK, answeredNanos);
          }
          if (status == FillStatus.OVERLOADED) {
            flight.fail(_ -> true, status, answeredNanos);
          }
          if (--flight.formerOwnerCount == 0) {
            endRound(demand.shard(), flight, answeredNanos);
          }
        },
        nowNanos);
  }

  private void routeDemand(
      Demand demand,
      FillMessage.Target target,
      List<Address> excluded,
      Callback callback,
      long nowNanos) {
    Address owner = owners.selectOwner(demand.key(), demand.shard(), excluded, nowNanos);
    if (owner == null) {
      callback.onFetched(FillStatus.UNAVAILABLE, null, nowNanos);
      return;
    }
    boolean isOwner = owner.equals(context.self().address());
    boolean isFirstHop = target == FillMessage.Target.OWNER && excluded.isEmpty();
    Address address =
        isFirstHop && !isOwner ? selectFirstHop(demand.key(), owner, nowNanos) : owner;
    Callback retrying =
        (status, entry, answeredNanos) -> {
          if (entry != null && context.store().covers(entry, demand.tick(), demand.isExact())) {
            callback.onFetched(FillStatus.OK, entry, answeredNanos);
          } else if (answeredNanos >= demand.deadlineNanos()) {
            callback.onFetched(FillStatus.TIMED_OUT, null, answeredNanos);
          } else if (entry != null || status == FillStatus.TIMED_OUT) {
            routeDemand(demand, target, excluded, callback, answeredNanos);
          } else if (status == FillStatus.UNAVAILABLE && target == FillMessage.Target.OWNER) {
            routeDemand(
                demand,
                target,
                Stream.concat(excluded.stream(), Stream.of(address)).toList(),
                callback,
                answeredNanos);
          } else {
            callback.onFetched(status, null, answeredNanos);
          }
        };
    if (isOwner) {
      fetchAsOwner(demand, retrying, nowNanos);
    } else {
      peers.query(
          address,
          isFirstHop ? target : FillMessage.Target.FINAL_OWNER,
          demand,
          retrying,
          nowNanos);
    }
  }

  private Address selectFirstHop(String key, Address owner, long nowNanos) {
    Entry held = context.store().getNewest(key);
    Address relay = held != null && held.isHot() ? owners.selectRelay(key, nowNanos) : null;
    return relay != null ? relay : owner;
  }
}
