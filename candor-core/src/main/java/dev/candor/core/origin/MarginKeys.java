package dev.candor.core.origin;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.delta.CommitTimes;
import dev.candor.core.delta.KeyHashes;
import dev.candor.core.fill.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the keys and collections that the writes of a {@link CommitTimes.Margin} change. */
final class MarginKeys {
  private MarginKeys() {}

  /** {@code view} is the store before {@code writes}, which form one commit. */
  static void assignKeys(List<PendingWrite> writes, StoreView view, CollectionCatalog catalog) {
    if (writes.stream().noneMatch(MarginKeys::isInMargin)) {
      return;
    }
    Map<String, Change> lastChanges = new HashMap<>();
    for (PendingWrite write : writes) {
      ChangeBatch batch = write.getRequest().changes();
      if (isInMargin(write)) {
        write.setMarginKeys(findKeys(batch, view, catalog, lastChanges));
      }
      if (!catalog.indexes.isEmpty() && write.getRequest().sourcePosition() != null) {
        batch.forEach(change -> lastChanges.put(change.key(), change));
      }
    }
  }

  private static boolean isInMargin(PendingWrite write) {
    return write.getRequest().margin() != CommitTimes.Margin.NONE;
  }

  private static KeyHashes findKeys(
      ChangeBatch batch,
      StoreView view,
      CollectionCatalog catalog,
      Map<String, Change> lastChanges) {
    if (batch.size() > KeyHashes.MAX_KEY_COUNT) {
      return KeyHashes.ALL;
    }
    List<String> keys = new ArrayList<>();
    for (Change change : batch) {
      if (WithheldKeys.parseChange(change, 0) != null || Truncation.parseStart(change, 0) != null) {
        return KeyHashes.ALL;
      }
      keys.add(change.key());
      for (CollectionCatalog.Index index : catalog.indexes) {
        if (index.definition.members().matches(change.key())) {
          Change previous = lastChanges.get(change.key());
          StoredRecord stored = previous == null ? StoredRecord.find(view, change.key()) : null;
          addCollection(index.definition, stored == null ? previous : stored.content(), keys);
          addCollection(index.definition, change, keys);
        }
      }
    }
    return KeyHashes.of(keys);
  }

  private static void addCollection(
      CollectionDefinition definition, @Nullable Change member, List<String> keys) {
    if (member == null || member.body() == null) {
      return;
    }
    boolean isWithheld = member.contentType().equals(Value.WITHHELD_CONTENT_TYPE);
    var membership = definition.findMembership(member.key(), isWithheld ? null : member.body());
    if (membership != null && membership.collectionKey() != null) {
      keys.add(membership.collectionKey());
    }
  }
}
