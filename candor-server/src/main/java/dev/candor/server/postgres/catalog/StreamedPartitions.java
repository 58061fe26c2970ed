package dev.candor.server.postgres.catalog;

import dev.candor.server.postgres.sql.SqlConnection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The attached partitions whose changes a stream from the stored transaction includes. The WAL
 * sender of PostgreSQL 14 remembers that a table is unpublished even after its ATTACH PARTITION, so
 * there the stream must start after that. Thread-safe.
 */
public final class StreamedPartitions {
  private record Attachment(long oid, long xmin) {
    Attachment(TableSchema.Relation relation) {
      this(relation.oid(), relation.storage().attachXmin());
    }
  }

  private final Set<Attachment> attachments = ConcurrentHashMap.newKeySet();

  /** Returns whether a running stream includes a partition from its attachment on. */
  public static boolean followsAttachments(SqlConnection connection) throws SQLException {
    return connection.getMajorVersion() > 14;
  }

  public boolean includesTable(SqlConnection connection, TableSchema table) throws SQLException {
    return followsAttachments(connection)
        || table.relations().stream()
            .skip(1)
            .filter(relation -> !relation.storage().isCreatedAsPartition())
            .map(Attachment::new)
            .allMatch(attachments::contains);
  }

  public void addTable(TableSchema table) {
    table.relations().stream().skip(1).map(Attachment::new).forEach(attachments::add);
  }

  public void clear() {
    attachments.clear();
  }
}
