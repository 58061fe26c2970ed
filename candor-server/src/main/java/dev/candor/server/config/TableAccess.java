package dev.candor.server.config;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.collection.RowSource;
import dev.candor.core.collection.WildcardPattern;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Relates the {@link RowSource} of a table's rows to one settings file. */
public final class TableAccess {
  private final CollectionRules rules;
  private final List<PostgresConfig.Table> tables;
  private final List<String> databaseNames;
  private final @Nullable PostgresConfig postgres;
  private final boolean allowsAnonymous;

  public TableAccess(
      List<RouteConfig> routes, @Nullable PostgresConfig postgres, boolean allowsAnonymous) {
    rules = new CollectionRules(routes, postgres);
    tables = postgres == null ? List.of() : postgres.tables();
    databaseNames = postgres == null ? List.of() : postgres.listDatabaseNames();
    this.postgres = postgres;
    this.allowsAnonymous = allowsAnonymous;
  }

  /** Returns whether these settings map the rows of {@code table} to the same keys and bodies. */
  public boolean hasTable(PostgresConfig.Table table) {
    return tables.stream()
        .anyMatch(
            own ->
                own.table().equals(table.table())
                    && own.key().getSegments().equals(table.key().getSegments())
                    && own.columns().equals(table.columns()));
  }

  /** Returns the system that these settings name for {@code shard}, or an empty string. */
  public String getSystemId(int shard) {
    return postgres == null ? "" : postgres.getSystemId(shard, "");
  }

  /** Returns null if anyone may read every row of {@code table}. */
  public @Nullable RowSource findSource(PostgresConfig.Table table, int shard, String systemId) {
    WildcardPattern keys = formatKeys(table);
    List<Map.Entry<String, String>> readers = rules.listReadersByRoute(keys, allowsAnonymous);
    return hasOnlyReaders(readers, CollectionRules.ANYONE)
        ? null
        : new RowSource(
            keys,
            computeTableHash(table, shard),
            systemId.hashCode(),
            readers.toString().hashCode());
  }

  /**
   * Returns whether these settings map the table of {@code source}, in its database, to its keys.
   *
   * @param originSystemIds the systems that origins name for each shard. They apply to a shard for
   *     which these settings name none. While they name several, no table of that shard is listed
   */
  public boolean listsTable(RowSource source, Map<Integer, Set<String>> originSystemIds) {
    return tables.stream()
        .filter(table -> formatKeys(table).equals(source.keys()))
        .anyMatch(
            table ->
                IntStream.range(0, databaseNames.size())
                    .filter(shard -> computeTableHash(table, shard) == source.tableHash())
                    .boxed()
                    .flatMap(shard -> listSystemIds(shard, originSystemIds).stream())
                    .anyMatch(id -> id.isEmpty() || id.hashCode() == source.systemHash()));
  }

  /** Returns whether these routes admit no reader of the rows whom their shard's routes refuse. */
  public boolean keepsAccess(RowSource source) {
    List<Map.Entry<String, String>> readers =
        rules.listReadersByRoute(source.keys(), allowsAnonymous);
    return readers.toString().hashCode() == source.accessHash()
        || hasOnlyReaders(readers, CollectionRules.WRITERS);
  }

  private Set<String> listSystemIds(int shard, Map<Integer, Set<String>> originSystemIds) {
    String ownId = getSystemId(shard);
    Set<String> ids =
        ownId.isEmpty() ? originSystemIds.getOrDefault(shard, Set.of("")) : Set.of(ownId);
    // During a move, nothing says which of the systems these settings were written for.
    return ids.size() == 1 ? ids : Set.of();
  }

  /** Omits the hosts, which change in a failover while the rows stay the same. */
  private int computeTableHash(PostgresConfig.Table table, int shard) {
    return Hashing.murmur3_32()
        .hashCharsToInt(shard + "/" + databaseNames.get(shard) + "/" + table.table());
  }

  private static boolean hasOnlyReaders(List<Map.Entry<String, String>> readers, String expected) {
    return readers.stream().map(Map.Entry::getValue).allMatch(expected::equals);
  }

  private static WildcardPattern formatKeys(PostgresConfig.Table table) {
    return new WildcardPattern(new KeyTemplate(table.key()).formatWildcards());
  }
}
