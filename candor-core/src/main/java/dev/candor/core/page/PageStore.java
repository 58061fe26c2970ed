package dev.candor.core.page;

import dev.candor.client.VersionVector;
import dev.candor.core.cache.Entry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The layout of the {@link PageCache}: pages by variant, and the markers that lead to them. */
final class PageStore {
  private static final long BYPASS_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final PageCache cache;

  PageStore(PageCache cache) {
    this.cache = cache;
  }

  /** Returns the page that a request selects, valid or not. Thread-safe. */
  @Nullable CachedPage find(String key, FieldSource fields) {
    PageSlot slot = cache.get(key);
    if (slot instanceof PageSlot.Variants(List<String> varyNames)) {
      slot = cache.get(fields.getVariantKey(key, varyNames));
    }
    return slot instanceof CachedPage page && page.getPage().admitsRequest(fields) ? page : null;
  }

  /** Returns the variant key under the last known {@code Vary} of the request's target. */
  String getVariantKey(PageRequest request) {
    return cache.get(request.key()) instanceof PageSlot.Variants(List<String> varyNames)
        ? request.getVariantKey(request.key(), varyNames)
        : request.key();
  }

  boolean isBypassed(PageRequest request, long nowNanos) {
    return cache.get(getBypassKey(request)) instanceof PageSlot.Bypass(long expiryNanos)
        && nowNanos < expiryNanos;
  }

  void addBypass(PageRequest request, long nowNanos) {
    cache.put(getBypassKey(request), new PageSlot.Bypass(nowNanos + BYPASS_NANOS));
  }

  /** Stores the page of {@code outcome} and returns it, or returns null if there is none. */
  @Nullable CachedPage add(PageRequest request, RenderOutcome outcome, long receivedNanos) {
    if (!(outcome instanceof RenderOutcome.Storable(Page page, long ageMillis))) {
      return null;
    }
    CachedPage cached = new CachedPage(page, ageMillis, receivedNanos);
    cache.put(page.variantKey(), cached);
    if (!page.varyNames().isEmpty()) {
      cache.put(request.key(), new PageSlot.Variants(page.varyNames()));
    }
    PageSlot bypass = cache.get(getBypassKey(request));
    if (bypass != null && cached.isReusable() && page.admitsRequest(request)) {
      cache.remove(getBypassKey(request), bypass);
    }
    return cached;
  }

  void bind(CachedPage page, List<Entry> entries, VersionVector versions) {
    String key = page.getPage().variantKey();
    if (page.bind(entries, versions) && page.equals(cache.get(key))) {
      cache.put(key, page);
    }
  }

  void remove(CachedPage page) {
    cache.remove(page.getPage().variantKey(), page);
  }

  /** Personal responses to requests with cookies must not stop the others from sharing renders. */
  private String getBypassKey(PageRequest request) {
    return (request.hasCookie() ? "\n\n" : "\n") + getVariantKey(request);
  }
}
