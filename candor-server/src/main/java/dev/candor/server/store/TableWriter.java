package dev.candor.server.store;

import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Passes the newest entries of a frozen {@link WriteBuffer} to a table, without allocations. Their
 * order is random in memory, so each group is first loaded in short loops of independent reads,
 * whose cache misses overlap (journal/storm-at-an-origin.md).
 */
final class TableWriter {
  private static final int GROUP_SIZE = WriteBuffer.PREFETCH_COUNT;

  /** The processor's own prefetcher finds the rest of a longer entry. */
  private static final int PREFETCHED_LINE_COUNT = 4;

  private final WriteBuffer buffer;
  private final SstFileWriter table;
  private final ByteBuffer[] keyViews;
  private final ByteBuffer[] valueViews;

  // The columns of the current group.
  private final int[] entries = new int[GROUP_SIZE];
  private final int[] chunkIndexes = new int[GROUP_SIZE];
  private final int[] keyOffsets = new int[GROUP_SIZE];
  private final int[] endOffsets = new int[GROUP_SIZE];

  /** Never repositioned, so that absolute reads reach every byte. */
  private final ByteBuffer[] chunks;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  TableWriter(WriteBuffer buffer, SstFileWriter table) {
    this.buffer = buffer;
    this.table = table;
    chunks = buffer.duplicateChunks();
    keyViews = buffer.duplicateChunks();
    valueViews = buffer.duplicateChunks();
  }

  /** Writes the keys of the next {@code firstEntries}, and advances that buffer's position. */
  void writeGroup(IntBuffer firstEntries) throws RocksDBException {
    int count = Math.min(GROUP_SIZE, firstEntries.remaining());
    firstEntries.get(entries, 0, count);
    buffer.findNewest(entries, count);
    prefetchEntries(count);
    for (int index = 0; index < count; index++) {
      writeEntry(index);
    }
  }

  private void prefetchEntries(int count) {
    for (int index = 0; index < count; index++) {
      chunkIndexes[index] = buffer.getField(entries[index], WriteBuffer.CHUNK_INDEX);
    }
    for (int index = 0; index < count; index++) {
      keyOffsets[index] = buffer.getField(entries[index], WriteBuffer.KEY_OFFSET);
      endOffsets[index] =
          buffer.getField(entries[index], WriteBuffer.VALUE_OFFSET)
              + Math.max(0, buffer.getField(entries[index], WriteBuffer.VALUE_LENGTH));
    }
    long sum = 0;
    for (int line = 0; line < PREFETCHED_LINE_COUNT; line++) {
      int lineOffset = line * WriteBuffer.CACHE_LINE_BYTES;
      for (int index = 0; index < count; index++) {
        sum +=
            chunks[chunkIndexes[index]].get(
                Math.min(keyOffsets[index] + lineOffset, endOffsets[index] - 1));
      }
    }
    prefetchedSum = sum;
  }

  private void writeEntry(int index) throws RocksDBException {
    int entry = entries[index];
    if (buffer.isDelete(entry)) {
      table.delete(buffer.copyKey(entry));
      return;
    }
    int keyEnd = keyOffsets[index] + buffer.getField(entry, WriteBuffer.KEY_LENGTH);
    int valueOffset = buffer.getField(entry, WriteBuffer.VALUE_OFFSET);
    table.put(
        keyViews[chunkIndexes[index]].limit(keyEnd).position(keyOffsets[index]),
        valueViews[chunkIndexes[index]].limit(endOffsets[index]).position(valueOffset));
  }
}
