package dev.candor.core.fill;

import dev.candor.core.causal.ShardStream;
import dev.candor.core.node.Address;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The next hop from an owner to one shard's leader. When the leader is silent although its stream
 * still arrives, only the direct path is cut, and queries go through an edge of another region.
 */
final class OriginRoute {
  /** A leader that leaves a query unanswered for this long is pinged. */
  private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The lease's age estimates the round trip; this much is allowed on top of it. */
  private static final long SILENCE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A leader that resumes from a pause sends a delta just before it answers a ping. */
  private static final long CONFIRMATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long DETOUR_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);
  private static final long NOT_SUSPECTED = Long.MAX_VALUE;

  private final FillContext context;
  private final DetourSource detours;
  private final int shard;
  private long suspectedNanos = NOT_SUSPECTED;
  private boolean isCut;
  private @Nullable Address detour;
  private long detourNanos;

  OriginRoute(FillContext context, DetourSource detours, int shard) {
    this.context = context;
    this.detours = detours;
    this.shard = shard;
  }

  /** Returns the next hop, or null if the direct path is cut and no detour is known. */
  @Nullable Address getNextHop() {
    return isCut ? detour : context.getLeader(shard);
  }

  boolean isSuspected() {
    return suspectedNanos != NOT_SUSPECTED;
  }

  /** Updates the route, given how long queries have been outstanding without any answer. */
  void update(long unansweredNanos, long nowNanos) {
    Address leader = context.getLeader(shard);
    ShardStream stream = context.state().getStream(shard);
    boolean needsPing = isCut || unansweredNanos >= OVERDUE_NANOS;
    if (needsPing) {
      context.clocks().watch(leader, nowNanos);
    }
    boolean isSuspect =
        needsPing
            && stream.getSilenceNanos(nowNanos) < SILENCE_MARGIN_NANOS / 2
            && context.clocks().getSilenceNanos(leader, nowNanos)
                > stream.getLeaseAgeNanos(nowNanos) + SILENCE_MARGIN_NANOS;
    if (isCut) {
      isSuspect = context.clocks().getSilenceNanos(leader, nowNanos) > SILENCE_MARGIN_NANOS;
    }
    suspectedNanos = isSuspect ? Math.min(suspectedNanos, nowNanos) : NOT_SUSPECTED;
    isCut = isSuspect && nowNanos - suspectedNanos >= CONFIRMATION_NANOS;
    if (!isCut) {
      detour = null;
    } else if (detour == null
        || Math.min(unansweredNanos, nowNanos - detourNanos) > DETOUR_TIMEOUT_NANOS) {
      List<Address> candidates = detours.getDetours(shard);
      int nextIndex = detour == null ? 0 : candidates.indexOf(detour) + 1;
      detour = candidates.isEmpty() ? null : candidates.get(nextIndex % candidates.size());
      detourNanos = nowNanos;
    }
  }
}
