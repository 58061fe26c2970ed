package dev.candor.core.cache;

import dev.candor.client.Version;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.Invalidator;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.ShardReader.StoredVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every version that an edge holds, and the ticks at which each is known to be current. The cache
 * has an entry for the newest version of each key that this edge's clients have read. What it holds
 * for its region is in the {@link SlotLogs}.
 */
public final class EntryStore implements Invalidator, HeldValues {
  /** The cached entries that one step of a drop visits, in about a millisecond. */
  static final int DROP_STEP_SIZE = 4_096;

  private final CausalState state;
  private final EntryCache cache;
  private final SlotLogs logs;
  private final KeyIdIndex[] indexes;
  private final ResidencyFilter filter = new ResidencyFilter();
  private final BitSet droppingShards = new BitSet();
  private Iterator<Entry> dropCursor = Collections.emptyIterator();

  public EntryStore(CausalState state, EntryCache cache) {
    this.state = state;
    this.cache = cache;
    logs = new SlotLogs(state, cache);
    indexes = new KeyIdIndex[state.getShardCount()];
    Arrays.setAll(indexes, shard -> new KeyIdIndex(shard, state.getStream(shard), filter));
  }

  public SlotLogs getLogs() {
    return logs;
  }

  public HeapSize getHeapSize() {
    return cache.getHeapSize();
  }

  /** Returns the highest tick at which {@code entry} is known to be current. Thread-safe. */
  public long getCurrentThrough(Entry entry) {
    return entry.getCurrentThrough(state.getStream(entry.getShard()));
  }

  /** Returns {@code entry} with the tick through which it is known to be current. Thread-safe. */
  public StoredVersion toStoredVersion(Entry entry) {
    return new StoredVersion(entry.keyId, entry.getValue(), getCurrentThrough(entry));
  }

  @Override
  public boolean hasLargeVersion(int shard, String key, long tick) {
    return logs.hasLargeVersion(shard, key, tick);
  }

  @Override
  public @Nullable StoredVersion findVersion(int shard, String key, long tick) {
    // The log has the keys of the whole region, and the cache only those of this edge's clients.
    StoredVersion found = logs.findVersion(shard, key, tick);
    Entry entry = found == null || found.currentThrough() < tick ? cache.peek(key) : null;
    if (entry != null && entry.getShard() == shard && entry.getVersion().tick() <= tick) {
      StoredVersion cached = toStoredVersion(entry);
      found = found == null || cached.currentThrough() > found.currentThrough() ? cached : found;
    }
    // A miss is counted by the fetch that follows.
    if (found != null && found.currentThrough() >= tick) {
      logs.recordRead(shard, key);
    } else {
      state.getStream(shard).revokeFilter();
    }
    return found;
  }

  /** Returns whether {@code entry} was current at {@code tick} or, unless exact, after it. */
  public boolean covers(Entry entry, long tick, boolean isExact) {
    return toHeldVersion(entry).covers(tick, isExact);
  }

  /** Returns the cache's entry of {@code key}, valid or not. */
  public @Nullable Entry getNewest(String key) {
    return cache.get(key);
  }

  /** As {@link #findCovering}, for a read of this edge. A version from a log enters the cache. */
  public @Nullable Entry find(int shard, String key, long tick, boolean isExact) {
    Entry cached = cache.peek(key);
    if (cached != null && covers(cached, tick, true)) {
      return cached;
    }
    StoredVersion logged = findLogged(shard, key, tick, isExact);
    if (logged != null) {
      logs.recordRead(shard, key);
      return install(key, logged);
    }
    if (cached != null && covers(cached, tick, isExact)) {
      return cached;
    }
    state.getStream(shard).revokeFilter();
    return null;
  }

  /**
   * Returns a version of {@code key} that {@link #covers} the tick, or null. It prefers the version
   * at {@code tick} to a later one, which a reader may show only when its stream has reached it.
   */
  public @Nullable StoredVersion findCovering(int shard, String key, long tick, boolean isExact) {
    Entry cached = cache.peek(key);
    StoredVersion logged =
        cached != null && covers(cached, tick, true) ? null : findLogged(shard, key, tick, isExact);
    return logged == null && cached != null && covers(cached, tick, isExact)
        ? toStoredVersion(cached)
        : logged;
  }

  /**
   * Lists the versions of {@code key} that may have been current at {@code fromTick} or later,
   * newest first. One that both the cache and a log have is listed twice.
   */
  public List<HeldVersion> listVersions(int shard, String key, long fromTick) {
    SlotLog log = logs.findLog(shard);
    List<HeldVersion> versions = log == null ? new ArrayList<>(1) : log.listVersions(key, fromTick);
    Entry cached = cache.peek(key);
    if (cached != null) {
      versions.add(toHeldVersion(cached));
      versions.sort(Comparator.comparing(HeldVersion::version).reversed());
    }
    return versions;
  }

