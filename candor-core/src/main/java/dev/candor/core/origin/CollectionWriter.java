package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.Membership;
import dev.candor.core.collection.WildcardPattern;
import dev.candor.core.fill.Value;
import dev.candor.core.origin.CollectionCatalog.Index;
import dev.candor.core.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Changes the collections in the commit that changes their members. It runs after all of that
 * commit's writes, and compares each member's last change with the store.
 */
final class CollectionWriter {
  /** Bounds a commit's building or deleting of indexes to about 800 records. */
  private static final int MAX_STEP_WEIGHT = 1 << 19;

  private record CollectionId(long indexId, String key) {}

  private final StoreView view;
  private final KeyIds keyIds;
  private final Mutations mutations;
  private final CollectionCatalog catalog;
  private final Map<CollectionId, CollectionUpdate> updates = new LinkedHashMap<>();
  private boolean isStepDue;
  private boolean isCatalogChanged;
  private long remainingStepWeight = MAX_STEP_WEIGHT;

  CollectionWriter(StoreView view, KeyIds keyIds, Mutations mutations) {
    this.view = view;
    this.keyIds = keyIds;
    this.mutations = mutations;
    catalog = CollectionCatalog.load(view);
  }

  CollectionCatalog getCatalog() {
    return catalog;
  }

  /** Replaces the definitions of {@code source}, and returns the keys of the removed ones. */
  List<WildcardPattern> replaceDefinitions(
      CollectionCatalog.Source source, List<CollectionDefinition> definitions, long tick) {
    List<CollectionDefinition> added = new ArrayList<>(definitions);
    List<WildcardPattern> removedKeys = new ArrayList<>();
    for (Index index : List.copyOf(catalog.indexes)) {
      if (CollectionCatalog.Source.of(index.definition) == source
          && !definitions.contains(index.definition)) {
        dropIndex(index);
        removedKeys.add(index.definition.keys());
        invalidateCollections(index);
      }
      added.remove(index.definition);
    }
    for (CollectionDefinition definition : added) {
      Index index = new Index(catalog.nextId++, definition);
      index.tick = tick;
      catalog.indexes.add(index);
      keyIds.invalidateAbsentKeys();
      keyIds.invalidatePrefix(definition.keys().getPrefix());
    }
    isStepDue = true;
    return removedKeys;
  }

  /**
   * Invalidates the collections whose members or keys {@code rule} concerns. Those of exactly its
   * pattern have an empty successor afterward if it is a truncation, and otherwise none.
   */
  void applyRule(WithheldKeys.Rule rule) {
    invalidateOverlapping(rule.pattern());
    for (Index index : List.copyOf(catalog.indexes)) {
      if (!index.definition.members().equals(rule.pattern())) {
        continue;
      }
      if (index.isSuccessor) {
        dropIndex(index);
      } else if (rule.truncationTick() > 0) {
        Index successor = new Index(catalog.nextId++, index.definition);
        successor.isSuccessor = true;
        successor.lastIndexedKey = null;
        catalog.indexes.add(successor);
        isCatalogChanged = true;
      }
    }
  }

  void invalidateOverlapping(WildcardPattern pattern) {
    for (Index index : catalog.indexes) {
      if (index.definition.members().overlaps(pattern)
          || index.definition.keys().overlaps(pattern)) {
        invalidateCollections(index);
      }
    }
  }

  /** Replaces each index of {@code pattern} by its successor, and serves those that have none. */
  void endTruncation(WildcardPattern pattern, long tick) {
    for (Index index : List.copyOf(catalog.indexes)) {
      Index successor = catalog.findSuccessor(index);
      if (successor == null && index.definition.members().overlaps(pattern)) {
        index.tick = tick;
        isCatalogChanged = true;
        invalidateCollections(index);
      } else if (!index.isSuccessor && index.definition.members().equals(pattern)) {
        dropIndex(index);
      }
    }
    for (Index index : catalog.indexes) {
      index.isSuccessor &= !index.definition.members().equals(pattern);
    }
  }

  /** Applies the last change of each key. Changed collections get {@code lastVersion}. */
  void finish(CommitChanges changes, Version lastVersion, WithheldKeys withheldKeys) {
    for (Index index : catalog.indexes) {
      long lowestTick =
          index.isSuccessor
              ? withheldKeys.getOwnRule(index.definition.members()).truncationTick()
              : 0;
      String previousRefusal = index.findRefusal();
      // The store has the members as they were before this commit, so this must come first.
      if (isStepDue && index.lastIndexedKey != null && remainingStepWeight > 0) {
        indexMembers(index, index.lastIndexedKey);
      }
      for (int position = 0; position < changes.size(); position++) {
        if (changes.isVisible(position)) {
          applyChange(index, lowestTick, changes, position);
        }
      }
      if (!Objects.equals(previousRefusal, index.findRefusal())) {
        index.tick = lastVersion.tick();
        invalidateCollections(index);
      }
    }
    updates.values().forEach(update -> update.save(lastVersion, keyIds, mutations));
    if (isStepDue && !catalog.droppedIds.isEmpty() && remainingStepWeight > 0) {
      deleteRecords(catalog.droppedIds.getFirst());
    }
    if (isStepDue || isCatalogChanged) {
      catalog.save(mutations);
    }
  }

