package dev.candor.server.postgres.catalog;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.SearchPath;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;

/** Reads {@link TableSchema}s from the system catalogs. No query locks an application's table. */
public final class Catalog {
  /** Stands for an expression among a table's partition columns. */
  static final String EXPRESSION = "";

  private static final long FIRST_USER_OID = 16_384;

  /** {@code to_regclass} fails without USAGE on the schema that a name has. */
  private static final String TABLE_OID =
      """
      CASE cardinality(parts) WHEN 2 THEN (
          SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
          WHERE nspname = parts[1]::name AND relname = parts[2]::name)
        ELSE $RELATION_OID END
      """
          .replace("$RELATION_OID", SearchPath.RELATION_OID);

  /**
   * Only CREATE TABLE writes the dependency of a relation's row type. The last column is {@link
   * TableSchema.Relation#identityState}.
   */
  private static final String RELATIONS_QUERY =
      """
      WITH RECURSIVE parameters(name, generated) AS (VALUES (?::text, ?::text)), tree(oid, depth, parent, attach_xmin) AS (
        SELECT $TABLE_OID, 0, 0::oid, '0'
        FROM parameters, parse_ident(name) parts
        UNION ALL
        SELECT inhrelid, depth + 1, inhparent, i.xmin::text FROM tree JOIN pg_inherits i ON inhparent = tree.oid
          JOIN pg_class child ON child.oid = inhrelid AND child.relispartition AND NOT inhdetachpending)
      SELECT c.oid, format('%I.%I', nspname, relname), relkind, relpersistence = 'p', relfilenode, attach_xmin,
        attach_xmin = ANY (ARRAY(SELECT xmin::text FROM pg_depend
          WHERE classid = 'pg_type'::regclass AND objid = reltype AND deptype = 'i')),
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
          AND NOT attisdropped AND attgenerated::text IN ('', generated) ORDER BY attnum),
        coalesce(names, '{}'), is_generated AND current_setting('server_version_num')::int >= 180000, parent,
        c.xmin::text, CASE WHEN relkind = 'r' AND current_setting('server_version_num')::int
            <@ '{[150000,150015),[160000,160011),[170000,170007)}'::int4multirange
          THEN (c.xmin, ARRAY(SELECT (indexrelid, xmin)::text FROM pg_index
            WHERE indrelid = c.oid AND (indisprimary OR indisreplident) ORDER BY indexrelid))::text ELSE '' END
      FROM parameters, tree JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace, LATERAL (
          SELECT array_agg(attname::text ORDER BY attnum), bool_or(attgenerated::text NOT IN ('', generated))
          FROM pg_attribute
          WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND (relreplident = 'f' OR EXISTS (
            SELECT FROM pg_index
            WHERE indrelid = c.oid AND indisvalid AND indimmediate
              AND attnum = ANY (indkey[0:indnkeyatts - 1])
              AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END))
          ) identity(names, is_generated)
      ORDER BY depth, c.oid
      """
          .replace("$TABLE_OID", TABLE_OID);

  private static final String PARTITION_COLUMNS_QUERY =
      """
      SELECT DISTINCT coalesce(attname, '') FROM pg_partitioned_table CROSS JOIN unnest(partattrs::int2[]) number
        LEFT JOIN pg_attribute ON attrelid = partrelid AND attnum = number
      WHERE partrelid = ANY (?::oid[]) AND coalesce(attname, '') <> ALL (?::name[]) ORDER BY 1
      """;

  private static final String PRIMARY_KEY_QUERY =
      """
      SELECT attname FROM pg_constraint CROSS JOIN unnest(conkey) WITH ORDINALITY part(number, position)
        JOIN pg_attribute ON attrelid = conrelid AND attnum = number
      WHERE conrelid = ?::oid AND contype = 'p' ORDER BY position
      """;

  private static final String PUBLICATION_QUERY =
      """
      SELECT coalesce(max((p.oid, p.xmin, r.oid)::text), '')
      FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid
      WHERE pubname = ? AND prrelid = ?::oid AND NOT EXISTS (
        SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid IN (SELECT unnest(?::oid[]))
          AND (prqual IS NOT NULL OR prattrs IS NOT NULL))
      """;

