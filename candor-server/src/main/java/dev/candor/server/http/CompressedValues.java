package dev.candor.server.http;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import dev.candor.client.Version;
import dev.candor.core.fill.Value;
import java.util.Objects;

/**
 * The gzip form of the last version that was served of each key. A version has one body, so the
 * form stays usable when the cache evicts that body and loads it again. Thread-safe.
 */
public final class CompressedValues {
  private static final int OVERHEAD_BYTES = 192;

  private record Compressed(Version version, byte[] body) {}

  private final Cache<String, Compressed> cache;
  private final Policy.Eviction<String, Compressed> eviction;
  private volatile long byteCount;

  public CompressedValues(long capacityBytes) {
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .<String, Compressed>weigher(
                (key, compressed) -> OVERHEAD_BYTES + key.length() + compressed.body.length)
            .build();
    eviction = cache.policy().eviction().orElseThrow();
  }

  /** Returns the gzip form of the body of {@code value}, a version of {@code key}. */
  public byte[] getCompressedBody(String key, Value value) {
    Compressed cached = cache.getIfPresent(key);
    if (cached == null || !cached.version.equals(value.version())) {
      byte[] body = Compression.compressBody(Objects.requireNonNull(value.body()));
      cached = new Compressed(value.version(), body);
      cache.put(key, cached);
      byteCount = eviction.weightedSize().orElseThrow();
    }
    return cached.body;
  }

  /** Returns the approximate heap size after the last addition. */
  public long getByteCount() {
    return byteCount;
  }
}
