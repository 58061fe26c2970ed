package dev.candor.server.postgres;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.Catalog;
import dev.candor.server.postgres.catalog.Publication;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.rows.RowMapper;
import dev.candor.server.postgres.sql.CopyLocks;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.Finding;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.Tuple;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.copy.CopyOut;

/**
 * Reads the keys of one table on every shard, to find rows that would answer 404: their key belongs
 * to a shard whose database lacks them. A reference table, which every shard holds, passes.
 */
final class PlacementCheck {
  /** How many keys of other shards one pass looks up. */
  private static final int MAX_FOREIGN_KEY_COUNT = 200_000;

  private final TableMapping mapping;
  private final PostgresConfig.Table table;
  private final List<List<Finding>> findings;
  private final ToIntFunction<String> placement;
  private final NavigableMap<String, Integer> holdersByForeignKey = new ConcurrentSkipListMap<>();
  private volatile boolean hasRows;

  /** {@code findings} has one list for each shard. */
  PlacementCheck(TableMapping mapping, PostgresConfig.Table table, List<List<Finding>> findings) {
    this.mapping = mapping;
    this.table = table;
    this.findings = findings;
    placement = mapping.createPlacement();
  }

  void checkRows() {
    if (findings.size() == 1) {
      return;
    }
    String lastCheckedKey = "";
    do {
      lastCheckedKey = checkKeysAfter(lastCheckedKey);
    } while (!lastCheckedKey.isEmpty() && holdersByForeignKey.isEmpty());
    Set<Integer> reportedShards = new HashSet<>();
    String fix =
        "-- add a route for " + table.key() + " whose placement says how the rows are sharded";
    holdersByForeignKey.forEach(
        (key, holder) -> {
          if (reportedShards.add(holder)) {
            findings
                .get(holder)
                .add(
                    Finding.createError(
                        "wrong_shard",
                        "rows of "
                            + table.table()
                            + " would answer 404: key "
                            + key
                            + " belongs to shard "
                            + placement.applyAsInt(key)
                            + ", which lacks that row",
                        fix));
          }
        });
    if (!hasRows && !mapping.hasPlacementRule(table)) {
      findings
          .getFirst()
          .add(
              Finding.createError(
                  "no_placement",
                  table.table()
                      + " has no rows to check and no placement rule, so a row that is not on the shard of its key's hash would answer 404",
                  fix));
    }
  }

  /** Returns the key after which another pass must continue, or an empty string. */
  private String checkKeysAfter(String afterKey) {
    AtomicInteger keyCount = new AtomicInteger();
    IntStream.range(0, findings.size())
        .parallel()
        .forEach(shard -> collectForeignKeys(shard, afterKey, keyCount));
    String lastKey = keyCount.get() > MAX_FOREIGN_KEY_COUNT ? holdersByForeignKey.lastKey() : "";
    holdersByForeignKey.keySet().stream()
        .map(placement::applyAsInt)
        .distinct()
        .toList()
        .parallelStream()
        .forEach(this::removeOwnKeys);
    return lastKey;
  }

  /** Keeps the lowest keys above {@code afterKey}. */
  private void collectForeignKeys(int shard, String afterKey, AtomicInteger keyCount) {
    scanKeys(
        shard,
        key -> {
          hasRows = true;
          if (key.compareTo(afterKey) > 0
              && placement.applyAsInt(key) != shard
              && holdersByForeignKey.put(key, shard) == null
              && keyCount.incrementAndGet() > MAX_FOREIGN_KEY_COUNT) {
            holdersByForeignKey.pollLastEntry();
          }
          return true;
        });
  }

  private void removeOwnKeys(int shard) {
    if (!mapping.listTables(shard).contains(table)) {
      return;
    }
    boolean isScanned =
        scanKeys(
            shard,
            key -> {
              if (placement.applyAsInt(key) == shard) {
                holdersByForeignKey.remove(key);
              }
              return true;
            });
    if (!isScanned) {
      holdersByForeignKey.keySet().removeIf(key -> placement.applyAsInt(key) == shard);
    }
  }

