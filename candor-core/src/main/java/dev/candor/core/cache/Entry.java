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

  private static final byte CACHED = 0;
  private static final byte OWNED = 1;
  private static final byte OWNED_UNREAD = 2;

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

  /** A byte, because a further field would make each entry 8 bytes larger. */
  private byte role = CACHED;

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
    return role != CACHED;
  }

  /**
   * Returns whether the key was pushed or copied here, and no read has used it yet. The first read
   * is no hit, so that the leader learns of the interest. Any thread may call this.
   */
  public boolean isUnread() {
    return role == OWNED_UNREAD;
  }

  void markOwned(boolean isUnread) {
    role = isUnread ? OWNED_UNREAD : OWNED;
  }
}
