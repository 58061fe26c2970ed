package dev.candor.server.postgres.catalog;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.Finding;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what one mapped table lacks. An error stops only that table. */
public final class TableCheck {
  private static final String ACCESS_METHOD_QUERY =
      """
      SELECT format('%s.%I', relnamespace::regnamespace, relname), amname
      FROM pg_class c JOIN pg_am a ON a.oid = relam
      WHERE c.oid IN (SELECT unnest(?::oid[])) AND relkind = 'r' AND $IS_OTHER
      ORDER BY c.oid
      """
          .replace("$IS_OTHER", DdlTrigger.IS_OTHER_ACCESS_METHOD);

  private final SqlConnection connection;
  private final Publication publication;
  private final List<Finding> findings = new ArrayList<>();
  private final @Nullable TableSchema schema;

  public TableCheck(Publication publication, PostgresConfig.Table mapping) throws SQLException {
    this.publication = publication;
    connection = publication.connection();
    schema = Catalog.readTable(publication, mapping);
    if (schema == null) {
      addError(
          "missing_table",
          "table " + mapping.table() + " does not exist",
          "-- create it, or correct its name or its shards in postgres.tables");
    } else if (checkRelations(schema)) {
      checkPrivileges(schema);
      checkColumns(schema);
      checkTrigger(schema);
      Optional.ofNullable(publication.findTableProblem(schema)).ifPresent(findings::add);
    }
  }

  /**
   * Adds the table to the publication, or removes it if it has become unpublishable.
   *
   * @throws SourceException if the table has an error
   */
  public static TableSchema publishTable(Publication publication, PostgresConfig.Table mapping)
      throws SQLException {
    TableCheck check = new TableCheck(publication, mapping);
    if (check.schema != null) {
      publication.removeIfUnpublishable(check.schema);
    }
    if (check.requireSchema().publicationState().isEmpty()) {
      publication.addTable(check.requireSchema());
      check = new TableCheck(publication, mapping);
    }
    if (check.requireSchema().publicationState().isEmpty()) {
      throw new SourceException(mapping.table() + " was removed from the publication");
    }
    return check.requireSchema();
  }

  public List<Finding> getFindings() {
    return findings;
  }

  /** Returns the errors that refuse one collection, and not the table. */
  public List<Finding> checkCollections() {
    return Optional.ofNullable(schema).stream()
        .flatMap(table -> TableCollections.define(table).stream())
        .flatMap(
            definition -> Stream.ofNullable(Objects.requireNonNull(definition.rows()).problem()))
        .map(
            problem ->
                Finding.createError(
                    "invalid_collection", problem, "-- correct postgres.tables[].collections"))
        .toList();
  }

  /** Returns null unless the name is that of an ordinary or partitioned table. */
  public @Nullable TableSchema findSchema() {
    return schema != null && "rp".contains(schema.relations().getFirst().kind()) ? schema : null;
  }

  /** Throws {@link SourceException.CopyRequired} with the first error, if there is one. */
  public TableSchema requireSchema() {
    List<Finding> errors = Finding.selectErrors(findings);
    if (!errors.isEmpty()) {
      throw new SourceException.CopyRequired(errors.getFirst().formatMessage());
    }
    return Objects.requireNonNull(schema);
  }

  /** Returns false if further checks are pointless. */
  private boolean checkRelations(TableSchema table) throws SQLException {
    for (TableSchema.Relation leaf : table.listLeaves()) {
      if (!leaf.kind().equals("r")) {
        addError(
            "not_a_table",
            leaf.name() + " is not a table, so the WAL lacks its rows",
            "-- map a table in postgres.tables");
        return false;
      } else if (!leaf.storage().isLogged()) {
        addError(
            "unlogged_table",
            leaf.name() + " is unlogged, so the WAL lacks its rows",
            "ALTER TABLE " + leaf.name() + " SET LOGGED;");
      }
    }
    connection
        .queryRows(
            ACCESS_METHOD_QUERY,
            row -> Map.entry(row.getString(1), row.getString(2)),
            (Object) table.listRelationOids())
        .forEach(
            leaf ->
                addError(
                    "access_method",
                    leaf.getKey()
                        + " uses the access method "
                        + leaf.getValue()
                        + ", whose rows logical decoding may omit",
                    "ALTER TABLE " + leaf.getKey() + " SET ACCESS METHOD heap;"));
    for (String child :
        connection.queryRows(
            "SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE inhparent = ?::oid AND NOT relispartition",
            row -> row.getString(1), table.getOid())) {
      addError(
          "inherited_rows",
          child
              + " inherits from "
              + table.getName()
              + ", and no constraint keeps the keys of the two distinct",
          "ALTER TABLE "
              + child
              + " NO INHERIT "
              + table.getName()
              + "; -- and map it itself, or use partitions");
    }
    return true;
  }

