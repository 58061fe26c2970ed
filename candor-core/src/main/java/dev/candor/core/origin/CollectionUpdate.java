package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.MemberTree;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One commit's changes of one collection. Its record is a {@link KeyRecord} and the root of its
 * {@link MemberTree}. An empty collection has none, and has the ID and version of an absent key.
 */
final class CollectionUpdate {
  private final long indexId;
  private final String key;
  private final @Nullable KeyRecord header;
  private final MemberTree tree;

  /** The last entry within the limit before this commit, or null if there were fewer. */
  private byte @Nullable [] lastShownEntry;

  private boolean isBodyChanged;

  CollectionUpdate(StoreView view, CollectionCatalog.Index index, String key) {
    this.indexId = index.id;
    this.key = key;
    byte[] encoded = view.get(StoreKeys.forCollection(indexId, key));
    WireReader reader = encoded == null ? null : new WireReader(encoded);
    header = reader == null ? null : KeyRecord.decode(reader);
    tree = openTree(view, indexId, key, reader);
    int[] remainingCount = {index.definition.getLimit()};
    if (remainingCount[0] != CollectionDefinition.NO_LIMIT) {
      tree.scanWhile(
          entry -> {
            lastShownEntry = --remainingCount[0] == 0 ? entry : null;
            return remainingCount[0] > 0;
          });
    }
  }

  static MemberTree openTree(StoreView view, long indexId, String key, @Nullable WireReader root) {
    return new MemberTree(
        root, nodeId -> view.get(StoreKeys.forCollectionNode(indexId, key, nodeId)));
  }

  void addMember(byte[] entry) {
    tree.addEntry(entry);
    changeMember(entry);
  }

  void removeMember(byte[] entry) {
    tree.removeEntry(entry);
    changeMember(entry);
  }

  /** If every changed entry follows the last shown one, the shown ones are unchanged. */
  void changeMember(byte[] entry) {
    isBodyChanged |= lastShownEntry == null || Arrays.compareUnsigned(entry, lastShownEntry) <= 0;
  }

  void raiseVersion() {
    isBodyChanged = true;
  }

  void save(Version version, KeyIds keyIds, Mutations mutations) {
    tree.saveNodes(
        (nodeId, node) ->
            mutations.putOrDelete(StoreKeys.forCollectionNode(indexId, key, nodeId), node));
    byte[] storeKey = StoreKeys.forCollection(indexId, key);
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
  }
}
