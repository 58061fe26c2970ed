package dev.candor.core.delta;

import dev.candor.core.lease.Stamps;
import dev.candor.core.wire.TaggedField;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates frames. Rows are combined by copying their payloads, without decoding an ID. */
public final class FrameBuilder {
  /** A whole frame of this many rows is not worth a copy, so it keeps its bytes beside others. */
  private static final int MIN_KEPT_ROW_COUNT = 8;

  private FrameBuilder() {}

  public static DeltaFrame createFrame(Delta delta) {
    return createFrame(delta, List.of());
  }

  /** Creates a frame of one row, which also has {@code addedFields}. */
  public static DeltaFrame createFrame(Delta delta, List<TaggedField> addedFields) {
    boolean isLarge = delta.keyIds().size() > RowPayload.MAX_ID_COUNT;
    int[] keyIds = isLarge ? new int[0] : delta.keyIds().toArray();
    WireWriter payload = new WireWriter();
    long[] values = new long[DeltaFrame.COLUMN_COUNT];
    values[DeltaFrame.SHARD] = delta.shard();
    values[DeltaFrame.TO_TICK] = delta.toTick();
    values[DeltaFrame.TICK_COUNT] = delta.toTick() - delta.fromTick();
    values[DeltaFrame.INCARNATION] = delta.lineage().incarnation();
    values[DeltaFrame.EPOCH] = delta.lineage().epoch();
    values[DeltaFrame.WRITE_COUNT] = delta.lineage().writeCount();
    values[DeltaFrame.ID_COUNT] = keyIds.length;
    values[DeltaFrame.FIRST_ID] = keyIds.length == 0 ? 0 : keyIds[0];
    values[DeltaFrame.DEPENDENCY_COUNT] = delta.dependencies().size();
    values[DeltaFrame.WIDTHS] = RowPayload.encode(keyIds, delta, payload);
    values[DeltaFrame.PAYLOAD_END] = payload.size();
    WireWriter body = new WireWriter(64 + payload.size());
    Columns.encode(values, 1, body);
    body.writeRawBytes(payload.getBuffer(), 0, payload.size());
    RowFields fields = new RowFields(delta.commitTimes(), addedFields);
    return finishFrame(
        body,
        1,
        isLarge ? LargeKeySets.of(delta.keyIds()) : LargeKeySets.NONE,
        fields.equals(RowFields.NONE) ? DeltaFrame.NO_FIELDS : new RowFields[] {fields},
        delta.stampNanos());
  }

  /**
   * Returns frames with exactly {@code rows}, each shard's in their order. A frame whose rows are
   * all there, one after another, is reused if it is the only one or has many rows.
   */
  public static List<DeltaFrame> packRows(List<DeltaRow> rows) {
    return packRows(rows, MIN_KEPT_ROW_COUNT);
  }

  /** As {@link #packRows(List)}, where many rows are at least {@code minKeptRowCount}. */
  public static List<DeltaFrame> packRows(List<DeltaRow> rows, int minKeptRowCount) {
    List<DeltaFrame> frames = new ArrayList<>(1);
    int start = 0;
    for (int index = 0; index < rows.size(); ) {
      DeltaFrame frame = rows.get(index).frame();
      if (frame.getRowCount() >= Math.max(MIN_KEPT_ROW_COUNT, minKeptRowCount)
          && hasWholeFrame(rows, index)) {
        addFrames(rows.subList(start, index), frames);
        frames.add(frame);
        index += frame.getRowCount();
        start = index;
      } else {
        index++;
      }
    }
    addFrames(rows.subList(start, rows.size()), frames);
    return frames;
  }

