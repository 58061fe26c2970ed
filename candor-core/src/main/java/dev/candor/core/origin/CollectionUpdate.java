package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.MemberTree;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One commit's changes of one collection. Its record is a {@link KeyRecord} and the root of its
 * {@link MemberTree}. An empty collection has none, and has the ID and version of an absent key.
 *
 * <p>Only {@link #save} reads the store, so a commit holds the nodes of one tree at a time.
 */
final class CollectionUpdate {
  /** {@code countChange} is 1 for an addition, -1 for a removal, and 0 for a new body. */
  private record EntryChange(byte[] entry, int countChange) {}

  private final StoreView view;
  private final long indexId;
  private final int limit;
  private final String key;
  private final List<EntryChange> changes = new ArrayList<>(1);
  private boolean isBodyChanged;

  CollectionUpdate(StoreView view, CollectionCatalog.Index index, String key) {
    this.view = view;
    this.indexId = index.id;
    this.limit = index.definition.getLimit();
    this.key = key;
  }

  static MemberTree openTree(StoreView view, long indexId, String key, @Nullable WireReader root) {
    return new MemberTree(
        root, nodeId -> view.get(StoreKeys.forCollectionNode(indexId, key, nodeId)));
  }

  void addMember(byte[] entry) {
    changes.add(new EntryChange(entry, 1));
  }

  void removeMember(byte[] entry) {
    changes.add(new EntryChange(entry, -1));
  }

  void changeMember(byte[] entry) {
    changes.add(new EntryChange(entry, 0));
  }

  void raiseVersion() {
    isBodyChanged = true;
  }

  void save(Version version, KeyIds keyIds, Mutations mutations) {
    byte[] storeKey = StoreKeys.forCollection(indexId, key);
    byte[] encoded = view.get(storeKey);
    WireReader reader = encoded == null ? null : new WireReader(encoded);
    KeyRecord header = reader == null ? null : KeyRecord.decode(reader);
    MemberTree tree = openTree(view, indexId, key, reader);
    boolean hadChildNodes = tree.hasChildNodes();
    ShownRange storedRange = header != null && hadChildNodes ? loadRange(header) : null;
    ShownRange range = storedRange == null ? computeRange(tree) : storedRange;
    applyChanges(tree, range);
    tree.saveNodes(
        (nodeId, node) ->
            mutations.putOrDelete(StoreKeys.forCollectionNode(indexId, key, nodeId), node));
    if (range != null && hadChildNodes && !tree.hasChildNodes()) {
      mutations.delete(StoreKeys.forShownRange(indexId, key));
    }
    if (tree.isEmpty()) {
      if (header != null) {
        mutations.delete(storeKey);
        keyIds.deleteKey(StoreKeys.forRecord(key), header.keyId(), version);
      }
      return;
    }
    KeyRecord updated = header;
    if (updated == null || isBodyChanged) {
      int keyId = updated == null ? keyIds.createKey(StoreKeys.forRecord(key)) : updated.keyId();
      keyIds.invalidateId(keyId);
      updated = new KeyRecord(keyId, version.tick(), version.index());
    }
    WireWriter writer = new WireWriter();
    updated.encode(writer);
    tree.encodeRoot(writer);
    mutations.put(storeKey, writer);
    if (range != null && tree.hasChildNodes() && (isBodyChanged || storedRange == null)) {
      range.fitToLimit(tree);
      writer.clear();
      updated.encode(writer);
      range.encode(writer);
      mutations.put(StoreKeys.forShownRange(indexId, key), writer);
    }
  }

  /** If every changed entry follows a full {@code range}, the shown ones are unchanged. */
  private void applyChanges(MemberTree tree, @Nullable ShownRange range) {
    boolean isFull = range != null && range.isFull();
    for (EntryChange change : changes) {
      isBodyChanged |= range == null || !isFull || range.contains(change.entry);
      boolean isTreeChanged =
          change.countChange > 0
              ? tree.addEntry(change.entry)
              : change.countChange < 0 && tree.removeEntry(change.entry);
      if (isTreeChanged && range != null) {
        range.recordChange(change.entry, change.countChange);
      }
    }
  }

  /**
   * Returns null unless a range was stored with {@code header}. A leader of 0.10.0 does not update
   * the range, but it raises the version whenever a shown entry changes.
   */
  private @Nullable ShownRange loadRange(KeyRecord header) {
    byte[] encoded =
        limit == CollectionDefinition.NO_LIMIT
            ? null
            : view.get(StoreKeys.forShownRange(indexId, key));
    WireReader reader = encoded == null ? null : new WireReader(encoded);
    return reader != null && KeyRecord.decode(reader).equals(header)
        ? ShownRange.decode(limit, reader)
        : null;
  }

  /** Returns null if the collection has no limit. */
  private @Nullable ShownRange computeRange(MemberTree tree) {
    if (limit == CollectionDefinition.NO_LIMIT) {
      return null;
    }
    ShownRange range = new ShownRange(limit);
    range.fitToLimit(tree);
    return range;
  }
}