  private void checkPrivileges(TableSchema table) throws SQLException {
    String role = connection.queryText("SELECT quote_ident(current_user)");
    for (String namespace :
        connection.queryRows(
            "SELECT relnamespace::regnamespace::text FROM pg_class WHERE oid = ?::oid AND NOT has_schema_privilege(relnamespace, 'USAGE')",
            row -> row.getString(1),
            table.getOid())) {
      addError(
          "select_privilege",
          "role " + role + " may not use the schema " + namespace,
          "GRANT USAGE ON SCHEMA " + namespace + " TO " + role + ";");
    }
    if (connection.queryBoolean(
        "SELECT NOT has_column_privilege(?::oid, number::int2, 'SELECT') FROM unnest(?::int[]) number",
        table.getOid(),
        table.columns().stream().mapToInt(TableSchema.Column::number).toArray())) {
      addError(
          "select_privilege",
          "role " + role + " may not read " + table.getName(),
          "GRANT SELECT ON " + table.getName() + " TO " + role + ";");
    }
    if (connection.queryBoolean("SELECT row_security_active(?::oid)", table.getOid())) {
      addError(
          "row_security",
          "row security on " + table.getName() + " applies to a copy, but not to the WAL",
          "ALTER ROLE " + role + " BYPASSRLS;");
    }
  }

  private void checkColumns(TableSchema table) throws SQLException {
    List<String> uniqueColumns =
        Stream.concat(
                table.mapping().key().getVariables().stream(), table.partitionColumns().stream())
            .toList();
    Set<String> missingColumns = new TreeSet<>(table.mapping().columns());
    missingColumns.addAll(uniqueColumns);
    table.listColumnNames().forEach(missingColumns::remove);
    if (missingColumns.contains(Catalog.EXPRESSION)) {
      addError(
          "ambiguous_key",
          table.getName() + " is partitioned by an expression, so it can have no unique constraint",
          "-- partition it by columns");
    } else if (missingColumns.isEmpty()) {
      checkKey(table, uniqueColumns);
    } else {
      addError(
          "missing_column",
          "columns "
              + missingColumns
              + " of "
              + table.getName()
              + " do not exist, are not in the WAL, or are partition columns that are not listed",
          "-- correct postgres.tables; column names are case-sensitive");
    }
    if (table.types().hasObjectNames()) {
      addError(
          "unsupported_type",
          "a column of "
              + table.getName()
              + " uses aclitem or a reg* type such as regclass, whose text a RENAME changes without a trace in the WAL",
          "-- change its type to text, or list the other columns in postgres.tables");
    }
    List<String> omittedKinds =
        connection.queryRows(
            "SELECT attgenerated FROM pg_attribute WHERE attrelid = ?::oid AND attgenerated <> '' AND attname <> ALL (?::name[])",
            row -> row.getString(1),
            table.getOid(),
            table.listColumnNames().toArray(String[]::new));
    if (table.mapping().columns().isEmpty() && !omittedKinds.isEmpty()) {
      addError(
          "generated_column",
          "bodies would omit the generated columns of " + table.getName() + " that the WAL lacks",
          omittedKinds.contains("s") && publication.supportsGeneratedColumns()
              ? publication.formatOptionsChange()
              : "-- list the other columns in postgres.tables");
    }
  }

  /** The finding names no table, so that the report has it once. */
  private void checkTrigger(TableSchema table) throws SQLException {
    if (!table.needsTrigger() || table.trigger().isInstalled()) {
      return;
    }
    String requirement =
        table.trigger().hasOtherAccessMethods()
            ? "the database has a table access method other than heap, so every table needs Candor's event triggers"
            : "a partitioned table needs Candor's event triggers";
    if (connection.queryBoolean("SELECT current_setting('event_triggers', true) = 'off'")) {
      addError(
          "event_trigger",
          requirement + ", and event_triggers is off",
          "-- set event_triggers = on for the server, the database and every role");
    } else if (!DdlTrigger.canReadFunctions(connection)) {
      addError(
          "event_trigger",
          requirement + ", which the role cannot verify without pg_proc",
          connection.queryText("SELECT format('GRANT SELECT ON pg_proc TO %I;', current_user)"));
    } else {
      addError(
          "event_trigger",
          requirement + ", which are missing, disabled or altered",
          DdlTrigger.INSTALL_SQL.strip());
    }
  }

  private void checkKey(TableSchema table, List<String> uniqueColumns) {
    String quotedColumns = "(" + table.formatColumns(uniqueColumns, "") + ")";
    for (TableSchema.Relation leaf : table.listLeaves()) {
      if (leaf.hasGeneratedIdentity()) {
        addError(
            "generated_identity",
            "the replica identity of "
                + leaf.name()
                + " includes an unpublished generated column, so publishing it would make UPDATE fail",
            "-- set REPLICA IDENTITY USING INDEX to a unique index on " + quotedColumns);
      } else if (!leaf.identityColumns().containsAll(uniqueColumns)) {
        addError(
            "replica_identity",
            leaf.name() + " has no replica identity that includes " + quotedColumns,
            "ALTER TABLE " + leaf.name() + " REPLICA IDENTITY FULL;");
      }
    }
    if (table.uniqueOid() == 0) {
      addError(
          "ambiguous_key",
          table.getName()
              + " has no immediate unique constraint on "
              + quotedColumns
              + ", so two rows can have one key",
          "ALTER TABLE " + table.getName() + " ADD UNIQUE " + quotedColumns + ";");
    }
  }

  private void addError(String cause, String detail, String fix) {
    findings.add(Finding.createError(cause, detail, fix));
  }
}