  /** Visits keys while {@code visitor} returns true. Returns false if the table is unreadable. */
  private boolean scanKeys(int shard, Predicate<String> visitor) {
    try {
      return scanKeys(new Database(mapping.postgres(), shard), table, _ -> "", visitor);
    } catch (SQLException e) {
      if (Finding.selectErrors(findings.get(shard)).isEmpty()
          && mapping.listTables(shard).contains(table)) {
        findings
            .get(shard)
            .add(
                Finding.createError(
                    "connection",
                    "cannot read the keys of " + table.table() + ": " + e.getMessage(),
                    "-- run the check again"));
      }
      return false;
    }
  }

  /**
   * Visits keys while {@code visitor} returns true. Returns false if the table lacks its key
   * columns.
   */
  static boolean scanKeys(
      Database database,
      PostgresConfig.Table table,
      Function<TableSchema, String> whereClause,
      Predicate<String> visitor)
      throws SQLException {
    List<String> keyColumns = table.key().getVariables();
    try (SqlConnection connection = database.openConnection()) {
      TableSchema schema = Catalog.readTable(new Publication(connection, database), table);
      if (schema == null || !schema.listColumnNames().containsAll(keyColumns)) {
        return false;
      }
      var mapper =
          new RowMapper(new RowMapper.Context(0, _ -> 0, (_, _) -> {}), schema, keyColumns);
      CopyLocks.markScan(connection, database);
      CopyOut copy = RowCopier.startCopy(connection, schema, keyColumns, whereClause.apply(schema));
      for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
        String key = mapper.findNewKey(Tuple.parseCopyLine(line, connection.getRowEncoding()));
        if (key != null && !visitor.test(key)) {
          break;
        }
      }
      return true;
    }
  }

  /** Returns those of {@code keys} whose rows are in {@code database}. */
  static Set<String> queryKeys(Database database, PostgresConfig.Table table, List<String> keys)
      throws SQLException {
    Set<String> presentKeys = new HashSet<>();
    String rows = keys.stream().map(key -> formatRow(table, key)).collect(Collectors.joining(", "));
    scanKeys(
        database,
        table,
        schema ->
            "WHERE (%s) IN (%s)"
                .formatted(schema.formatColumns(table.key().getVariables(), ""), rows),
        key -> {
          presentKeys.add(key);
          return true;
        });
    return presentKeys;
  }

  /**
   * Like {@link #queryKeys}, but proves each absence. A literal matches only one of the codes that
   * have its UTF-8 form, so a table with ambiguous keys is scanned for the others.
   */
  static Set<String> verifyKeys(Database database, PostgresConfig.Table table, List<String> keys)
      throws SQLException {
    Set<String> presentKeys = queryKeys(database, table, keys);
    Set<String> missingKeys = new HashSet<>(keys);
    missingKeys.removeAll(presentKeys);
    if (!missingKeys.isEmpty()) {
      scanKeys(
          database,
          table,
          schema -> schema.hasAmbiguousKeys() ? "" : "WHERE false",
          key -> {
            if (missingKeys.remove(key)) {
              presentKeys.add(key);
            }
            return !missingKeys.isEmpty();
          });
    }
    return presentKeys;
  }

  /** Returns untyped literals, so that the index applies. COPY takes no parameters. */
  private static String formatRow(PostgresConfig.Table table, String key) {
    String[] templateSegments = table.key().toString().split("/", -1);
    String[] segments = key.split("/", -1);
    return IntStream.range(0, segments.length)
        .filter(index -> templateSegments[index].startsWith("{"))
        .mapToObj(
            index -> URLDecoder.decode(segments[index].replace("+", "%2B"), StandardCharsets.UTF_8))
        .map(value -> "E'" + value.replace("\\", "\\\\").replace("'", "''") + "'")
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
