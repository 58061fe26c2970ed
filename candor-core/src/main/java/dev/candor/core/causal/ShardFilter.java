package dev.candor.core.causal;

import dev.candor.core.delta.IdFilter;
import dev.candor.core.delta.KeySet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides whether a row that was reduced to an {@link IdFilter} is complete for this edge
 * (journal/storm-filters.md). Invariants:
 *
 * <ul>
 *   <li>While {@code filter} is present, it has the ID of every open version of the shard. It is
 *       listed under the control lock, and revoked before a version is opened.
 *   <li>A filtered row is accepted only for the version of a present {@code filter}, and raises
 *       {@code filteredTick} to its end. No version that is known current only through an earlier
 *       tick is opened afterward.
 * </ul>
 *
 * <p>The stream's thread accepts rows, and the holder of the control lock opens versions. This
 * monitor orders the two. An accepted row therefore names every version that it must close, however
 * late it is applied.
 */
final class ShardFilter {
  /** A shard gets no filter for this long after a miss, whose fill would revoke it. */
  static final long IDLE_TICKS = 500;

  /** Shared by the shards of an edge. It rises after each change of a filter. */
  private final AtomicLong revision;

  private volatile IdFilter filter = IdFilter.NONE;
  private volatile long filteredTick;
  private volatile long revokedTick;
  private long lastVersion;

  ShardFilter(AtomicLong revision) {
    this.revision = revision;
  }

  IdFilter getFilter() {
    return filter;
  }

  /** Returns the end of the last filtered row. It is final from a {@link #revoke} to a filter. */
  long getFilteredTick() {
    return filteredTick;
  }

  /** Returns whether there is no filter, and a new one would probably last. */
  boolean isDue(long receivedTick) {
    return !filter.isPresent() && receivedTick - revokedTick > IDLE_TICKS;
  }

  /**
   * Takes the IDs of all open versions. The caller has held the control lock since it listed them.
   */
  synchronized void publish(KeySet keyIds) {
    filter = new IdFilter(++lastVersion, keyIds);
    revision.incrementAndGet();
  }

  /** Ends the filter, and postpones the next one. Any thread may call it. */
  void revoke(long receivedTick) {
    if (revokedTick != receivedTick) {
      revokedTick = receivedTick;
    }
    if (filter.isPresent()) {
      synchronized (this) {
        filter = IdFilter.NONE;
      }
      revision.incrementAndGet();
    }
  }

  /**
   * Returns whether rows through {@code toTick} with only the IDs of {@code version} may be used.
   */
  synchronized boolean acceptRows(long version, long toTick) {
    if (!filter.isPresent() || filter.version() != version) {
      return false;
    }
    filteredTick = Math.max(filteredTick, toTick);
    return true;
  }
}
