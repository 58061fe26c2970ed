package dev.candor.core.region;

import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The path from an edge to one shard's leader. When the leader is silent although its stream still
 * arrives, only the direct path is cut, and messages go through an edge of another region.
 */
final class LeaderRoute {
  /** Keeps the sessions to the followers open, which saves two round trips in a failover. */
  private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final RegionContext context;
  private final SlotState slot;
  private @Nullable Address detour;
  private int attemptCount;
  private long selectedNanos = Stamps.NONE;
  private long nextKeepAliveNanos = Stamps.NONE;

  LeaderRoute(RegionContext context, SlotState slot) {
    this.context = context;
    this.slot = slot;
  }

  @Nullable Address getDetour() {
    return detour;
  }

  void onDirectGrant() {
    detour = null;
  }

  /**
   * Tries the next detour once reports have been unanswered for longer than any usable round trip.
   */
  void update(long silenceNanos, long nowNanos) {
    if (Math.min(silenceNanos, nowNanos - selectedNanos - Stamps.LEASE_NANOS)
            > Stamps.LEASE_NANOS / 2
        && slot.stream.isLeaseLive(nowNanos)) {
      List<Address> detours = context.environment().detours().apply(slot.shard);
      detour = detours.isEmpty() ? null : detours.get(attemptCount++ % detours.size());
      selectedNanos = detour == null ? selectedNanos : nowNanos;
    }
    attemptCount = detour == null ? 0 : attemptCount;
  }

  void send(LogMessage message) {
    if (detour == null) {
      context.send(context.getLeader(slot.shard), message);
    } else {
      context.send(detour, new LogMessage.Detour(context.self(), message));
    }
  }

  /** A report also probes the direct path, and now and then goes to every replica. */
  void sendReport(Report report, long nowNanos) {
    send(report);
    Address leader = context.getLeader(slot.shard);
    if (detour != null) {
      context.send(leader, report);
    }
    if (slot.isOwner() && nowNanos >= nextKeepAliveNanos) {
      nextKeepAliveNanos = nowNanos + KEEP_ALIVE_NANOS;
      context.environment().topology().origins().get(slot.shard).stream()
          .filter(replica -> !replica.equals(leader))
          .forEach(follower -> context.send(follower, report));
    }
  }
}
