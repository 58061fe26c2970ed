package dev.candor.core.cache;

import dev.candor.client.Version;
import dev.candor.core.causal.MissedTicks;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.Value;
import org.jspecify.annotations.Nullable;

/**
 * One version of a key in an edge's memory. Until it is invalidated, it is current through {@code
 * max(validThrough, received)}, unless {@link MissedTicks} leave it unconfirmed; from then on,
 * through {@code validThrough}. Other threads may load the final and volatile fields.
 */
public final class Entry {
  /** The approximate heap cost of an entry and its indexes, without its key and body. */
  private static final int OVERHEAD_BYTES = 256;

  private final String key;

  // The fields of the value and its version. Objects for them would add 32 bytes to each entry.
  private final String contentType;
  private final byte @Nullable [] body;
  private final long versionTick;
  private final long versionIndex;

  /** A short, because an int would make each entry 8 bytes larger. */
  private final short shard;

  final int keyId;
  volatile long validThrough;

  /** False exactly while the entry is in the {@link KeyIdIndex}, where deltas can find it. */
  volatile boolean isInvalidated = true;

  @Nullable Entry nextWithSameId;

  Entry(String key, int keyId, Value value) {
    this.key = key;
    this.keyId = keyId;
    contentType = value.contentType();
    body = value.body();
    versionTick = value.version().tick();
    versionIndex = value.version().index();
    shard = (short) value.version().shard();
  }

  public String getKey() {
    return key;
  }

  public int getKeyId() {
    return keyId;
  }

  public Value getValue() {
    return new Value(getVersion(), contentType, body);
  }

  public Version getVersion() {
    return new Version(shard, versionTick, versionIndex);
  }

  public int getShard() {
    return shard;
  }

  /** Returns the approximate heap size, without any padding by the collector. */
  public int getWeight() {
    int bodyBytes = body == null ? 0 : body.length;
    return OVERHEAD_BYTES + key.length() + contentType.length() + bodyBytes;
  }

  /**
   * Returns whether it is current through the received tick of {@code stream}, its shard's, if that
   * was loaded before this call.
   */
  public boolean isValid(ShardStream stream) {
    return stream.getMissedTicks().isConfirmed(validThrough) && !isInvalidated;
  }

  /** Returns the highest tick of {@code stream} at which it is known to be current. */
  long getCurrentThrough(ShardStream stream) {
    // A delta invalidates before it publishes its tick, so the tick is loaded first.
    long receivedTick = stream.getReceivedTick();
    MissedTicks missed = stream.getMissedTicks();
    return isInvalidated ? validThrough : missed.getCurrentThrough(validThrough, receivedTick);
  }

  /** Returns whether deltas no longer find it. False does not imply {@link #isValid}. */
  public boolean isInvalidated() {
    return isInvalidated;
  }
}
