package dev.candor.core.cache;

import dev.candor.client.Version;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.Invalidator;
import dev.candor.core.delta.Delta;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.read.HeldValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Every version that an edge holds, and the ticks at which each is known to be current. */
public final class EntryStore implements Invalidator, HeldValues {
  /** Where a fill came from. */
  public enum Source {
    /**
     * An answer of another edge. Every other source makes this edge hold the key for its region.
     */
    QUERY,
    REQUEST,
    PUSH,
    /** It is not pinned while it is the newest, or the copy of a slot would displace every pin. */
    COPY
  }

  /** The cached entries that one step of a drop visits, in about a millisecond. */
  static final int DROP_STEP_SIZE = 4_096;

  private final CausalState state;
  private final EntryCache cache;
  private final Consumer<Entry> evictionListener;
  private final Consumer<Entry> firstReadListener;
  private final KeyIdIndex[] indexes;
  private final PinnedVersions pinned;
  private final BitSet droppingShards = new BitSet();
  private Iterator<Entry> dropCursor = Collections.emptyIterator();

  /**
   * Creates a store that reports each entry that capacity evicts, and the first lookup of each
   * {@linkplain Entry#isUnread unread} key.
   */
  public EntryStore(
      CausalState state,
      EntryCache cache,
      Consumer<Entry> evictionListener,
      Consumer<Entry> firstReadListener) {
    this.firstReadListener = firstReadListener;
    this.state = state;
    this.cache = cache;
    this.evictionListener = evictionListener;
    indexes = new KeyIdIndex[state.getShardCount()];
    Arrays.setAll(indexes, shard -> new KeyIdIndex(state.getStream(shard)));
    pinned = new PinnedVersions(this::getNewest, this::releaseIfUnused, cache.getHeapSize());
  }

  public HeapSize getHeapSize() {
    return cache.getHeapSize();
  }

  /** Returns the highest tick at which {@code entry} is known to be current. Thread-safe. */
  public long getCurrentThrough(Entry entry) {
    // A delta invalidates before it publishes its tick, so the tick is loaded first.
    long receivedTick = state.getStream(entry.getShard()).getReceivedTick();
    return entry.isInvalidated ? entry.validThrough : Math.max(entry.validThrough, receivedTick);
  }

  @Override
  public ShardReader.@Nullable StoredVersion findVersion(int shard, String key, long tick) {
    Entry entry = cache.get(key);
    if (entry == null || entry.isUnread() || entry.getShard() != shard) {
      return null;
    }
    while (entry != null && entry.getVersion().tick() > tick) {
      entry = entry.older;
    }
    return entry == null
        ? null
        : new ShardReader.StoredVersion(entry.keyId, entry.getValue(), getCurrentThrough(entry));
  }

  /** Returns whether {@code entry} was current at {@code tick} or, unless exact, after it. */
  public boolean covers(Entry entry, long tick, boolean isExact) {
    return getCurrentThrough(entry) >= tick && (!isExact || entry.getVersion().tick() <= tick);
  }

  /** Returns the newest version held of {@code key}, valid or not. */
  public @Nullable Entry getNewest(String key) {
    Entry cached = cache.get(key);
    if (cached != null) {
      return cached;
    }
    releaseEvicted();
    return pinned.getUncachedHead(key);
  }

  /**
   * Returns an entry of {@code key} that {@link #covers} the tick, or null. It prefers the version
   * at {@code tick} to a later one, which a reader may show only when its stream has reached it.
   */
  public @Nullable Entry find(String key, long tick, boolean isExact) {
    Entry newest = getNewest(key);
    if (newest == null) {
      return null;
    }
    if (newest.isUnread()) {
      newest.markOwned(false);
      firstReadListener.accept(newest);
    }

    Entry floor = newest;
    while (floor != null && floor.getVersion().tick() > tick) {
      floor = floor.older;
    }
    if (floor != null && covers(floor, tick, true)) {
      return floor;
    }
    return covers(newest, tick, isExact) ? newest : null;
  }

  /** Lists the entries of {@code key} that may have been current at {@code fromTick} or later. */
  public List<Entry> listVersions(String key, long fromTick) {
    List<Entry> entries = new ArrayList<>(1);
    for (Entry entry = getNewest(key);
        entry != null;
        entry = entry.getVersion().tick() > fromTick ? entry.older : null) {
      entries.add(entry);
    }
    return entries;
  }

