package dev.candor.core.origin;

import dev.candor.core.causal.Position;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether a replica of this shard serves, and so has passed the rollback check. An
 * elected leader may not have.
 */
final class ServingLeaderProbe {
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Address ownAddress;
  private final ShardContext context;
  private long nextQueryNanos = Stamps.NONE;
  private long nextReportNanos = Stamps.NONE;
  private long servingNanos = Stamps.NONE;

  ServingLeaderProbe(Address ownAddress, ShardContext context) {
    this.ownAddress = ownAddress;
    this.context = context;
  }

  /** Returns whether no replica is known to have served since this one started. */
  boolean isColdStart() {
    return servingNanos == Stamps.NONE;
  }

  boolean hasServedSince(long sinceNanos) {
    return servingNanos >= sinceNanos;
  }

  /** Records that a replica served at or after {@code timeNanos}, whose tick the clock has. */
  void recordServing(long timeNanos) {
    servingNanos = Math.max(servingNanos, timeNanos);
    context.clock().recordSynchronization(context.clock().getTick(timeNanos));
  }

  /** Queries the other replicas if that is due, and returns when it is due again. */
  long queryReplicas(long nowNanos) {
    if (nowNanos >= nextQueryNanos) {
      nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
      sendToReplicas(new OriginMessage.TickQuery(nowNanos));
    }
    return nextQueryNanos;
  }

  /**
   * Passes the position that proves a rollback to the other replicas if that is due, because its
   * witness may not reach a successor. Returns when it is due again.
   */
  long reportRollback(Position seenPosition, long nowNanos) {
    if (nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + QUERY_INTERVAL_NANOS;
      sendToReplicas(new OriginMessage.PositionReport(context.shard(), seenPosition));
    }
    return nextReportNanos;
  }

  private void sendToReplicas(OriginMessage message) {
    for (Address replica : context.topology().origins().get(context.shard())) {
      if (!replica.equals(ownAddress)) {
        context.network().send(replica, message);
      }
    }
  }
}
