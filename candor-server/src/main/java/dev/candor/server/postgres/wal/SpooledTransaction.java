package dev.candor.server.postgres.wal;

import dev.candor.server.postgres.catalog.DdlMessage;
import dev.candor.server.postgres.sql.RowEncoding;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.WalDecoder;
import dev.candor.server.postgres.sql.WalMessage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that the server sends in blocks. Its messages are in a {@link TransactionSpool},
 * and a summary tells what the unread ones affect, so that another thread can read their rows.
 */
public final class SpooledTransaction implements Closeable {
  /** The size of a summary's messages, each of which counts as at least 100 bytes. */
  private static final int MAX_SUMMARY_BYTES = 1 << 20;

  private record Entry(long index, int xid, WalMessage message) {}

  private final TransactionSpool spool;
  private final RowEncoding encoding;

  /** The messages other than rows after {@link #barrierIndex}. */
  private final List<Entry> entries = new ArrayList<>();

  private final Long2LongHashMap lastRowIndexesByOid = new Long2LongHashMap(-1);

  private final Map<Long, WalMessage.Relation> appendedRelationsByOid = new HashMap<>();

  /** The descriptions that apply to the next row that is read. */
  private final Map<Long, WalMessage.Relation> relationsByOid = new HashMap<>();

  /** The last message that must be applied in order with the rows before it. */
  private long barrierIndex = -1;

  /** The first of the consecutive rows of one relation and subtransaction that end the spool. */
  private long runIndex;

  private long runOid = -1;
  private int runXid;
  private boolean isObserved = true;
  private long summaryBytes;
  private long messageCount;

  SpooledTransaction(Path directory, RowEncoding encoding) throws IOException {
    spool = new TransactionSpool(directory);
    this.encoding = encoding;
  }

  /** Returns the message if it is a description, or else null. */
  WalMessage.@Nullable Relation appendMessage(int xid, ByteBuffer buffer) throws IOException {
    long index = messageCount++;
    spool.appendMessage(xid, buffer);
    if (WalDecoder.isRowChange(buffer)) {
      long oid = WalDecoder.getRelationOid(buffer);
      lastRowIndexesByOid.put(oid, index);
      runIndex = oid == runOid && xid == runXid ? runIndex : index;
      runOid = oid;
      runXid = xid;
      return null;
    }
    runOid = -1;
    summaryBytes += Math.max(100, buffer.remaining());
    WalMessage message = WalDecoder.decodeMessage(buffer, encoding);
    entries.add(new Entry(index, xid, message));
    if (summaryBytes > MAX_SUMMARY_BYTES
        || message instanceof WalMessage.Truncate
        || (message instanceof WalMessage.Logical logical
            && logical.prefix().equals(DdlMessage.PREFIX))) {
      barrierIndex = index;
      entries.clear();
      summaryBytes = 0;
    }
    if (message instanceof WalMessage.Relation relation) {
      appendedRelationsByOid.put(relation.oid(), relation);
      return relation;
    }
    return null;
  }

  /**
   * Passes {@code buffer}, the last appended message, to {@code listener} if it continues a run.
   */
  void reportRow(int xid, ByteBuffer buffer, WalReader.BlockListener listener)
      throws InterruptedException {
    if (isObserved && runOid >= 0 && runIndex < messageCount - 1) {
      WalMessage.Relation relation = appendedRelationsByOid.get(runOid);
      isObserved =
          relation != null
              && listener.addRow(
                  xid,
                  runIndex,
                  relation,
                  (WalMessage.RowChange) WalDecoder.decodeMessage(buffer, encoding));
    }
  }

  void skipMessages(int count) throws IOException {
    spool.skipMessages(count);
  }

  void removeAborted(SqlConnection connection, int xid) throws SQLException {
    spool.removeAborted(connection, xid);
  }

  /** Returns the next message that was not rolled back, or null at the end. */
  public @Nullable WalMessage readMessage() throws IOException {
    ByteBuffer buffer = spool.readMessage();
    if (buffer == null) {
      return null;
    }
    WalMessage message = WalDecoder.decodeMessage(buffer, encoding);
    if (message instanceof WalMessage.Relation relation) {
      relationsByOid.put(relation.oid(), relation);
    }
    return message;
  }

  /** Returns the last description of {@code oid} that has been read, or null. */
  public WalMessage.@Nullable Relation findRelation(long oid) {
    return relationsByOid.get(oid);
  }

  long getUnreadCount() {
    return spool.getUnreadCount();
  }

  /** Returns whether no unread message is a TRUNCATE or DDL, or is missing from the summary. */
  boolean isSummarized() {
    return getReadCount() > barrierIndex;
  }

  /** Returns the relations of the unread rows, including rows that were rolled back. */
  Set<Long> listUnreadOids() {
    Set<Long> oids = new HashSet<>(lastRowIndexesByOid.keySet());
    oids.removeIf(oid -> lastRowIndexesByOid.get((long) oid) < getReadCount());
    return oids;
  }

  /** Returns the unread logical messages that were not rolled back. */
  List<WalMessage> listUnreadMessages() {
    return streamUnreadEntries()
        .filter(
            entry -> entry.message instanceof WalMessage.Logical && spool.isCommitted(entry.xid))
        .map(Entry::message)
        .toList();
  }

  /**
   * Returns each description that an unread row may have.
   *
   * @param defaults returns the description of a relation that the spool does not describe
   */
  List<WalMessage.Relation> prepareRelations(LongFunction<WalMessage.Relation> defaults) {
    Set<Long> oids = listUnreadOids();
    List<WalMessage.Relation> relations = new ArrayList<>(relationsByOid.values());
    streamUnreadEntries()
        .map(Entry::message)
        .filter(WalMessage.Relation.class::isInstance)
        .forEach(message -> relations.add((WalMessage.Relation) message));
    relations.removeIf(relation -> !oids.contains(relation.oid()));
    Set<Long> describedOids =
        relations.stream().map(WalMessage.Relation::oid).collect(Collectors.toSet());
    for (long oid : oids) {
      WalMessage.Relation current = relationsByOid.computeIfAbsent(oid, defaults::apply);
      if (!describedOids.contains(oid)) {
        relations.add(current);
      }
    }
    return relations;
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }

  private Stream<Entry> streamUnreadEntries() {
    return entries.stream().filter(entry -> entry.index >= getReadCount());
  }

  long getReadCount() {
    return messageCount - spool.getUnreadCount();
  }
}
