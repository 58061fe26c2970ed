package dev.candor.core.origin;

import dev.candor.core.collection.WildcardPattern;
import dev.candor.core.fill.Value;
import dev.candor.core.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Deletes from a copy of a store what no read can return: truncated and withheld rows, and the
 * index entries of those rows, which hold their sort columns.
 *
 * <p>No read changes, and no version. A source copies each such table again before it releases it,
 * and the emptied indexes are rebuilt.
 */
public final class HiddenRecords {
  private static final int MAX_BATCH_SIZE = 16_384;

  private final StoreView view;
  private final Consumer<Mutations> output;
  private final ShardMetadata metadata;

  private HiddenRecords(StoreView view, Consumer<Mutations> output) {
    this.view = view;
    this.output = output;
    metadata = ShardMetadata.load(view);
  }

  /** Passes the deletes to {@code output} in batches, which {@code view} must not show. */
  public static void deleteAll(StoreView view, Consumer<Mutations> output) {
    var records = new HiddenRecords(view, output);
    WithheldKeys rules = WithheldKeys.load(view);
    records.deleteRows(rules);
    records.deleteIndexes(rules);
  }

  private void deleteRows(WithheldKeys rules) {
    String scannedPrefix = null;
    for (String prefix :
        rules.listHidingPatterns().stream().map(WildcardPattern::getPrefix).sorted().toList()) {
      // A second scan of a record would free its key ID twice.
      if (scannedPrefix == null || !prefix.startsWith(scannedPrefix)) {
        scannedPrefix = prefix;
        deleteRange(
            StoreKeys.forRecord(prefix),
            StoreKeys.forRecord(prefix + Character.MAX_VALUE),
            true,
            (recordKey, encoded) -> isHidden(rules, recordKey, encoded));
      }
    }
  }

  /** A withheld marker has no row, and a copy of its table keeps those of misplaced rows. */
  private boolean isHidden(WithheldKeys rules, byte[] recordKey, byte[] encoded) {
    String key = new String(recordKey, 1, recordKey.length - 1, StandardCharsets.UTF_8);
    KeyVisibility visibility = rules.findVisibility(key, metadata.minimumTick);
    WireReader reader = new WireReader(encoded);
    return visibility.isTruncated(KeyRecord.decode(reader))
        || (visibility.refusal() != null
            && !reader.readString().equals(Value.WITHHELD_CONTENT_TYPE));
  }

  private void deleteIndexes(WithheldKeys rules) {
    CollectionCatalog catalog = CollectionCatalog.load(view);
    catalog.droppedIds.forEach(this::deleteIndex);
    for (CollectionCatalog.Index index : catalog.indexes) {
      if (!index.isSuccessor
          && rules.listHidingPatterns().stream().anyMatch(index.definition.members()::overlaps)) {
        deleteIndex(index.id);
        index.lastIndexedKey = "";
        index.unknownMemberCount = 0;
        Mutations mutations = new Mutations();
        catalog.save(mutations);
        output.accept(mutations);
      }
    }
  }

  private void deleteIndex(long indexId) {
    byte[] endOfCollections = StoreKeys.forEndOfCollections(indexId);
    deleteRange(StoreKeys.forCollection(indexId, ""), endOfCollections, true, (_, _) -> true);
    deleteRange(endOfCollections, StoreKeys.forCollection(indexId + 1, ""), false, (_, _) -> true);
  }

  /** If {@code hasKeyIds}, each value begins with a {@link KeyRecord}, whose ID is freed. */
  private void deleteRange(
      byte[] fromKey, byte[] toKey, boolean hasKeyIds, BiPredicate<byte[], byte[]> filter) {
    byte[][] nextKey = {fromKey};
    boolean hasDeletes = true;
    while (hasDeletes) {
      Mutations mutations = new Mutations();
      KeyIds keyIds = new KeyIds(view, metadata, mutations, 0);
      view.scanWhile(
          nextKey[0],
          toKey,
          (storeKey, encoded) -> {
            nextKey[0] = Arrays.copyOf(storeKey, storeKey.length + 1);
            if (filter.test(storeKey, encoded)) {
              mutations.delete(storeKey);
              if (hasKeyIds) {
                keyIds.freeId(KeyRecord.decodeKeyId(new WireReader(encoded)));
              }
            }
            return mutations.getCount() < MAX_BATCH_SIZE;
          });
      hasDeletes = mutations.getCount() > 0;
      if (hasDeletes) {
        var _ = keyIds.finish();
        metadata.save(mutations);
        output.accept(mutations);
      }
    }
  }
}
