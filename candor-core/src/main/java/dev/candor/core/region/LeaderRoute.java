package dev.candor.core.region;

import dev.candor.core.fill.FillMessage;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The path from an edge to one shard's leader. When the leader is silent although its stream still
 * arrives, only the direct path is cut, and messages follow the stream's path back to the leader.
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

  /** The running time of the first report since the last timely grant. */
  private long unansweredSinceNanos = Long.MAX_VALUE;

  LeaderRoute(RegionContext context, SlotState slot) {
    this.context = context;
    this.slot = slot;
  }

  @Nullable Address getDetour() {
    return detour;
  }

  /** Passes {@code detour} on by one hop. A message in a loop or at the hop limit is dropped. */
  static void relayMessage(RegionContext context, LogMessage.Detour detour) {
    Address self = context.self().address();
    List<Address> relays = new ArrayList<>(detour.relays());
    FillMessage message = detour.message();
    if (message instanceof Report || message instanceof LogMessage.Request) {
      if (!relays.contains(self) && relays.size() < LogMessage.Detour.MAX_RELAY_COUNT) {
        relays.add(self);
        context.send(
            context.getNextHop(message.shard()),
            new LogMessage.Detour(detour.edge(), relays, message));
      }
    } else if (relays.size() > 1) {
      relays.removeLast();
      context.send(relays.getLast(), new LogMessage.Detour(detour.edge(), relays, message));
    } else {
      context.send(detour.edge().address(), message);
    }
  }

  /** Records an answer to a report within a lease. A slower path is of no use to a read. */
  void onTimelyGrant(boolean isDirect) {
    resetSilence();
    if (isDirect) {
      detour = null;
    }
  }

  void resetSilence() {
    unansweredSinceNanos = Long.MAX_VALUE;
  }

  /**
   * Precedes each report. Tries the next detour once reports have been unanswered for longer than
   * any usable round trip.
   */
  void update(long nowNanos) {
    unansweredSinceNanos = Math.min(unansweredSinceNanos, context.peers().getRunningNanos());
    long silenceNanos = context.peers().getRunningNanos() - unansweredSinceNanos;
    if (Math.min(silenceNanos, nowNanos - selectedNanos - Stamps.LEASE_NANOS)
            > Stamps.LEASE_NANOS / 2
        && slot.stream.isLeaseLive(nowNanos)) {
      List<Address> detours = context.listDetours(slot.shard);
      detour = detours.isEmpty() ? null : detours.get(attemptCount++ % detours.size());
      selectedNanos = detour == null ? selectedNanos : nowNanos;
    }
    attemptCount = detour == null ? 0 : attemptCount;
  }

  void send(LogMessage message) {
    if (detour == null) {
      context.send(context.getLeader(slot.shard), message);
    } else {
      context.send(detour, new LogMessage.Detour(context.self(), List.of(), message));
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
