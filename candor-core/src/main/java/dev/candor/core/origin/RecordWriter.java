package dev.candor.core.origin;

import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.origin.values.SealedChanges;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Converts the changes of one commit to records, and assigns and frees their key IDs. */
final class RecordWriter {

  /** Bounds a commit's search for the keys of a withheld pattern to about 20 ms. */
  private static final int MAX_SCAN_WEIGHT = 16 << 20;

  private static final int RECORD_WEIGHT = 512;

  /** A key ID is an int, and so is the end of its page of ticks. */
  static final int MAX_KEY_ID = Integer.MAX_VALUE - (1 << 16);

  private static final int TAG_DELETES_PER_COMMIT = 256;

  /** Covers what a commit stores after its records, except for the change index's 4 B an ID. */
  private static final int TRAILING_BYTES = 256;

  private final int shard;
  private final StoreView view;
  private final KeyIndex keyIndex;
  private final ShardMetadata metadata;
  private final Mutations mutations;

  /** The changes of this commit, which {@link #view} does not show. */
  private final CommitChanges changes;

  private final Map<Integer, PurgeBucket> purgeBuckets = new HashMap<>();
  private final Int2ObjectHashMap<Version> versionsByAbsentSlot = new Int2ObjectHashMap<>();
  private final IntArrayList changedIds;
  private final IntArrayList freedIds = new IntArrayList();
  private final WireWriter writer = new WireWriter();
  private WithheldKeys withheldKeys;

  /** The rules of this commit have invalidated every lower ID. */
  private int invalidatedEndId;

  /** Creates a writer that applies at most {@code maxChangeCount} changes, all of one tick. */
  RecordWriter(
      int shard,
      StoreView view,
      KeyIndex keyIndex,
      ShardMetadata metadata,
      Mutations mutations,
      int maxChangeCount) {
    changes = new CommitChanges(maxChangeCount, keyIndex);
    changedIds = new IntArrayList(maxChangeCount, IntArrayList.DEFAULT_NULL_VALUE);
    this.keyIndex = keyIndex;
    this.shard = shard;
    this.view = view;
    this.metadata = metadata;
    this.mutations = mutations;
    withheldKeys = WithheldKeys.load(view);
  }

  @Nullable Version findVersion(String key) {
    KeyRecord current = findRecord(key);
    return current == null ? null : current.toVersion(shard, metadata.minimumTick);
  }

  /** Returns whether there is a key ID for each key that {@code requested} creates. */
  boolean hasKeyIdsFor(ChangeBatch requested) {
    long idCount = (long) MAX_KEY_ID - metadata.nextKeyId;
    idCount = Math.max(0, idCount) + metadata.freeIdCount + freedIds.size();
    return requested.size() <= idCount
        || IntStream.range(0, requested.size())
                .filter(
                    index ->
                        requested.getBodyArray(index) != null
                            && findRecord(requested.getKey(index)) == null)
                .count()
            <= idCount;
  }

  /**
   * Deletes some of the records that store format 2 kept for purged tags, from {@code fromKey} on.
   * Returns the key at which to continue, or null at the end.
   */
  byte @Nullable [] deleteTagRecords(byte[] fromKey) {
    List<byte[]> recordKeys = new ArrayList<>();
    view.scanWhile(
        fromKey,
        StoreKeys.forRecord(PurgeKeys.forTag(String.valueOf(Character.MAX_VALUE))),
        (recordKey, encoded) -> {
          recordKeys.add(recordKey);
          mutations.delete(recordKey);
          keyIndex.lookUp(recordKey).remove(0);
          freedIds.addInt(KeyRecord.decode(new WireReader(encoded)).keyId());
          return recordKeys.size() < TAG_DELETES_PER_COMMIT;
        });
    return recordKeys.size() < TAG_DELETES_PER_COMMIT ? null : recordKeys.getLast();
  }

  /** Applies the changes of one request, in order. */
  void apply(ChangeBatch batch, Version version) {
    int firstIndex = changes.size();
    changes.append(batch, version);
    for (int index = firstIndex; index < changes.size(); index++) {
      String key = changes.getKey(index);
      boolean isClientKey = key.startsWith("/") && !Keys.isReserved(key);
      if (isClientKey || !applyControlChange(batch.get(index - firstIndex), index)) {
        applyRecordChange(index);
      }
    }
  }

  /**
   * Stores the records and the freed IDs, and returns the changed IDs, unsorted and with
   * repetitions.
   */
  int[] finish() {
    purgeBuckets.values().forEach(bucket -> bucket.save(mutations));
    for (int index = 0; index < freedIds.size(); index++) {
      writer.clear();
      writer.writeInt(freedIds.getInt(index));
      mutations.put(StoreKeys.forFreeId(metadata.freeIdCount++), writer);
    }
    changes.putRecords(mutations, TRAILING_BYTES + Integer.BYTES * changedIds.size());
    for (int index = 0; index < changes.size(); index++) {
      if (withheldKeys.isWithheld(changes.getKey(index))) {
        changes.hide(index);
      } else if (changes.isVisible(index) && changes.isDelete(index)) {
        changes.setVersion(index, findDeleteVersion(index));
      }
    }
    return changedIds.toIntArray();
  }

  /** Returns the applied changes. Must follow {@link #finish}. */
  SealedChanges getChanges() {
    return changes;
  }

