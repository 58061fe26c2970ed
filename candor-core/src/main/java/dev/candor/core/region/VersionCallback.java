package dev.candor.core.region;

import dev.candor.core.fill.ShardReader.StoredVersion;
import org.jspecify.annotations.Nullable;

/**
 * As {@link Fetcher.Callback}, for a caller that needs no cache entry. The version is in this
 * edge's slot log if the leader or a copy has delivered it, and otherwise in its cache.
 */
public interface VersionCallback {
  void onFetched(FillStatus status, @Nullable StoredVersion stored, long nowNanos);
}