  /** Resolves domains and arrays to the underlying type. */
  private static final String COLUMNS_QUERY =
      """
      WITH RECURSIVE resolved AS (
        SELECT attnum, attname, xmin::text AS altered, attgenerated, atttypid, atttypid AS base, '' AS delimiters, 0 AS depth
        FROM pg_attribute
        WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped AND attgenerated::text IN ('', ?)
        UNION ALL
        SELECT attnum, attname, altered, attgenerated, atttypid, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END,
          delimiters || CASE WHEN typtype = 'd' THEN '' WHEN typoutput = 'array_out'::regproc THEN typdelim::text ELSE ' ' END,
          depth + 1
        FROM resolved JOIN pg_type ON oid = base
        WHERE typtype = 'd' OR typoutput::text IN ('array_out', 'int2vectorout', 'oidvectorout'))
      SELECT DISTINCT ON (attnum) attname, quote_ident(attname), attnum, altered, atttypid, base, delimiters,
        attgenerated <> ''
      FROM resolved ORDER BY attnum, depth DESC
      """;

  private static final String TYPES_QUERY =
      """
      WITH RECURSIVE used(oid) AS (
        SELECT unnest(?::oid[])
        UNION
        SELECT part FROM used JOIN pg_type t USING (oid), LATERAL (
          VALUES (typbasetype), (typelem)
          UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
          UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
        ) parts(part) WHERE part <> 0)
      SELECT oid FROM used ORDER BY oid
      """;

  /**
   * A deferrable constraint does not count, even of one partition: it lets two rows share a key
   * inside a transaction. Unlike its index, a constraint keeps its OID in REINDEX CONCURRENTLY.
   */
  private static final String UNIQUE_QUERY =
      """
      SELECT min(coalesce(c.oid, indexrelid)::int8)
      FROM pg_index LEFT JOIN pg_constraint c ON conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')
      WHERE indrelid = ?::oid AND indisunique AND indisvalid AND indimmediate AND indpred IS NULL
        AND CASE WHEN (SELECT relkind = 'I' FROM pg_class WHERE oid = indexrelid) THEN indexrelid NOT IN (
          SELECT pg_partition_ancestors(part.indexrelid) FROM pg_index part WHERE NOT part.indimmediate) ELSE true END
        AND indkey[0:indnkeyatts - 1] <@ ARRAY(
          SELECT attnum FROM pg_attribute WHERE attrelid = indrelid AND attname = ANY (?::name[]))
      """;

  /** {@code aclitem} and the {@code reg*} types. */
  private static final Set<Integer> OBJECT_NAME_TYPE_OIDS =
      Set.of(24, 1033, 2202, 2203, 2204, 2205, 2206, 3734, 3769, 4089, 4096, 4191);

  private Catalog() {}

  /** Omits the tables that do not exist. */
  static List<Long> queryTableOids(SqlConnection connection, List<PostgresConfig.Table> mappings)
      throws SQLException {
    return connection.queryRows(
        "SELECT oid FROM unnest(?::text[]) name, parse_ident(name) parts, LATERAL (SELECT "
            + TABLE_OID
            + ") found(oid) WHERE oid IS NOT NULL",
        row -> row.getLong(1),
        (Object) mappings.stream().map(PostgresConfig.Table::table).toArray(String[]::new));
  }

  /** Returns null if the table does not exist. */
  public static @Nullable TableSchema readTable(
      Publication publication, PostgresConfig.Table mapping) throws SQLException {
    SqlConnection connection = publication.connection();
    String generatedKind = queryGeneratedKind(publication);
    List<TableSchema.Relation> relations =
        connection.queryRows(
            RELATIONS_QUERY, Catalog::readRelation, mapping.table(), generatedKind);
    if (relations.isEmpty()) {
      return null;
    }
    long oid = relations.getFirst().oid();
    List<TableSchema.Column> columns =
        connection.queryRows(COLUMNS_QUERY, Catalog::readColumn, oid, generatedKind);
    columns.removeIf(
        column -> !mapping.columns().isEmpty() && !mapping.columns().contains(column.name()));
    long[] relationOids = relations.stream().mapToLong(TableSchema.Relation::oid).toArray();
    List<String> keyColumns = mapping.key().getVariables();
    List<String> partitionColumns =
        connection.queryRows(
            PARTITION_COLUMNS_QUERY,
            row -> row.getString(1),
            relationOids,
            keyColumns.toArray(String[]::new));
    String[] uniqueColumns =
        Stream.concat(keyColumns.stream(), partitionColumns.stream()).toArray(String[]::new);
    boolean hasTextKey =
        columns.stream()
            .filter(column -> List.of(uniqueColumns).contains(column.name()))
            .map(TableSchema.Column::format)
            .anyMatch(format -> format == JsonFormat.STRING || format == JsonFormat.JSON);
    return new TableSchema(
        mapping,
        columns,
        relations,
        readTypes(connection, columns),
        partitionColumns,
        mapping.collections().isEmpty()
            ? List.of()
            : connection.queryRows(PRIMARY_KEY_QUERY, row -> row.getString(1), oid),
        connection.queryRows(UNIQUE_QUERY, row -> row.getLong(1), oid, uniqueColumns).getFirst(),
        connection.queryText(
            PUBLICATION_QUERY, publication.database().getPublicationName(), oid, relationOids),
        hasTextKey && connection.getRowEncoding().isAmbiguous(),
        DdlTrigger.queryState(connection));
  }

