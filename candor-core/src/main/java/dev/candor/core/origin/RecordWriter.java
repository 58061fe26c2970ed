package dev.candor.core.origin;

import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.WildcardPattern;
import dev.candor.core.origin.values.SealedChanges;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.WireReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the changes of one commit to records. */
final class RecordWriter {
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
  private final KeyIds keyIds;
  private final CollectionWriter collections;
  private WithheldKeys withheldKeys;
  private @Nullable SubtreePurges subtreePurges;

  /** Creates a writer that applies at most {@code maxChangeCount} changes, all of one tick. */
  RecordWriter(
      int shard,
      StoreView view,
      KeyIndex keyIndex,
      ShardMetadata metadata,
      Mutations mutations,
      int maxChangeCount) {
    changes = new CommitChanges(maxChangeCount, keyIndex);
    keyIds = new KeyIds(view, metadata, mutations, maxChangeCount);
    collections = new CollectionWriter(view, keyIds, mutations);
    this.keyIndex = keyIndex;
    this.shard = shard;
    this.view = view;
    this.metadata = metadata;
    this.mutations = mutations;
    withheldKeys = WithheldKeys.load(view);
  }

  /** Returns the version under which the value of {@code key} is served, or null if it has none. */
  @Nullable Version findVersion(String key) {
    return withheldKeys
        .findVisibility(key, metadata.minimumTick)
        .findVersion(shard, findRecord(key));
  }