  /** Applies a withholding or a purge. Returns false if {@code change} is neither. */
  private boolean applyControlChange(Change change, int index) {
    Version version = changes.getVersion(index);
    WithheldKeys.Rule rule = WithheldKeys.parseChange(change, version.tick());
    if (rule != null) {
      applyRule(rule);
      return true;
    }
    if (!PurgeKeys.isPurgeKey(change.key())) {
      return false;
    }
    int absentId = StoreKeys.computeAbsentId(change.key());
    purgeBuckets
        .computeIfAbsent(absentId, _ -> new PurgeBucket(view, absentId))
        .addPurge(change.key(), version);
    changedIds.addInt(absentId);
    changes.markApplied(index, absentId);
    return true;
  }

  /** Every put and delete of a stored key passes here, whatever its source. */
  private void applyRecordChange(int index) {
    String key = changes.getKey(index);
    KeyIndex.Lookups lookups = changes.getLookups();
    int indexedId = lookups.getKeyId(index);
    int keyId = indexedId;
    if (keyId == KeyIndex.UNKNOWN) {
      KeyRecord previous = findRecord(key);
      keyId = previous == null ? KeyIndex.ABSENT : previous.keyId();
    }
    if (changes.isDelete(index)) {
      lookups.remove(index);
      changes.markApplied(
          index, deleteRecord(StoreKeys.forRecord(key), keyId, changes.getVersion(index)));
      return;
    }
    // A create invalidates the key's cached 404s. Their stored version stays valid for the other
    // keys under the absent-key ID, whose revalidation therefore finds them unchanged.
    if (keyId == KeyIndex.ABSENT) {
      changedIds.addInt(
          StoreKeys.toAbsentId(StoreKeys.computeAbsentSlot(StoreKeys.forRecord(key))));
      keyId = allocateKeyId();
    }
    if (keyId != indexedId) {
      lookups.put(index, keyId);
    }
    changes.markApplied(index, keyId);
    changedIds.addInt(keyId);
  }

  /** Markers are cached under the absent-key IDs, like the 404s that they replace. */
  private void applyRule(WithheldKeys.Rule rule) {
    byte[] previousReason = withheldKeys.findReason(rule.pattern());
    if (Arrays.equals(previousReason, rule.reason())) {
      return;
    }
    withheldKeys = withheldKeys.withRule(rule);
    withheldKeys.save(mutations);
    int endId =
        previousReason != null || invalidateMatchingKeys(rule)
            ? StoreKeys.FIRST_KEY_ID
            : metadata.nextKeyId;
    changedIds.ensureCapacity(changedIds.size() + Math.max(0, endId - invalidatedEndId));
    while (invalidatedEndId < endId) {
      changedIds.addInt(invalidatedEndId++);
    }
  }

  /** Returns false if there are too many to visit; then edges must revalidate the whole shard. */
  private boolean invalidateMatchingKeys(WithheldKeys.Rule rule) {
    long[] remainingWeight = {MAX_SCAN_WEIGHT};
    view.scanWhile(
        StoreKeys.forRecord(rule.getPrefix()),
        StoreKeys.forRecord(rule.getPrefix() + Character.MAX_VALUE),
        (_, encoded) -> {
          changedIds.addInt(KeyRecord.decode(new WireReader(encoded)).keyId());
          remainingWeight[0] -= RECORD_WEIGHT + encoded.length;
          return remainingWeight[0] > 0;
        });
    return remainingWeight[0] > 0;
  }

  /** Returns the ID under which the key is now cached as absent. */
  private int deleteRecord(byte[] recordKey, int keyId, Version version) {
    int absentSlot = StoreKeys.computeAbsentSlot(recordKey);
    writer.clear();
    KeyRecord.encode(absentSlot, version.tick(), version.index(), writer);
    mutations.put(StoreKeys.forAbsentSlot(absentSlot), writer);
    versionsByAbsentSlot.put(absentSlot, version);
    changedIds.addInt(StoreKeys.toAbsentId(absentSlot));
    if (keyId != KeyIndex.ABSENT) {
      mutations.delete(recordKey);
      changedIds.addInt(keyId);
      freedIds.addInt(keyId);
    }
    return StoreKeys.toAbsentId(absentSlot);
  }

  /**
   * Returns the version that a read of the store finds for the delete at {@code index}. That is the
   * version of another key's delete, if a later one of this commit has the same absent slot.
   */
  private Version findDeleteVersion(int index) {
    String key = changes.getKey(index);
    return PurgeKeys.isPurgeKey(key)
        ? Objects.requireNonNull(purgeBuckets.get(changes.getKeyId(index)))
            .getRecord(key)
            .toVersion(shard, metadata.minimumTick)
        : Objects.requireNonNull(
            versionsByAbsentSlot.get(StoreKeys.computeAbsentSlot(StoreKeys.forRecord(key))));
  }

  private int allocateKeyId() {
    if (!freedIds.isEmpty()) {
      return freedIds.popInt();
    }
    if (metadata.freeIdCount == 0) {
      return metadata.nextKeyId++;
    }
    byte[] encoded = view.get(StoreKeys.forFreeId(--metadata.freeIdCount));
    return new WireReader(Objects.requireNonNull(encoded)).readInt();
  }

  private @Nullable KeyRecord findRecord(String key) {
    byte[] recordKey = StoreKeys.forRecord(key);
    int lastIndex = changes.findLastIndex(key, keyIndex.lookUp(recordKey).getHash(0));
    if (lastIndex != CommitChanges.NONE) {
      Version version = changes.getVersion(lastIndex);
      return changes.isDelete(lastIndex)
          ? null
          : new KeyRecord(changes.getKeyId(lastIndex), version.tick(), version.index());
    }
    byte[] encoded = view.get(recordKey);
    return encoded == null ? null : KeyRecord.decode(new WireReader(encoded));
  }
}
