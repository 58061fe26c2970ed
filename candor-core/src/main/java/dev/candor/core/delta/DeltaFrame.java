package dev.candor.core.delta;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Deltas as the rows of one immutable table: the form in which they are sent, logged and applied. A
 * relay forwards a frame's bytes unchanged, and an edge reads them in place (journal/frames.md).
 *
 * <pre>
 * frame = base stamp, row count, length of body, body, count of fields, {@link RowFields} each
 * body  = {@link Columns}, then the {@link RowPayload} of each row
 * </pre>
 *
 * <p>Rows are ordered by shard, and those of one shard by tick. A row's stamp is an age below the
 * base stamp, which alone is on the holder's clock, so a hop translates one number. The node that
 * built the frame measured the ages, and has added the allowance for the drift of its clock against
 * any other.
 */
public final class DeltaFrame {
  /** Stamps are rounded down to 2^20 ns, about 1 ms. */
  public static final int STAMP_SHIFT = 20;

  public static final int MAX_ROW_COUNT = 4_096;

  // The columns.
  static final int SHARD = 0;
  static final int TO_TICK = 1;
  static final int TICK_COUNT = 2;
  static final int AGE = 3;
  static final int INCARNATION = 4;
  static final int EPOCH = 5;
  static final int WRITE_COUNT = 6;
  static final int ID_COUNT = 7;
  static final int DEPENDENCY_COUNT = 8;
  static final int WIDTHS = 9;
  static final int PAYLOAD_END = 10;
  static final int FIRST_ID = 11;
  static final int COLUMN_COUNT = 12;

  /** The age of a row without a stamp. It exceeds every age that a clock sample could translate. */
  static final long NO_STAMP_AGE = 4_095;

  static final @Nullable RowFields[] NO_FIELDS = {};

  private static final int[] NO_RANGES = {};
  private static final long MAX_TICK = 1L << 60;
  private static final long MAX_STAMP = -(Stamps.NONE >> STAMP_SHIFT);

  /** Ends with {@link Bits#PADDING_BYTES}, which are not sent. */
  final byte[] body;

  final Columns columns;
  final LargeKeySets largeSets;
  private final int rowCount;
  private final long baseStampNanos;

  /** By row; null where a row has none, and empty if no row has any. */
  private final @Nullable RowFields[] fields;

  /** The estimated size on the wire of the large sets and the fields. */
  private final int fieldBytes;

  /** Whether rows may lack IDs that only other edges need. It is not encoded. */
  private final boolean isFiltered;

  DeltaFrame(
      byte[] body,
      Columns columns,
      int rowCount,
      LargeKeySets largeSets,
      @Nullable RowFields[] fields,
      long baseStampNanos) {
    this(body, columns, rowCount, largeSets, fields, baseStampNanos, /* isFiltered= */ false);
  }

  private DeltaFrame(
      byte[] body,
      Columns columns,
      int rowCount,
      LargeKeySets largeSets,
      @Nullable RowFields[] fields,
      long baseStampNanos,
      boolean isFiltered) {
    this.isFiltered = isFiltered;
    this.body = body;
    this.columns = columns;
    this.rowCount = rowCount;
    this.largeSets = largeSets;
    this.fields = fields;
    this.baseStampNanos = Math.max(baseStampNanos, Stamps.NONE);
    int byteCount = 0;
    for (int row = 0; row < rowCount && (largeSets.getIdCount() > 0 || fields.length > 0); row++) {
      byteCount += estimateFieldBytes(row);
    }
    fieldBytes = byteCount;
  }

