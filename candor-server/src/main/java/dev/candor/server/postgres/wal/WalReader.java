package dev.candor.server.postgres.wal;

import dev.candor.core.lease.Stamps;
import dev.candor.server.postgres.sql.RowEncoding;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.WalDecoder;
import dev.candor.server.postgres.sql.WalMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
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

  private static final long KEEP_ALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_READ_AHEAD_BYTES = 4 << 20;

  /**
   * SQLSTATE prefixes of errors that a resumed stream would meet again, as for a row whose text
   * exceeds 1 GB: invalid data, no memory, an exceeded limit, and internal errors.
   */
  private static final List<String> UNDECODABLE_STATES = List.of("22", "53200", "54", "XX");

  /** {@code arrivalIndex} counts the Relation messages that the server had sent before. */
  private record Description(WalMessage.Relation relation, long arrivalIndex) {}

  /**
   * The unread rows of a transaction. The receiver must close {@code spooled}.
   *
   * @param relations each description that one of the rows may have
   */
  public record DetachedRows(SpooledTransaction spooled, List<WalMessage.Relation> relations) {}

  /** Sees rows of open transactions before {@link #readMessage} returns them. */
  public interface BlockListener {
    BlockListener NONE =
        new BlockListener() {
          @Override
          public boolean addRow(
              int xid, long firstIndex, WalMessage.Relation relation, WalMessage.RowChange change) {
            return false;
          }

          @Override
          public void removeTransaction(int xid) {}
        };

    /**
     * Receives a row that directly follows one of the same relation and subtransaction.
     *
     * @param firstIndex the {@link #getMessageIndex} of the first of those rows
     * @return false to receive no further row of {@code xid}
     */
    boolean addRow(
        int xid, long firstIndex, WalMessage.Relation relation, WalMessage.RowChange change)
        throws InterruptedException;

    /** Called once {@code xid} has been read or rolled back. */
    void removeTransaction(int xid);
  }

  private final PGReplicationStream stream;
  private final SqlConnection connection;
  private final RowEncoding encoding;
  private final Path spoolDirectory;
  private final Map<Integer, SpooledTransaction> spoolsByXid = new HashMap<>();

  /** What the server assumes this client knows in a transaction that is not streamed. */
  private final Map<Long, Description> descriptionsByOid = new HashMap<>();

  /** For each spool, its last description of each relation. */
  private final Map<Integer, Map<Long, Description>> spooledDescriptionsByXid = new HashMap<>();

  /** What remains of the current transaction after {@link #detachRows}. */
  private final Queue<WalMessage> remainingMessages = new ArrayDeque<>();

  /** What {@link #findUnreadMessage} has received, and {@link #readMessage} has not. */
  private final Queue<ByteBuffer> unreadBuffers = new ArrayDeque<>();

  /** The streamed transaction whose messages are being returned. */
  private @Nullable Integer committedXid;

  private BlockListener listener = BlockListener.NONE;
  private long replayedBytes;
  private long keepAliveNanos = Stamps.NONE;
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

  public void setListener(BlockListener newListener) {
    listener = newListener;
  }

  /** Never returns one of the {@code Stream} messages. */
  public WalMessage readMessage() throws SQLException, InterruptedException {
    try {
      return committedXid != null ? readSpooled(committedXid) : readLive();
    } catch (IOException e) {
      throw describeSpoolFailure(e);
    }
  }

  /**
   * Reads ahead to the first logical message that satisfies {@code predicate}, without consuming
   * anything. Returns null if a streamed transaction may have one, or it is too far ahead.
   */
  public WalMessage.@Nullable Logical findUnreadMessage(Predicate<WalMessage.Logical> predicate)
      throws SQLException {
    if (committedXid != null || !spoolsByXid.isEmpty()) {
      return null;
    }
    Iterator<ByteBuffer> received = List.copyOf(unreadBuffers).iterator();
    for (long byteCount = 0; byteCount < MAX_READ_AHEAD_BYTES; ) {
      ByteBuffer buffer;
      if (received.hasNext()) {
        buffer = received.next();
      } else {
        buffer = receiveBuffer();
        unreadBuffers.add(buffer);
      }
      byteCount += buffer.remaining();
      if (WalDecoder.isStreamStart(buffer)) {
        break;
      } else if (WalDecoder.isLogical(buffer)
          && WalDecoder.decodeMessage(buffer.duplicate(), encoding)
              instanceof WalMessage.Logical logical
          && predicate.test(logical)) {
        return logical;
      }
    }
    return null;
  }

  /** Returns the description under which the last returned change of {@code oid} was written. */
  public WalMessage.Relation getRelation(long oid) {
    SpooledTransaction spool = findCommittedSpool();
    WalMessage.Relation replayed = spool == null ? null : spool.findRelation(oid);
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
    SpooledTransaction spool = findCommittedSpool();
    return spool == null ? 0 : spool.getUnreadCount();
  }

  /** Returns the index of the last returned message in its spool, or -1 if it has none. */
  public long getMessageIndex() {
    SpooledTransaction spool = findCommittedSpool();
    return spool == null ? -1 : spool.getReadCount() - 1;
  }

  /** Skips rows that the {@link BlockListener} has received. */
  public void skipRows(int count) {
    try {
      Objects.requireNonNull(findCommittedSpool()).skipMessages(count);
    } catch (IOException e) {
      throw describeSpoolFailure(e);
    }
  }

  /** Returns the relations of the unread rows, or null unless {@link #detachRows} may follow. */
  public @Nullable Set<Long> findDetachableOids() {
    SpooledTransaction spool = findCommittedSpool();
    return spool != null && spool.isSummarized() ? spool.listUnreadOids() : null;
  }

  /** Leaves only the logical messages of the current transaction to {@link #readMessage}. */
  public DetachedRows detachRows() {
    SpooledTransaction spool = Objects.requireNonNull(findCommittedSpool());
    var rows = new DetachedRows(spool, spool.prepareRelations(this::getRelation));
    remainingMessages.addAll(spool.listUnreadMessages());
    spoolsByXid.remove(committedXid);
    return rows;
  }

  /**
   * Must be called during long work that reads no message. The server ends a connection that is
   * silent for {@code wal_sender_timeout}.
   */
  public void keepAlive(long nowNanos) throws SQLException {
    if (nowNanos - keepAliveNanos >= KEEP_ALIVE_INTERVAL_NANOS) {
      keepAliveNanos = nowNanos;
      stream.forceUpdateStatus();
    }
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

  private @Nullable SpooledTransaction findCommittedSpool() {
    return committedXid == null ? null : spoolsByXid.get(committedXid);
  }

  private WalMessage readLive() throws SQLException, IOException, InterruptedException {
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
          SpooledTransaction spool = spoolsByXid.get(xid);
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

  private void spoolBlock(int xid) throws SQLException, IOException, InterruptedException {
    for (ByteBuffer buffer = readBuffer();
        !WalDecoder.isStreamStop(buffer);
        buffer = readBuffer()) {
      SpooledTransaction spool = spoolsByXid.get(xid);
      if (spool == null) {
        spool = new SpooledTransaction(spoolDirectory, encoding);
        spoolsByXid.put(xid, spool);
      }
      WalMessage.Relation relation = spool.appendMessage(WalDecoder.removeXid(buffer, xid), buffer);
      if (relation != null) {
        spooledDescriptionsByXid
            .computeIfAbsent(xid, _ -> new HashMap<>())
            .put(relation.oid(), new Description(relation, descriptionCount++));
      }
      spool.reportRow(xid, buffer, listener);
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
    SpooledTransaction spool = spoolsByXid.get(xid);
    WalMessage message = spool == null ? remainingMessages.poll() : spool.readMessage();
    if (message instanceof WalMessage.RowChange change) {
      // A long replay reads nothing from the server, which would otherwise time out.
      replayedBytes += change.encoded().remaining();
      if (replayedBytes >= STATUS_INTERVAL_BYTES) {
        replayedBytes = 0;
        stream.forceUpdateStatus();
      }
    }
    if (message != null) {
      return message;
    }
    discardSpool(xid);
    committedXid = null;
    return new WalMessage.Commit();
  }

  private ByteBuffer readBuffer() throws SQLException {
    return unreadBuffers.isEmpty() ? receiveBuffer() : unreadBuffers.remove();
  }

  private ByteBuffer receiveBuffer() throws SQLException {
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
    listener.removeTransaction(xid);
    spooledDescriptionsByXid.remove(xid);
    SpooledTransaction spool = spoolsByXid.remove(xid);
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
