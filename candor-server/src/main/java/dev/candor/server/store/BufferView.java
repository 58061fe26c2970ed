package dev.candor.server.store;

import dev.candor.core.origin.StoreView;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The entries of {@code buffer} below {@code endEntry}, applied to {@code base}. */
record BufferView(WriteBuffer buffer, int endEntry, StoreView base) implements StoreView {
  @Override
  public byte @Nullable [] get(byte[] key) {
    int entry = buffer.findVersion(buffer.findFirstEntry(key), endEntry);
    return entry == WriteBuffer.NO_ENTRY ? base.get(key) : buffer.copyValue(entry);
  }

  @Override
  public void scanWhile(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    Merge merge = new Merge(fromKey, toKey, visitor);
    base.scanWhile(fromKey, toKey, merge::visitBaseRecord);
    merge.visitEntriesBefore(toKey);
  }

  /** Interleaves the buffer's keys with the scan of the base. */
  private final class Merge {
    private final byte[] fromKey;
    private final int lastTableIndex;
    private final BiPredicate<byte[], byte[]> visitor;
    private int tableIndex;
    private IntBuffer firstEntries = IntBuffer.allocate(0);
    private int nextIndex;
    private boolean isStopped;

    /** The buffer's next key and its visible entry. The key is null after the last one. */
    private byte @Nullable [] key;

    private int entry;

    Merge(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
      this.fromKey = fromKey;
      this.visitor = visitor;
      tableIndex = SortedKeys.getTableIndex(fromKey) - 1;
      lastTableIndex = SortedKeys.getTableIndex(toKey);
      advance();
    }

    boolean visitBaseRecord(byte[] baseKey, byte[] baseValue) {
      visitEntriesBefore(baseKey);
      if (Arrays.equals(key, baseKey)) {
        visitRecord(baseKey, buffer.copyValue(entry));
        advance();
      } else {
        visitRecord(baseKey, baseValue);
      }
      return !isStopped;
    }

    void visitEntriesBefore(byte[] endKey) {
      while (!isStopped && key != null && Arrays.compareUnsigned(key, endKey) < 0) {
        visitRecord(key, buffer.copyValue(entry));
        advance();
      }
    }

    private void visitRecord(byte[] recordKey, byte @Nullable [] value) {
      isStopped = isStopped || (value != null && !visitor.test(recordKey, value));
    }

    private void advance() {
      key = null;
      while (key == null && (nextIndex < firstEntries.capacity() || tableIndex < lastTableIndex)) {
        if (nextIndex == firstEntries.capacity()) {
          firstEntries = buffer.getSortedKeys().sortTable(++tableIndex);
          nextIndex = buffer.getSortedKeys().findLowerBound(firstEntries, 0, fromKey);
        } else {
          entry = buffer.findVersion(firstEntries.get(nextIndex++), endEntry);
          key = entry == WriteBuffer.NO_ENTRY ? null : buffer.copyKey(entry);
        }
      }
    }
  }
}
