package dev.candor.server.postgres;

import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.CatalogProbe;
import dev.candor.server.postgres.catalog.Publication;
import dev.candor.server.postgres.catalog.StreamedPartitions;
import dev.candor.server.postgres.catalog.TableCheck;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.catalog.TableSignature;
import dev.candor.server.postgres.rows.ChangeMapper;
import dev.candor.server.postgres.rows.PartitionAncestry;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.wal.WalMessage;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * One mapped table during a session. It is either served, and then the stream's changes are stored,
 * or withheld until a {@link TableCopy} has completed. The stream's thread calls it.
 */
final class FollowedTable {
  private final SourceContext context;
  private final Publication publication;
  private final PostgresConfig.Table mapping;
  private final Semaphore copyPermits;
  private final MisplacedRows misplacedRows;

  /** Not null while the table is served. */
  private @Nullable ChangeMapper mapper;

  private @Nullable TableCopy copy;
  private String publishedReason = "";
  private String catalogHash = "";
  private long inspectionNanos;
  private boolean needsReconnect;

  FollowedTable(
      SourceContext context,
      Publication publication,
      PostgresConfig.Table mapping,
      Semaphore copyPermits,
      MisplacedRows misplacedRows) {
    this.misplacedRows = misplacedRows;
    this.context = context;
    this.publication = publication;
    this.mapping = mapping;
    this.copyPermits = copyPermits;
  }

  String getKeyPattern() {
    return mapping.key().toString();
  }

  boolean hasKey(String key) {
    return mapping.key().matches(key);
  }

  boolean isServed() {
    return mapper != null;
  }

  /** Returns whether its copy needs a new stream that starts at the last fence. */
  boolean needsReconnect() {
    return needsReconnect;
  }

  /** The table must be served. */
  ChangeMapper getMapper() {
    return Objects.requireNonNull(mapper);
  }

  /** Continues from {@code stored}, which is null if the store lacks the table's rows. */
  void resumeTable(@Nullable TableSignature stored, TransactionBuffer transaction)
      throws SQLException {
    try {
      if (stored == null) {
        throw new SourceException.CopyRequired("the store has no complete copy of it");
      }
      inspectCatalog(stored);
      context.status().setTableProblem(mapping, null);
    } catch (SourceException.CopyRequired e) {
      withholdTable(e, transaction);
    }
  }

  /** Reads the table's definition again if {@code hash}, from a {@link CatalogProbe}, is new. */
  void checkHash(String hash, TransactionBuffer transaction) throws SQLException {
    if (hash.isEmpty() || !hash.equals(catalogHash)) {
      resumeTable(getMapper().getSignature(), transaction);
    }
  }

  void applyRowChange(
      WalMessage.Relation relation, WalMessage.RowChange change, TransactionBuffer transaction)
      throws InterruptedException {
    ChangeBacklog backlog = copy == null ? null : copy.getBacklog();
    if (mapper != null && mapper.hasLeaf(relation.oid())) {
      try {
        transaction.addTable(mapping);
        mapper.applyRowChange(relation, change, transaction);
      } catch (SourceException.CopyRequired e) {
        withholdTable(e, transaction);
      }
    } else if (backlog != null && backlog.getMapper().hasLeaf(relation.oid())) {
      backlog.appendChange(transaction.getXid(), relation, change);
    }
  }

  boolean isServedFrom(long relationOid) {
    return mapper != null && mapper.hasLeaf(relationOid);
  }

  /**
   * Withholds the table, or restarts its copy, if {@code relation} may have been its partition
   * between two probes. The rest of the transaction would otherwise be served without that row.
   *
   * @param owners see {@link PartitionAncestry#mayHaveBelonged}
   */
  void checkAncestry(
      WalMessage.Relation relation,
      PartitionAncestry ancestry,
      List<ChangeMapper> owners,
      TransactionBuffer transaction)
      throws SQLException {
    ChangeBacklog backlog = copy == null ? null : copy.getBacklog();
    // A copy without a backlog takes its snapshot later, and ends at a fence after that.
    ChangeMapper current = backlog == null ? mapper : backlog.getMapper();
    if (current != null
        && !current.hasLeaf(relation.oid())
        && current.getTable().relations().getFirst().isPartitioned()
        && relation.columns().stream()
            .map(WalMessage.Column::name)
            .toList()
            .containsAll(current.getTable().listColumnNames())
        && ancestry.mayHaveBelonged(relation.oid(), current.getTable(), owners)) {
      withholdTable(
          new SourceException.CopyRequired("a row may be from a partition that was removed"),
          transaction);
    }
  }

