package dev.candor.server.postgres.catalog;

import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the partitioned tables that may have gained and lost a partition since the last poll. That
 * changes no remaining catalog row, but invalidates the parent, which a prepared statement shows as
 * in a {@link CatalogWatch}. Autovacuum invalidates only leaves, and ANALYZE of a parent changes
 * its row in {@code pg_class}.
 */
public final class ParentWatch {
  /** Before this version, every attachment has a {@link DdlMessage}. */
  private static final int FIRST_VERSION_WITH_TRIGGER_SETTING = 17;

  /** ANALYZE releases this lock after its last invalidation. */
  private static final String LOCK_QUERY =
      "SELECT relation FROM pg_locks WHERE mode = 'ShareUpdateExclusiveLock'";

  /** Names no relation, so it shows the invalidations of all statements, as by CREATE SCHEMA. */
  private static final String CONTROL_NAME = "candor_parents";

  /** {@code result} is the first one since the last parse, or empty. */
  private record Statement(List<Long> parentOids, String result) {}

  private enum Outcome {
    VALID,
    INVALIDATED,
    CHANGED
  }

  private final SqlConnection connection;
  private Map<Long, Statement> statementsByTableOid = new HashMap<>();

  /**
   * The tables whose rows have changed. ANALYZE invalidates them at once, and again at its commit.
   */
  private final Set<Long> changedOids = new HashSet<>();

  private String controlResult = "";

  public ParentWatch(SqlConnection connection) {
    this.connection = connection;
  }

  /** Returns the OIDs of those {@code tables} whose parents were invalidated, and are unchanged. */
  public Set<Long> pollInvalidations(List<TableSchema> tables) throws SQLException {
    if (connection.getMajorVersion() < FIRST_VERSION_WITH_TRIGGER_SETTING) {
      return Set.of();
    }
    prepareStatements(tables);
    Set<Long> invalidatedOids = new HashSet<>();
    List<Long> tableOids = List.copyOf(statementsByTableOid.keySet());
    if (tableOids.isEmpty()) {
      return invalidatedOids;
    }
    String executions =
        tableOids.stream()
            .map(oid -> "EXECUTE " + formatName(oid) + ";")
            .collect(Collectors.joining("", "BEGIN;", "COMMIT; EXECUTE " + CONTROL_NAME));
    changedOids.retainAll(tableOids);
    boolean isAmbiguous = false;
    while (true) {
      Set<Long> unlockedOids = listUnlockedOids();
      List<String> results = connection.queryTexts(executions);
      boolean hasChange = false;
      for (int index = 0; index < tableOids.size(); index++) {
        long oid = tableOids.get(index);
        Outcome outcome = recordResult(oid, results.get(index));
        if (outcome == Outcome.CHANGED) {
          hasChange = true;
          changedOids.add(oid);
          unlockedOids.remove(oid);
        } else if (outcome == Outcome.INVALIDATED && !changedOids.contains(oid)) {
          invalidatedOids.add(oid);
        }
      }
      changedOids.removeAll(unlockedOids);
      if (!results.getLast().equals(controlResult)) {
        // The next round parses those statements again that ran before this invalidation.
        controlResult = results.getLast();
        isAmbiguous = true;
      } else if (!hasChange) {
        return isAmbiguous ? Set.of() : invalidatedOids;
      }
    }
  }

  /** Returns those of {@link #changedOids} whose transaction has sent all its invalidations. */
  private Set<Long> listUnlockedOids() throws SQLException {
    Set<Long> unlockedOids = new HashSet<>(changedOids);
    if (!unlockedOids.isEmpty()) {
      Set<Long> lockedOids = Set.copyOf(connection.queryRows(LOCK_QUERY, row -> row.getLong(1)));
      unlockedOids.removeIf(
          oid ->
              Objects.requireNonNull(statementsByTableOid.get(oid)).parentOids.stream()
                  .anyMatch(lockedOids::contains));
    }
    return unlockedOids;
  }

  private Outcome recordResult(long tableOid, String result) {
    Statement previous = Objects.requireNonNull(statementsByTableOid.get(tableOid));
    int rowsIndex = result.indexOf('|');
    // ANALYZE can change a row before its invalidation, so only a parse replaces the result.
    if (previous.result.startsWith(result.substring(0, rowsIndex + 1))) {
      return Outcome.VALID;
    }
    statementsByTableOid.put(tableOid, new Statement(previous.parentOids, result));
    return previous.result.endsWith(result.substring(rowsIndex))
        ? Outcome.INVALIDATED
        : Outcome.CHANGED;
  }

  private void prepareStatements(List<TableSchema> tables) throws SQLException {
    Map<Long, Statement> statements = new HashMap<>();
    List<String> preparations = new ArrayList<>();
    for (TableSchema table : tables) {
      if (!table.isPartitioned() || statements.containsKey(table.getOid())) {
        continue;
      }
      List<Long> parentOids =
          table.relations().stream()
              .filter(TableSchema.Relation::isPartitioned)
              .map(TableSchema.Relation::oid)
              .toList();
      Statement statement = statementsByTableOid.get(table.getOid());
      if (statement != null && statement.parentOids.equals(parentOids)) {
        statementsByTableOid.remove(table.getOid());
      } else {
        statement = new Statement(parentOids, "");
        preparations.add(formatPreparation(formatName(table.getOid()), parentOids));
      }
      statements.put(table.getOid(), statement);
    }
    statementsByTableOid
        .keySet()
        .forEach(oid -> preparations.addFirst("DEALLOCATE " + formatName(oid) + ";"));
    if (controlResult.isEmpty() && !statements.isEmpty()) {
      preparations.add(formatPreparation(CONTROL_NAME, List.of()));
    }
    if (!preparations.isEmpty()) {
      connection.execute(String.join("", preparations));
    }
    statementsByTableOid = statements;
  }

  /** The statement returns the time of its last parse, a separator, and the relations' rows. */
  private static String formatPreparation(String name, List<Long> relationOids) {
    return """
        PREPARE %s AS SELECT concat('now'::timestamptz, '|', ARRAY(
          SELECT (xmin, relpages, reltuples)::text FROM pg_class WHERE oid = ANY (ARRAY[%s]::oid[]) ORDER BY oid));
        """
        .formatted(
            name,
            relationOids.stream()
                .map(oid -> "'" + oid + "'::regclass")
                .collect(Collectors.joining(",")));
  }

  private static String formatName(long tableOid) {
    return CONTROL_NAME + "_" + tableOid;
  }
}