  public static DeltaFrame decode(WireReader reader) {
    long stamp = reader.readSignedVarLong();
    int rowCount = reader.readVarInt(MAX_ROW_COUNT);
    if (rowCount == 0 || stamp < -MAX_STAMP || stamp > MAX_STAMP) {
      throw new MalformedMessageException(
          "a frame's row count " + rowCount + " or stamp " + stamp + " is out of range");
    }
    byte[] body = reader.readPaddedBytes(Bits.PADDING_BYTES);
    Columns columns = new Columns(body, COLUMN_COUNT, rowCount);
    validateRows(columns, rowCount, body.length - Bits.PADDING_BYTES);
    int fieldsCount = reader.readVarInt(rowCount);
    int startBytes = reader.getRemainingBytes();
    @Nullable RowFields[] fields = NO_FIELDS;
    // By row, the offset and the length of its key set.
    int[] ranges = NO_RANGES;
    for (int count = 0; count < fieldsCount; count++) {
      int header = reader.readVarInt((rowCount << RowFields.FLAG_BITS) - 1);
      int row = header >>> RowFields.FLAG_BITS;
      if ((header & RowFields.HAS_KEY_SET) != 0) {
        ranges = ranges.length == 0 ? new int[2 * rowCount] : ranges;
        ranges[2 * row + 1] = reader.readVarInt(reader.getRemainingBytes());
        ranges[2 * row] = startBytes - reader.getRemainingBytes();
        reader.skipBytes(ranges[2 * row + 1]);
      }
      RowFields decoded = RowFields.decode(reader, header, columns.getValue(TO_TICK, row));
      if (decoded != null) {
        fields = fields.length == 0 ? new RowFields[rowCount] : fields;
        fields[row] = decoded;
      }
    }
    LargeKeySets largeSets =
        ranges.length == 0
            ? LargeKeySets.NONE
            : new LargeKeySets(
                reader.copyLastBytes(startBytes - reader.getRemainingBytes()), rowCount);
    for (int row = 0; row < ranges.length / 2; row++) {
      largeSets.parseSet(row, ranges[2 * row], ranges[2 * row + 1]);
      if (largeSets.getIdCount(row) > 0 && columns.getValue(ID_COUNT, row) > 0) {
        throw new MalformedMessageException("row " + row + " of a frame has two key sets");
      }
    }
    return new DeltaFrame(body, columns, rowCount, largeSets, fields, stamp << STAMP_SHIFT);
  }

  public void encode(WireWriter writer) {
    writer.writeSignedVarLong(baseStampNanos >> STAMP_SHIFT);
    writer.writeVarLong(rowCount);
    writer.writeVarLong(getBodyBytes());
    writer.writeRawBytes(body, 0, getBodyBytes());
    int flaggedCount = 0;
    for (int row = 0; fieldBytes > 0 && row < rowCount; row++) {
      flaggedCount += getFlags(row) == 0 ? 0 : 1;
    }
    writer.writeVarLong(flaggedCount);
    for (int row = 0; flaggedCount > 0 && row < rowCount; row++) {
      int flags = getFlags(row);
      if (flags != 0) {
        writer.writeVarLong(row << RowFields.FLAG_BITS | flags);
        if ((flags & RowFields.HAS_KEY_SET) != 0) {
          largeSets.encodeSet(row, writer);
        }
        getFields(row).encode(writer, getToTick(row));
      }
    }
  }

  /** Returns the latest stamp of any row, on the holder's clock. */
  public long getBaseStampNanos() {
    return baseStampNanos;
  }

  /** Returns a frame that shares this one's bytes. */
  public DeltaFrame withBaseStamp(long stampNanos) {
    return new DeltaFrame(body, columns, rowCount, largeSets, fields, stampNanos, isFiltered);
  }

  /** Returns a frame that shares this one's bytes, and {@linkplain #isFiltered is filtered}. */
  public DeltaFrame markFiltered() {
    return new DeltaFrame(body, columns, rowCount, largeSets, fields, baseStampNanos, true);
  }

  /** Returns whether a row may be complete only for this edge, and so must not be relayed. */
  public boolean isFiltered() {
    return isFiltered;
  }

