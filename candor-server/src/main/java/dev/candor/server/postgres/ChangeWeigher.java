package dev.candor.server.postgres;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.MemberTree;
import dev.candor.core.collection.WildcardPattern;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoredRecord;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.TableCollections;
import java.util.List;
import java.util.function.Supplier;

/**
 * Sizes changes for the limits on one write. A write delays the fences of all tables, and most of
 * its time goes to the indexes of its rows' collections (journal/collections.md). Thread-safe.
 */
final class ChangeWeigher {
  /** Each index parses a member's former body. That costs as much as writing 1/8 of its bytes. */
  private static final int FORMER_BYTES_DIVISOR = 8;

  private final List<WildcardPattern> memberPatterns;
  private final Supplier<StoreSnapshot> snapshots;

  ChangeWeigher(PostgresConfig config, Supplier<StoreSnapshot> snapshots) {
    this.snapshots = snapshots;
    memberPatterns =
        config.tables().stream()
            .flatMap(table -> TableCollections.defineUnordered(table).stream())
            .map(CollectionDefinition::members)
            .toList();
  }

  /** Reads the store if {@code change} is that of a collection's member. */
  long estimateBytes(Change change) {
    if (countIndexes(change.key()) == 0) {
      return change.estimateBytes();
    }
    try (StoreSnapshot view = snapshots.get()) {
      return estimateBytes(change, StoredRecord.findSize(view, change.key()));
    }
  }

  /** {@code formerBytes} is the size of the record that {@code change} replaces. */
  long estimateBytes(Change change, int formerBytes) {
    return change.estimateBytes()
        + countIndexes(change.key())
            * (MemberTree.CHANGE_BYTES + formerBytes / FORMER_BYTES_DIVISOR);
  }

  private long countIndexes(String key) {
    long indexCount = 0;
    for (int index = 0; index < memberPatterns.size(); index++) {
      indexCount += memberPatterns.get(index).matches(key) ? 1 : 0;
    }
    return indexCount;
  }
}
