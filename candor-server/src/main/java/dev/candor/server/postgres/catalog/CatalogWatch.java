package dev.candor.server.postgres.catalog;

import dev.candor.server.postgres.sql.SearchPath;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.XidSnapshot;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether DDL may have changed the watched tables, at a cost that does not depend on their
 * number or their partitions. It needs no privilege and takes no lock on them.
 *
 * <p>The server parses a prepared statement again after any catalog change of a relation that it
 * names in a {@code regclass} constant, or of any schema, and the literal {@code 'now'} takes a new
 * value at each parse. The statement reads the rest itself: the publication, the {@link
 * DdlTrigger}, the enum labels, the {@link SearchPath}, and the names that a new table earlier in
 * that can take.
 *
 * <p>The server sends a transaction's invalidations after it becomes visible, and before its COMMIT
 * returns. A poll thus covers all DDL that returned before it, but may miss that of a transaction
 * which its snapshot shows. Only a {@link CatalogProbe} covers that.
 */
public final class CatalogWatch {
  /** Returns the statement. An execution never visits the constants of the unused subquery. */
  private static final String STATEMENT_QUERY =
      """
      WITH parameters(relations, types, names) AS (VALUES (?::oid[], ?::oid[], ?::text[]))
      SELECT format($$PREPARE candor_watch AS SELECT sha256(textsend((
          'now'::timestamptz, %s, $PATH_STATE, (SELECT (oid, xmin) FROM pg_publication WHERE pubname = %L),
          ARRAY(SELECT (oid, xmin)::text FROM pg_enum WHERE enumtypid IN (SELECT unnest(%L::oid[])) ORDER BY oid),
          ARRAY(SELECT $RELATION_OID FROM unnest(%L::text[]) name))::text))::text
          FROM (SELECT ARRAY[%s]::regclass[]) unused$$,
        ?::text, ?::text, types,
        ARRAY(SELECT name FROM unnest(names) name WHERE CASE WHEN cardinality(parse_ident(name)) = 1
          THEN (SELECT relnamespace FROM pg_class WHERE oid = (SELECT $RELATION_OID)) IS DISTINCT FROM $FIRST_SCHEMA_OID END),
        (SELECT string_agg(format('%L::regclass', oid), ',') FROM (
          SELECT unnest(relations)
          UNION SELECT indexrelid FROM pg_index WHERE indisunique AND indrelid IN (SELECT unnest(relations))
          UNION SELECT typrelid FROM pg_type WHERE typrelid <> 0 AND oid IN (SELECT unnest(types))) watched(oid)))
      FROM parameters
      """
          .replace("$PATH_STATE", SearchPath.WATCH_EXPRESSION)
          .replace("$RELATION_OID", SearchPath.RELATION_OID)
          .replace("$FIRST_SCHEMA_OID", SearchPath.FIRST_SCHEMA_OID);

  /** The second transaction receives the invalidations that preceded the first one's snapshot. */
  private static final String POLL_STATEMENTS =
      "BEGIN; SELECT pg_current_snapshot()::text; COMMIT; EXECUTE candor_watch";

  /** {@code isChanged} compares with the last call of {@link #watchTables}. */
  public record Poll(XidSnapshot snapshot, boolean isChanged) {}

  private final Publication publication;
  private final SqlConnection connection;
  private @Nullable String initialState;

  public CatalogWatch(Publication publication) {
    this.publication = publication;
    connection = publication.connection();
  }

  /** Later polls report the DDL that a {@link CatalogProbe} after this call does not show. */
  public void watchTables(List<TableSchema> tables) throws SQLException {
    Object[] parameters = {
      tables.stream().flatMapToLong(table -> Arrays.stream(table.listRelationOids())).toArray(),
      tables.stream()
          .flatMap(table -> table.types().oids().stream())
          .distinct()
          .toArray(Long[]::new),
      tables.stream().map(table -> table.mapping().table()).toArray(String[]::new),
      DdlTrigger.formatWatchExpression(connection),
      publication.database().getPublicationName()
    };
    do {
      String statement = connection.queryText(STATEMENT_QUERY, parameters);
      connection.execute((initialState == null ? "" : "DEALLOCATE candor_watch; ") + statement);
      initialState = connection.queryTexts(POLL_STATEMENTS).getLast();
    } while (SearchPath.loadSchemas(connection));
  }

  public Poll pollChanges() throws SQLException {
    List<String> results = connection.queryTexts(POLL_STATEMENTS);
    return new Poll(XidSnapshot.parse(results.getFirst()), !results.getLast().equals(initialState));
  }
}