  /** {@code index} has no record whose tick is below {@code lowestTick}. */
  private void applyChange(Index index, long lowestTick, CommitChanges changes, int position) {
    String key = changes.getKey(position);
    if (index.definition.members().matches(key) && index.isIndexed(key)) {
      StoredRecord previous = StoredRecord.findSince(view, key, lowestTick);
      replaceMember(
          index, previous == null ? null : previous.content(), changes.getChange(position));
    } else if (index.definition.keys().matches(key)) {
      // A value that was stored under the collection's own key no longer hides it.
      getUpdate(index, key).raiseVersion();
    }
  }

  private void replaceMember(Index index, @Nullable Change previous, Change current) {
    CollectionDefinition definition = index.definition;
    Membership removed = previous == null ? null : findMembership(definition, previous);
    Membership added = current.body() == null ? null : findMembership(definition, current);
    if (removed != null && added != null && removed.isSameAs(added)) {
      if (!looksUnchanged(definition, Objects.requireNonNull(previous), current)) {
        getUpdate(index, Objects.requireNonNull(added.collectionKey())).changeMember(added.entry());
      }
      return;
    }
    if (removed != null && removed.collectionKey() != null) {
      getUpdate(index, removed.collectionKey()).removeMember(removed.entry());
    } else if (removed != null) {
      index.unknownMemberCount--;
      isCatalogChanged = true;
    }
    if (added != null && added.collectionKey() != null) {
      getUpdate(index, added.collectionKey()).addMember(added.entry());
    } else if (added != null) {
      index.unknownMemberCount++;
      isCatalogChanged = true;
    }
  }

  /** A collection of stored keys shows their versions, so each write changes it. */
  private static boolean looksUnchanged(
      CollectionDefinition definition, Change previous, Change current) {
    byte[] previousBody = findServedBody(previous);
    byte[] currentBody = findServedBody(current);
    return definition.rows() != null
        && previousBody != null
        && currentBody != null
        && Arrays.equals(
            definition.selectColumns(previousBody), definition.selectColumns(currentBody));
  }

  private static @Nullable Membership findMembership(CollectionDefinition definition, Change put) {
    return definition.findMembership(put.key(), findServedBody(put));
  }

  private static byte @Nullable [] findServedBody(Change put) {
    return put.contentType().equals(Value.WITHHELD_CONTENT_TYPE) ? null : put.body();
  }

  private void indexMembers(Index index, String lastIndexedKey) {
    WildcardPattern members = index.definition.members();
    String prefix = members.getPrefix();
    List<Change> found = new ArrayList<>();
    view.scanWhile(
        StoreKeys.forRecord(lastIndexedKey.isEmpty() ? prefix : lastIndexedKey + '\0'),
        StoreKeys.forRecord(prefix + Character.MAX_VALUE),
        (recordKey, encoded) -> {
          String key = new String(recordKey, 1, recordKey.length - 1, StandardCharsets.UTF_8);
          if (members.matches(key)) {
            found.add(StoredRecord.decode(key, encoded).content());
          }
          index.lastIndexedKey = key;
          remainingStepWeight -= KeyIds.RECORD_WEIGHT + encoded.length;
          return remainingStepWeight > 0;
        });
    if (remainingStepWeight > 0) {
      index.lastIndexedKey = null;
    }
    found.forEach(member -> replaceMember(index, null, member));
  }

  private void deleteRecords(long indexId) {
    byte[] endOfCollections = StoreKeys.forEndOfCollections(indexId);
    view.scanWhile(
        StoreKeys.forCollection(indexId, ""),
        StoreKeys.forCollection(indexId + 1, ""),
        (storeKey, encoded) -> {
          mutations.delete(storeKey);
          if (Arrays.compareUnsigned(storeKey, endOfCollections) < 0) {
            keyIds.freeId(KeyRecord.decodeKeyId(new WireReader(encoded)));
          }
          remainingStepWeight -= KeyIds.RECORD_WEIGHT;
          return remainingStepWeight > 0;
        });
    if (remainingStepWeight > 0) {
      catalog.droppedIds.removeFirst();
    }
  }

  private void dropIndex(Index index) {
    catalog.indexes.remove(index);
    catalog.droppedIds.add(index.id);
    isCatalogChanged = true;
  }

  private void invalidateCollections(Index index) {
    keyIds.invalidateAbsentKeys();
    keyIds.invalidateRecords(
        StoreKeys.forCollection(index.id, ""), StoreKeys.forEndOfCollections(index.id));
  }

  private CollectionUpdate getUpdate(Index index, String key) {
    return updates.computeIfAbsent(
        new CollectionId(index.id, key), _ -> new CollectionUpdate(view, index, key));
  }
}
