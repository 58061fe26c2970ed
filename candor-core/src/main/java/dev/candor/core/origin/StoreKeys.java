package dev.candor.core.origin;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The layout of a shard's store. The first byte of a store key selects the table. */
public final class StoreKeys {
  /** Rises with any change to this layout, to a record's encoding or to the absent-key hash. */
  public static final int FORMAT_VERSION = 2;

  /** Absent keys hash into the IDs below this one, and stored keys are numbered from it. */
  public static final int FIRST_KEY_ID = 1 << 18;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private StoreKeys() {}

  public static int computeAbsentId(String key) {
    return computeAbsentId(forRecord(key));
  }

  static int computeAbsentId(byte[] recordKey) {
    return HASHER.hashBytesToInt(recordKey) & (FIRST_KEY_ID - 1);
  }

  /** Maps to a {@link KeyRecord}. */
  static byte[] forRecord(String key) {
    return ("v" + key).getBytes(StandardCharsets.UTF_8);
  }

  static byte[] forEndOfRecords() {
    return new byte[] {'v' + 1};
  }

  /** Maps to a {@link KeyRecord} with the version of the last delete under {@code absentId}. */
  static byte[] forAbsentId(int absentId) {
    return createKey('a', absentId);
  }

  /** Maps to one element of the stack of freed key IDs. */
  static byte[] forFreeId(int stackIndex) {
    return createKey('f', stackIndex);
  }

  /** Maps to the results of the writes of {@code tick}; see {@link IdempotencyLog}. */
  static byte[] forIdempotencyLog(long tick) {
    return createKey('i', tick);
  }

  /** Maps to the IDs that changed in {@code tick}; see {@link ChangeIndex}. */
  static byte[] forChangeLog(long tick) {
    return createKey('l', tick);
  }

  /** Maps to the last ticks of a range of IDs; see {@link ChangeIndex}. */
  static byte[] forTickPage(int pageIndex) {
    return createKey('p', pageIndex);
  }

  /** Maps to the grant that names the shard's owner in {@code region}. */
  static byte[] forGrant(String region) {
    return ("g" + region).getBytes(StandardCharsets.UTF_8);
  }

  /** Maps to the highest tick that was removed from the change log. */
  static byte[] forCheckpointTick() {
    return createKey('m', 0);
  }

  /** Maps to the {@link ShardMetadata}. */
  static byte[] forMetadata() {
    return createKey('m', 1);
  }

  static byte[] forEpochChain() {
    return createKey('m', 2);
  }

  /** Maps to the last {@link WriteRequest#sourcePosition}. */
  public static byte[] forSourcePosition() {
    return createKey('m', 3);
  }

  /** Maps to the position of the last applied entry in the replicated log. */
  public static byte[] forAppliedEntry() {
    return createKey('m', 4);
  }

  /** Returns the tick or index of a key that has one. */
  static long getNumber(byte[] storeKey) {
    return ByteBuffer.wrap(storeKey).getLong(1);
  }

  private static byte[] createKey(char table, long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put((byte) table).putLong(number).array();
  }
}
