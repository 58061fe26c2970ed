package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.fill.Value;
import java.util.LinkedHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The last built values of collections, which every region asks for in turn. Thread-safe. */
final class RecentCollections {
  private static final int MAX_BYTES = 8 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 1_280;

  private record VersionedKey(String key, Version version) {}

  private final LinkedHashMap<VersionedKey, Value> values = new LinkedHashMap<>();
  private long byteCount;

  /** Builds without the lock, so that a large collection delays no other. */
  Value getValue(String key, Version version, Supplier<Value> builder) {
    VersionedKey versionedKey = new VersionedKey(key, version);
    Value value = findValue(versionedKey);
    if (value == null) {
      value = builder.get();
      addValue(versionedKey, value);
    }
    return value;
  }

  private synchronized @Nullable Value findValue(VersionedKey key) {
    return values.get(key);
  }

  private synchronized void addValue(VersionedKey key, Value value) {
    if (values.putIfAbsent(key, value) == null) {
      byteCount += ENTRY_OVERHEAD_BYTES + value.getBodyLength();
    }
    while (byteCount > MAX_BYTES) {
      byteCount -= ENTRY_OVERHEAD_BYTES + values.pollFirstEntry().getValue().getBodyLength();
    }
  }
}