  void applyTruncate(WalMessage.Truncate truncate, TransactionBuffer transaction)
      throws InterruptedException {
    ChangeBacklog backlog = copy == null ? null : copy.getBacklog();
    if (backlog != null
        && truncate.relationOids().stream().anyMatch(backlog.getMapper()::hasLeaf)) {
      backlog.abortBacklog("it was truncated during its copy");
    }
    long leafCount =
        mapper == null ? 0 : truncate.relationOids().stream().filter(mapper::hasLeaf).count();
    if (leafCount > 0 && leafCount < getMapper().getTable().listLeaves().size()) {
      withholdTable(new SourceException.CopyRequired("a partition was truncated"), transaction);
    } else if (leafCount > 0) {
      transaction.addTable(mapping);
      if (transaction.deleteKeys(new KeyTemplate(mapping.key()))) {
        misplacedRows.exchangeKeys(mapping);
      } else {
        withholdTable(new SourceException.CopyRequired("it was truncated"), transaction);
      }
    }
  }

  /** Called when the stream has delivered every transaction before {@code startNanos}. */
  void applyFence(long startNanos, TransactionBuffer transaction)
      throws SQLException, InterruptedException {
    if (mapper != null) {
      TableSignature confirmed = mapper.getSignature().toConfirmed();
      if (inspectionNanos < startNanos && !confirmed.equals(mapper.getSignature())) {
        mapper = new ChangeMapper(context.createMapperContext(), mapper.getTable(), confirmed);
      }
    } else if (copy != null && copy.isCompleteBefore(startNanos)) {
      TableSchema unstreamed = copy.getUnstreamedTable();
      if (unstreamed == null) {
        finishCopy(Objects.requireNonNull(copy.getBacklog()), transaction);
      } else {
        needsReconnect = true;
        transaction.runWhenSealed(() -> context.partitions().addTable(unstreamed));
      }
    } else if (copy != null && !copy.getReason().equals(publishedReason)) {
      publishedReason = copy.getReason();
      transaction.setWithheld(mapping, publishedReason);
    }
  }

  void cancelCopy() {
    if (copy != null) {
      copy.cancelCopy();
      copy = null;
    }
  }

  private void finishCopy(ChangeBacklog backlog, TransactionBuffer transaction)
      throws SQLException, InterruptedException {
    try {
      TableSignature copied = backlog.getMapper().getSignature();
      inspectCatalog(copied);
      if (!getMapper().getSignature().equals(copied)) {
        throw new SourceException.CopyRequired("it was altered during its last copy");
      }
      backlog.replayChanges(transaction);
      cancelCopy();
      transaction.setWithheld(mapping, null);
      misplacedRows.exchangeKeys(mapping);
      context.status().setTableProblem(mapping, null);
    } catch (SourceException.CopyRequired e) {
      withholdTable(e, transaction);
    }
  }

  private void withholdTable(SourceException.CopyRequired cause, TransactionBuffer transaction) {
    cancelCopy();
    mapper = null;
    copy = new TableCopy(context, mapping, SourceException.describeFailure(cause), copyPermits);
    context.status().recordTableCopy(mapping, SourceException.describeFailure(cause));
    publishedReason = copy.getReason();
    transaction.setWithheld(mapping, publishedReason);
    transaction.runWhenSealed(copy::startThread);
  }

  /** Serves the table under its current definition, unless that has other rows than {@code old}. */
  private void inspectCatalog(TableSignature old) throws SQLException {
    SqlConnection connection = publication.connection();
    connection.beginSnapshot();
    try {
      publication.requireAllOperations();
      TableSchema table = new TableCheck(publication, mapping).requireSchema();
      catalogHash =
          CatalogProbe.queryState(connection, context.database(), List.of(table))
              .hashes()
              .getFirst();
      TableSignature current = context.createSignature(table);
      String difference = old.findDifference(table, current);
      if (difference != null) {
        throw new SourceException.CopyRequired(difference);
      }
      requireNoAttachedRows(table.listPartitionsAbove(old.partitions().maxOid()));
      mapper =
          new ChangeMapper(
              context.createMapperContext(), table, current.withConfirmed(old.confirmed()));
      inspectionNanos = context.clock().getAsLong();
      context.partitions().addTable(table);
    } finally {
      connection.execute("ROLLBACK");
    }
  }

  private void requireNoAttachedRows(List<TableSchema.Relation> added) throws SQLException {
    if (added.stream().allMatch(relation -> relation.storage().isCreatedAsPartition())) {
      return;
    } else if (!StreamedPartitions.followsAttachments(publication.connection())) {
      throw new SourceException.CopyRequired("a partition was attached");
    }
    boolean isEmpty;
    try {
      // The size needs a lock, for which the other tables must not wait.
      publication.connection().execute("SET LOCAL lock_timeout = '50ms'");
      isEmpty =
          publication
              .connection()
              .queryBoolean(
                  "SELECT sum(pg_relation_size(oid)) = 0 FROM unnest(?::oid[]) oid",
                  (Object) added.stream().mapToLong(TableSchema.Relation::oid).toArray());
    } catch (SQLException _) {
      isEmpty = false;
    }
    if (!isEmpty) {
      throw new SourceException.CopyRequired("a partition with rows was attached");
    }
  }
}
