package dev.candor.server.postgres.catalog;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.SortColumn;
import dev.candor.core.collection.WildcardPattern;
import dev.candor.server.config.CollectionConfig;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.PostgresConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;

/** Combines the settings of a table's collections with the types of its columns. */
public final class TableCollections {
  private TableCollections() {}

  /** Returns definitions that have no order yet, for a table that has no rows or is withheld. */
  public static List<CollectionDefinition> defineUnordered(PostgresConfig.Table mapping) {
    return mapping.collections().stream()
        .map(collection -> createDefinition(mapping, collection, List.of(), null))
        .toList();
  }

  /**
   * Like {@link #defineUnordered}, but takes each of {@code stored} that differs only in what the
   * table's columns decide. Its index then outlasts a copy.
   */
  public static List<CollectionDefinition> defineWithheld(
      PostgresConfig.Table mapping, List<CollectionDefinition> stored) {
    List<CollectionDefinition> definitions = new ArrayList<>();
    for (CollectionConfig collection : mapping.collections()) {
      definitions.add(
          stored.stream()
              .filter(
                  definition ->
                      definition.rows() != null
                          && definition.equals(
                              createDefinition(
                                  mapping,
                                  collection,
                                  definition.rows().order(),
                                  definition.rows().problem())))
              .findAny()
              .orElseGet(() -> createDefinition(mapping, collection, List.of(), null)));
    }
    return definitions;
  }

  /** A collection that does not fit {@code table} is refused, and the table is still served. */
  public static List<CollectionDefinition> define(TableSchema table) {
    Map<String, TableSchema.Column> columnsByName =
        table.columns().stream()
            .collect(Collectors.toMap(TableSchema.Column::name, Function.identity()));
    List<CollectionDefinition> definitions = new ArrayList<>();
    for (CollectionConfig collection : table.mapping().collections()) {
      String problem = findProblem(collection, columnsByName);
      definitions.add(
          problem == null
              ? createDefinition(
                  table.mapping(), collection, listOrder(collection, table, columnsByName), null)
              : createDefinition(
                  table.mapping(),
                  collection,
                  List.of(),
                  "the collection %s of %s %s"
                      .formatted(collection.key(), table.getName(), problem)));
    }
    return definitions;
  }

  private static @Nullable String findProblem(
      CollectionConfig collection, Map<String, TableSchema.Column> columnsByName) {
    for (String name : collection.listUsedColumns()) {
      TableSchema.Column column = columnsByName.get(name);
      if (column == null) {
        return "names the column " + name + ", which does not exist or is not in the WAL";
      }
      boolean isJsonText =
          column.delimiters().isEmpty()
              && column.format() != JsonFormat.JSON
              && column.format() != JsonFormat.TIMESTAMP;
      if (collection.key().getVariables().contains(name) && !isJsonText) {
        return "has the array, JSON or timestamp column " + name + " in its key";
      }
      if (findSortType(column) == null
          && collection.parseOrder().stream().anyMatch(term -> term.column().equals(name))) {
        return "is ordered by the column "
            + name
            + ", which is no number, text, date, time or timestamp";
      }
    }
    return null;
  }

  /** Ties follow the primary key, or the key's columns if the body lacks a column of that. */
  private static List<SortColumn> listOrder(
      CollectionConfig collection,
      TableSchema table,
      Map<String, TableSchema.Column> columnsByName) {
    List<CollectionConfig.OrderTerm> terms = new ArrayList<>(collection.parseOrder());
    boolean hasPrimaryKey =
        !table.primaryKey().isEmpty() && columnsByName.keySet().containsAll(table.primaryKey());
    for (String name : hasPrimaryKey ? table.primaryKey() : table.mapping().key().getVariables()) {
      // Every member of a collection has the same text in these columns.
      if (!collection.key().getVariables().contains(name) && columnsByName.containsKey(name)) {
        terms.add(new CollectionConfig.OrderTerm(name, false));
      }
    }
    List<SortColumn> order = new ArrayList<>();
    for (CollectionConfig.OrderTerm term : terms) {
      SortColumn.Type type = findSortType(Objects.requireNonNull(columnsByName.get(term.column())));
      order.add(
          new SortColumn(
              term.column(),
              Objects.requireNonNullElse(type, SortColumn.Type.TEXT),
              term.isDescending()));
    }
    return markTerms(table.mapping(), collection, order);
  }

  /** Lets a node that does not know the primary key compare {@code order_by} with its own. */
  public static List<SortColumn> markTerms(
      PostgresConfig.Table mapping, CollectionConfig collection, List<SortColumn> order) {
    int termCount = collection.orderBy().size();
    List<String> defaultNames =
        Objects.requireNonNull(createDefinition(mapping, collection, order, null).rows())
            .listDefaultTieBreakers();
    List<SortColumn> marked = new ArrayList<>(order);
    if (collection.limit() != null
        && !collection.columns().isEmpty()
        && !order.stream().skip(termCount).map(SortColumn::name).toList().equals(defaultNames)) {
      marked.add(termCount, CollectionDefinition.Rows.END_OF_TERMS);
    }
    return List.copyOf(marked);
  }

  private static SortColumn.@Nullable Type findSortType(TableSchema.Column column) {
    if (!column.delimiters().isEmpty()) {
      return null;
    }
    if (column.format() == JsonFormat.NUMBER) {
      return SortColumn.Type.NUMBER;
    }
    return switch ((int) column.baseTypeOid()) {
      case Oid.DATE, Oid.TIMESTAMP, Oid.TIMESTAMPTZ -> SortColumn.Type.DATE;
      // The text of a time without a zone has a fixed width before its fraction.
      case Oid.TEXT, Oid.VARCHAR, Oid.BPCHAR, Oid.NAME, Oid.TIME -> SortColumn.Type.TEXT;
      default -> null;
    };
  }

  private static CollectionDefinition createDefinition(
      PostgresConfig.Table mapping,
      CollectionConfig collection,
      List<SortColumn> order,
      @Nullable String problem) {
    return new CollectionDefinition(
        new WildcardPattern(new KeyTemplate(collection.key()).formatWildcards()),
        new WildcardPattern(new KeyTemplate(mapping.key()).formatWildcards()),
        new CollectionDefinition.Rows(
            collection.key().getVariables(),
            mapping.key().getVariables(),
            order,
            Objects.requireNonNullElse(collection.limit(), CollectionDefinition.NO_LIMIT),
            collection.columns(),
            problem));
  }
}
