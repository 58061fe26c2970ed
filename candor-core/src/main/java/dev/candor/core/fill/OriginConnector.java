package dev.candor.core.fill;

import dev.candor.core.lease.Stamps;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a connection to each origin whose keys this edge may have to take over. Otherwise the first
 * fills after an owner's departure wait for two more round trips of handshakes (journal/joins.md).
 */
final class OriginConnector {
  /** Less than the idle timeout of a fill connection. */
  private static final long INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final FillContext context;
  private final long[] dueNanos;

  OriginConnector(FillContext context) {
    this.context = context;
    dueNanos = new long[context.topology().shardCount()];
    Arrays.fill(dueNanos, Stamps.NONE);
  }

  /** Renews a subscription that does not exist, which the origin neither acts on nor answers. */
  void keepConnected(int shard, long nowNanos) {
    if (nowNanos >= dueNanos[shard] && context.state().getStream(shard).isLeaseLive(nowNanos)) {
      dueNanos[shard] = nowNanos + INTERVAL_NANOS;
      FillQuery query =
          FillQuery.createControl(context.queries().allocateQueryId(), FillQuery.Mode.RENEW);
      context.queries().add(context.getLeader(shard), shard, FillMessage.Target.ORIGIN, query);
    }
  }
}
