package dev.candor.core.cache;

import dev.candor.client.Version;
import dev.candor.core.fill.Value;
import org.jspecify.annotations.Nullable;

/**
 * One version of a key in an edge's memory. Until it is invalidated, it is current through {@code
 * max(validThrough, received)}; from then on, through {@code validThrough}. Other threads may use
 * only the key, the value and {@link #isInvalidated}.
 */
public final class Entry {
  /** The approximate heap cost of an entry and its indexes, without its key and body. */
  private static final int OVERHEAD_BYTES = 256;

  private final String key;
  private final Value value;
  final int keyId;
  long validThrough;

  /** False exactly while the entry is in the {@link KeyIdIndex}, where deltas can find it. */
  volatile boolean isInvalidated = true;

  @Nullable Entry nextWithSameId;
  boolean isCached;
  byte pinCount;

  /** The next older version that is pinned. */
  @Nullable Entry older;

  private boolean isOwned;

  Entry(String key, int keyId, Value value) {
    this.key = key;
    this.keyId = keyId;
    this.value = value;
  }

  public String getKey() {
    return key;
  }

  public int getKeyId() {
    return keyId;
  }

  public Value getValue() {
    return value;
  }

  public Version getVersion() {
    return value.version();
  }

  public int getShard() {
    return value.version().shard();
  }

  /** Returns the bytes that this entry counts against a cache's capacity. */
  public int getWeight() {
    return OVERHEAD_BYTES + key.length() + value.getBodyLength();
  }

  public boolean isInvalidated() {
    return isInvalidated;
  }

  /** Returns whether this edge holds the entry for its region. */
  public boolean isOwned() {
    return isOwned;
  }

  void markOwned() {
    isOwned = true;
  }
}
