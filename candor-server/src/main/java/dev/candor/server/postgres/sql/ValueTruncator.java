package dev.candor.server.postgres.sql;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.core.VisibleBufferedInputStream;

/**
 * Filters the messages of a server, and replaces the values of a large COPY line or replication
 * message that exceed its {@link RowBudget} by {@link Tuple#OMITTED_MARKER}. The driver allocates
 * whole messages, which can have 1 GB.
 */
final class ValueTruncator extends InputStream {
  private static final int MAX_VALUE_BYTES = RowEncoding.MAX_ARRAY_LITERAL_BYTES + 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** The type {@code w}, two LSNs and a time precede each pgoutput message. */
  private static final int WAL_HEADER_BYTES = 1 + 3 * Long.BYTES;

  private static final int BUFFER_BYTES = 8 << 10;

  private static final long BLOCKED_READ_NANOS = 10_000;
  private static final long ACCUMULATION_NANOS = 300_000;

  private static final List<Set<String>> ALL_COLUMNS = List.of(Set.of());

  private final DataInputStream input;
  private final RowEncoding encoding;
  private final List<Set<String>> columnSets;
  private final Map<Long, WalMessage.Relation> relationsByOid = new HashMap<>();
  private final boolean isReplication;
  private ByteBuffer message = ByteBuffer.allocate(0);
  private boolean isInStreamedBlock;

  /** For {@code columnSets}, see {@link RowBudget}. */
  ValueTruncator(
      InputStream input,
      boolean isReplication,
      RowEncoding encoding,
      List<Set<String>> columnSets) {
    this.encoding = encoding;
    this.columnSets = columnSets;
    this.input = new DataInputStream(input);
    this.isReplication = isReplication;
  }

  /** The driver has no limit for CopyData, and no public hook above TLS. */
  static void install(
      SqlConnection connection, boolean isReplication, List<Set<String>> columnSets) {
    try {
      Field streamField = QueryExecutorBase.class.getDeclaredField("pgStream");
      Field inputField = PGStream.class.getDeclaredField("pgInput");
      Field.setAccessible(new Field[] {streamField, inputField}, true);
      Object stream =
          streamField.get(((BaseConnection) connection.getDriverApi()).getQueryExecutor());
      var filtered =
          new VisibleBufferedInputStream(
              new ValueTruncator(
                  (InputStream) inputField.get(stream),
                  isReplication,
                  connection.getRowEncoding(),
                  columnSets),
              BUFFER_BYTES);
      filtered.setTimeoutRequested(true);
      ((VisibleBufferedInputStream) inputField.get(stream)).setTimeoutRequested(true);
      inputField.set(stream, filtered);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the PostgreSQL driver has other fields", e);
    }
  }

