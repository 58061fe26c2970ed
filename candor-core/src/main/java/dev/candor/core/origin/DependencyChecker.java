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
 * dependencies. A client's header never moves the clock. If a dependency is more than one interval
 * ahead, its shard is asked, and the clock jumps to the tick that the shard reports.
 */
final class DependencyChecker {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_WAITER_COUNT = 16_384;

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

  DependencyChecker(Topology topology, Network network, TickClock clock) {
    this.topology = topology;
    this.network = network;
    this.clock = clock;
    queryNanosByShard = new long[topology.shardCount()];
    Arrays.fill(queryNanosByShard, Stamps.NONE);
    stampNanosByShard = queryNanosByShard.clone();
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
        queryNanosByShard[shard] = nowNanos;
        for (Address replica : topology.origins().get(shard)) {
          network.send(replica, new OriginMessage.TickQuery(nowNanos));
        }
      }
    }
  }
}
