package dev.candor.server.postgres.catalog;

import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.Finding;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The publication of the mapped tables. It may belong to an administrator, so it is never dropped.
 * It names partitions as themselves, because with {@code publish_via_partition_root} the TRUNCATE
 * of one partition is not published.
 */
public record Publication(SqlConnection connection, Database database) {
  /** Returns 0 if it does not exist. */
  public long queryOid() throws SQLException {
    return Long.parseLong(
        connection.queryText(
            "SELECT coalesce(max(oid::int8), 0) FROM pg_publication WHERE pubname = ?", getName()));
  }

  /** Returns whether it has stored generated columns, or gets them from {@link #prepareOptions}. */
  boolean includesGeneratedColumns() throws SQLException {
    return supportsGeneratedColumns()
        && !matches("pubgencols <> 's' AND NOT pg_has_role(pubowner, 'USAGE')");
  }

  /** Returns what an administrator must do before any of {@code tables} is followed, or null. */
  public @Nullable Finding findProblem(List<TableSchema> tables) throws SQLException {
    if (queryOid() != 0) {
      return hasAllOperations() || isOwned()
          ? null
          : Finding.createError(
              "publication",
              "publication " + getName() + " omits some changes",
              formatOptionsChange() + " -- as its owner");
    }
    // The owner of a table could not add it to a publication that this role has created.
    boolean canCreate =
        connection.queryBoolean("SELECT has_database_privilege(current_database(), 'CREATE')");
    for (TableSchema table : tables) {
      canCreate &= ownsTable(table);
    }
    return canCreate
        ? null
        : Finding.createError(
            "publication",
            "the role cannot create the publication, which needs CREATE on the database and ownership of the tables",
            formatCreation(tables) + " -- as the tables' owner, after the other fixes");
  }

  /** Returns what an administrator must do to add {@code table} to it, or null. */
  @Nullable Finding findTableProblem(TableSchema table) throws SQLException {
    if (!table.publicationState().isEmpty() || queryOid() == 0 || (isOwned() && ownsTable(table))) {
      return null;
    }
    return Finding.createError(
        "unpublished_table",
        "publication "
            + getName()
            + " lacks "
            + table.getName()
            + ", and the role does not own both",
        formatAddition(table) + " -- as a member of both owners, after the table's other fixes");
  }

  /** Creates it without tables, or corrects its options. */
  public void prepareOptions() throws SQLException {
    if (queryOid() == 0) {
      connection.execute(formatCreation(List.of()));
    } else if (!hasAllOperations()
        || (includesGeneratedColumns() && matches("pubgencols <> 's'"))) {
      connection.execute(formatOptionsChange());
    }
  }

  /** Ends the session if it was dropped or restricted; the next one repairs it. */
  public void requireAllOperations() throws SQLException {
    if (!hasAllOperations()) {
      throw new SourceException("publication " + getName() + " was dropped or omits changes");
    }
  }

  void addTable(TableSchema table) throws SQLException {
    connection.execute(formatAddition(table));
  }

  /** Removes {@code table} if PostgreSQL rejects its UPDATEs only because it is published. */
  void removeIfUnpublishable(TableSchema table) throws SQLException {
    if (!table.listLeaves().stream().allMatch(TableSchema.Relation::isPublishable)
        && hasEntry(table)
        && isOwned()) {
      connection.execute(formatRemoval(table.getName()));
    }
  }

  /**
   * Removes the other tables, whose replica identity nothing watches. One that this role could not
   * add again stays: an administrator has published it ahead of its mapping.
   */
  public void removeUnmapped(List<PostgresConfig.Table> mappings) throws SQLException {
    List<Long> mappedOids = Catalog.queryTableOids(connection, mappings);
    for (String name :
        connection.queryRows(
            """
            SELECT prrelid::regclass::text FROM pg_publication_rel
              JOIN pg_publication p ON p.oid = prpubid JOIN pg_class c ON c.oid = prrelid
            WHERE pubname = ? AND prrelid <> ALL (?::oid[])
              AND pg_has_role(pubowner, 'USAGE') AND pg_has_role(relowner, 'USAGE')
            """,
            row -> row.getString(1),
            getName(),
            mappedOids.toArray(Long[]::new))) {
      connection.execute(formatRemoval(name));
    }
  }

  boolean supportsGeneratedColumns() throws SQLException {
    return connection.getMajorVersion() >= 18;
  }

  String formatOptionsChange() throws SQLException {
    return "ALTER PUBLICATION " + getName() + " SET " + formatOptions();
  }

  private String formatCreation(List<TableSchema> tables) throws SQLException {
    String names =
        tables.stream()
            .map(table -> "ONLY " + table.getName())
            .distinct()
            .collect(Collectors.joining(", "));
    return "CREATE PUBLICATION "
        + getName()
        + (names.isEmpty() ? "" : " FOR TABLE " + names)
        + " WITH "
        + formatOptions();
  }

  private String formatOptions() throws SQLException {
    return "(publish = 'insert, update, delete, truncate', publish_via_partition_root = false"
        + (supportsGeneratedColumns() ? ", publish_generated_columns = stored);" : ");");
  }

  /**
   * Of the existing entries of the table and its partitions, one has a row filter or a column list.
   */
  private String formatAddition(TableSchema table) throws SQLException {
    List<String> removals =
        connection.queryRows(
            """
            SELECT prrelid::regclass::text FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
            WHERE pubname = ? AND prrelid = ANY (?::oid[]) ORDER BY prrelid
            """,
            row -> formatRemoval(row.getString(1)) + " ",
            getName(),
            table.listRelationOids());
    return String.join("", removals)
        + "ALTER PUBLICATION "
        + getName()
        + " ADD TABLE ONLY "
        + table.getName()
        + ";";
  }

  private String formatRemoval(String tableName) {
    return "ALTER PUBLICATION " + getName() + " DROP TABLE ONLY " + tableName + ";";
  }

  private boolean hasEntry(TableSchema table) throws SQLException {
    return matches(
        "EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = "
            + table.getOid()
            + ")");
  }

  private boolean hasAllOperations() throws SQLException {
    return matches("pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot");
  }

  public boolean isOwned() throws SQLException {
    return matches("pg_has_role(pubowner, 'USAGE')");
  }

  private boolean ownsTable(TableSchema table) throws SQLException {
    return connection.queryBoolean(
        "SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = ?::oid", table.getOid());
  }

  private boolean matches(String condition) throws SQLException {
    return connection.queryBoolean(
        "SELECT " + condition + " FROM pg_publication p WHERE pubname = ?", getName());
  }

  private String getName() {
    return database.getPublicationName();
  }
}