  @Override
  public int read() throws IOException {
    return fillBuffer() ? Byte.toUnsignedInt(message.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (!fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, message.remaining());
    message.get(target, offset, count);
    return count;
  }

  @Override
  public int available() throws IOException {
    return message.hasRemaining() ? message.remaining() : input.available();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  /** Returns false at the end of the input. */
  private boolean fillBuffer() throws IOException {
    if (message.hasRemaining()) {
      return true;
    }
    int type = readType();
    if (type < 0) {
      return false;
    }
    try {
      byte[] body = readBody(type, input.readInt() - Integer.BYTES);
      message = ByteBuffer.allocate(HEADER_BYTES + body.length);
      message.put((byte) type).putInt(Integer.BYTES + body.length).put(body).flip();
      return true;
    } catch (SocketTimeoutException e) {
      // The driver repeats a read of the replication stream after a timeout.
      input.close();
      throw new IOException("the server stalled inside a message", e);
    }
  }

  /**
   * The server sends each row of a block alone, and a blocked reader costs both sides a wake-up for
   * each. After such a read, this lets rows accumulate. With TLS, {@code available} cannot tell.
   */
  private int readType() throws IOException {
    if (!isInStreamedBlock) {
      return input.read();
    }
    long startNanos = System.nanoTime();
    int type = input.read();
    if (System.nanoTime() - startNanos > BLOCKED_READ_NANOS) {
      LockSupport.parkNanos(ACCUMULATION_NANOS);
    }
    return type;
  }

  private byte[] readBody(int type, int length) throws IOException {
    if (type == 'd' && length > MAX_VALUE_BYTES) {
      var body = new ByteArrayOutputStream();
      if (isReplication) {
        truncateWalMessage(length, new DataOutputStream(body));
      } else {
        truncateCopyLine(length, body);
      }
      return body.toByteArray();
    }
    byte[] body = readBytes(length);
    if (isReplication && type == 'd' && length > WAL_HEADER_BYTES && body[0] == 'w') {
      isInStreamedBlock =
          body[WAL_HEADER_BYTES] == 'S' || (isInStreamedBlock && body[WAL_HEADER_BYTES] != 'E');
      if (body[WAL_HEADER_BYTES] == 'R') {
        recordRelation(body);
      }
    }
    return body;
  }

  private void recordRelation(byte[] body) {
    int offset = WAL_HEADER_BYTES + 1 + (isInStreamedBlock ? Integer.BYTES : 0);
    WalMessage.Relation relation =
        WalDecoder.decodeRelation(ByteBuffer.wrap(body, offset, body.length - offset), encoding);
    relationsByOid.put(relation.oid(), relation);
  }

  private void truncateCopyLine(int length, ByteArrayOutputStream output) throws IOException {
    var budget = new RowBudget(ALL_COLUMNS); // A COPY selects only served columns.
    var value = new ByteArrayOutputStream();
    int valueLength = 0;
    boolean isEscaping = false;
    for (int index = 0; index < length; index++) {
      byte octet = input.readByte();
      if (octet == '\t' || octet == '\n') {
        if (budget.tryReserve("", valueLength)) {
          value.writeTo(output);
        } else {
          output.write('\\');
          output.write(Tuple.OMITTED_MARKER);
        }
        output.write(octet);
        value.reset();
        valueLength = 0;
        continue;
      }
      valueLength += isEscaping ? 0 : 1;
      isEscaping = octet == '\\' && !isEscaping;
      if (valueLength <= MAX_VALUE_BYTES) {
        value.write(octet);
      }
    }
  }

  private void truncateWalMessage(int length, DataOutputStream output) throws IOException {
    output.write(readBytes(WAL_HEADER_BYTES));
    byte type = copyByte(output);
    output.write(readBytes(isInStreamedBlock ? Integer.BYTES : 0));
    switch (type) {
      case 'I', 'U', 'D' -> {
        int oid = input.readInt();
        output.writeInt(oid);
        WalMessage.Relation relation = relationsByOid.get(Integer.toUnsignedLong(oid));
        for (int skippedBytes = 0; output.size() + skippedBytes < length; ) {
          copyByte(output); // old or new
          skippedBytes += truncateTuple(relation == null ? List.of() : relation.columns(), output);
        }
      }
      case 'M' -> {
        output.write(readBytes(1 + Long.BYTES)); // flags and LSN
        for (byte octet = input.readByte(); octet != 0; octet = input.readByte()) {
          if (output.size() < MAX_VALUE_BYTES) {
            output.write(octet);
          }
        }
        output.write(0);
        // A part of a list of versions could be valid, so the content becomes a malformed one.
        input.skipNBytes(input.readInt());
        output.writeInt(1);
        output.write('?');
      }
      default -> output.write(readBytes(length - output.size()));
    }
  }

  /** Returns how many bytes it has skipped. */
  private int truncateTuple(List<WalMessage.Column> columns, DataOutputStream output)
      throws IOException {
    int columnCount = input.readShort();
    output.writeShort(columnCount);
    // The last description may be that of another open transaction.
    boolean hasNames = columnCount == columns.size();
    var budget = new RowBudget(hasNames ? columnSets : ALL_COLUMNS);
    int skippedBytes = 0;
    for (int index = 0; index < columnCount; index++) {
      byte kind = input.readByte();
      if (kind != 't') {
        output.write(kind);
        continue;
      }
      int length = input.readInt();
      if (budget.tryReserve(hasNames ? columns.get(index).name() : "", length)) {
        output.write(kind);
        output.writeInt(length);
        output.write(readBytes(length));
      } else {
        output.write(Tuple.OMITTED_MARKER);
        input.skipNBytes(length);
        skippedBytes += Integer.BYTES + length;
      }
    }
    return skippedBytes;
  }

  private byte copyByte(DataOutputStream output) throws IOException {
    byte octet = input.readByte();
    output.write(octet);
    return octet;
  }

  private byte[] readBytes(int length) throws IOException {
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }
}