  /**
   * Records a fill. It serves later reads only if no delta has overtaken it; either way the
   * returned entry answers the reads that it {@link #covers}.
   */
  public Entry install(String key, ShardReader.StoredVersion fill, Source source, long nowNanos) {
    boolean isOwner = source != Source.QUERY;
    Version version = fill.value().version();
    Entry newest = getNewest(key);
    Entry successor = null;
    Entry held = newest;
    for (; held != null && held.getVersion().compareTo(version) > 0; held = held.older) {
      successor = held;
    }
    boolean isHeld = held != null && held.getVersion().equals(version);
    Entry entry = held != null && isHeld ? held : new Entry(key, fill.keyId(), fill.value());
    if (fill.currentThrough() > entry.validThrough) {
      entry.validThrough = fill.currentThrough();
    }
    if (isOwner) {
      entry.markOwned(source != Source.REQUEST && (newest == null || newest.isUnread()));
    }
    if (successor == null) {
      if (newest != null && !newest.isCached) {
        pinned.onCached(key);
      }
      if (newest != null && !isHeld) {
        replaceNewest(newest, entry, nowNanos);
      }
      publish(entry);
    } else if (isOwner && !isHeld) {
      entry.older = held;
      successor.older = entry;
    }
    if (isOwner && (source != Source.COPY || successor != null)) {
      pinned.pin(entry, null, nowNanos);
    }
    return entry;
  }

  private void replaceNewest(Entry replaced, Entry entry, long nowNanos) {
    replaced.isCached = false;
    if (entry.isOwned() || replaced.isOwned()) {
      // A push can precede the deltas that show how long the replaced version was current.
      pinned.pin(replaced, entry, nowNanos);
    }
    entry.older = replaced.pinCount > 0 ? replaced : replaced.older;
    releaseIfUnused(replaced);
  }

  /** Iterates over the cache. Entries may be installed and evicted between its steps. */
  public Iterator<Entry> iterateCached() {
    return cache.iterateEntries();
  }

  /** Iterates over the entries that are pinned now, most recent first. */
  public Iterator<Entry> iteratePinned() {
    return pinned.iterateEntries();
  }

  /**
   * Returns an entry that deltas extend and invalidate until {@link #removePlaceholder}, but that
   * no lookup finds.
   */
  public Entry addPlaceholder(String key, ShardReader.StoredVersion stored) {
    Entry entry = new Entry(key, stored.keyId(), stored.value());
    entry.validThrough = stored.currentThrough();
    addToIndex(entry);
    return entry;
  }

  public void removePlaceholder(Entry placeholder) {
    releaseIfUnused(placeholder);
  }

  /** Releases evicted entries and expired pins. */
  public void removeExpired(long nowNanos) {
    releaseEvicted();
    pinned.removeExpired(evictionListener, nowNanos);
  }

  @Override
  public void invalidate(Delta delta) {
    indexes[delta.shard()].invalidate(delta.keyIds(), delta.toTick());
  }

  @Override
  public void invalidateIds(
      int shard, long fromTick, long toTick, int[] keyIds, int offset, int count) {
    indexes[shard].invalidateBatch(keyIds, offset, offset + count, toTick);
  }

  @Override
  public void dropShard(int shard) {
    pinned.removeShard(shard).forEach(indexes[shard]::remove);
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
        entry.isCached = false;
        indexes[entry.getShard()].remove(entry);
      }
    }
    if (!droppingShards.isEmpty() && !dropCursor.hasNext()) {
      releaseEvicted();
      droppingShards.clear();
    }
    return !droppingShards.isEmpty();
  }

  private void releaseEvicted() {
    for (Entry entry = cache.pollEvicted(); entry != null; entry = cache.pollEvicted()) {
      // Another thread may have evicted an entry just before this one replaced it.
      if (entry.isCached && !isDropping(entry.getShard())) {
        pinned.onUncached(entry);
      }
      entry.isCached = false;
      releaseIfUnused(entry);
      evictionListener.accept(entry);
    }
  }

  private void addToIndex(Entry entry) {
    if (entry.isInvalidated
        && !state.getStream(entry.getShard()).mayHaveChanged(entry.keyId, entry.validThrough)) {
      indexes[entry.getShard()].add(entry);
    }
  }

  private void publish(Entry entry) {
    addToIndex(entry);
    if (!entry.isCached) {
      entry.isCached = true;
      cache.put(entry);
    }
  }

  private void releaseIfUnused(Entry entry) {
    if (!entry.isCached && entry.pinCount == 0) {
      indexes[entry.getShard()].remove(entry);
    }
  }
}
