package dev.candor.core.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.candor.client.Version;
import dev.candor.core.causal.MissedTicks;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The layout of one shard's versions in a {@link PagedLog}: a header of 64 bytes, the key, the
 * content type and the body. Only the links, the validity, the flags and the time ever change.
 */
final class Records {
  static final int MAX_KEY_BYTES = 0xFFFF;

  /** The key has a newer record, and the time is when this one was replaced. */
  static final int REPLACED = 1 << 16;

  /** That newer record has the same version. */
  static final int DUPLICATE = 1 << 17;

  /** The key was read since the record was last moved under memory pressure. */
  static final int REFERENCED = 1 << 18;

  /** The record was moved here from the tail. */
  static final int MOVED = 1 << 19;

  /** These bits count the key's preceding versions in quick succession. All set: a hot key. */
  static final int STREAK = 3 << 20;

  private static final long OPEN = Long.MIN_VALUE;

  // The offsets of the header's fields.
  private static final int VALIDITY = 0;
  private static final int OLDER = 8;
  private static final int NEXT_OPEN = 16;
  private static final int TICK = 24;
  private static final int INDEX = 32;
  private static final int KEY_ID = 40;
  private static final int BODY_LENGTH = 44;
  private static final int TYPE_LENGTH = 48;
  private static final int KEY_LENGTH_AND_FLAGS = 52;
  private static final int TIME_MILLIS = 56;
  private static final int SOURCE = 60;
  private static final int HEADER_BYTES = 64;

  private final int shard;
  private final ShardStream stream;
  private final PagedLog log;

  /** Saves the decoding of the last content type. Threads may race, since its fields are final. */
  private ContentType lastType = new ContentType("", new byte[0]);

  @SuppressWarnings("ArrayRecordComponent") // Never modified.
  private record ContentType(String text, byte[] bytes) {}

  Records(int shard, ShardStream stream, PagedLog log) {
    this.stream = stream;
    this.shard = shard;
    this.log = log;
  }

  /** Returns the size of the record of {@code value}, exactly if its strings are ASCII. */
  static int estimateBytes(String key, Value value) {
    return alignSize(key.length() + value.contentType().length() + value.getBodyLength());
  }

  /** Appends a closed record that nothing links to, and returns its address. */
  long appendRecord(byte[] key, StoredVersion stored, int flags, int source, long nowNanos) {
    Value value = stored.value();
    byte[] type = value.contentType().getBytes(UTF_8);
    long address = log.allocateBytes(alignSize(key.length + type.length + value.getBodyLength()));
    log.setLong(address + VALIDITY, stored.currentThrough());
    log.setLong(address + TICK, value.version().tick());
    log.setLong(address + INDEX, value.version().index());
    log.setInt(address + KEY_ID, stored.keyId());
    log.setInt(address + BODY_LENGTH, value.body() == null ? -1 : value.getBodyLength());
    log.setInt(address + TYPE_LENGTH, type.length);
    log.setInt(address + KEY_LENGTH_AND_FLAGS, key.length | flags);
    log.setInt(address + SOURCE, source);
    setTime(address, nowNanos);
    log.writeBytes(address + HEADER_BYTES, key);
    log.writeBytes(address + HEADER_BYTES + key.length, type);
    if (value.body() != null) {
      log.writeBytes(address + HEADER_BYTES + key.length + type.length, value.body());
    }
    return address;
  }

  /** Appends a copy of the record at {@code address}, and returns its address. */
  long copyRecord(long address) {
    byte[] bytes = log.readBytes(address, getSize(address));
    long copy = log.allocateBytes(bytes.length);
    log.writeBytes(copy, bytes);
    return copy;
  }

  /**
   * Returns the version at {@code address}, or null if the tail has passed it. Thread-safe.
   *
   * @param receivedTick the shard's, loaded before this call
   */
  @Nullable StoredVersion readVersion(long address, long receivedTick) {
    long currentThrough = getCurrentThrough(address, receivedTick);
    long tick = getTick(address);
    long index = log.getLong(address + INDEX);
    int keyId = getKeyId(address);
    int typeLength = log.getInt(address + TYPE_LENGTH);
    int bodyLength = log.getInt(address + BODY_LENGTH);
    long typeAddress = address + HEADER_BYTES + getKeyLength(address);
    if (!log.isRetained(address)) {
      return null;
    }
    byte[] type = log.readBytes(typeAddress, typeLength);
    byte[] body = bodyLength < 0 ? null : log.readBytes(typeAddress + typeLength, bodyLength);
    if (!log.isRetained(address)) {
      return null;
    }
    return new StoredVersion(
        keyId, new Value(new Version(shard, tick, index), decodeType(type), body), currentThrough);
  }

