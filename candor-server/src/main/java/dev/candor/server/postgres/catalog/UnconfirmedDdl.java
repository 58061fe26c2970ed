package dev.candor.server.postgres.catalog;

import dev.candor.server.postgres.sql.SourceException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Matches one served table's catalog changes with their messages in the stream. The catalog is read
 * ahead of the stream, and the two meet at the first fence that starts after the read. Each method
 * throws {@link SourceException.CopyRequired} unless the stored rows remain those of the table.
 *
 * <p>Any role can forge a {@link DdlMessage}. One that is forged can cause a copy, but cannot
 * prevent the copy that a message of the trigger causes, nor make a partition count early.
 */
public final class UnconfirmedDdl {
  /** The partitions that were attached since the last confirmation. */
  private final Map<Long, TableSchema.Storage> addedByOid = new HashMap<>();

  /** Those of {@link #addedByOid} whose attachment may follow the stream's position. */
  private final Set<Long> unattachedOids = new HashSet<>();

  /** Those of {@link #addedByOid} that have had a row change. */
  private final Set<Long> writtenOids = new HashSet<>();

  /** The relations that were attached or got a new file, for which no message has arrived. */
  private final Map<Long, TableSchema.Storage> unexplainedByOid = new HashMap<>();

  /** Whether a served column may have been a generated one since the last confirmation. */
  private boolean mayHaveBeenGenerated;

  /** Records the definition that a new one replaces; null if only its signature is known. */
  public void recordPrevious(@Nullable TableSchema previous) {
    mayHaveBeenGenerated |= previous == null || hasGeneratedColumn(previous);
  }

  /** Called at the end of the transaction {@code xid}, which must not appear without its DDL. */
  public void requireMessagesOf(int xid) {
    for (TableSchema.Storage storage : unexplainedByOid.values()) {
      if ((int) storage.xmin() == xid || (int) storage.attachXmin() == xid) {
        throw new SourceException.CopyRequired(
            "a transaction attached or rewrote a relation without a message of the event trigger");
      }
    }
  }

  /** Records {@code partition} as attached at an unknown position. */
  public void addPartition(TableSchema.Relation partition) {
    addedByOid.put(partition.oid(), partition.storage());
    // No other transaction can precede the creation, and writtenOids covers that one.
    if (!partition.storage().isCreatedAsPartition()) {
      unattachedOids.add(partition.oid());
    }
  }

  /** Requires a {@link DdlMessage} or a TRUNCATE of {@code relation} before the confirmation. */
  public void expectMessage(TableSchema.Relation relation) {
    unexplainedByOid.put(relation.oid(), relation.storage());
  }

  public void applyRowChange(long leafOid) {
    for (long oid = leafOid; addedByOid.containsKey(oid); oid = addedByOid.get(oid).parentOid()) {
      if (unattachedOids.contains(oid)) {
        throw new SourceException.CopyRequired("a row may precede the attachment of its partition");
      }
      writtenOids.add(oid);
    }
  }

  public void applyTruncate(List<Long> relationOids) {
    relationOids.forEach(unexplainedByOid::remove);
  }

  /** {@code table} and {@code signature} were read after the commit of {@code xid}. */
  public void applyMessage(
      DdlMessage message, int xid, TableSchema table, TableSignature signature) {
    if (message.rewriteReasons() == 0) {
      applyAttachment(message, xid);
    } else if (message.rewriteReasons() == DdlMessage.RESTRICTED_ENTRY) {
      throw new SourceException.CopyRequired(
          "a partition was published with a row filter or a column list");
    } else if (mayChangeRows(message, table, signature)) {
      throw new SourceException.CopyRequired("it was rewritten");
    }
    message.relationOids().forEach(unexplainedByOid::remove);
  }

  /** Called when the stream has delivered every transaction that the last catalog read showed. */
  public void requireAllMessages() {
    if (!unexplainedByOid.isEmpty()) {
      throw new SourceException.CopyRequired(
          "a partition was attached or rewritten without a message of the event trigger");
    }
  }

  private void applyAttachment(DdlMessage message, int xid) {
    if (!message.isEmpty()) {
      throw new SourceException.CopyRequired("a partition with rows was attached");
    }
    for (long oid : message.relationOids()) {
      TableSchema.Storage added = addedByOid.get(oid);
      if (added == null || writtenOids.contains(oid)) {
        throw new SourceException.CopyRequired("a partition was attached and removed");
      } else if ((int) added.attachXmin() == xid) {
        unattachedOids.remove(oid);
      }
    }
  }

  /** Only a generated column's expression can be changed on a partition alone. */
  private boolean mayChangeRows(DdlMessage message, TableSchema table, TableSignature signature) {
    boolean isAltered = signature.columnsHash() != signature.confirmed().columnsHash();
    int reasons = message.rewriteReasons();
    if ((reasons & ~(DdlMessage.DEFAULT_VALUE | DdlMessage.COLUMN_TYPE)) != 0) {
      return true;
    } else if (hasGeneratedColumn(table)) {
      return isAltered || table.isPartitioned();
    }
    // DROP EXPRESSION may have followed the rewrite.
    return isAltered && (mayHaveBeenGenerated || (reasons & DdlMessage.COLUMN_TYPE) != 0);
  }

  private static boolean hasGeneratedColumn(TableSchema table) {
    return table.columns().stream().anyMatch(TableSchema.Column::isGenerated);
  }
}
