package dev.candor.core.fill;

import dev.candor.core.cache.Entry;
import dev.candor.core.causal.Position;
import dev.candor.core.node.Address;
import dev.candor.core.wire.Lane;
import java.util.ArrayDeque;
import java.util.List;

/** Sends the entries that this edge no longer owns to their owners, as fast as the links drain. */
final class HandoverSender {
  private static final int MAX_ENTRIES_PER_POLL = 1_024;

  private final FillContext context;
  private final Owners owners;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>(0);

  HandoverSender(FillContext context, Owners owners) {
    this.context = context;
    this.owners = owners;
  }

  void addShard(int shard) {
    context.store().listValidEntries(shard).stream().filter(Entry::isOwned).forEach(entries::add);
  }

  void addKey(String key) {
    entries.addAll(context.store().listVersions(key, 0).reversed());
  }

  boolean isIdle() {
    return entries.isEmpty();
  }

  void sendEntries(long nowNanos) {
    for (int count = 0; count < MAX_ENTRIES_PER_POLL && !entries.isEmpty(); count++) {
      Entry entry = entries.getFirst();
      int shard = entry.getShard();
      Address successor =
          owners.selectOwner(entry.getKey(), shard, List.of(context.self().address()), nowNanos);
      if (successor != null && !owners.isPrimary(entry.getKey(), shard, nowNanos)) {
        if (!context.network().isWritable(successor, Lane.FILL)) {
          context.liveness().pingPeer(successor, nowNanos);
          return;
        }
        Position position = context.state().getStream(shard).getWitness();
        Fill fill = Fill.create(Fill.toStoredVersion(entry, context.store()), List.of());
        context
            .network()
            .send(successor, new FillMessage.Handover(shard, position, entry.getKey(), fill));
      }
      entries.removeFirst();
    }
  }
}
