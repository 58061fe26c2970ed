package dev.candor.core.broadcast;

import dev.candor.core.delta.Delta;
import dev.candor.core.node.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deltas that a relay has not pushed yet. Each flush replaces the instance: a long-lived list
 * for each shard would make the collector scan it after every delta.
 */
final class Bundle {
  /** A delta, and the edge that it came from, which does not get it back. */
  record Pending(Delta delta, @Nullable Address source) {}

  private final int firstShard;
  private final List<List<Pending>> pendingByShard;
  private int byteCount;

  Bundle(int firstShard, int shardCount) {
    this.firstShard = firstShard;
    pendingByShard = new ArrayList<>(Collections.nCopies(shardCount, List.of()));
  }

  /** Returns the estimated size of the bundle with {@code delta}. */
  int add(Delta delta, @Nullable Address source) {
    if (listPending(delta.shard()).isEmpty()) {
      pendingByShard.set(delta.shard() - firstShard, new ArrayList<>(2));
    }
    listPending(delta.shard()).add(new Pending(delta, source));
    byteCount += delta.estimateWireBytes();
    return byteCount;
  }

  List<Pending> listPending(int shard) {
    return pendingByShard.get(shard - firstShard);
  }
}
