package dev.candor.core.cache;

import dev.candor.core.fill.ShardReader.StoredVersion;
import org.jspecify.annotations.Nullable;

/** The versions in an edge's memory, as any thread may look them up without a lock. */
public interface HeldValues {
  /**
   * Returns the newest held version of {@code key} at or below {@code tick}, or null if there is
   * none or the control thread must handle this lookup. The lookup counts as a read of the key.
   *
   * <p>The result's {@code currentThrough} is a lower bound, and may be below {@code tick}. An
   * implementation loads the shard's received tick before the version's validity, because a delta
   * invalidates versions before it publishes its tick.
   */
  @Nullable StoredVersion findVersion(int shard, String key, long tick);

  /**
   * Returns whether {@link #findVersion} would copy a version to the heap that is too large for a
   * datagram. It is a hint, and counts as no read.
   */
  boolean hasLargeVersion(int shard, String key, long tick);
}
