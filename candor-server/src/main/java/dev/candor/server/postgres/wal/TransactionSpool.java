package dev.candor.server.postgres.wal;

import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.WalDecoder;
import dev.candor.server.postgres.sql.XidSnapshot;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one uncommitted transaction, in a temporary file. All appends precede all reads.
 */
public final class TransactionSpool implements Closeable {
  private static final int BUFFER_BYTES = 64 << 10;

  /** A query that outlasts the socket's timeout would end every session at the same commit. */
  private static final int MAX_QUERY_XID_COUNT = 50_000;

  private static final String ABORTED_QUERY =
      "SELECT xid FROM unnest(?::int8[]) xid WHERE "
          + XidSnapshot.formatStatus("xid")
          + " = 'aborted'";

  private final FileChannel file;
  private final DataOutputStream output;
  private final IntHashSet xids = new IntHashSet();
  private @Nullable DataInputStream input;
  private long messageCount;

  public TransactionSpool(Path directory) throws IOException {
    // On Unix this unlinks the file at once, so a crash leaves nothing behind.
    file =
        FileChannel.open(
            Files.createTempFile(directory, "transaction", ".spool"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    output =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES));
  }

  /** {@code xid} is the transaction or subtransaction that made the change. */
  public void appendMessage(int xid, ByteBuffer message) throws IOException {
    xids.add(xid);
    output.writeLong(((long) xid << Integer.SIZE) | message.remaining());
    output.write(message.array(), message.arrayOffset() + message.position(), message.remaining());
    messageCount++;
  }

  /**
   * Asks the server which subtransactions were rolled back. The stream omits the abort of one that
   * the server had spilled to disk before it sent it (journal/postgres.md).
   */
  void removeAborted(SqlConnection connection, int committedXid) throws SQLException {
    long[] subtransactionXids =
        xids.stream()
            .filter(xid -> xid != committedXid)
            .mapToLong(Integer::toUnsignedLong)
            .toArray();
    for (int start = 0; start < subtransactionXids.length; start += MAX_QUERY_XID_COUNT) {
      int end = Math.min(start + MAX_QUERY_XID_COUNT, subtransactionXids.length);
      connection
          .queryRows(
              ABORTED_QUERY,
              row -> (int) row.getLong(1),
              (Object) Arrays.copyOfRange(subtransactionXids, start, end))
          .forEach(xids::remove);
    }
  }

  boolean isCommitted(int xid) {
    return xids.contains(xid);
  }

  long getUnreadCount() {
    return messageCount;
  }

  /** Returns the next message that was not rolled back, or null at the end. */
  public @Nullable ByteBuffer readMessage() throws IOException {
    if (input == null) {
      output.flush();
      input =
          new DataInputStream(
              new BufferedInputStream(Channels.newInputStream(file.position(0)), BUFFER_BYTES));
    }
    while (messageCount > 0) {
      messageCount--;
      long header = input.readLong();
      int xid = (int) (header >>> Integer.SIZE);
      ByteBuffer message = ByteBuffer.allocate((int) header);
      input.readFully(message.array());
      // Without an abort message, the server does not describe a relation again.
      if (xids.contains(xid) || WalDecoder.isRelation(message)) {
        return message;
      }
    }
    return null;
  }

  /** Must follow a {@link #readMessage}. */
  void skipMessages(int count) throws IOException {
    DataInputStream opened = Objects.requireNonNull(input);
    for (int index = 0; index < count; index++) {
      opened.skipNBytes(opened.readLong() & Integer.MAX_VALUE); // Below the ID is the length.
    }
    messageCount -= count;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
