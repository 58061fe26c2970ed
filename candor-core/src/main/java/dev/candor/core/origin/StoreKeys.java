package dev.candor.core.origin;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The layout of a shard's store. The first byte of a store key selects the table. */
public final class StoreKeys {
  /** Rises with any change to this layout, to a record's encoding or to the absent-key hash. */
  public static final int FORMAT_VERSION = 8;

  /** Absent keys hash into the IDs below this one, and stored keys are numbered from it. */
  public static final int FIRST_KEY_ID = 1 << 18;

  /** The absent-key IDs from this one are those of tags and paths, which no delete disturbs. */
  static final int FIRST_PURGE_ID = FIRST_KEY_ID / 4 * 3;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private StoreKeys() {}

  /** Returns the ID under which deltas announce a change of {@code key} while it has no record. */
  public static int computeAbsentId(String key) {
    int slot = computeAbsentSlot(forRecord(key));
    return PurgeKeys.isPurgeKey(key) ? FIRST_PURGE_ID + slot / 4 : toAbsentId(slot);
  }

  /** Returns the slot in which an absent key shares the version of the last delete. */
  static int computeAbsentSlot(byte[] recordKey) {
    return (int) computeHash(recordKey) & (FIRST_KEY_ID - 1);
  }

  static int toAbsentId(int absentSlot) {
    return absentSlot * 3 / 4;
  }

  static long computeHash(byte[] recordKey) {
    return HASHER.hashBytesToLong(recordKey);
  }

  /** Maps to the recent purges under {@code absentId}; see {@link PurgeBucket}. */
  static byte[] forPurgeBucket(int absentId) {
    return createKey('t', absentId);
  }

  /** Maps to a {@link KeyRecord}. */
  static byte[] forRecord(String key) {
    return ("v" + key).getBytes(StandardCharsets.UTF_8);
  }

  /** Appends {@link #forRecord} of {@code key} to {@code writer}. */
  static void writeRecordKey(String key, WireWriter writer) {
    writer.writeByte('v');
    writer.writeRawString(key);
  }

  /** Returns whether the store key at {@code offset} of {@code bytes} is that of a record. */
  static boolean isRecord(byte[] bytes, int offset) {
    return bytes[offset] == 'v';
  }

  static byte[] forEndOfRecords() {
    return new byte[] {'v' + 1};
  }

  /** Maps to a {@link KeyRecord} with the version of the last delete in {@code absentSlot}. */
  static byte[] forAbsentSlot(int absentSlot) {
    return createKey('a', absentSlot);
  }

  /** Exists if {@code batchIndex} is 0, or that of the last logged commit in the tables. */
  public static byte[] forWriteChain(long batchIndex) {
    return createKey('c', batchIndex);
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

  /** Maps to the {@link IntentState} of the {@link IntentKey} that is encoded as {@code intent}. */
  static byte[] forIntent(byte[] intent) {
    return ByteBuffer.allocate(1 + intent.length).put((byte) 'n').put(intent).array();
  }

  static byte[] forEndOfIntents() {
    return new byte[] {'n' + 1};
  }

  /** Exists while {@code purgeKey} is in the {@link PurgeOutbox}. */
  static byte[] forOutbox(String purgeKey) {
    return ("o" + purgeKey).getBytes(StandardCharsets.UTF_8);
  }

  static byte[] forEndOfOutbox() {
    return new byte[] {'o' + 1};
  }

  /** Maps to the highest tick that was removed from the change log. */
  static byte[] forCheckpointTick() {
    return createKey('m', 0);
  }

  /** Maps to the {@link ShardMetadata}. */
  public static byte[] forMetadata() {
    return createKey('m', 1);
  }

  /** Maps to the {@link CollectionCatalog}. */
  static byte[] forCollectionCatalog() {
    return createKey('m', 23);
  }

  /** Maps to the record of a collection that has members; see {@link CollectionUpdate}. */
  static byte[] forCollection(long indexId, String key) {
    return createIndexKey(indexId, "c" + key);
  }

  static byte[] forEndOfCollections(long indexId) {
    return createIndexKey(indexId, "d");
  }

  /** Maps to a node of the collection's tree. */
  static byte[] forCollectionNode(long indexId, String key, long nodeId) {
    return createIndexKey(indexId, "n" + key + " " + nodeId);
  }

  /** Maps to the collection's {@link KeyRecord} and {@link ShownRange}, if it has nodes. */
  static byte[] forShownRange(long indexId, String key) {
    return createIndexKey(indexId, "l" + key);
  }

  /** Maps to the {@link SubtreePurges}. */
  static byte[] forSubtreePurges() {
    return createKey('m', 30);
  }

  static byte[] forWithheldKeys() {
    return new byte[] {'w'};
  }

  public static byte[] forEpochChain() {
    return createKey('m', 2);
  }

  /** Maps to the last {@link WriteRequest#sourcePosition}. */
  public static byte[] forSourcePosition() {
    return createKey('m', 3);
  }

  /** Maps to the part of the source's state that is too large to store with every position. */
  public static byte[] forSourceState() {
    return createKey('m', 22);
  }

  /** Maps to the position of the last applied entry in the replicated log. */
  public static byte[] forAppliedEntry() {
    return createKey('m', 4);
  }

  /** Maps to the tick of the last commit that was undone; see {@link CommitOutcome}. */
  static byte[] forUndoneTick() {
    return createKey('m', 18);
  }

  /** Maps to the wall-clock second at which this copy's last full compaction began. */
  public static byte[] forCompactionTime() {
    return createKey('m', 17);
  }

  /** Maps to the {@link StoredPlacement}. */
  static byte[] forPlacement() {
    return createKey('m', 16);
  }

  /** Maps to the {@link PlacementChange}. */
  static byte[] forPlacementChange() {
    return createKey('m', 19);
  }

  /** Maps to the last {@link EpochStart.Plan#acceptedLossId} that began an incarnation. */
  static byte[] forAcceptedLoss() {
    return createKey('m', 20);
  }

  /** Maps to the last {@link EpochStart.Plan#historyId} that was confirmed. */
  static byte[] forConfirmedHistory() {
    return createKey('m', 40);
  }

  /** Maps to the list of the Raft log's branches. */
  public static byte[] forBranchList() {
    return createKey('m', 21);
  }

  /** Exists once {@link RecordMigration} has deleted the last record of a tag. */
  static byte[] forDeletedTagRecords() {
    return createKey('m', 32);
  }

  /** Returns the tick or index of a key that has one. */
  public static long getNumber(byte[] storeKey) {
    return ByteBuffer.wrap(storeKey).getLong(1);
  }

  private static byte[] createIndexKey(long indexId, String suffix) {
    byte[] bytes = suffix.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(1 + Long.BYTES + bytes.length)
        .put(createKey('x', indexId))
        .put(bytes)
        .array();
  }

  private static byte[] createKey(char table, long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put((byte) table).putLong(number).array();
  }
}