  /** Returns whether there is a key ID for each key that {@code requested} creates. */
  boolean hasKeyIdsFor(ChangeBatch requested) {
    long idCount = keyIds.countAvailableIds();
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
   * Returns whether {@code requested} writes the key of a collection, other than to delete a value
   * from before its definition.
   */
  boolean writesCollection(ChangeBatch requested) {
    CollectionCatalog catalog = collections.getCatalog();
    return !catalog.indexes.isEmpty()
        && IntStream.range(0, requested.size())
            .anyMatch(
                index ->
                    catalog.findIndex(requested.getKey(index)) != null
                        && (requested.getBodyArray(index) != null
                            || findVersion(requested.getKey(index)) == null));
  }

  /** Returns the catalog after this commit. Must follow {@link #finish}. */
  CollectionCatalog getCollectionCatalog() {
    return collections.getCatalog();
  }

  /** Applies the changes of one request, in order. */
  void apply(ChangeBatch batch, Version version) {
    int firstIndex = changes.size();
    changes.append(batch, version);
    boolean isSweep = Truncation.isSweep(batch);
    for (int index = firstIndex; index < changes.size(); index++) {
      String key = changes.getKey(index);
      if (isSweep && !isTruncated(key, findRecord(key))) {
        continue;
      }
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
    if (changes.size() > 0) {
      collections.finish(changes, changes.getVersion(changes.size() - 1), withheldKeys);
    }
    int[] changedIds = keyIds.finish();
    changes.putRecords(mutations, TRAILING_BYTES + Integer.BYTES * changedIds.length);
    for (int index = 0; index < changes.size(); index++) {
      String key = changes.getKey(index);
      if (withheldKeys.isWithheld(key) || collections.getCatalog().findIndex(key) != null) {
        changes.hide(index);
      } else if (changes.isVisible(index) && changes.isDelete(index)) {
        changes.setVersion(index, findDeleteVersion(index));
      } else if (changes.isVisible(index) && !withheldKeys.getSources().isEmpty()) {
        changes.applySources(index, withheldKeys.getSources());
      }
    }
    return changedIds;
  }

  /** Returns the applied changes. Must follow {@link #finish}. */
  SealedChanges getChanges() {
    return changes;
  }

  /** Applies a rule, sources, definitions or a purge. Returns false for any other change. */
  private boolean applyControlChange(Change change, int index) {
    Version version = changes.getVersion(index);
    WithheldKeys.Rule rule = WithheldKeys.parseChange(change, version.tick());
    rule = rule == null ? Truncation.parseStart(change, version.tick()) : rule;
    if (rule != null) {
      applyRule(rule);
      return true;
    }
    WildcardPattern sweptPattern = Truncation.parseEnd(change);
    if (sweptPattern != null) {
      endTruncation(withheldKeys.getOwnRule(sweptPattern), version.tick());
      return true;
    }
    RowSources sources = RowSources.parseChange(change);
    if (sources != null) {
      replaceSources(sources, version.tick());
      return true;
    }
    CollectionCatalog.Source source = CollectionCatalog.parseSource(change.key());
    if (source != null) {
      var reader = new WireReader(Objects.requireNonNull(change.body()));
      List<CollectionDefinition> definitions = reader.readList(CollectionDefinition::decode);
      for (WildcardPattern keys :
          collections.replaceDefinitions(source, definitions, version.tick())) {
        // The keys are ordinary again, and their versions must not precede the collections'.
        setRule(
            new WithheldKeys.Rule(keys, version.tick(), withheldKeys.getOwnRule(keys).reason()));
        keyIds.invalidatePrefix(keys.getPrefix());
      }
      return true;
    }
    String rootKey = PurgeKeys.findSubtreeRoot(change.key());
    if (rootKey != null) {
      subtreePurges = getSubtreePurges().withPurge(rootKey, version);
      subtreePurges.save(mutations);
      keyIds.invalidatePurgeKeys();
      return true;
    }
    if (!PurgeKeys.isPurgeKey(change.key())) {
      return false;
    }
    int absentId = StoreKeys.computeAbsentId(change.key());
    purgeBuckets
        .computeIfAbsent(absentId, _ -> new PurgeBucket(view, absentId))
        .addPurge(change.key(), version);
    keyIds.invalidateId(absentId);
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
      byte[] recordKey = StoreKeys.forRecord(key);
      changes.markApplied(index, keyIds.deleteKey(recordKey, keyId, changes.getVersion(index)));
      if (keyId != KeyIndex.ABSENT) {
        mutations.delete(recordKey);
      }
      return;
    }
    if (keyId == KeyIndex.ABSENT) {
      keyId = keyIds.createKey(StoreKeys.forRecord(key));
    } else if (withheldKeys.getTruncationTick(key) > 0) {
      // A truncated record is cached as an absent key.
      keyIds.invalidateId(StoreKeys.computeAbsentId(key));
    }
    if (keyId != indexedId) {
      lookups.put(index, keyId);
    }
    changes.markApplied(index, keyId);
    keyIds.invalidateId(keyId);
  }

  private SubtreePurges getSubtreePurges() {
    subtreePurges = subtreePurges == null ? SubtreePurges.load(view) : subtreePurges;
    return subtreePurges;
  }

  private void applyRule(WithheldKeys.Rule rule) {
    WithheldKeys.Rule previous = withheldKeys.getOwnRule(rule.pattern());
    if (Arrays.equals(previous.reason(), rule.reason())) {
      return;
    }
    setRule(rule);
    if (!previous.isWithholding()) {
      keyIds.invalidatePrefix(rule.pattern().getPrefix());
    }
  }

  private void replaceSources(RowSources sources, long tick) {
    for (WildcardPattern pattern : withheldKeys.getSources().listChangedPatterns(sources)) {
      keyIds.invalidateAbsentKeys();
      keyIds.invalidatePrefix(pattern.getPrefix());
      collections.invalidateOverlapping(pattern);
    }
    withheldKeys = withheldKeys.withSources(sources, tick);
    withheldKeys.save(mutations);
  }

  /** The release keeps the tick of {@code rule}, so no row's version changes. */
  private void endTruncation(WithheldKeys.Rule rule, long tick) {
    if (rule.truncationTick() > 0) {
      withheldKeys =
          withheldKeys.withRule(new WithheldKeys.Rule(rule.pattern(), rule.tick(), null));
      withheldKeys.save(mutations);
      collections.endTruncation(rule.pattern(), tick);
    }
  }

  private boolean isTruncated(String key, @Nullable KeyRecord record) {
    return record != null && record.tick() < withheldKeys.getTruncationTick(key);
  }

  private void setRule(WithheldKeys.Rule rule) {
    withheldKeys = withheldKeys.withRule(rule);
    withheldKeys.save(mutations);
    keyIds.invalidateAbsentKeys();
    collections.applyRule(rule);
  }

  /**
   * Returns the version that a read of the store finds for the delete at {@code index}. That is the
   * version of another key's delete, if a later one of this commit has the same absent slot.
   */
  private Version findDeleteVersion(int index) {
    String key = changes.getKey(index);
    return PurgeKeys.isPurgeKey(key)
        ? getSubtreePurges()
            .raiseRecord(
                key,
                Objects.requireNonNull(purgeBuckets.get(changes.getKeyId(index))).getRecord(key))
            .toVersion(shard, metadata.minimumTick)
        : keyIds.getDeleteVersion(StoreKeys.forRecord(key));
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
