package dev.candor.server.postgres.sql;

import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses {@link WalMessage}s. */
public final class WalDecoder {
  private final ByteBuffer input;
  private final RowEncoding encoding;

  private WalDecoder(ByteBuffer input, RowEncoding encoding) {
    this.encoding = encoding;
    this.input = input;
  }

  /** Throws {@link SourceException} if {@code input} is malformed. */
  public static WalMessage decodeMessage(ByteBuffer input, RowEncoding encoding) {
    try {
      return new WalDecoder(input, encoding).readMessage();
    } catch (BufferUnderflowException _) {
      throw new SourceException("a pgoutput message of " + input.limit() + " bytes is truncated");
    }
  }

  /** {@code input} is at the OID of a Relation message. */
  public static WalMessage.Relation decodeRelation(ByteBuffer input, RowEncoding encoding) {
    return new WalDecoder(input, encoding).readRelation();
  }

  public static boolean isRelation(ByteBuffer input) {
    return input.get(input.position()) == 'R';
  }

  public static boolean isRowChange(ByteBuffer input) {
    byte type = input.get(input.position());
    return type == 'I' || type == 'U' || type == 'D';
  }

  /** {@code input} must have a row change. */
  public static long getRelationOid(ByteBuffer input) {
    return Integer.toUnsignedLong(input.getInt(input.position() + 1));
  }

  public static boolean isLogical(ByteBuffer input) {
    return input.get(0) == 'M';
  }

  public static boolean isStreamStart(ByteBuffer input) {
    return input.get(0) == 'S';
  }

  public static boolean isStreamStop(ByteBuffer input) {
    return input.get(0) == 'E';
  }

  /**
   * Converts a message of a streamed block to its ordinary form, in place, and returns its
   * transaction ID. An Origin message has none, and yields {@code blockXid}.
   */
  public static int removeXid(ByteBuffer input, int blockXid) {
    byte type = input.get(0);
    if (type == 'O') {
      return blockXid;
    }
    int xid = input.getInt(1);
    input.put(Integer.BYTES, type).position(Integer.BYTES);
    return xid;
  }

  private WalMessage readMessage() {
    byte type = input.get();
    return switch (type) {
      case 'B' -> new WalMessage.Begin(input.getLong(), input.getLong(), input.getInt());
      case 'C' -> new WalMessage.Commit();
      case 'S' -> new WalMessage.StreamStart(input.getInt());
      case 'A' -> new WalMessage.StreamAbort(input.getInt(), input.getInt());
      case 'c' -> readStreamCommit();
      case 'R' -> readRelation();
      case 'I', 'U', 'D' -> readRowChange();
      case 'T' -> readTruncate();
      case 'M' -> readLogical();
      case 'O' -> new WalMessage.Origin();
      case 'Y' -> new WalMessage.Ignored();
      default -> throw new SourceException("pgoutput sent the unknown message type " + type);
    };
  }

  private WalMessage readStreamCommit() {
    int xid = input.getInt();
    input.get(); // flags
    long commitLsn = input.getLong();
    input.getLong(); // end LSN
    return new WalMessage.StreamCommit(xid, new WalMessage.Begin(commitLsn, input.getLong(), xid));
  }

  private WalMessage.Relation readRelation() {
    long oid = readOid();
    readString(); // schema
    readString(); // name
    input.get(); // replica identity
    List<WalMessage.Column> columns = new ArrayList<>();
    for (int count = input.getShort(); count > 0; count--) {
      columns.add(new WalMessage.Column((input.get() & 1) != 0, readString(), readOid()));
      input.getInt(); // type modifier
    }
    return new WalMessage.Relation(oid, columns);
  }

  private WalMessage readRowChange() {
    ByteBuffer encoded = input.slice(input.position() - 1, input.remaining() + 1);
    long oid = readOid();
    Tuple oldRow = null;
    Tuple newRow = null;
    while (input.hasRemaining()) {
      if (input.get() == 'N') {
        newRow = readTuple();
      } else {
        oldRow = readTuple();
      }
    }
    return new WalMessage.RowChange(oid, oldRow, newRow, encoded);
  }

  private WalMessage readTruncate() {
    int count = input.getInt();
    input.get(); // options
    List<Long> oids = new ArrayList<>();
    while (oids.size() < count) {
      oids.add(readOid());
    }
    return new WalMessage.Truncate(oids);
  }

  private WalMessage readLogical() {
    input.get(); // flags
    input.getLong(); // LSN
    return new WalMessage.Logical(readString(), new String(readBytes(), StandardCharsets.UTF_8));
  }

  private Tuple readTuple() {
    List<byte @Nullable []> values = new ArrayList<>();
    BitSet unchangedColumns = new BitSet(0);
    for (int count = input.getShort(); count > 0; count--) {
      byte kind = input.get();
      if (kind == 'u') {
        unchangedColumns.set(values.size());
      } else if (kind == Tuple.OMITTED_MARKER) {
        values.add(Tuple.OMITTED_VALUE);
        continue;
      } else if (kind != 't' && kind != 'n') {
        throw new SourceException("pgoutput sent the unknown column kind " + kind);
      }
      values.add(kind == 't' ? readBytes() : null);
    }
    return new Tuple(values, unchangedColumns);
  }

  private long readOid() {
    return Integer.toUnsignedLong(input.getInt());
  }

  private byte[] readBytes() {
    int length = input.getInt();
    if (length < 0 || length > input.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[length];
    input.get(bytes);
    return encoding.toUtf8(bytes);
  }

  private String readString() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    for (byte octet = input.get(); octet != 0; octet = input.get()) {
      text.write(octet);
    }
    return new String(encoding.toUtf8(text.toByteArray()), StandardCharsets.UTF_8);
  }
}
