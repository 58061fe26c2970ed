package dev.candor.server.postgres.wal;

import dev.candor.server.postgres.sql.RowEncoding;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Presents a replication stream as whole transactions in commit order.
 *
 * <p>The server sends a large transaction in blocks while it still runs, and this class spools
 * them. Otherwise its whole transfer would follow its commit, and delay the next fence by that
 * long.
 */
public final class WalReader implements AutoCloseable {
  private static final long STATUS_INTERVAL_BYTES = 8 << 20;

  /**
   * SQLSTATE prefixes of errors that a resumed stream would meet again, as for a row whose text
   * exceeds 1 GB: invalid data, no memory, an exceeded limit, and internal errors.
   */
  private static final List<String> UNDECODABLE_STATES = List.of("22", "53200", "54", "XX");

  /** {@code arrivalIndex} counts the Relation messages that the server had sent before. */
  private record Description(WalMessage.Relation relation, long arrivalIndex) {}

  private final PGReplicationStream stream;
  private final SqlConnection connection;
  private final RowEncoding encoding;
  private final Path spoolDirectory;
  private final Map<Integer, TransactionSpool> spoolsByXid = new HashMap<>();

  /** What the server assumes this client knows in a transaction that is not streamed. */
  private final Map<Long, Description> descriptionsByOid = new HashMap<>();

  /** For each spool, its last description of each relation. */
  private final Map<Integer, Map<Long, Description>> spooledDescriptionsByXid = new HashMap<>();

  /** The descriptions that have been read from the spool of {@link #committedXid}. */
  private final Map<Long, WalMessage.Relation> replayedRelationsByOid = new HashMap<>();

  /** The streamed transaction whose messages are being returned. */
  private @Nullable Integer committedXid;

  private long replayedBytes;
  private long descriptionCount;

  public WalReader(
      PGReplicationStream stream,
      SqlConnection connection,
      RowEncoding encoding,
      Path spoolDirectory) {
    this.encoding = encoding;
    this.connection = connection;
    this.stream = stream;
    this.spoolDirectory = spoolDirectory;
  }

  /** Never returns one of the {@code Stream} messages. */
  public WalMessage readMessage() throws SQLException {
    try {
      return committedXid != null ? readSpooled(committedXid) : readLive();
    } catch (IOException e) {
      throw describeSpoolFailure(e);
    }
  }

  /** Returns the description under which the last returned change of {@code oid} was written. */
  public WalMessage.Relation getRelation(long oid) {
    WalMessage.Relation replayed = replayedRelationsByOid.get(oid);
    return replayed != null
        ? replayed
        : Objects.requireNonNull(descriptionsByOid.get(oid)).relation;
  }

  /** Returns whether the server sent the current transaction in blocks. */
  public boolean isStreamed() {
    return committedXid != null;
  }

  /** Returns how many messages of the current transaction remain, or 0 if that is unknown. */
  public long getUnreadCount() {
    TransactionSpool spool = committedXid == null ? null : spoolsByXid.get(committedXid);
    return spool == null ? 0 : spool.getUnreadCount();
  }

  /** Lets the server discard the WAL before {@code lsn}. */
  public void confirmLsn(long lsn) throws SQLException {
    stream.setFlushedLSN(LogSequenceNumber.valueOf(lsn));
    stream.setAppliedLSN(LogSequenceNumber.valueOf(lsn));
    stream.forceUpdateStatus();
  }

  @Override
  public void close() {
    List.copyOf(spoolsByXid.keySet()).forEach(this::discardSpool);
  }

  private WalMessage readLive() throws SQLException, IOException {
    while (true) {
      WalMessage message = WalDecoder.decodeMessage(readBuffer(), encoding);
      switch (message) {
        case WalMessage.StreamStart(int xid) -> spoolBlock(xid);
        case WalMessage.StreamAbort(int xid, int abortedXid) -> {
          if (xid == abortedXid) {
            discardSpool(xid);
          }
        }
        case WalMessage.StreamCommit(int xid, WalMessage.Begin begin) -> {
          TransactionSpool spool = spoolsByXid.get(xid);
          if (spool != null) {
            spool.removeAborted(connection, xid);
          }
          spooledDescriptionsByXid
              .getOrDefault(xid, Map.of())
              .values()
              .forEach(this::recordDescription);
          committedXid = xid;
          return begin;
        }
        case WalMessage.Relation relation -> {
          recordDescription(new Description(relation, descriptionCount++));
          return message;
        }
        default -> {
          return message;
        }
      }
    }
  }

  private void spoolBlock(int xid) throws SQLException, IOException {
    for (ByteBuffer buffer = readBuffer();
        !WalDecoder.isStreamStop(buffer);
        buffer = readBuffer()) {
      TransactionSpool spool = spoolsByXid.get(xid);
      if (spool == null) {
        spool = new TransactionSpool(spoolDirectory);
        spoolsByXid.put(xid, spool);
      }
      spool.appendMessage(WalDecoder.removeXid(buffer, xid), buffer);
      if (WalDecoder.isRelation(buffer)) {
        var relation = (WalMessage.Relation) WalDecoder.decodeMessage(buffer, encoding);
        spooledDescriptionsByXid
            .computeIfAbsent(xid, _ -> new HashMap<>())
            .put(relation.oid(), new Description(relation, descriptionCount++));
      }
    }
  }

  /** A rollback to a savepoint releases its locks, so DDL can outdate a spooled description. */
  private void recordDescription(Description description) {
    descriptionsByOid.merge(
        description.relation.oid(),
        description,
        BinaryOperator.maxBy(Comparator.comparingLong(Description::arrivalIndex)));
  }

  private WalMessage readSpooled(int xid) throws IOException, SQLException {
    TransactionSpool spool = spoolsByXid.get(xid);
    ByteBuffer buffer = spool == null ? null : spool.readMessage();
    if (buffer != null) {
      // A long replay reads nothing from the server, which would otherwise time out.
      replayedBytes += buffer.remaining();
      if (replayedBytes >= STATUS_INTERVAL_BYTES) {
        replayedBytes = 0;
        stream.forceUpdateStatus();
      }
      WalMessage message = WalDecoder.decodeMessage(buffer, encoding);
      if (message instanceof WalMessage.Relation relation) {
        replayedRelationsByOid.put(relation.oid(), relation);
      }
      return message;
    }
    replayedRelationsByOid.clear();
    discardSpool(xid);
    committedXid = null;
    return new WalMessage.Commit();
  }

  private ByteBuffer readBuffer() throws SQLException {
    ByteBuffer buffer;
    try {
      buffer = stream.read();
    } catch (SQLException e) {
      if (UNDECODABLE_STATES.stream().anyMatch(String.valueOf(e.getSQLState())::startsWith)) {
        throw new SourceException.SnapshotRequired(
            "the server cannot decode a change: " + SourceException.describeFailure(e));
      }
      throw e;
    }
    if (buffer == null) {
      throw new SourceException("the server ended the replication stream");
    }
    return buffer;
  }

  private void discardSpool(int xid) {
    spooledDescriptionsByXid.remove(xid);
    TransactionSpool spool = spoolsByXid.remove(xid);
    try {
      if (spool != null) {
        spool.close();
      }
    } catch (IOException e) {
      throw describeSpoolFailure(e);
    }
  }

  private SourceException describeSpoolFailure(IOException failure) {
    return new SourceException("cannot spool a transaction in " + spoolDirectory + ": " + failure);
  }
}
