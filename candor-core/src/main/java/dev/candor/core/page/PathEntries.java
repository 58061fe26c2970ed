package dev.candor.core.page;

import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import java.util.List;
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

  private final ToIntFunction<String> shardFunction;
  private final CausalState state;
  private final EntryStore store;
  private final ToIntFunction<String> keyIdFunction;

  PathEntries(
      ToIntFunction<String> shardFunction,
      CausalState state,
      EntryStore store,
      ToIntFunction<String> keyIdFunction) {
    this.shardFunction = shardFunction;
    this.state = state;
    this.store = store;
    this.keyIdFunction = keyIdFunction;
  }

  /** Lets {@link #mayBePurged} follow a page that no read has validated on this edge. */
  void trackPurges(CachedPage page) {
    if (page.getPage().isLeaseExempt() && !page.getPage().dependencies().isEmpty()) {
      Dependency path = getPath(page);
      int shard = shardFunction.applyAsInt(path.key());
      long tick = Math.min(path.throughTick(), state.getStream(shard).getReceivedTick());
      page.setPathEntry(tick == 0 ? null : findUnchanged(path.key(), tick, shard));
    }
  }

  /** Returns false only if no tick that this edge has received purges a lease-exempt page. */
  boolean mayBePurged(CachedPage page) {
    if (page.isSuperseded() || page.isInvalidated()) {
      return true;
    }
    Entry entry = page.findPathEntry();
    return entry != null
        ? entry.isInvalidated()
        : page.getPage().dependencies().stream()
            .anyMatch(path -> path.throughTick() < getStream(path).getReceivedTick());
  }

  /**
   * Returns the page for another edge, which remembers only the last deltas. An unpurged
   * lease-exempt one therefore names the received tick.
   */
  Page confirmPath(CachedPage cached) {
    Page page = cached.getPage();
    Entry entry = cached.findPathEntry();
    if (entry == null || !page.isLeaseExempt() || page.dependencies().size() != 1) {
      return page;
    }
    Dependency path = getPath(cached);
    ShardStream stream = getStream(path);
    long tick = Math.max(path.throughTick(), stream.getReceivedTick());
    return entry.isValid(stream) && !cached.isSuperseded()
        ? page.withDependencies(List.of(new Dependency(path.key(), path.version(), tick)))
        : page;
  }

  /**
   * Returns an entry that is unchanged from the {@code throughTick} of {@code path} to the shard's
   * received tick, or null if only the origin can tell.
   */
  @Nullable Entry findUnchanged(Dependency path, int shard) {
    return findUnchanged(path.key(), path.throughTick(), shard);
  }

  private static Dependency getPath(CachedPage page) {
    return page.getPage().dependencies().getFirst();
  }

  private ShardStream getStream(Dependency path) {
    return state.getStream(shardFunction.applyAsInt(path.key()));
  }

  private @Nullable Entry findUnchanged(String pathKey, long tick, int shard) {
    int keyId = keyIdFunction.applyAsInt(pathKey);
    String key = KEY_PREFIX + shard + "/" + keyId;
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
