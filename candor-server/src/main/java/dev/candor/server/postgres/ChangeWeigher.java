package dev.candor.server.postgres;

import dev.candor.core.collection.JsonRow;
import dev.candor.core.collection.MemberTree;
import dev.candor.core.collection.Membership;
import dev.candor.core.collection.WildcardPattern;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.CollectionCatalog;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoredRecord;
import dev.candor.server.config.CollectionConfig;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.PostgresConfig;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sizes changes for the limits on one write. A write delays the fences of all tables, and most of
 * its time goes to the indexes of its rows' collections (journal/collections.md). Thread-safe.
 */
final class ChangeWeigher {
  /** Each index parses a member's former body. That costs as much as writing 1/8 of its bytes. */
  private static final int FORMER_BYTES_DIVISOR = 8;

  /**
   * A reload can change the routes' collections, so they are read again after this many changes.
   */
  private static final int RELOAD_INTERVAL = 256;

  /** One entry of a table's {@code collections}, or a route's collection. */
  private record Index(WildcardPattern members, List<String> orderColumns) {}

  private final List<Index> tableIndexes = new ArrayList<>();
  private final AtomicLong changeCount = new AtomicLong();
  private volatile List<Index> indexes = tableIndexes;
  private final Supplier<StoreSnapshot> snapshots;

  ChangeWeigher(PostgresConfig config, Supplier<StoreSnapshot> snapshots) {
    this.snapshots = snapshots;
    for (PostgresConfig.Table table : config.tables()) {
      var members = new WildcardPattern(new KeyTemplate(table.key()).formatWildcards());
      for (CollectionConfig collection : table.collections()) {
        tableIndexes.add(
            new Index(
                members,
                collection.parseOrder().stream().map(CollectionConfig.OrderTerm::column).toList()));
      }
    }
  }

  /** Reads the store if {@code change} is that of a collection's member. */
  long estimateBytes(Change change) {
    if (changeCount.getAndIncrement() % RELOAD_INTERVAL == 0) {
      loadIndexes();
    }
    for (Index index : indexes) {
      if (index.members.matches(change.key())) {
        try (StoreSnapshot view = snapshots.get()) {
          StoredRecord former = StoredRecord.find(view, change.key());
          return estimateBytes(change, former == null ? null : former.content());
        }
      }
    }
    return change.estimateBytes();
  }

  /** {@code former} is the content that {@code change} replaces. */
  long estimateBytes(Change change, @Nullable Change former) {
    byte[] formerBody = former == null ? null : former.body();
    long byteCount = change.estimateBytes();
    for (Index index : indexes) {
      if (index.members.matches(change.key())) {
        // An entry has the key twice: its columns also end the sort key.
        int entryBytes =
            2 * change.key().length()
                + Math.max(measureOrder(index, change.body()), measureOrder(index, formerBody));
        byteCount += MemberTree.estimateChangeBytes(entryBytes);
        byteCount += formerBody == null ? 0 : formerBody.length / FORMER_BYTES_DIVISOR;
      }
    }
    return byteCount;
  }

  private void loadIndexes() {
    List<Index> loaded = new ArrayList<>(tableIndexes);
    try (StoreSnapshot view = snapshots.get()) {
      CollectionCatalog.load(view)
          .listDefinitions(CollectionCatalog.Source.ROUTES)
          .forEach(definition -> loaded.add(new Index(definition.members(), List.of())));
    }
    indexes = loaded;
  }

  /** Returns about the size of the {@code order_by} columns of {@code body} in a sort key. */
  private static int measureOrder(Index index, byte @Nullable [] body) {
    if (body == null || index.orderColumns.isEmpty()) {
      return 0;
    }
    JsonRow row = new JsonRow(body);
    int byteCount = 0;
    for (String column : index.orderColumns) {
      String text = row.findText(column);
      byteCount += text == null ? 0 : text.getBytes(StandardCharsets.UTF_8).length;
    }
    return Math.min(byteCount, Membership.MAX_SORT_KEY_BYTES);
  }
}
