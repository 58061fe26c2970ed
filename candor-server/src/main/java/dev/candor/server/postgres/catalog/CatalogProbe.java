package dev.candor.server.postgres.catalog;

import dev.candor.server.postgres.sql.SearchPath;
import dev.candor.server.postgres.sql.XidSnapshot;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;

/**
 * One query that returns which transactions are visible and, as of the same instant, a hash of each
 * table's catalog rows. Any DDL that matters to a {@link TableSchema} changes that hash. Its cost
 * is linear in the tables and partitions; a {@link CatalogWatch} tells when it is needed.
 */
public final class CatalogProbe {
  /** The planner may scan all of {@code pg_inherits} for a parent, so leaves skip that query. */
  private static final String QUERY =
      """
      SELECT pg_current_snapshot()::text, ARRAY(
        SELECT CASE WHEN $RELATION_OID = relations[1] THEN encode(sha256(textsend((
          publication,
          ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = relations[1] AND attnum > 0 ORDER BY attnum),
          ARRAY(SELECT (SELECT (relpersistence, relreplident, relam, relacl, relowner, relrowsecurity, relforcerowsecurity,
              (SELECT oid FROM pg_publication_rel WHERE prpubid = publication_oid AND prrelid = relation),
              NULLIF(CASE WHEN relhassubclass THEN ARRAY(SELECT (inhrelid, xmin)::text FROM pg_inherits
                WHERE inhparent = relation ORDER BY inhrelid) END, '{}'),
              ARRAY(SELECT (indexrelid, xmin)::text FROM pg_index
                WHERE indrelid = relation AND indisvalid AND indisunique ORDER BY indexrelid))::text
            FROM pg_class WHERE oid = relation) FROM unnest(relations) relation),
          (SELECT oid FROM pg_constraint WHERE oid = unique_oid),
          ARRAY(SELECT (
            ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = type ORDER BY oid),
            ARRAY(SELECT xmin FROM pg_attribute
              WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = type) ORDER BY attnum))::text
            FROM unnest(types) type))::text)), 'base64') || ' ' || encode(sha256(textsend(
          ARRAY(SELECT (SELECT (xmin, relfilenode)::text FROM pg_class WHERE oid = relation)
            FROM unnest(relations) relation)::text)), 'base64') ELSE '' END
        FROM (SELECT name, relations::oid[], types::oid[], unique_oid, index
            FROM unnest(?::text[], ?::text[], ?::text[], ?::oid[]) WITH ORDINALITY
              parameters(name, relations, types, unique_oid, index) OFFSET 0) tables
          LEFT JOIN (SELECT oid, (oid, xmin)::text FROM pg_publication WHERE pubname = ?)
            publications(publication_oid, publication) ON true
        ORDER BY index)
      """
          .replace("$RELATION_OID", SearchPath.RELATION_OID);

  /** A hash is empty if the table's name now belongs to another relation, or to none. */
  public record Result(XidSnapshot snapshot, List<String> hashes) {}

  private CatalogProbe() {}

  /**
   * Returns whether two hashes differ, but only in their second part. That covers the files and the
   * {@code xmin} in {@code pg_class}, which are all that a TRUNCATE changes.
   */
  public static boolean differOnlyInFiles(String hash, String other) {
    return !hash.isEmpty()
        && !hash.equals(other)
        && hash.regionMatches(0, other, 0, hash.indexOf(' ') + 1);
  }

  public static Result queryState(Publication publication, List<TableSchema> tables)
      throws SQLException {
    return publication
        .connection()
        .queryRows(
            QUERY,
            row ->
                new Result(
                    XidSnapshot.parse(row.getString(1)),
                    List.of((String[]) row.getArray(2).getArray())),
            tables.stream().map(table -> table.mapping().table()).toArray(String[]::new),
            tables.stream()
                .map(table -> toArrayLiteral(Arrays.toString(table.listRelationOids())))
                .toArray(String[]::new),
            tables.stream()
                .map(table -> toArrayLiteral(table.types().oids().toString()))
                .toArray(String[]::new),
            tables.stream().mapToLong(TableSchema::uniqueOid).toArray(),
            publication.database().getPublicationName())
        .getFirst();
  }

  private static String toArrayLiteral(String bracketedList) {
    return bracketedList.replace('[', '{').replace(']', '}');
  }
}
