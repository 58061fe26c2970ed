package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.read.HitPath;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A page in an edge's memory. Deltas never look for pages: a page refers to the cache entries of
 * its dependencies, and is a hit exactly while each of those is. The getters are thread-safe.
 */
public final class CachedPage implements PageSlot {
  /**
   * The entry and the shard of each dependency. A hit loads no entry's value
   * (journal/page-protocol.md).
   */
  private record Binding(Entry[] entries, int[] shards) {}

  /** Covers most entries, so that few pages are weighed again, which a cache counts as a read. */
  private static final int EXPECTED_ENTRY_BYTES = 384;

  private final Page page;
  private final long initialAgeMillis;
  private final long receivedNanos;

  /** Null until a read has validated the page on this edge. */
  private volatile @Nullable Binding binding;

  /** Until a lease-exempt page has a binding, an entry that a purge of its path invalidates. */
  private @Nullable Entry pathEntry;

  private boolean isSuperseded;

  private volatile VersionVector versions = VersionVector.EMPTY;
  private volatile @Nullable Object attachment;
  private volatile byte @Nullable [] compressedBody;

  public CachedPage(Page page, long initialAgeMillis, long receivedNanos) {
    this.page = page;
    this.initialAgeMillis = initialAgeMillis;
    this.receivedNanos = receivedNanos;
  }

  public Page getPage() {
    return page;
  }

  public long getAgeMillis(long nowNanos) {
    return initialAgeMillis + Math.max(0, nowNanos - receivedNanos) / 1_000_000;
  }

  /** Returns the {@code Candor-Version} of a hit. */
  public VersionVector getVersions() {
    return versions;
  }

  /** Returns what the server keeps with the page, such as its encoded response head. */
  public @Nullable Object getAttachment() {
    return attachment;
  }

  public void setAttachment(Object attachment) {
    this.attachment = attachment;
  }

  public byte @Nullable [] getCompressedBody() {
    return compressedBody;
  }

  void setCompressedBody(byte[] compressedBody) {
    this.compressedBody = compressedBody;
  }

  /** Counts fields twice, for the attachment. */
  @Override
  public int getWeight(HeapSize heap) {
    byte[] compressed = compressedBody;
    int weight = 4 * OVERHEAD_BYTES + heap.getPaddedBytes(page.body().length);
    weight += compressed == null ? 0 : heap.getPaddedBytes(compressed.length);
    for (Field field : page.fields()) {
      weight += field.getWeight();
    }
    for (Dependency dependency : page.dependencies()) {
      weight += OVERHEAD_BYTES + dependency.key().length();
    }
    return weight + computeEntryBytes();
  }

  /** The page keeps an entry reachable after the key cache has replaced it. */
  private int computeEntryBytes() {
    Binding bound = binding;
    return Math.max(
        page.dependencies().size() * EXPECTED_ENTRY_BYTES,
        bound == null ? 0 : Stream.of(bound.entries).mapToInt(Entry::getWeight).sum());
  }

  /**
   * Returns false if the page expired on arrival, and so is good only for a conditional request.
   */
  boolean isReusable() {
    return initialAgeMillis < page.lifetimeMillis();
  }

  /** Returns an upper bound of the time that the page's render took. */
  long getInitialAgeMillis() {
    return initialAgeMillis;
  }

  boolean isReceivedAfter(CachedPage other) {
    return receivedNanos - other.receivedNanos > 0;
  }

  boolean isExpired(long nowNanos) {
    return getAgeMillis(nowNanos) >= page.lifetimeMillis();
  }

  boolean isHit(HitPath hitPath, List<Version> after, long nowNanos) {
    Binding bound = binding;
    if (bound == null || isExpired(nowNanos)) {
      return false;
    }
    for (int index = 0; index < bound.entries.length; index++) {
      if (!hitPath.isStillHit(bound.entries[index], bound.shards[index], after, nowNanos)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a delta or an eviction has ended the page's hits. */
  boolean isInvalidated() {
    Binding bound = binding;
    return bound != null && Stream.of(bound.entries).anyMatch(Entry::isInvalidated);
  }

  /** Returns the entry that a purge of a lease-exempt page invalidates, or null if it has none. */
  @Nullable Entry findPathEntry() {
    Binding bound = binding;
    return bound == null || bound.entries.length == 0 ? pathEntry : bound.entries[0];
  }

  void setPathEntry(@Nullable Entry entry) {
    pathEntry = entry;
  }

  /** Records that a dependency has changed, which a fetch can show before a delta does. */
  void markSuperseded() {
    isSuperseded = true;
  }

  boolean isSuperseded() {
    return isSuperseded;
  }

  /** Enables hits, and returns whether that changes the weight. */
  boolean bind(List<Entry> validEntries, VersionVector validVersions) {
    int previousBytes = computeEntryBytes();
    versions = validVersions;
    binding =
        new Binding(
            validEntries.toArray(Entry[]::new),
            validEntries.stream().mapToInt(Entry::getShard).toArray());
    return computeEntryBytes() != previousBytes;
  }
}
