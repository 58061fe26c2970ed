package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Topology;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Enforces Lamport's rule: a write waits until this shard's clock has reached each of its
 * dependencies. A client's header alone never moves the clock. If a dependency is more than one
 * interval ahead, its shard is asked, and the clock jumps to the tick that the shard reports.
 *
 * <p>Reports alone leave the clock one delay behind the leading shard's, and every version that
 * arrives by a faster path would wait. A dependency that its shard has confirmed therefore counts
 * with the time since its arrival (journal/write-latency.md). That is a lower bound of the other
 * clock, so shards cannot drive each other's ticks up, unless clients name ticks before they are
 * sealed.
 */
final class DependencyChecker {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_WAITER_COUNT = 16_384;

  /** Limits what a header can add to a reported tick, however slow the report was. */
  private static final long MAX_DELAY_MILLIS = 250;

  private record Waiter(
      Version highest, long arrivalNanos, Consumer<WriteResult.@Nullable Cause> callback) {}

  private record Refusal(
      StampAuthority authority, long arrivalNanos, Consumer<WriteResult.Cause> callback) {}

  private final Topology topology;
  private final Network network;
  private final TickClock clock;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final Queue<Refusal> refusals = new ArrayDeque<>();
  private final long[] queryNanosByShard;

  /** Before this time the shard had acknowledged no write above this clock. */
  private final long[] stampNanosByShard;

  /** A dependency that was ahead of the clock at {@link #leadNanos}, until its shard answers. */
  private @Nullable Version leadingDependency;

  private long leadNanos = Stamps.NONE;

  DependencyChecker(Topology topology, Network network, TickClock clock) {
    this.topology = topology;
    this.network = network;
    this.clock = clock;
    queryNanosByShard = new long[topology.shardCount()];
    Arrays.fill(queryNanosByShard, Stamps.NONE);
    stampNanosByShard = queryNanosByShard.clone();
  }

  /** Queries the shard of a dependency that is ahead of the clock, unless a query is running. */
  void probeLead(List<Version> after, long nowNanos) {
    for (Version version : after) {
      if (version.tick() > clock.getTick(nowNanos)
          && nowNanos - leadNanos
              >= (leadingDependency == null ? QUERY_INTERVAL_NANOS : TIMEOUT_NANOS)) {
        leadingDependency = version;
        leadNanos = nowNanos;
        sendQuery(version.shard(), nowNanos);
      }
    }
  }

  /** Calls back with null once every later commit has a tick at or above all of {@code after}. */
  void confirm(List<Version> after, Consumer<WriteResult.@Nullable Cause> callback, long nowNanos) {
    Version highest =
        after.isEmpty() ? null : Collections.max(after, Comparator.comparingLong(Version::tick));
    if (highest == null || highest.tick() <= clock.getTick(nowNanos)) {
      callback.accept(null);
    } else if (waiters.size() >= MAX_WAITER_COUNT) {
      callback.accept(WriteResult.Cause.OVERLOADED);
    } else {
      check(new Waiter(highest, nowNanos, callback), nowNanos);
    }
  }

  /**
   * Refuses a dependency on an unsealed tick of this shard. A successor may have issued it, so the
   * client is at fault only once a later quorum round proves that this replica leads.
   */
  void refuseFutureTick(
      Consumer<WriteResult.Cause> callback, StampAuthority authority, long nowNanos) {
    if (refusals.size() >= MAX_WAITER_COUNT) {
      callback.accept(WriteResult.Cause.OVERLOADED);
    } else {
      refusals.add(new Refusal(authority, nowNanos, callback));
      checkRefusals(nowNanos);
    }
  }

  /** Takes a report whose tick the clock has already reached. */
  void onReport(OriginMessage.TickReport report, long nowNanos) {
    if (report.queryNanos() <= nowNanos) {
      long stampNanos = Stamps.translate(report.queryNanos(), report.stampOffsetNanos());
      stampNanosByShard[report.shard()] = Math.max(stampNanosByShard[report.shard()], stampNanos);
    }
    Version lead = leadingDependency;
    if (lead != null && lead.shard() == report.shard() && report.queryNanos() == leadNanos) {
      leadingDependency = null;
      long roundTripMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - leadNanos);
      if (lead.tick() <= report.sealedTick()) {
        // The second bound holds for a client that names a tick before it is sealed.
        clock.advanceTo(
            Math.min(
                lead.tick() + roundTripMillis,
                report.sealedTick() + Math.min(roundTripMillis / 2, MAX_DELAY_MILLIS)),
            nowNanos);
      }
    }
  }

  void checkWaiters(long nowNanos) {
    checkRefusals(nowNanos);
    for (int count = waiters.size(); count > 0 && !waiters.isEmpty(); count--) {
      check(waiters.remove(), nowNanos);
    }
  }

  void refuseAll() {
    while (!refusals.isEmpty()) {
      refusals.remove().callback.accept(WriteResult.Cause.NOT_SERVING);
    }
    while (!waiters.isEmpty()) {
      waiters.remove().callback.accept(WriteResult.Cause.NOT_SERVING);
    }
  }

  private void checkRefusals(long nowNanos) {
    for (Refusal oldest; (oldest = refusals.peek()) != null; ) {
      boolean isProven = oldest.authority.getLeadershipStampNanos(nowNanos) >= oldest.arrivalNanos;
      if (!isProven && nowNanos - oldest.arrivalNanos <= TIMEOUT_NANOS) {
        return;
      }
      refusals
          .remove()
          .callback
          .accept(
              isProven
                  ? WriteResult.Cause.UNKNOWN_DEPENDENCY
                  : WriteResult.Cause.UNCONFIRMED_DEPENDENCY);
    }
  }

  private void check(Waiter waiter, long nowNanos) {
    long tick = clock.getTick(nowNanos);
    int shard = waiter.highest.shard();
    if (waiter.highest.tick() <= tick) {
      waiter.callback.accept(null);
    } else if (waiter.highest.tick() <= clock.getTickAbove(tick)) {
      waiters.add(waiter);
    } else if (stampNanosByShard[shard] >= waiter.arrivalNanos) {
      waiter.callback.accept(WriteResult.Cause.UNKNOWN_DEPENDENCY);
    } else if (nowNanos - waiter.arrivalNanos > TIMEOUT_NANOS) {
      waiter.callback.accept(WriteResult.Cause.UNCONFIRMED_DEPENDENCY);
    } else {
      waiters.add(waiter);
      if (nowNanos - queryNanosByShard[shard] >= QUERY_INTERVAL_NANOS) {
        sendQuery(shard, nowNanos);
      }
    }
  }

  private void sendQuery(int shard, long nowNanos) {
    queryNanosByShard[shard] = nowNanos;
    for (Address replica : topology.origins().get(shard)) {
      network.send(replica, new OriginMessage.TickQuery(nowNanos));
    }
  }
}
