package dev.candor.core.broadcast;

import dev.candor.core.broadcast.BroadcastMessage.FilterUpdate;
import dev.candor.core.causal.DeltaSink;
import dev.candor.core.delta.IdFilter;
import dev.candor.core.lease.Stamps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps one upstream's copy of this edge's {@link IdFilter}s current. An outdated copy costs a
 * repair or a whole row, and never an invalidation, so an update may be lost.
 */
final class FilterSender {
  private static final long UNKNOWN_VERSION = -1;

  /** An upstream that filters nothing this long after an update has probably lost its copy. */
  private static final long RESEND_NANOS = 2 * Stamps.LEASE_NANOS;

  final Upstream upstream;

  private final EdgeContext context;
  private final long[] sentVersions;
  private long sentRevision = UNKNOWN_VERSION;
  private boolean wasLeaf;
  private long sentNanos = Stamps.NONE;

  FilterSender(EdgeContext context, Upstream upstream) {
    this.context = context;
    this.upstream = upstream;
    sentVersions = new long[context.topology().shardCount()];
  }

  /** Records that the upstream has used a version of {@code shard} that is not current. */
  void recordRejection(int shard) {
    sentVersions[shard] = UNKNOWN_VERSION;
    sentRevision = UNKNOWN_VERSION;
  }

  /** Records that the upstream has sent a push whole that was worth filtering. */
  void recordWholePush(long nowNanos) {
    if (nowNanos - sentNanos > RESEND_NANOS) {
      Arrays.setAll(sentVersions, shard -> sentVersions[shard] == 0 ? 0 : UNKNOWN_VERSION);
      sentRevision = UNKNOWN_VERSION;
    }
  }

  /** Sends the filters that have changed. Unless {@code isLeaf}, this edge needs every ID. */
  void sendUpdate(boolean isLeaf, long nowNanos) {
    DeltaSink sink = context.sink();
    long revision = sink.getFilterRevision();
    if (revision == sentRevision && isLeaf == wasLeaf) {
      return;
    }
    sentRevision = revision;
    wasLeaf = isLeaf;
    List<FilterUpdate.Change> changes = new ArrayList<>();
    for (int shard = 0; shard < sentVersions.length; shard++) {
      IdFilter filter = isLeaf ? sink.getFilter(shard) : IdFilter.NONE;
      if (filter.version() != sentVersions[shard]) {
        sentVersions[shard] = filter.version();
        changes.add(new FilterUpdate.Change(shard, filter));
      }
    }
    if (!changes.isEmpty()) {
      sentNanos = nowNanos;
      context.network().send(upstream.address, new FilterUpdate(changes));
    }
  }
}
