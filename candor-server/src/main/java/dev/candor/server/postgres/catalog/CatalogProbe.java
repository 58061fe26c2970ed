package dev.candor.server.postgres.catalog;

import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.XidSnapshot;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One query that returns which transactions are visible and, as of the same instant, a hash of each
 * table's catalog rows. Any DDL that matters to a {@link TableSchema} changes that hash.
 */
public final class CatalogProbe {
  /** A scan with {@code = ANY (relations)} would convert and search the array for each row. */
  private static final String TABLE_HASH =
      """
      , (SELECT encode(sha256(textsend((
        (SELECT (oid, xmin, (SELECT oid FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = relations[1]))
          FROM pg_publication p WHERE pubname = publication),
        ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = relations[1] AND attnum > 0 ORDER BY attnum),
        ARRAY(SELECT (oid, relpersistence, relreplident, relfilenode)::text FROM pg_class
          WHERE oid IN (SELECT unnest(relations)) ORDER BY oid),
        ARRAY(SELECT (inhrelid, xmin)::text FROM pg_inherits
          WHERE inhparent IN (SELECT unnest(relations)) ORDER BY inhrelid),
        ARRAY(SELECT (indexrelid, xmin)::text FROM pg_index
          WHERE indrelid IN (SELECT unnest(relations)) AND indisvalid AND indisunique ORDER BY indexrelid),
        EXISTS (SELECT FROM pg_constraint WHERE oid = unique_oid),
        ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = ANY (types) ORDER BY oid),
        ARRAY(SELECT ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = typrelid ORDER BY attnum)::text
          FROM pg_type WHERE oid = ANY (types) ORDER BY oid))::text)), 'base64')
       FROM (VALUES (?::name, ?::text, ?::oid[], ?::oid[], ?::oid))
         parameters(publication, name, relations, types, unique_oid)
       WHERE to_regclass(name) = relations[1])
      """;

  /** A hash is empty if the table's name now belongs to another relation, or to none. */
  public record Result(XidSnapshot snapshot, List<String> hashes) {}

  private CatalogProbe() {}

  public static Result queryState(
      SqlConnection connection, Database database, List<TableSchema> tables) throws SQLException {
    List<Object> parameters = new ArrayList<>();
    for (TableSchema table : tables) {
      parameters.add(database.getPublicationName());
      parameters.add(table.mapping().table());
      parameters.add(table.listRelationOids());
      parameters.add(table.types().oids().toArray(Long[]::new));
      parameters.add(table.uniqueOid());
    }
    return connection
        .queryRows(
            "SELECT pg_current_snapshot()::text" + TABLE_HASH.repeat(tables.size()),
            row -> {
              List<String> hashes = new ArrayList<>();
              while (hashes.size() < tables.size()) {
                hashes.add(Objects.requireNonNullElse(row.getString(hashes.size() + 2), ""));
              }
              return new Result(XidSnapshot.parse(row.getString(1)), hashes);
            },
            parameters.toArray())
        .getFirst();
  }
}
