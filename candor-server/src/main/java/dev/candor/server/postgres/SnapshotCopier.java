package dev.candor.server.postgres;

import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.WithheldKeys;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.PathPattern;
import dev.candor.server.postgres.catalog.Catalog;
import dev.candor.server.postgres.catalog.Publication;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.catalog.TableSignature;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes the store equal to the snapshot that a new slot exports, while the shard has no lease.
 * Unchanged rows keep their versions and stay cached at edges.
 */
record SnapshotCopier(SourceContext context, ShardWriter writer) {
  /**
   * Returns the signatures of the tables that were copied. A {@link TableCopy} repeats each of the
   * others, and reports its problem.
   *
   * @param connection has imported the snapshot
   * @param checkpoint has no transaction; the keys of its unmapped patterns are deleted
   */
  Map<String, TableSignature> copyTables(
      SqlConnection connection, List<TableSchema> tables, Checkpoint checkpoint)
      throws SQLException, InterruptedException {
    writer.writeChanges(List.of(), List.of(), checkpoint);
    RowCopier copier = new RowCopier(context, writer);
    List<PathPattern> completePatterns = new ArrayList<>();
    try (StoreSnapshot stored = writer.openSnapshot()) {
      context.authority().expireLeases();
      for (String pattern : checkpoint.keyPatterns()) {
        if (!context.listKeyPatterns().contains(pattern)) {
          completePatterns.add(new PathPattern(pattern));
          copier.deleteKeys(stored, new KeyTemplate(completePatterns.getLast()), (_, _) -> false);
        }
      }
    }
    List<TableSchema> copiedTables = new ArrayList<>();
    var publication = new Publication(connection, context.database());
    for (TableSchema table : tables) {
      // The slot's creation can take long. A label that was added meanwhile is in no signature.
      TableSchema exported = Catalog.readTable(publication, table.mapping());
      if (exported == null
          || !context.createSignature(exported).equals(context.createSignature(table))) {
        continue;
      }
      try {
        copier.copyTable(
            connection,
            table,
            false,
            () -> RowCopier.unlockTable(connection),
            progress -> context.status().setState(SourceStatus.State.SNAPSHOT, progress));
        copiedTables.add(table);
      } catch (SQLException | SourceException.CopyRequired _) {
        RowCopier.unlockTable(connection);
      }
    }
    connection.execute("COMMIT");
    Map<String, TableSignature> signatures = new HashMap<>();
    for (TableSchema table : copiedTables) {
      // COPY resolves a column's name in the current catalog, where another column may have had it.
      TableSchema current = Catalog.readTable(publication, table.mapping());
      if (current != null && current.columns().equals(table.columns())) {
        signatures.put(table.mapping().key().toString(), context.createSignature(table));
        completePatterns.add(table.mapping().key());
      }
    }
    for (PathPattern pattern : completePatterns) {
      copier.addChange(WithheldKeys.createRelease(new KeyTemplate(pattern).formatWildcards()));
    }
    copier.flushChanges();
    return signatures;
  }
}