  /** Returns the newest version held of {@code key}, valid or not. */
  public @Nullable HeldVersion findNewest(int shard, String key) {
    return listVersions(shard, key, Long.MAX_VALUE).stream()
        .max(Comparator.comparing(HeldVersion::version).thenComparing(HeldVersion::isOpen))
        .orElse(null);
  }

  /** Returns {@code version} of {@code key}, or null if it is not held. */
  public @Nullable StoredVersion loadVersion(String key, Version version) {
    SlotLog log = logs.findLog(version.shard());
    StoredVersion logged = log == null ? null : log.loadVersion(key, version);
    Entry cached = logged == null ? cache.peek(key) : null;
    return cached != null && cached.getVersion().equals(version) ? toStoredVersion(cached) : logged;
  }

  public HeldVersion toHeldVersion(Entry entry) {
    ShardStream stream = state.getStream(entry.getShard());
    return new HeldVersion(entry.getVersion(), getCurrentThrough(entry), entry.isValid(stream));
  }

  /**
   * Caches a fill. It serves later reads only if no delta has overtaken it; either way the returned
   * entry answers the reads that it {@link #covers}.
   */
  public Entry install(String key, StoredVersion fill) {
    Entry cached = cache.peek(key);
    int order = cached == null ? 1 : fill.value().version().compareTo(cached.getVersion());
    Entry entry =
        cached != null && order == 0 ? cached : new Entry(key, fill.keyId(), fill.value());
    if (fill.currentThrough() > entry.validThrough) {
      entry.validThrough = fill.currentThrough();
    }
    if (order >= 0) {
      addToIndex(entry);
    }
    if (order > 0) {
      if (cached != null) {
        removeFromIndex(cached);
      }
      cache.put(entry);
      releaseEvicted();
    }
    return entry;
  }

  /**
   * Returns an entry that deltas extend and invalidate until {@link #removePlaceholder}, but that
   * no lookup finds.
   */
  public Entry addPlaceholder(String key, StoredVersion stored) {
    Entry entry = new Entry(key, stored.keyId(), stored.value());
    entry.validThrough = stored.currentThrough();
    addToIndex(entry);
    return entry;
  }

  public void removePlaceholder(Entry placeholder) {
    removeFromIndex(placeholder);
  }

  /** Takes the entries that the cache has evicted out of the index. */
  public void releaseEvicted() {
    for (Entry entry = cache.pollEvicted(); entry != null; entry = cache.pollEvicted()) {
      removeFromIndex(entry);
    }
  }

  @Override
  public void invalidate(Delta delta) {
    logs.closeRecords(delta);
    indexes[delta.shard()].invalidate(delta.keyIds(), delta.toTick());
  }

  @Override
  public void invalidateIds(
      int shard, long fromTick, long toTick, int[] keyIds, int offset, int count) {
    logs.closeRecords(shard, toTick, keyIds, offset, count);
    filter.forEachCandidate(
        shard, keyIds, offset, offset + count, keyId -> indexes[shard].invalidateId(keyId, toTick));
  }

  @Override
  public void prepareRows(int rowCount) {
    filter.prefetchWords(rowCount);
  }

  @Override
  public @Nullable KeySet listOpenIds(int shard, int maxCount) {
    return logs.findLog(shard) != null || indexes[shard].getEntryCount() > maxCount
        ? null
        : KeySet.of(indexes[shard].listIds());
  }

  @Override
  public void dropShard(int shard) {
    logs.dropLog(shard);
    droppingShards.set(shard);
    dropCursor = cache.iterateEntries();
    runDropStep();
  }

  @Override
  public boolean isDropping(int shard) {
    return droppingShards.get(shard);
  }

  /** Continues {@link #dropShard}, and returns whether another step is needed. */
  public boolean runDropStep() {
    for (int count = 0; count < DROP_STEP_SIZE && dropCursor.hasNext(); count++) {
      Entry entry = dropCursor.next();
      if (isDropping(entry.getShard())) {
        cache.remove(entry);
        removeFromIndex(entry);
      }
    }
    if (!droppingShards.isEmpty() && !dropCursor.hasNext()) {
      releaseEvicted();
      droppingShards.clear();
    }
    return !droppingShards.isEmpty();
  }

  private @Nullable StoredVersion findLogged(int shard, String key, long tick, boolean isExact) {
    SlotLog log = logs.findLog(shard);
    StoredVersion floor = log == null ? null : log.findCurrent(key, tick, tick);
    return floor != null || isExact || log == null
        ? floor
        : log.findCurrent(key, Long.MAX_VALUE, tick);
  }

  private void addToIndex(Entry entry) {
    if (entry.isInvalidated
        && !state.getStream(entry.getShard()).mayHaveChanged(entry.keyId, entry.validThrough)) {
      indexes[entry.getShard()].add(entry);
    }
  }

  private void removeFromIndex(Entry entry) {
    indexes[entry.getShard()].remove(entry);
  }
}
