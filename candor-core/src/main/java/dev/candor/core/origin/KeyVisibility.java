package dev.candor.core.origin;

import dev.candor.client.Version;
import org.jspecify.annotations.Nullable;

/**
 * How a shard serves the record of one key. Reads, conditions and backups all take a key's
 * existence and version from here, because the record alone shows neither.
 *
 * @param lowestTick every version of the key is raised to this tick
 * @param truncationTick a record of a lower tick reads as absent
 * @param refusal if not null, why the key is withheld
 */
record KeyVisibility(long lowestTick, long truncationTick, byte @Nullable [] refusal) {
  /** Returns the version under which {@code record} is served, or null if the key is absent. */
  @Nullable Version findVersion(int shard, @Nullable KeyRecord record) {
    return record == null || isTruncated(record) ? null : record.toVersion(shard, lowestTick);
  }

  boolean isTruncated(KeyRecord record) {
    return record.tick() < truncationTick;
  }
}