  DeltaFrame withLargeSets(LargeKeySets sets) {
    return new DeltaFrame(body, columns, rowCount, sets, fields, baseStampNanos, isFiltered);
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getShard(int row) {
    return (int) columns.getValue(SHARD, row);
  }

  public long getToTick(int row) {
    return columns.getValue(TO_TICK, row);
  }

  public long getFromTick(int row) {
    return getToTick(row) - columns.getValue(TICK_COUNT, row);
  }

  public long getIncarnation(int row) {
    return columns.getValue(INCARNATION, row);
  }

  public long getEpoch(int row) {
    return columns.getValue(EPOCH, row);
  }

  public long getWriteCount(int row) {
    return columns.getValue(WRITE_COUNT, row);
  }

  /** Returns the stamp of {@code row} on the holder's clock. */
  public long getStampNanos(int row) {
    long age = columns.getValue(AGE, row);
    return age == NO_STAMP_AGE
        ? Stamps.NONE
        : Math.max(baseStampNanos - (age << STAMP_SHIFT), Stamps.NONE);
  }

  public DeltaRow getRow(int row) {
    return new DeltaRow(
        this,
        row,
        getShard(row),
        getIncarnation(row),
        getEpoch(row),
        getFromTick(row),
        getToTick(row),
        getStampNanos(row));
  }

  public boolean hasAnyShard(BitSet shards) {
    for (int row = 0; row < rowCount && !shards.isEmpty(); row++) {
      if (shards.get(getShard(row))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether every row {@linkplain DeltaRow#isSupported is supported}. */
  public boolean isSupported() {
    for (RowFields rowFields : fields) {
      if (rowFields != null && !rowFields.isSupported()) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the IDs of {@code row} are a {@link KeySet}, as in storms and heals. */
  public boolean isLarge(int row) {
    return largeSets.getIdCount(row) > 0;
  }

  /** Returns the number of IDs in all large rows. */
  public long getLargeIdCount() {
    return largeSets.getIdCount();
  }

  public List<DeltaRow> listRows() {
    List<DeltaRow> rows = new ArrayList<>(rowCount);
    for (int row = 0; row < rowCount; row++) {
      rows.add(getRow(row));
    }
    return rows;
  }

  /** Returns the first row whose shard is above {@code shard}, or the row count. */
  public int findEndRow(int shard) {
    int low = 0;
    for (int high = rowCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (getShard(middle) > shard) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns an upper estimate of the encoded size. */
  public int estimateWireBytes() {
    return 12 + getBodyBytes() + fieldBytes;
  }

  /** Returns an estimate of the retained heap, with compressed references. */
  public int estimateHeapBytes() {
    int byteCount = 280 + body.length + largeSets.estimateHeapBytes();
    for (RowFields rowFields : fields) {
      byteCount += rowFields == null ? 0 : rowFields.estimateHeapBytes();
    }
    return byteCount;
  }

  @Nullable RowFields findFields(int row) {
    return fields.length == 0 ? null : fields[row];
  }

  RowFields getFields(int row) {
    return Objects.requireNonNullElse(findFields(row), RowFields.NONE);
  }

  /** Returns an upper estimate of what follows the body on the wire for {@code row}. */
  int estimateFieldBytes(int row) {
    return getFlags(row) == 0
        ? 0
        : 8 + largeSets.getByteCount(row) + getFields(row).estimateWireBytes();
  }

  private int getFlags(int row) {
    return (isLarge(row) ? RowFields.HAS_KEY_SET : 0) | getFields(row).getFlags();
  }

  /** Returns the offset of a row's payload in {@link #body}, or for the row count its end. */
  int getPayloadOffset(int row) {
    return columns.getEndOffset() + (row == 0 ? 0 : (int) columns.getValue(PAYLOAD_END, row - 1));
  }

  private int getBodyBytes() {
    return body.length - Bits.PADDING_BYTES;
  }

  private static void validateRows(Columns columns, int rowCount, int bodyBytes) {
    long previousShard = 0;
    long previousEnd = 0;
    for (int row = 0; row < rowCount; row++) {
      long shard = columns.getValue(SHARD, row);
      long end = columns.getValue(PAYLOAD_END, row);
      long toTick = columns.getValue(TO_TICK, row);
      long lineageBits =
          columns.getValue(INCARNATION, row)
              | columns.getValue(EPOCH, row)
              | columns.getValue(WRITE_COUNT, row);
      if (shard < previousShard
          || shard >= Topology.MAX_SHARD_COUNT
          || lineageBits >>> 62 != 0
          || columns.getValue(FIRST_ID, row) >>> 31 != 0
          || Long.compareUnsigned(toTick, MAX_TICK) > 0
          || Long.compareUnsigned(columns.getValue(TICK_COUNT, row), toTick) > 0
          || Long.compareUnsigned(columns.getValue(AGE, row), NO_STAMP_AGE) > 0
          || !RowPayload.isValid(
              columns.getValue(ID_COUNT, row),
              columns.getValue(DEPENDENCY_COUNT, row),
              columns.getValue(WIDTHS, row),
              end - previousEnd)) {
        throw new MalformedMessageException("row " + row + " of a frame is out of range");
      }
      previousShard = shard;
      previousEnd = end;
    }
    if (columns.getEndOffset() + previousEnd != bodyBytes) {
      throw new MalformedMessageException(
          "the payloads of a frame do not end at its " + bodyBytes + " bytes");
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DeltaFrame frame
        && baseStampNanos == frame.baseStampNanos
        && rowCount == frame.rowCount
        && Arrays.equals(body, frame.body)
        && Arrays.equals(fields, frame.fields)
        && hasSameLargeSets(frame);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean hasSameLargeSets(DeltaFrame other) {
    return largeSets == other.largeSets
        || IntStream.range(0, rowCount)
            .allMatch(row -> largeSets.getSet(row).equals(other.largeSets.getSet(row)));
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(body);
  }

  @Override
  public String toString() {
    return listRows().stream().map(DeltaRow::toDelta).toList().toString();
  }
}
