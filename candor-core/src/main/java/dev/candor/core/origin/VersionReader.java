package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.CollectionType;
import dev.candor.core.fill.ShardReader.Lookup;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads versions from store snapshots, off the mesh thread.
 *
 * @param history oldest first; the last entry is current through {@code sealedTick}
 */
record VersionReader(
    int shard,
    long minimumTick,
    long sealedTick,
    List<SnapshotHistory.Entry> history,
    RecentCollections recentCollections) {
  /** Older versions of a key count as not retained once the newer ones have this size. */
  private static final int MAX_HISTORY_BYTES = 8 << 20;

  private static final int MAX_RESULT_BYTES = 1 << 20;

  /** Answers {@code lookups} in order, until the result has {@link #MAX_RESULT_BYTES}. */
  List<List<StoredVersion>> readPrefix(List<Lookup> lookups) {
    List<List<StoredVersion>> results = new ArrayList<>();
    long byteCount = 0;
    while (results.size() < lookups.size() && byteCount < MAX_RESULT_BYTES) {
      results.add(readVersions(lookups.get(results.size())));
      for (StoredVersion version : results.getLast()) {
        byteCount += version.value().getBodyLength();
      }
    }
    return results;
  }

  /** Returns the retained versions that {@code lookup} selects, oldest first. */
  private List<StoredVersion> readVersions(Lookup lookup) {

    List<StoredVersion> versions = new ArrayList<>(1);
    long tick = sealedTick;
    long byteCount = 0;
    for (SnapshotHistory.Entry entry : history.reversed()) {
      if (entry.tick <= tick) {
        CollectionCatalog.Index index = entry.getCollectionCatalog().findIndex(lookup.key());
        versions.addFirst(
            index == null
                ? readVersion(entry, lookup.key(), tick)
                : readCollection(entry, index, lookup.key(), tick));
        tick = versions.getFirst().value().version().tick() - 1;
        byteCount += versions.getFirst().value().getBodyLength();
        if (tick < lookup.fromTick() || byteCount >= MAX_HISTORY_BYTES) {
          break;
        }
      }
    }
    return versions;
  }

  private static KeyRecord readLastDelete(SnapshotHistory.Entry entry, String key, int absentId) {
    if (PurgeKeys.isPurgeKey(key)) {
      return entry
          .getSubtreePurges()
          .raiseRecord(key, new PurgeBucket(entry.snapshot, absentId).getRecord(key));
    }
    byte[] encoded =
        entry.snapshot.get(
            StoreKeys.forAbsentSlot(StoreKeys.computeAbsentSlot(StoreKeys.forRecord(key))));
    return encoded == null
        ? new KeyRecord(absentId, 0, 0)
        : KeyRecord.decode(new WireReader(encoded));
  }

  private StoredVersion readVersion(SnapshotHistory.Entry entry, String key, long currentThrough) {
    KeyVisibility visibility = entry.getWithheldKeys().findVisibility(key, minimumTick);
    long lowestTick = visibility.lowestTick();
    if (visibility.refusal() != null) {
      return createMarker(key, lowestTick, visibility.refusal(), currentThrough);
    }
    byte[] encoded =
        PurgeKeys.isPurgeKey(key) ? null : entry.snapshot.get(StoreKeys.forRecord(key));
    if (encoded == null) {
      return readAbsentKey(entry, key, lowestTick, null, currentThrough);
    }
    WireReader reader = new WireReader(encoded);
    KeyRecord header = KeyRecord.decode(reader);
    Version version = visibility.findVersion(shard, header);
    if (version == null) {
      return readAbsentKey(entry, key, lowestTick, null, currentThrough);
    }
    Value value =
        new Value(
            version,
            entry.getWithheldKeys().getSources().findContentType(key, reader.readString()),
            reader.readRawBytes(reader.getRemainingBytes()));
    return new StoredVersion(header.keyId(), value, currentThrough);
  }

  private StoredVersion readCollection(
      SnapshotHistory.Entry entry, CollectionCatalog.Index index, String key, long currentThrough) {
    StoreView view = entry.snapshot;
    WithheldKeys.Rule memberRule = entry.getWithheldKeys().findRule(index.definition.members());
    KeyVisibility visibility = entry.getWithheldKeys().findVisibility(key, minimumTick);
    long lowestTick = Math.max(index.tick, visibility.lowestTick());
    lowestTick = memberRule == null ? lowestTick : Math.max(lowestTick, memberRule.tick());
    if (memberRule != null && memberRule.reason() != null) {
      return createMarker(key, lowestTick, memberRule.reason(), currentThrough);
    }
    String refusal =
        !index.isSuccessor && entry.getWithheldKeys().hasTruncation(index.definition.members())
            ? "the collection is new or changed, and truncated rows are still being deleted"
            : index.findRefusal();
    if (refusal != null) {
      return createMarker(
          key, lowestTick, refusal.getBytes(StandardCharsets.UTF_8), currentThrough);
    }
    byte[] hiddenRecord = view.get(StoreKeys.forRecord(key));
    KeyRecord hidden = hiddenRecord == null ? null : KeyRecord.decode(new WireReader(hiddenRecord));
    if (hidden != null && !visibility.isTruncated(hidden)) {
      Value marker =
          Value.createMarker(
              hidden.toVersion(shard, lowestTick),
              "the key is a collection, but has a stored value; delete that, or the collection");
      return new StoredVersion(hidden.keyId(), marker, currentThrough);
    }
    byte[] encoded = view.get(StoreKeys.forCollection(index.id, key));
    if (encoded == null) {
      return readAbsentKey(entry, key, lowestTick, index.definition, currentThrough);
    }
    WireReader reader = new WireReader(encoded);
    KeyRecord header = KeyRecord.decode(reader);
    Version version = header.toVersion(shard, lowestTick);
    Value value =
        recentCollections.getValue(
            key,
            version,
            () ->
                CollectionBody.buildValue(
                    index.definition,
                    entry
                        .getWithheldKeys()
                        .getSources()
                        .listOverlapping(index.definition.members()),
                    CollectionUpdate.openTree(view, index.id, key, reader),
                    memberKey -> readVersion(entry, memberKey, currentThrough).value(),
                    version));
    return new StoredVersion(header.keyId(), value, currentThrough);
  }

  /**
   * {@code definition} is not null if the key is a collection, whose body is then an empty array.
   */
  private StoredVersion readAbsentKey(
      SnapshotHistory.Entry entry,
      String key,
      long lowestTick,
      @Nullable CollectionDefinition definition,
      long currentThrough) {
    int absentId = StoreKeys.computeAbsentId(key);
    KeyOwnership ownership = entry.snapshot.getOwnership();
    Version version = readLastDelete(entry, key, absentId).toVersion(shard, lowestTick);
    if (version.tick() < ownership.sinceTick()) {
      // That tick has no write, and may be among those of lost ones.
      version = new Version(shard, ownership.sinceTick(), Version.WHOLE_TICK_INDEX);
    }
    String contentType = definition == null ? "" : CollectionType.formatType(definition);
    byte[] body = definition == null ? null : new byte[] {'[', ']'};
    Value value =
        ownership.ownedKeys().test(key)
            ? new Value(version, contentType, body)
            : Value.createMarker(version, KeyOwnership.REFUSAL_REASON);
    return new StoredVersion(absentId, value, currentThrough);
  }

  private StoredVersion createMarker(String key, long tick, byte[] reason, long currentThrough) {
    Value marker = new Value(new Version(shard, tick, 0), Value.WITHHELD_CONTENT_TYPE, reason);
    return new StoredVersion(StoreKeys.computeAbsentId(key), marker, currentThrough);
  }
}
