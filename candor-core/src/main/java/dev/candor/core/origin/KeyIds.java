package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/** The key IDs that one commit assigns, frees and invalidates. */
final class KeyIds {
  /** A key ID is an int, and so is the end of its page of ticks. */
  static final int MAX_KEY_ID = Integer.MAX_VALUE - (1 << 16);

  /** The cost of visiting a record, as the number of value bytes that cost as much to read. */
  static final int RECORD_WEIGHT = 512;

  /** Bounds a commit's search for the keys of a withheld pattern to about 20 ms. */
  private static final int MAX_SCAN_WEIGHT = 16 << 20;

  private final StoreView view;
  private final ShardMetadata metadata;
  private final Mutations mutations;
  private final IntArrayList changedIds;
  private final IntArrayList freedIds = new IntArrayList();
  private final Int2ObjectHashMap<Version> versionsByAbsentSlot = new Int2ObjectHashMap<>();
  private final WireWriter writer = new WireWriter();

  /** This commit has invalidated every lower ID. */
  private int invalidatedEndId;

  private boolean hasInvalidatedPurgeKeys;

  KeyIds(StoreView view, ShardMetadata metadata, Mutations mutations, int expectedChangeCount) {
    this.view = view;
    this.metadata = metadata;
    this.mutations = mutations;
    changedIds = new IntArrayList(expectedChangeCount, IntArrayList.DEFAULT_NULL_VALUE);
  }

  long countAvailableIds() {
    long unusedCount = Math.max(0, (long) MAX_KEY_ID - metadata.nextKeyId);
    return unusedCount + metadata.freeIdCount + freedIds.size();
  }

  /**
   * Returns the ID of a new key, and invalidates its cached 404s. Their stored version stays valid
   * for the other keys under the absent-key ID, whose revalidation therefore finds them unchanged.
   */
  int createKey(byte[] recordKey) {
    changedIds.addInt(StoreKeys.toAbsentId(StoreKeys.computeAbsentSlot(recordKey)));
    if (!freedIds.isEmpty()) {
      return freedIds.popInt();
    }
    if (metadata.freeIdCount == 0) {
      return metadata.nextKeyId++;
    }
    byte[] encoded = view.get(StoreKeys.forFreeId(--metadata.freeIdCount));
    return new WireReader(Objects.requireNonNull(encoded)).readInt();
  }

  /**
   * Frees {@code keyId} unless it is {@link KeyIndex#ABSENT}, and returns the ID under which the
   * key is now cached. {@code version} must not be below that of an earlier call.
   */
  int deleteKey(byte[] recordKey, int keyId, Version version) {
    int absentSlot = StoreKeys.computeAbsentSlot(recordKey);
    writer.clear();
    KeyRecord.encode(absentSlot, version.tick(), version.index(), writer);
    mutations.put(StoreKeys.forAbsentSlot(absentSlot), writer);
    versionsByAbsentSlot.put(absentSlot, version);
    changedIds.addInt(StoreKeys.toAbsentId(absentSlot));
    if (keyId != KeyIndex.ABSENT) {
      changedIds.addInt(keyId);
      freedIds.addInt(keyId);
    }
    return StoreKeys.toAbsentId(absentSlot);
  }

  /** Returns the version of this commit's last delete in the absent slot of a deleted key. */
  Version getDeleteVersion(byte[] recordKey) {
    return Objects.requireNonNull(versionsByAbsentSlot.get(StoreKeys.computeAbsentSlot(recordKey)));
  }

  /** Frees an ID under which nothing valid is cached. */
  void freeId(int keyId) {
    freedIds.addInt(keyId);
  }

  void invalidateId(int keyId) {
    changedIds.addInt(keyId);
  }

  /** Markers are cached under these IDs, like the 404s that they replace. */
  void invalidateAbsentKeys() {
    invalidateBelow(StoreKeys.FIRST_KEY_ID);
  }

  void invalidatePurgeKeys() {
    if (!hasInvalidatedPurgeKeys) {
      hasInvalidatedPurgeKeys = true;
      IntStream.range(StoreKeys.FIRST_PURGE_ID, StoreKeys.FIRST_KEY_ID).forEach(changedIds::addInt);
    }
  }

  /**
   * Invalidates the {@link KeyRecord}s in a range of store keys. If there are too many to visit,
   * edges must revalidate the whole shard.
   */
  void invalidateRecords(byte[] fromKey, byte[] toKey) {
    long[] remainingWeight = {MAX_SCAN_WEIGHT};
    view.scanWhile(
        fromKey,
        toKey,
        (_, encoded) -> {
          changedIds.addInt(KeyRecord.decodeKeyId(new WireReader(encoded)));
          remainingWeight[0] -= RECORD_WEIGHT + encoded.length;
          return remainingWeight[0] > 0;
        });
    if (remainingWeight[0] <= 0) {
      invalidateBelow(metadata.nextKeyId);
    }
  }

  /** Invalidates the stored keys that start with {@code prefix}. */
  void invalidatePrefix(String prefix) {
    invalidateRecords(
        StoreKeys.forRecord(prefix), StoreKeys.forRecord(prefix + Character.MAX_VALUE));
  }

  /** Stores the freed IDs, and returns the changed ones, unsorted and with repetitions. */
  int[] finish() {
    for (int index = 0; index < freedIds.size(); index++) {
      writer.clear();
      writer.writeInt(freedIds.getInt(index));
      mutations.put(StoreKeys.forFreeId(metadata.freeIdCount++), writer);
    }
    if (invalidatedEndId == 0) {
      return changedIds.toIntArray();
    }
    int[] keyIds = new int[invalidatedEndId + changedIds.size()];
    Arrays.setAll(
        keyIds,
        index -> index < invalidatedEndId ? index : changedIds.getInt(index - invalidatedEndId));
    return keyIds;
  }

  private void invalidateBelow(int endId) {
    invalidatedEndId = Math.max(invalidatedEndId, endId);
  }
}
