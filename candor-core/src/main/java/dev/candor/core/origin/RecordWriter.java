package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** The last change of a key. {@code header} is null for a delete. */
  private record LastChange(byte[] recordKey, @Nullable KeyRecord header, Change change) {}

  private final int shard;
  private final StoreView view;
  private final KeyIndex keyIndex;
  private final ShardMetadata metadata;
  private final Mutations mutations;

  /** The changes of this commit, which {@link #view} does not show. */
  private final Map<String, LastChange> uncommitted = new LinkedHashMap<>();

  private final Map<Integer, PurgeBucket> purgeBuckets = new HashMap<>();
  private final Map<Integer, Version> versionsByAbsentSlot = new HashMap<>();
  private final IntArrayList changedIds = new IntArrayList();
  private final IntArrayList freedIds = new IntArrayList();
  private final List<Fill> changes = new ArrayList<>();
  private final WireWriter writer = new WireWriter();
  private WithheldKeys withheldKeys;

  /** The rules of this commit have invalidated every lower ID. */
  private int invalidatedEndId;

  RecordWriter(
      int shard, StoreView view, KeyIndex keyIndex, ShardMetadata metadata, Mutations mutations) {
    this.keyIndex = keyIndex;
    this.shard = shard;
    this.view = view;
    this.metadata = metadata;
    this.mutations = mutations;
    withheldKeys = WithheldKeys.load(view);
  }

  @Nullable Version findVersion(String key) {
    KeyRecord current = findRecord(key, StoreKeys.forRecord(key));
    return current == null ? null : current.toVersion(shard, metadata.minimumTick);
  }

  /** Returns whether there is a key ID for each key that {@code requested} creates. */
  boolean hasKeyIdsFor(List<Change> requested) {
    long idCount = (long) MAX_KEY_ID - metadata.nextKeyId;
    idCount = Math.max(0, idCount) + metadata.freeIdCount + freedIds.size();
    return requested.size() <= idCount
        || requested.stream()
                .filter(change -> change.body() != null && findVersion(change.key()) == null)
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
          keyIndex.remove(keyIndex.findSlot(recordKey));
          freedIds.addInt(KeyRecord.decode(new WireReader(encoded)).keyId());
          return recordKeys.size() < TAG_DELETES_PER_COMMIT;
        });
    return recordKeys.size() < TAG_DELETES_PER_COMMIT ? null : recordKeys.getLast();
  }

  void apply(Change change, Version version) {
    WithheldKeys.Rule rule = WithheldKeys.parseChange(change, version.tick());
    if (rule != null) {
      applyRule(rule);
      return;
    }
    if (PurgeKeys.isPurgeKey(change.key())) {
      int absentId = StoreKeys.computeAbsentId(change.key());
      purgeBuckets
          .computeIfAbsent(absentId, _ -> new PurgeBucket(view, absentId))
          .addPurge(change.key(), version);
      changedIds.addInt(absentId);
      changes.add(createFill(change, absentId, version));
      return;
    }
    byte[] recordKey = StoreKeys.forRecord(change.key());
    KeyIndex.Slot slot = keyIndex.findSlot(recordKey);
    int keyId = keyIndex.getKeyId(slot);
    if (keyId == KeyIndex.UNKNOWN) {
      KeyRecord previous = findRecord(change.key(), recordKey);
      keyId = previous == null ? KeyIndex.ABSENT : previous.keyId();
    }
    if (change.body() == null) {
      uncommitted.put(change.key(), new LastChange(recordKey, null, change));
      keyIndex.remove(slot);
      deleteRecord(recordKey, keyId, version);
      changes.add(createFill(change, StoreKeys.computeAbsentId(change.key()), version));
      return;
    }
    // A create invalidates the key's cached 404s. Their stored version stays valid for the other
    // keys under the absent-key ID, whose revalidation therefore finds them unchanged.
    if (keyId == KeyIndex.ABSENT) {
      changedIds.addInt(StoreKeys.toAbsentId(StoreKeys.computeAbsentSlot(recordKey)));
      keyId = allocateKeyId();
    }
    keyIndex.put(slot, keyId);
    KeyRecord header = new KeyRecord(keyId, version.tick(), version.index());
    uncommitted.put(change.key(), new LastChange(recordKey, header, change));
    changes.add(createFill(change, keyId, version));
    changedIds.addInt(keyId);
  }

  /** Returns the applied changes that a reader may see, in order. */
  List<Fill> getChanges() {
    changes.removeIf(applied -> withheldKeys.isWithheld(applied.key()));
    changes.replaceAll(
        applied -> applied.stored().value().body() == null ? raiseDelete(applied) : applied);
    return changes;
  }

  /**
   * Stores the records and the freed IDs, and returns the changed IDs, unsorted and with
   * repetitions.
   */
  int[] finish() {
    uncommitted.values().forEach(this::putRecord);
    purgeBuckets.values().forEach(bucket -> bucket.save(mutations));
    for (int index = 0; index < freedIds.size(); index++) {
      writer.clear();
      writer.writeInt(freedIds.getInt(index));
      mutations.put(StoreKeys.forFreeId(metadata.freeIdCount++), writer);
    }
    return changedIds.toIntArray();
  }

  /** Only a key's last value of a tick is ever read, so a hot key costs one record a commit. */
  private void putRecord(LastChange last) {
    if (last.header != null) {
      byte[] body = Objects.requireNonNull(last.change.body());
      writer.clear();
      last.header.encode(writer);
      writer.writeString(last.change.contentType());
      writer.writeRawBytes(body, 0, body.length);
      mutations.put(last.recordKey, writer);
    }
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

  private void deleteRecord(byte[] recordKey, int keyId, Version version) {
    int absentSlot = StoreKeys.computeAbsentSlot(recordKey);
    writer.clear();
    new KeyRecord(absentSlot, version.tick(), version.index()).encode(writer);
    mutations.put(StoreKeys.forAbsentSlot(absentSlot), writer);
    versionsByAbsentSlot.put(absentSlot, version);
    changedIds.addInt(StoreKeys.toAbsentId(absentSlot));
    if (keyId != KeyIndex.ABSENT) {
      mutations.delete(recordKey);
      changedIds.addInt(keyId);
      freedIds.addInt(keyId);
    }
  }

  /**
   * Returns {@code delete} with the version that a read of the store finds. That is the version of
   * another key's delete, if a later one of this commit has the same absent slot.
   */
  private Fill raiseDelete(Fill delete) {
    String key = delete.key();
    Version version =
        PurgeKeys.isPurgeKey(key)
            ? Objects.requireNonNull(purgeBuckets.get(delete.stored().keyId()))
                .getRecord(key)
                .toVersion(shard, metadata.minimumTick)
            : Objects.requireNonNull(
                versionsByAbsentSlot.get(StoreKeys.computeAbsentSlot(StoreKeys.forRecord(key))));
    return version.equals(delete.getVersion())
        ? delete
        : new Fill(key, delete.replaceValue(new Value(version, "", null)), false);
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

  private @Nullable KeyRecord findRecord(String key, byte[] recordKey) {
    LastChange last = uncommitted.get(key);
    if (last != null) {
      return last.header;
    }
    byte[] encoded = view.get(recordKey);
    return encoded == null ? null : KeyRecord.decode(new WireReader(encoded));
  }

  private static Fill createFill(Change change, int keyId, Version version) {
    Value value =
        new Value(version, change.body() == null ? "" : change.contentType(), change.body());
    return new Fill(
        change.key(), new ShardReader.StoredVersion(keyId, value, version.tick()), false);
  }
}
