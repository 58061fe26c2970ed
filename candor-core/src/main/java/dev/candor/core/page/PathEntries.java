package dev.candor.core.page;

import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Proves from the stream alone that a path has not been purged since a render began, which spares
 * the first read of a page a round trip to the path's origin.
 *
 * <p>A path's key ID follows from its name, and a page without inputs or tags shows no version. So
 * one entry for each ID, with a version at or above the last purge, stands for all paths with that
 * ID. Its key is one that no node ever requests.
 */
final class PathEntries {
  private static final String KEY_PREFIX = Keys.RESERVED_PREFIX + "path-id/";

  private final CausalState state;
  private final EntryStore store;
  private final ToIntFunction<String> keyIdFunction;

  PathEntries(CausalState state, EntryStore store, ToIntFunction<String> keyIdFunction) {
    this.state = state;
    this.store = store;
    this.keyIdFunction = keyIdFunction;
  }

  /**
   * Returns an entry that is unchanged from the {@code throughTick} of {@code path} to the shard's
   * received tick, or null if only the origin can tell.
   */
  @Nullable Entry findUnchanged(Dependency path, int shard) {
    int keyId = keyIdFunction.applyAsInt(path.key());
    String key = KEY_PREFIX + shard + "/" + keyId;
    long tick = path.throughTick();
    Entry entry = store.getNewest(key);
    ShardStream stream = state.getStream(shard);
    if ((entry == null || !entry.isValid(stream)) && !stream.mayHaveChanged(keyId, tick)) {
      Value absent = new Value(new Version(shard, tick, 0), "", null);
      entry = store.install(key, new StoredVersion(keyId, absent, tick));
    }
    return entry != null && entry.isValid(stream) && entry.getVersion().tick() <= tick
        ? entry
        : null;
  }
}
