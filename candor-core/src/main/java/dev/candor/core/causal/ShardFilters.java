package dev.candor.core.causal;

import dev.candor.core.delta.IdFilter;
import dev.candor.core.delta.KeySet;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Decides whether a row that was reduced to an {@link IdFilter} is complete for this edge
 * (journal/storm-filters.md). For each shard:
 *
 * <ul>
 *   <li>While it has a filter, that has the ID of every open version. It is listed under the
 *       control lock, and revoked before a version is opened.
 *   <li>A filtered row is accepted only for the version of the present filter, and raises {@code
 *       filteredTicks} to its end. No version that is known current only through an earlier tick is
 *       opened afterward.
 * </ul>
 *
 * <p>The stream's thread accepts rows, and the holder of the control lock opens versions. This
 * monitor orders the two. An accepted row therefore names every version that it must close, however
 * late it is applied. The state is in arrays by shard, which a push reads in order.
 */
final class ShardFilters {
  /** A shard gets no filter for this long after a miss, whose fill would revoke it. */
  private static final long IDLE_TICKS = 500;

  /** Rises after each change of a filter. */
  final AtomicLong revision = new AtomicLong();

  volatile Runnable revocationListener = () -> {};

  private final IdFilter[] filters;

  /** Those of {@link #filters}, for readers without the monitor. */
  private final AtomicLongArray versions;

  private final AtomicLongArray filteredTicks;
  private final AtomicLongArray revokedTicks;
  private long lastVersion;

  ShardFilters(int shardCount) {
    filters = new IdFilter[shardCount];
    Arrays.fill(filters, IdFilter.NONE);
    versions = new AtomicLongArray(shardCount);
    filteredTicks = new AtomicLongArray(shardCount);
    revokedTicks = new AtomicLongArray(shardCount);
  }

  synchronized IdFilter getFilter(int shard) {
    return filters[shard];
  }

  /** Returns the end of the last filtered row. It is constant while the shard has no filter. */
  long getFilteredTick(int shard) {
    return filteredTicks.get(shard);
  }

  /** Returns whether {@code shard} has no filter, and a new one would probably last. */
  boolean isDue(int shard, long receivedTick) {
    return versions.get(shard) == 0 && receivedTick - revokedTicks.get(shard) > IDLE_TICKS;
  }

  /**
   * Takes the IDs of all open versions. The caller has held the control lock since listing them.
   */
  synchronized void publish(int shard, KeySet keyIds) {
    setFilter(shard, new IdFilter(++lastVersion, keyIds));
  }

  /** Ends the filter of {@code shard}, and postpones its next one. Any thread may call it. */
  void revoke(int shard, long receivedTick) {
    if (revokedTicks.getOpaque(shard) != receivedTick) {
      revokedTicks.setOpaque(shard, receivedTick);
    }
    if (versions.get(shard) != 0) {
      synchronized (this) {
        setFilter(shard, IdFilter.NONE);
      }
      revocationListener.run();
    }
  }

  /**
   * Returns whether rows through {@code toTick} with only the IDs of {@code version} are usable.
   */
  synchronized boolean acceptRows(int shard, long version, long toTick) {
    if (version == 0 || versions.get(shard) != version) {
      return false;
    }
    filteredTicks.setRelease(shard, Math.max(filteredTicks.get(shard), toTick));
    return true;
  }

  private void setFilter(int shard, IdFilter filter) {
    filters[shard] = filter;
    versions.set(shard, filter.version());
    revision.incrementAndGet();
  }
}
