package dev.candor.core.page;

import dev.candor.client.VersionVector;
import dev.candor.core.cache.Entry;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The layout of the {@link PageCache}: pages by variant, and the markers that lead to them. */
final class PageStore {
  private static final long BYPASS_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_VARY_LIST_COUNT = 8;

  private final PageCache cache;
  private final PathEntries paths;

  PageStore(PageCache cache, PathEntries paths) {
    this.paths = paths;
    this.cache = cache;
  }

  /** Returns the latest page that a request selects (RFC 9111, 4.1), valid or not. Thread-safe. */
  @Nullable CachedPage find(String key, FieldSource fields) {
    return find(key, fields, false);
  }

  /** As {@link #find(String, FieldSource)}, and records a read with the cache's eviction policy. */
  @Nullable CachedPage findForRead(String key, FieldSource fields) {
    return find(key, fields, true);
  }

  private @Nullable CachedPage find(String key, FieldSource fields, boolean isRead) {
    PageSlot slot = isRead ? cache.get(key) : cache.peek(key);
    if (!(slot instanceof PageSlot.Variants(List<List<String>> varyLists))) {
      return selectPage(slot, fields);
    }
    CachedPage latest = null;
    for (List<String> varyNames : varyLists) {
      String slotKey =
          varyNames.isEmpty() ? getUnvariedKey(key) : fields.getVariantKey(key, varyNames);
      CachedPage page = selectPage(isRead ? cache.get(slotKey) : cache.peek(slotKey), fields);
      if (page != null && (latest == null || page.isReceivedAfter(latest))) {
        latest = page;
      }
    }
    return latest;
  }

  /**
   * Returns a key that is equal for the requests that will probably share a response, given the
   * last {@code Vary} of their target and that of their own page.
   */
  String getVariantKey(PageRequest request) {
    if (!(cache.peek(request.key()) instanceof PageSlot.Variants(List<List<String>> varyLists))) {
      return request.key();
    }
    Set<String> varyNames = new TreeSet<>(varyLists.getFirst());
    CachedPage own = varyLists.size() == 1 ? null : find(request.key(), request);
    if (own != null) {
      varyNames.addAll(own.getPage().varyNames());
    }
    return request.getVariantKey(request.key(), List.copyOf(varyNames));
  }

  PageSlot.@Nullable Bypass findBypass(PageRequest request, long nowNanos) {
    return cache.peek(getBypassKey(request)) instanceof PageSlot.Bypass bypass
            && nowNanos < bypass.expiryNanos()
        ? bypass
        : null;
  }

  void addBypass(PageRequest request, boolean isOversized, long nowNanos) {
    cache.put(getBypassKey(request), new PageSlot.Bypass(nowNanos + BYPASS_NANOS, isOversized));
  }

  Iterator<PageSlot> iterateSlots() {
    return cache.iterateSlots();
  }

  /** Stores the page of {@code outcome} and returns it, or returns null if there is none. */
  @Nullable CachedPage add(PageRequest request, RenderOutcome outcome, long receivedNanos) {
    if (!(outcome instanceof RenderOutcome.Storable(Page page, long ageMillis))) {
      return null;
    }
    CachedPage cached = new CachedPage(page, ageMillis, receivedNanos);
    paths.trackPurges(cached);
    addVaryList(request.key(), page.varyNames());
    cache.put(getSlotKey(page), cached);
    PageSlot bypass = cache.peek(getBypassKey(request));
    if (bypass != null && cached.isReusable() && page.admitsRequest(request)) {
      cache.remove(getBypassKey(request), bypass);
    }
    return cached;
  }

  void bind(CachedPage page, List<Entry> entries, VersionVector versions) {
    if (page.bind(entries, versions)) {
      updateWeight(page);
    }
  }

  /** Thread-safe. */
  void updateWeight(CachedPage page) {
    cache.updateWeight(getSlotKey(page.getPage()), page);
  }

  void remove(CachedPage page) {
    cache.remove(getSlotKey(page.getPage()), page);
  }

  private static @Nullable CachedPage selectPage(@Nullable PageSlot slot, FieldSource fields) {
    return slot instanceof CachedPage page && page.getPage().admitsRequest(fields) ? page : null;
  }

  private void addVaryList(String key, List<String> varyNames) {
    PageSlot slot = cache.peek(key);
    Set<List<String>> varyLists = new LinkedHashSet<>(List.of(varyNames));
    if (slot instanceof PageSlot.Variants variants) {
      varyLists.addAll(variants.varyLists());
    } else if (varyNames.isEmpty()) {
      return;
    } else if (slot instanceof CachedPage unvaried) {
      varyLists.add(List.of());
      cache.put(getUnvariedKey(key), unvaried);
    }
    cache.put(key, new PageSlot.Variants(varyLists.stream().limit(MAX_VARY_LIST_COUNT).toList()));
  }

  private String getSlotKey(Page page) {
    String key = page.variantKey();
    return page.varyNames().isEmpty() && cache.peek(key) instanceof PageSlot.Variants
        ? getUnvariedKey(key)
        : key;
  }

  /** Returns where a page without {@code Vary} is while its own key holds the variants. */
  private static String getUnvariedKey(String key) {
    return key + "\n";
  }

  /** Personal responses to requests with cookies must not stop the others from sharing renders. */
  private String getBypassKey(PageRequest request) {
    return (request.hasCookie() ? "\n\n" : "\n") + getVariantKey(request);
  }
}
