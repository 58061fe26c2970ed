package dev.candor.server.postgres.sql;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message of pgoutput's protocol version 2. */
public sealed interface WalMessage {
  /** {@code commitLsn} is the start of the commit record. */
  record Begin(long commitLsn, long commitMicros, int xid) implements WalMessage {}

  record Commit() implements WalMessage {}

  /** The transaction has a replication origin, whose timestamp replaces its commit time. */
  record Origin() implements WalMessage {}

  /** Starts a block of messages of a transaction that has not committed. */
  record StreamStart(int xid) implements WalMessage {}

  /** {@code abortedXid} is {@code xid} or one of its subtransactions. */
  record StreamAbort(int xid, int abortedXid) implements WalMessage {}

  /** {@code begin} is what the server sends for the same transaction if it does not stream it. */
  record StreamCommit(int xid, Begin begin) implements WalMessage {}

  /** Precedes the first change of a relation, and the first one after its definition changed. */
  record Relation(long oid, List<Column> columns) implements WalMessage {}

  record Column(boolean isIdentity, String name, long typeOid) {}

  /**
   * An INSERT, UPDATE or DELETE.
   *
   * @param oldRow null for an INSERT, and for an UPDATE that keeps the identity index's columns
   * @param newRow null for a DELETE
   * @param encoded the whole message
   */
  record RowChange(
      long relationOid, @Nullable Tuple oldRow, @Nullable Tuple newRow, ByteBuffer encoded)
      implements WalMessage {
    public boolean isInsert() {
      return encoded.get(0) == 'I';
    }
  }

  record Truncate(List<Long> relationOids) implements WalMessage {}

  /** The result of {@code pg_logical_emit_message}. */
  record Logical(String prefix, String content) implements WalMessage {}

  /** The name of a type. */
  record Ignored() implements WalMessage {}
}
