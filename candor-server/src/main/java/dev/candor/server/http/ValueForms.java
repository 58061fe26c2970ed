package dev.candor.server.http;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import dev.candor.client.Version;
import java.util.function.Supplier;

/**
 * Encoded forms of the last version that was served of each key, within one limit. A version has
 * one body, so a form stays usable when the cache evicts that body and loads it again. Thread-safe.
 */
public final class ValueForms {
  private static final int OVERHEAD_BYTES = 240;

  /** An immutable encoding of a body, or of a part of it. */
  public interface Form {
    byte[] bytes();
  }

  private record FormId(Class<? extends Form> type, String key, int bodyOffset) {}

  private record VersionedForm(Version version, Form form) {}

  private final Cache<FormId, VersionedForm> cache;
  private final Policy.Eviction<FormId, VersionedForm> eviction;
  private volatile long byteCount;

  public ValueForms(long capacityBytes) {
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .<FormId, VersionedForm>weigher(
                (id, cached) -> OVERHEAD_BYTES + id.key.length() + cached.form.bytes().length)
            .build();
    eviction = cache.policy().eviction().orElseThrow();
  }

  /**
   * Returns the form of {@code type} that starts at {@code bodyOffset} in the body of {@code key}
   * at {@code version}. Runs {@code encoder} unless that form is cached.
   */
  public <T extends Form> T getForm(
      Class<T> type, String key, Version version, int bodyOffset, Supplier<T> encoder) {
    FormId id = new FormId(type, key, bodyOffset);
    VersionedForm cached = cache.getIfPresent(id);
    if (cached == null || !cached.version.equals(version)) {
      cached = new VersionedForm(version, encoder.get());
      cache.put(id, cached);
      byteCount = eviction.weightedSize().orElseThrow();
    }
    return type.cast(cached.form);
  }

  /** Returns the approximate heap size after the last addition. */
  public long getByteCount() {
    return byteCount;
  }
}
