package dev.candor.server.postgres;

import dev.candor.core.origin.Truncation;
import dev.candor.server.config.KeyTemplate;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.postgres.catalog.Catalog;
import dev.candor.server.postgres.catalog.CatalogProbe;
import dev.candor.server.postgres.catalog.DdlMessage;
import dev.candor.server.postgres.catalog.DdlTrigger;
import dev.candor.server.postgres.catalog.PartitionAncestry;
import dev.candor.server.postgres.catalog.Publication;
import dev.candor.server.postgres.catalog.TableCheck;
import dev.candor.server.postgres.catalog.TableSchema;
import dev.candor.server.postgres.catalog.TableSignature;
import dev.candor.server.postgres.catalog.UnconfirmedDdl;
import dev.candor.server.postgres.rows.ChangeMapper;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.WalMessage;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * One mapped table during a session. It is either served, and then the stream's changes are stored,
 * or withheld until a {@link TableCopy} has completed. Behind a large transaction, a served table
 * is withheld too, and its changes go to a {@link RowDeferral}. The stream's thread calls it.
 */
final class FollowedTable {
  /**
   * Called when {@link #isServed}, {@link #isResumable}, {@link #isPending} or {@link #getMapper}
   * has changed.
   */
  interface StateListener {
    void onChange(boolean hasNewSchema);
  }

  private final SourceContext context;
  private final Publication publication;
  private final PostgresConfig.Table mapping;
  private final Semaphore copyPermits;
  private final MisplacedRows misplacedRows;
  private final DeferredRowWriter rowWriter;
  private final StateListener listener;

  /** Not null while the table is served. */
  private @Nullable ChangeMapper mapper;

  /** Null unless the table is served. */
  private @Nullable RowDeferral deferral;

  /** Whether a message of {@link MisplacedRows} was skipped during the {@link #deferral}. */
  private boolean hasSkippedMarker;

  /** Null unless the table is served, and has no {@link #deferral}. */
  private @Nullable TruncationSweep sweep;

  private @Nullable TableCopy copy;
  private String publishedReason = "";
  private String catalogHash = "";
  private long inspectionNanos;

  /** Not null from an inspection of the catalog to the fence that confirms it. */
  private @Nullable UnconfirmedDdl unconfirmed;

  FollowedTable(
      SourceContext context,
      Publication publication,
      PostgresConfig.Table mapping,
      Semaphore copyPermits,
      MisplacedRows misplacedRows,
      DeferredRowWriter rowWriter,
      StateListener listener) {
    this.rowWriter = rowWriter;
    this.listener = listener;
    this.misplacedRows = misplacedRows;
    this.context = context;
    this.publication = publication;
    this.mapping = mapping;
    this.copyPermits = copyPermits;
  }

  String getKeyPattern() {
    return mapping.key().toString();
  }

  /** Returns whether another thread may store {@code key}. Its marker is then requested later. */
  boolean skipMarker(String key) {
    boolean isSkipped = (mapper == null || deferral != null) && mapping.key().matches(key);
    hasSkippedMarker |= isSkipped && deferral != null;
    return isSkipped;
  }

  boolean isServed() {
    return mapper != null;
  }

  boolean isDeferred() {
    return deferral != null;
  }

  /** Returns whether the stored records are the table's rows, so a later session needs no copy. */
  boolean isResumable() {
    return mapper != null && deferral == null && sweep == null;
  }

