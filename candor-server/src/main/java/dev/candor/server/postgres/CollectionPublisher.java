package dev.candor.server.postgres;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.RowSource;
import dev.candor.core.origin.CollectionCatalog;
import dev.candor.core.origin.RowSources;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.TableCollections;
import dev.candor.server.postgres.catalog.TableSchema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Commits the tables' sources and the definitions of their collections whenever they differ from
 * the store's. A column's type changes only with a copy, so its new order is stored with that
 * copy's release.
 */
final class CollectionPublisher {
  private final Map<PostgresConfig.Table, List<CollectionDefinition>> definitionsByTable =
      new LinkedHashMap<>();
  private final CollectionCatalog initialCatalog;
  private final PrivateTables privateTables;
  private final String systemId;
  private List<RowSource> publishedSources;
  private @Nullable List<CollectionDefinition> published;

  CollectionPublisher(SourceContext context, ShardWriter writer, String systemId)
      throws InterruptedException {
    this.systemId = systemId;
    try (StoreSnapshot stored = writer.openSnapshot()) {
      initialCatalog = CollectionCatalog.load(stored);
      publishedSources = RowSources.loadSources(stored);
    }
    List<CollectionDefinition> stored =
        initialCatalog.listDefinitions(CollectionCatalog.Source.TABLES);
    for (PostgresConfig.Table table : context.config().tables()) {
      definitionsByTable.put(table, TableCollections.defineWithheld(table, stored));
    }
    privateTables = context.privateTables();
  }

  /** Must follow the withholding of each table whose stored rows are from other settings. */
  void publishSources(TransactionBuffer transaction) {
    List<RowSource> sources = privateTables.listSources(systemId);
    if (!sources.equals(publishedSources)
        && !Set.copyOf(sources).equals(Set.copyOf(publishedSources))) {
      transaction.addFinalChange(RowSources.createChange(sources));
    }
    publishedSources = sources;
  }

  void publishDefinitions(List<TableSchema> servedTables, TransactionBuffer transaction) {
    servedTables.forEach(
        table -> definitionsByTable.put(table.mapping(), TableCollections.define(table)));
    List<CollectionDefinition> definitions =
        definitionsByTable.values().stream().flatMap(List::stream).toList();
    if (published == null
        ? !initialCatalog.hasDefinitions(CollectionCatalog.Source.TABLES, definitions)
        : !published.equals(definitions)) {
      transaction.addFinalChange(
          CollectionCatalog.createChange(CollectionCatalog.Source.TABLES, definitions));
    }
    published = definitions;
  }
}