  /** Thread-safe. */
  boolean hasKey(long address, byte[] key) {
    return getKeyLength(address) == key.length
        && Arrays.equals(log.readBytes(address + HEADER_BYTES, key.length), key)
        && log.isRetained(address);
  }

  /** Returns the key's next older record, or {@code NONE}. Thread-safe. */
  long getOlder(long address) {
    long older = log.getLong(address + OLDER);
    return log.isRetained(Math.min(address, older)) ? older : PagedLog.NONE;
  }

  void setOlder(long address, long older) {
    log.setLong(address + OLDER, older);
  }

  /** Returns the next open record with the same hash of its key ID, or {@code NONE}. */
  long getNextOpen(long address) {
    long next = log.getLong(address + NEXT_OPEN);
    return next >= log.getTail() ? next : PagedLog.NONE;
  }

  void setNextOpen(long address, long next) {
    log.setLong(address + NEXT_OPEN, next);
  }

  boolean isOpen(long address) {
    return log.getLong(address + VALIDITY) < 0;
  }

  /** Returns whether the record is open, and current through the received tick. */
  boolean isValid(long address) {
    return isOpen(address) && stream.getMissedTicks().isConfirmed(getValidThrough(address));
  }

  /** Returns the tick through which a fill, or the stream until the closing, showed it current. */
  long getValidThrough(long address) {
    return log.getLong(address + VALIDITY) & ~OPEN;
  }

  long getCurrentThrough(long address, long receivedTick) {
    MissedTicks missed = stream.getMissedTicks();
    long validity = log.getLong(address + VALIDITY);
    return validity < 0 ? missed.getCurrentThrough(validity & ~OPEN, receivedTick) : validity;
  }

  void setValidity(long address, long validThrough, boolean isOpen) {
    log.setLong(address + VALIDITY, validThrough | (isOpen ? OPEN : 0));
  }

  String readKey(long address) {
    return new String(log.readBytes(address + HEADER_BYTES, getKeyLength(address)), UTF_8);
  }

  long getTick(long address) {
    return log.getLong(address + TICK);
  }

  Version getVersion(long address) {
    return new Version(shard, getTick(address), log.getLong(address + INDEX));
  }

  int getKeyId(long address) {
    return log.getInt(address + KEY_ID);
  }

  int getSource(long address) {
    return log.getInt(address + SOURCE);
  }

  int getSize(long address) {
    return alignSize(
        getKeyLength(address)
            + log.getInt(address + TYPE_LENGTH)
            + Math.max(0, log.getInt(address + BODY_LENGTH)));
  }

  int getFlags(long address) {
    return log.getInt(address + KEY_LENGTH_AND_FLAGS) & ~MAX_KEY_BYTES;
  }

  boolean hasFlags(long address, int flags) {
    return (getFlags(address) & flags) == flags;
  }

  void setFlags(long address, int flags) {
    log.setInt(address + KEY_LENGTH_AND_FLAGS, getKeyLength(address) | flags);
  }

  void setTime(long address, long nowNanos) {
    log.setInt(address + TIME_MILLIS, (int) TimeUnit.NANOSECONDS.toMillis(nowNanos));
  }

  /** Returns the age of the record's time, modulo 49 days. */
  long getAgeNanos(long address, long nowNanos) {
    int nowMillis = (int) TimeUnit.NANOSECONDS.toMillis(nowNanos);
    // The threads that write in turns may have read the clock in another order.
    int ageMillis = nowMillis - log.getInt(address + TIME_MILLIS);
    return TimeUnit.MILLISECONDS.toNanos(Math.abs((long) ageMillis));
  }

  private String decodeType(byte[] bytes) {
    ContentType type = lastType;
    if (!Arrays.equals(type.bytes, bytes)) {
      type = new ContentType(new String(bytes, UTF_8).intern(), bytes);
      lastType = type;
    }
    return type.text;
  }

  private int getKeyLength(long address) {
    return log.getInt(address + KEY_LENGTH_AND_FLAGS) & MAX_KEY_BYTES;
  }

  private static int alignSize(int payloadBytes) {
    return (HEADER_BYTES + payloadBytes + Long.BYTES - 1) & -Long.BYTES;
  }
}
