package dev.candor.server.postgres;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.WildcardPattern;
import dev.candor.core.origin.Change;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.TableCollections;
import java.util.List;

/**
 * Sizes changes for the limits on one write. A write delays the fences of all tables, and most of
 * its time goes to the indexes of its rows' collections (journal/collections.md).
 */
final class ChangeWeigher {
  /** About the size of the leaf that a change rewrites in each index. */
  private static final int BYTES_PER_COLLECTION = 1 << 10;

  private final List<WildcardPattern> memberPatterns;

  ChangeWeigher(PostgresConfig config) {
    memberPatterns =
        config.tables().stream()
            .flatMap(table -> TableCollections.defineUnordered(table).stream())
            .map(CollectionDefinition::members)
            .toList();
  }

  long estimateBytes(Change change) {
    return change.estimateBytes() + estimateIndexBytes(change.key());
  }

  long estimateIndexBytes(String key) {
    long byteCount = 0;
    for (int index = 0; index < memberPatterns.size(); index++) {
      byteCount += memberPatterns.get(index).matches(key) ? BYTES_PER_COLLECTION : 0;
    }
    return byteCount;
  }
}