  /** Returns {@link TableSchema#relations}, which is empty if the table does not exist. */
  public static List<TableSchema.Relation> readRelations(
      Publication publication, PostgresConfig.Table mapping) throws SQLException {
    return publication
        .connection()
        .queryRows(
            RELATIONS_QUERY,
            Catalog::readRelation,
            mapping.table(),
            queryGeneratedKind(publication));
  }

  private static String queryGeneratedKind(Publication publication) throws SQLException {
    return publication.includesGeneratedColumns() ? "s" : "";
  }

  private static TableSchema.Relation readRelation(ResultSet row) throws SQLException {
    return new TableSchema.Relation(
        row.getLong(1),
        row.getString(2),
        row.getString(3),
        new TableSchema.Storage(
            row.getBoolean(4),
            row.getLong(5),
            row.getLong(11),
            row.getLong(6),
            row.getBoolean(7),
            row.getLong(12)),
        List.of((String[]) row.getArray(8).getArray()),
        List.of((String[]) row.getArray(9).getArray()),
        row.getBoolean(10),
        row.getString(13));
  }

  private static TableSchema.Column readColumn(ResultSet row) throws SQLException {
    return new TableSchema.Column(
        row.getString(1),
        row.getString(2),
        row.getInt(3),
        row.getLong(4),
        row.getLong(5),
        row.getLong(6),
        JsonFormat.forType(row.getLong(6)),
        row.getString(7),
        row.getLong(6) >= FIRST_USER_OID ? row.getLong(6) : 0,
        row.getBoolean(8));
  }

  private static TableSchema.Types readTypes(
      SqlConnection connection, List<TableSchema.Column> columns) throws SQLException {
    List<Long> allOids = queryTypeOids(connection, columns);
    List<Long> oids = allOids.stream().filter(oid -> oid >= FIRST_USER_OID).toList();
    Object oidArray = oids.toArray(Long[]::new);
    List<TableSchema.EnumLabel> labels =
        connection.queryRows(
            "SELECT oid, xmin::text, enumlabel, enumtypid FROM pg_enum WHERE enumtypid = ANY (?::oid[]) ORDER BY oid",
            row ->
                new TableSchema.EnumLabel(
                    row.getLong(1), row.getLong(2), row.getString(3), row.getLong(4)),
            oidArray);
    Map<Long, List<Long>> nestedOidsByUserType = new HashMap<>();
    for (TableSchema.Column column : columns) {
      if (!labels.isEmpty() && column.userTypeOid() != 0) {
        nestedOidsByUserType.put(column.userTypeOid(), queryTypeOids(connection, List.of(column)));
      }
    }
    return new TableSchema.Types(
        oids,
        labels,
        connection.queryText(
            "SELECT ARRAY(SELECT a.xmin FROM pg_type t JOIN pg_attribute a ON attrelid = typrelid WHERE t.oid = ANY (?::oid[]) ORDER BY t.oid, attnum)::text",
            oidArray),
        allOids.contains((long) Oid.MONEY) ? connection.queryText("SHOW lc_monetary") : "",
        allOids.stream().map(Long::intValue).anyMatch(OBJECT_NAME_TYPE_OIDS::contains),
        nestedOidsByUserType);
  }

  private static List<Long> queryTypeOids(
      SqlConnection connection, List<TableSchema.Column> columns) throws SQLException {
    return connection.queryRows(
        TYPES_QUERY,
        row -> row.getLong(1),
        (Object) columns.stream().mapToLong(TableSchema.Column::typeOid).toArray());
  }
}
