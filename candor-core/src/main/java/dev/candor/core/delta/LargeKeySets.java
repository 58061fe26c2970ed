package dev.candor.core.delta;

import dev.candor.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoded {@link KeySet}s of one frame's large rows, in one array. In a storm every row has
 * one, and a second of them as objects would take the collector longer than their application
 * (journal/tick-cost.md). A set is therefore parsed for each use.
 */
final class LargeKeySets {
  static final LargeKeySets NONE = new LargeKeySets(new byte[0], 0);

  /** A set above this size is rare and slow to parse, so its index is retained. */
  private static final int MAX_REPARSED_BYTES = 4 << 10;

  // The fields of a row in the layout.
  private static final int OFFSET = 0;
  private static final int BYTE_COUNT = 1;
  private static final int ID_COUNT = 2;
  private static final int FIELD_COUNT = 3;

  private final byte[] bytes;
  private final int[] layout;
  private @Nullable KeySet @Nullable [] retainedSets;
  private long idCount;
  private int indexBytes;

  /** Creates a table without sets. Each must be added before the frame is created. */
  LargeKeySets(byte[] bytes, int rowCount) {
    this.bytes = bytes;
    layout = new int[FIELD_COUNT * rowCount];
  }

  /** Returns the table of a frame whose only row has {@code keySet}. */
  static LargeKeySets of(KeySet keySet) {
    LargeKeySets sets = new LargeKeySets(keySet.bytes, 1);
    sets.addSet(0, keySet);
    return sets;
  }

  /** Returns the table with a copy of each row's set in {@code keySets}. */
  static LargeKeySets join(List<KeySet> keySets) {
    int totalBytes = 0;
    for (KeySet keySet : keySets) {
      totalBytes += keySet.getEncodedBytes();
    }
    if (totalBytes == 0) {
      return NONE;
    }
    LargeKeySets sets = new LargeKeySets(new byte[totalBytes], keySets.size());
    for (int row = 0, offset = 0; offset < totalBytes; row++) {
      KeySet keySet = keySets.get(row);
      System.arraycopy(keySet.bytes, keySet.offset, sets.bytes, offset, keySet.getEncodedBytes());
      sets.setFields(row, offset, keySet.getEncodedBytes(), keySet.size());
      offset += keySet.getEncodedBytes();
    }
    return sets;
  }

  /** Validates the set at {@code offset}, and assigns it to {@code row}. */
  void parseSet(int row, int offset, int byteCount) {
    addSet(row, KeySet.parseBytes(bytes, offset, byteCount));
  }

  /** Copies the set of {@code sourceRow} to {@code offset}, and returns the offset after it. */
  int copySet(int row, int offset, LargeKeySets source, int sourceRow) {
    int byteCount = source.getByteCount(sourceRow);
    if (byteCount > 0) {
      System.arraycopy(source.bytes, source.getField(sourceRow, OFFSET), bytes, offset, byteCount);
      if (byteCount > MAX_REPARSED_BYTES) {
        parseSet(row, offset, byteCount);
      } else {
        setFields(row, offset, byteCount, source.getIdCount(sourceRow));
      }
    }
    return offset + byteCount;
  }

  KeySet getSet(int row) {
    KeySet retained = retainedSets == null ? null : retainedSets[row];
    return retained != null
        ? retained
        : KeySet.parseBytes(bytes, getField(row, OFFSET), getByteCount(row));
  }

  int getByteCount(int row) {
    return getField(row, BYTE_COUNT);
  }

  int getIdCount(int row) {
    return getField(row, ID_COUNT);
  }

  /** Returns the number of IDs in all sets. */
  long getIdCount() {
    return idCount;
  }

  /** Writes the set of {@code row} as {@link KeySet#encode} does. */
  void encodeSet(int row, WireWriter writer) {
    writer.writeVarLong(getByteCount(row));
    writer.writeRawBytes(bytes, getField(row, OFFSET), getByteCount(row));
  }

  int estimateHeapBytes() {
    return layout.length == 0 ? 0 : 80 + bytes.length + Integer.BYTES * layout.length + indexBytes;
  }

  private void addSet(int row, KeySet keySet) {
    setFields(row, keySet.offset, keySet.getEncodedBytes(), keySet.size());
    if (keySet.getEncodedBytes() > MAX_REPARSED_BYTES) {
      retainedSets = retainedSets == null ? new KeySet[layout.length / FIELD_COUNT] : retainedSets;
      retainedSets[row] = keySet;
      indexBytes += keySet.estimateHeapBytes() - keySet.getEncodedBytes();
    }
  }

  private void setFields(int row, int offset, int byteCount, int setIdCount) {
    layout[FIELD_COUNT * row + OFFSET] = offset;
    layout[FIELD_COUNT * row + BYTE_COUNT] = byteCount;
    layout[FIELD_COUNT * row + ID_COUNT] = setIdCount;
    idCount += setIdCount;
  }

  private int getField(int row, int field) {
    return layout.length == 0 ? 0 : layout[FIELD_COUNT * row + field];
  }
}