  /** Returns whether {@link #applyFence} has anything to do. */
  boolean isPending() {
    return !isResumable() || unconfirmed != null;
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
      if (deferral == null) {
        context.status().setTableProblem(mapping, null);
      }
    } catch (SourceException.CopyRequired e) {
      withholdTable(e, transaction);
    }
  }

  /**
   * Returns whether {@code hash}, from a {@link CatalogProbe}, is new, and then reads the table's
   * definition again.
   */
  boolean checkHash(String hash, TransactionBuffer transaction) throws SQLException {
    boolean isNew = hash.isEmpty() || !hash.equals(catalogHash);
    if (isNew) {
      resumeTable(getMapper().getSignature(), transaction);
    }
    return isNew;
  }

  /** Returns whether {@code hash} may result from a TRUNCATE alone. */
  boolean mayBeRewritten(String hash) {
    return CatalogProbe.differOnlyInFiles(hash, catalogHash);
  }

  /**
   * Spares {@link #checkHash} its two dozen queries if only the table's files are new. {@code hash}
   * and {@code trigger} must be from the connection's open snapshot.
   */
  void inspectFiles(String hash, DdlTrigger trigger) throws SQLException {
    TableSchema previous = getMapper().getTable();
    if (!mayBeRewritten(hash) || !trigger.equals(previous.trigger())) {
      return;
    }
    TableSchema table = previous.findRewritten(Catalog.readRelations(publication, mapping));
    try {
      if (table != null) {
        adoptDefinition(table, hash, getMapper().getSignature());
      }
    } catch (SourceException.CopyRequired _) {
      // Nothing has changed, so checkHash finds the same difference, and withholds the table.
    }
  }

  /** Called after {@link #checkHash}, with a later state of the trigger. */
  void checkTrigger(DdlTrigger trigger, TransactionBuffer transaction) throws SQLException {
    TableSchema table = getMapper().getTable();
    if (table.trigger().equals(trigger)) {
      return;
    } else if (table.needsTrigger() || table.withTrigger(trigger).needsTrigger()) {
      resumeTable(getMapper().getSignature(), transaction);
    } else {
      setMapper(table.withTrigger(trigger), getMapper().getSignature());
    }
  }

  void applyRowChange(
      WalMessage.Relation relation, WalMessage.RowChange change, TransactionBuffer transaction)
      throws InterruptedException {
    ChangeBacklog backlog = copy == null ? null : copy.getBacklog();
    if (mapper != null && mapper.hasLeaf(relation.oid())) {
      try {
        if (unconfirmed != null) {
          unconfirmed.applyRowChange(relation.oid());
        }
        if (deferral == null && !transaction.isLarge()) {
          mapper.applyRowChange(relation, change, transaction);
        } else {
          transaction.countRow(change.encoded().remaining());
          startDeferral(transaction).appendChange(mapper, transaction.getXid(), relation, change);
        }
      } catch (SourceException.CopyRequired e) {
        withholdTable(e, transaction);
      }
    } else if (backlog != null && backlog.getMapper().hasLeaf(relation.oid())) {
      backlog.appendChange(transaction.getXid(), relation, change);
    }
  }

  /** Returns whether a copy needs the changes of {@code xid} in one of {@code relationOids}. */
  boolean needsChanges(int xid, Set<Long> relationOids) {
    ChangeBacklog backlog = copy == null ? null : copy.getBacklog();
    return backlog != null
        && !backlog.isInSnapshot(xid)
        && relationOids.stream().anyMatch(backlog.getMapper()::hasLeaf);
  }

  /** Like {@link #applyRowChange}, for rows that stay in their spool. */
  void deferRows(long relationOid, TransactionBuffer transaction) {
    if (mapper != null && mapper.hasLeaf(relationOid)) {
      try {
        if (unconfirmed != null) {
          unconfirmed.applyRowChange(relationOid);
        }
        var _ = startDeferral(transaction);
      } catch (SourceException.CopyRequired e) {
        withholdTable(e, transaction);
      }
    }
  }

  /** Returns where the deferred rows of {@code relationOid} go, or null if they are not needed. */
  DeferredRowWriter.@Nullable Target findTarget(long relationOid) {
    return deferral != null && getMapper().hasLeaf(relationOid)
        ? new DeferredRowWriter.Target(getMapper(), deferral)
        : null;
  }

  /** Withholds the table, or restarts its copy, if the DDL of {@code message} can change rows. */
  void applyDdlMessage(DdlMessage message, TransactionBuffer transaction) {
    ChangeBacklog backlog = copy == null ? null : copy.getBacklog();
    // A copy without a backlog takes its snapshot later, and ends at a fence after that.
    ChangeMapper current = backlog == null ? mapper : backlog.getMapper();
    if (current == null || !message.tableOids().contains(current.getTable().getOid())) {
      return;
    }
    try {
      if (backlog == null) {
        Objects.requireNonNullElseGet(unconfirmed, UnconfirmedDdl::new)
            .applyMessage(
                message, transaction.getXid(), current.getTable(), current.getSignature());
      } else if (!backlog.isInSnapshot(transaction.getXid())) {
        throw new SourceException.CopyRequired("it was altered during its last copy");
      }
    } catch (SourceException.CopyRequired e) {
      withholdTable(e, transaction);
    }
  }

  /**
   * Withholds the table, or restarts its copy, if {@code relation} may have been its partition
   * without a message. The rest of the transaction would otherwise be served without that row.
   *
   * @param ownersByOid see {@link PartitionAncestry#mayHaveBelonged}
   */
  void checkAncestry(
      WalMessage.Relation relation,
      PartitionAncestry ancestry,
      Map<Long, TableSignature> ownersByOid,
      TransactionBuffer transaction)
      throws SQLException {
    ChangeBacklog backlog = copy == null ? null : copy.getBacklog();
    ChangeMapper current = backlog == null ? mapper : backlog.getMapper();
    if (current != null
        && current.getTable().isPartitioned()
        && !current.hasLeaf(relation.oid())
        && (backlog == null || !backlog.isInSnapshot(transaction.getXid()))
        && relation.columns().stream()
            .map(WalMessage.Column::name)
            .toList()
            .containsAll(current.getTable().listColumnNames())
        && ancestry.mayHaveBelonged(relation.oid(), current.getTable(), ownersByOid)) {
      withholdTable(
          new SourceException.CopyRequired(
              "a table that may have been its partition was written and removed"),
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
    if (unconfirmed != null) {
      unconfirmed.applyTruncate(truncate.relationOids());
    }
    long leafCount =
        mapper == null ? 0 : truncate.relationOids().stream().filter(mapper::hasLeaf).count();
    if (leafCount > 0 && leafCount < getMapper().getTable().listLeaves().size()) {
      withholdTable(new SourceException.CopyRequired("a partition was truncated"), transaction);
    } else if (leafCount > 0 && (deferral != null || transaction.isLarge())) {
      withholdTable(new SourceException.CopyRequired("it was truncated"), transaction);
    } else if (leafCount > 0) {
      if (transaction.deleteKeys(new KeyTemplate(mapping.key()))) {
        startSweep(transaction);
      }
      misplacedRows.exchangeKeys(mapping);
    }
  }

  /** Must follow the last message of an application's {@code transaction}. */
  void endChanges(TransactionBuffer transaction) {
    try {
      if (unconfirmed != null) {
        unconfirmed.requireMessagesOf(transaction.getXid());
      }
    } catch (SourceException.CopyRequired e) {
      withholdTable(e, transaction);
    }
  }

  /** Called when the stream has delivered every transaction before {@code startNanos}. */
  void applyFence(long startNanos, TransactionBuffer transaction)
      throws SQLException, InterruptedException {
    if (mapper != null) {
      if (unconfirmed != null && inspectionNanos < startNanos) {
        confirmDefinition(unconfirmed, transaction);
      }
      if (deferral != null) {
        finishDeferral(deferral, transaction);
      } else if (sweep != null) {
        finishSweep(sweep, transaction);
      }
    } else if (copy != null && copy.isCompleteBefore(startNanos)) {
      finishCopy(Objects.requireNonNull(copy.getBacklog()), transaction);
    } else if (copy != null && !copy.getReason().equals(publishedReason)) {
      publishedReason = copy.getReason();
      transaction.setWithheld(mapping, publishedReason);
    }
  }

  void close() {
    cancelCopy();
    cancelSweep();
    var _ = cancelDeferral(new SourceException.CopyRequired("its session ended"));
  }

  private void startSweep(TransactionBuffer transaction) {
    cancelSweep();
    sweep = new TruncationSweep(context, new KeyTemplate(mapping.key()), copyPermits);
    transaction.runWhenSealed(sweep::startThread);
    listener.onChange(false);
  }

  private void finishSweep(TruncationSweep running, TransactionBuffer transaction) {
    try {
      if (running.checkCompletion()) {
        sweep = null;
        listener.onChange(false);
        transaction.addFinalChange(
            Truncation.createEnd(new KeyTemplate(mapping.key()).formatWildcards()));
      }
    } catch (SourceException.CopyRequired e) {
      withholdTable(e, transaction);
    }
  }

  private void cancelSweep() {
    if (sweep != null) {
      sweep.cancelSweep();
      sweep = null;
    }
  }

  private RowDeferral startDeferral(TransactionBuffer transaction) {
    if (sweep != null) {
      // The withholding ends the truncation, and only a copy deletes the remaining records.
      throw new SourceException.CopyRequired("a large transaction followed its TRUNCATE");
    }
    if (deferral == null) {
      deferral = new RowDeferral(rowWriter, transaction);
      listener.onChange(false);
      transaction.setWithheld(
          mapping, "a large transaction of table " + mapping.table() + " is being stored");
      context
          .status()
          .setTableProblem(mapping, "has a transaction above postgres.transaction_buffer");
    }
    return deferral;
  }

  private void finishDeferral(RowDeferral rows, TransactionBuffer transaction)
      throws InterruptedException {
    try {
      if (rows.finishChanges(transaction)) {
        deferral = null;
        listener.onChange(false);
        transaction.setWithheld(mapping, null);
        context.status().setTableProblem(mapping, null);
        if (hasSkippedMarker) {
          hasSkippedMarker = false;
          misplacedRows.exchangeKeys(mapping);
        }
      }
    } catch (SourceException.CopyRequired e) {
      withholdTable(e, transaction);
    }
  }

  /** The result completes once no deferred change can be stored. */
  private CompletableFuture<Void> cancelDeferral(SourceException.CopyRequired cause) {
    RowDeferral cancelled = deferral;
    deferral = null;
    return cancelled == null
        ? CompletableFuture.completedFuture(null)
        : cancelled.cancelDeferral(cause);
  }

  private void cancelCopy() {
    if (copy != null) {
      copy.cancelCopy();
      copy = null;
    }
  }

  private void confirmDefinition(UnconfirmedDdl ddl, TransactionBuffer transaction) {
    try {
      ddl.requireAllMessages();
      unconfirmed = null;
      setMapper(getMapper().getTable(), getMapper().getSignature().toConfirmed());
      listener.onChange(false);
    } catch (SourceException.CopyRequired e) {
      withholdTable(e, transaction);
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
      if (!transaction.replayBacklog(backlog)) {
        startDeferral(transaction).prependBacklog(backlog);
        hasSkippedMarker = true;
        Objects.requireNonNull(copy).detachBacklog();
        cancelCopy();
        return;
      }
      cancelCopy();
      transaction.setWithheld(mapping, null);
      misplacedRows.exchangeKeys(mapping);
      context.status().setTableProblem(mapping, null);
    } catch (SourceException.CopyRequired e) {
      withholdTable(e, transaction);
    }
  }

  void withholdTable(SourceException.CopyRequired cause, TransactionBuffer transaction) {
    cancelCopy();
    cancelSweep();
    CompletableFuture<Void> deferredRows = cancelDeferral(cause);
    mapper = null;
    unconfirmed = null;
    listener.onChange(false);
    copy = new TableCopy(context, mapping, SourceException.describeFailure(cause), copyPermits);
    context.status().recordTableCopy(mapping, SourceException.describeFailure(cause));
    publishedReason = copy.getReason();
    transaction.setWithheld(mapping, publishedReason);
    Runnable start = copy::startThread;
    transaction.runWhenSealed(
        () -> {
          var _ = deferredRows.thenRun(start);
        });
  }

  /** Serves the table under its current definition, unless that has other rows than {@code old}. */
  private void inspectCatalog(TableSignature old) throws SQLException {
    SqlConnection connection = publication.connection();
    connection.beginSnapshot();
    try {
      publication.requireAllOperations();
      TableSchema table = new TableCheck(publication, mapping).requireSchema();
      adoptDefinition(
          table, CatalogProbe.queryState(publication, List.of(table)).hashes().getFirst(), old);
    } finally {
      connection.execute("ROLLBACK");
    }
  }

  private void adoptDefinition(TableSchema table, String hash, TableSignature old) {
    UnconfirmedDdl ddl = Objects.requireNonNullElseGet(unconfirmed, UnconfirmedDdl::new);
    TableSchema previous = mapper == null ? null : mapper.getTable();
    List<TableSchema.Relation> added;
    if (previous != null
        && table.trigger().isInstalled()
        && table.trigger().equals(previous.trigger())) {
      // The trigger's messages decide whether the new partitions and files change a row.
      requireSameRows(old, table.withFilesOf(previous));
      added = table.listPartitionsNotIn(previous);
      added.forEach(ddl::expectMessage);
      table.listRewrittenSince(previous).forEach(ddl::expectMessage);
    } else {
      requireSameRows(old, table);
      added = table.listPartitionsAbove(old.confirmed().maxPartitionOid());
      table.listPartitionsAbove(old.partitions().maxOid()).forEach(ddl::expectMessage);
    }
    added.forEach(ddl::addPartition);
    ddl.recordPrevious(previous);
    unconfirmed = ddl;
    setMapper(table, context.createSignature(table).withConfirmed(old.confirmed().without(added)));
    listener.onChange(true);
    inspectionNanos = context.clock().getAsLong();
    catalogHash = hash;
  }

  private void requireSameRows(TableSignature old, TableSchema table) {
    String difference = old.findDifference(table, context.createSignature(table));
    if (difference != null) {
      throw new SourceException.CopyRequired(difference);
    }
  }

  private void setMapper(TableSchema table, TableSignature signature) {
    mapper = new ChangeMapper(context.createMapperContext(), table, signature);
  }
}