  private static void addFrames(List<DeltaRow> rows, List<DeltaFrame> frames) {
    for (int start = 0; start < rows.size(); start += DeltaFrame.MAX_ROW_COUNT) {
      List<DeltaRow> part =
          rows.subList(start, Math.min(rows.size(), start + DeltaFrame.MAX_ROW_COUNT));
      DeltaFrame first = part.getFirst().frame();
      frames.add(
          first.getRowCount() == part.size() && hasWholeFrame(part, 0) ? first : copyRows(part));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean hasWholeFrame(List<DeltaRow> rows, int start) {
    DeltaFrame frame = rows.get(start).frame();
    if (rows.size() - start < frame.getRowCount()) {
      return false;
    }
    for (int index = 0; index < frame.getRowCount(); index++) {
      DeltaRow row = rows.get(start + index);
      if (row.frame() != frame || row.index() != index) {
        return false;
      }
    }
    return true;
  }

  /** Returns a new frame of 1 to {@link DeltaFrame#MAX_ROW_COUNT} rows, sorted stably by shard. */
  static DeltaFrame copyRows(List<DeltaRow> unsortedRows) {
    List<DeltaRow> rows = new ArrayList<>(unsortedRows);
    rows.sort(Comparator.comparingInt(DeltaRow::shard));
    int rowCount = rows.size();
    long baseStampNanos = Stamps.NONE;
    for (DeltaRow row : rows) {
      baseStampNanos = Math.max(baseStampNanos, row.stampNanos());
    }
    long[] values = new long[DeltaFrame.COLUMN_COUNT * rowCount];
    @Nullable RowFields[] fields = DeltaFrame.NO_FIELDS;
    int payloadBytes = 0;
    int largeBytes = 0;
    for (int index = 0; index < rowCount; index++) {
      DeltaRow row = rows.get(index);
      DeltaFrame frame = row.frame();
      for (int column = 0; column < DeltaFrame.COLUMN_COUNT; column++) {
        values[column * rowCount + index] = frame.columns.getValue(column, row.index());
      }
      payloadBytes += frame.getPayloadOffset(row.index() + 1) - frame.getPayloadOffset(row.index());
      values[DeltaFrame.PAYLOAD_END * rowCount + index] = payloadBytes;
      values[DeltaFrame.AGE * rowCount + index] = computeAge(row.stampNanos(), baseStampNanos);
      largeBytes += row.getLargeKeySetBytes();
      if (frame.findFields(row.index()) != null) {
        fields = fields.length == 0 ? new RowFields[rowCount] : fields;
        fields[index] = frame.findFields(row.index());
      }
    }
    WireWriter body = new WireWriter(128 + 32 * rowCount + payloadBytes);
    Columns.encode(values, rowCount, body);
    for (DeltaRow row : rows) {
      int offset = row.frame().getPayloadOffset(row.index());
      body.writeRawBytes(
          row.frame().body, offset, row.frame().getPayloadOffset(row.index() + 1) - offset);
    }
    LargeKeySets largeSets =
        largeBytes == 0 ? LargeKeySets.NONE : new LargeKeySets(new byte[largeBytes], rowCount);
    for (int index = 0, offset = 0; offset < largeBytes; index++) {
      offset =
          largeSets.copySet(
              index, offset, rows.get(index).frame().largeSets, rows.get(index).index());
    }
    return finishFrame(body, rowCount, largeSets, fields, baseStampNanos);
  }

  private static DeltaFrame finishFrame(
      WireWriter body,
      int rowCount,
      LargeKeySets largeSets,
      @Nullable RowFields[] fields,
      long baseStampNanos) {
    body.writeLowBytes(0, Bits.PADDING_BYTES);
    byte[] bytes = body.toByteArray();
    return new DeltaFrame(
        bytes,
        new Columns(bytes, DeltaFrame.COLUMN_COUNT, rowCount),
        rowCount,
        largeSets,
        fields,
        baseStampNanos);
  }

  /** An age is subtracted on other clocks, so it gets the allowance of a translation. */
  private static long computeAge(long stampNanos, long baseStampNanos) {
    long offsetNanos = Stamps.translate(0, stampNanos - baseStampNanos);
    return offsetNanos == Stamps.NONE
        ? DeltaFrame.NO_STAMP_AGE
        : Math.ceilDiv(-offsetNanos, 1L << DeltaFrame.STAMP_SHIFT);
  }
}
