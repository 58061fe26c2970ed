package dev.candor.core.origin;

import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.BitSet;
import java.util.function.BiPredicate;

/**
 * Stores the last tick of every key ID, which answers "what changed since tick t" for any t.
 *
 * <p>One store key for each ID would double the inserts of a write, and a query would iterate over
 * millions of them. Instead, a commit appends one log record with all its IDs. {@link ChangeFolder}
 * later moves the log into pages of ticks.
 *
 * <p>An instance belongs to the commit tasks of one epoch.
 */
final class ChangeIndex {
  static final int PAGE_ID_COUNT = 4_096;

  private final EpochChanges epochChanges;

  ChangeIndex(long epochStartTick) {
    epochChanges = new EpochChanges(epochStartTick);
  }

  /** Returns at least the IDs that changed after {@code fromTick}. Thread-safe. */
  BitSet findChangedIds(StoreView view, long fromTick) {
    BitSet keyIds = epochChanges.findChangedIds(fromTick);
    return keyIds != null ? keyIds : loadChangedIds(view, fromTick);
  }

  /** Returns the IDs whose last stored change is after {@code fromTick}. */
  static BitSet loadChangedIds(StoreView view, long fromTick) {
    BitSet keyIds = new BitSet();
    ShardMetadata metadata = ShardMetadata.load(view);
    if (fromTick < metadata.minimumTick) {
      keyIds.set(0, metadata.nextKeyId);
    }
    scanLog(
        view,
        fromTick,
        (key, loggedIds) -> {
          while (loggedIds.hasRemaining()) {
            keyIds.set(loggedIds.get());
          }
          return true;
        });
    if (fromTick < loadCheckpointTick(view)) {
      view.scan(
          StoreKeys.forTickPage(0),
          StoreKeys.forTickPage(Integer.MAX_VALUE),
          (key, page) -> {
            int firstId = (int) StoreKeys.getNumber(key) * PAGE_ID_COUNT;
            LongBuffer ticks = ByteBuffer.wrap(page).asLongBuffer();
            for (int offset = 0; offset < PAGE_ID_COUNT; offset++) {
              if (ticks.get(offset) > fromTick) {
                keyIds.set(firstId + offset);
              }
            }
          });
    }
    return keyIds;
  }

  /** Records that {@code keyIds} changed in {@code tick}. */
  void append(long tick, int[] keyIds, Mutations mutations) {
    if (keyIds.length > 0) {
      epochChanges.recordChanges(tick, keyIds);
      byte[] key = StoreKeys.forChangeLog(tick);
      WireWriter writer = mutations.beginPut(key, 0, key.length, keyIds.length * Integer.BYTES);
      // A whole shard's IDs are not copied at once.
      ByteBuffer part = ByteBuffer.allocate(Math.min(keyIds.length, PAGE_ID_COUNT) * Integer.BYTES);
      for (int start = 0; start < keyIds.length; start += PAGE_ID_COUNT) {
        int count = Math.min(PAGE_ID_COUNT, keyIds.length - start);
        part.asIntBuffer().put(keyIds, start, count);
        writer.writeRawBytes(part.array(), 0, count * Integer.BYTES);
      }
    }
  }

  private static long loadCheckpointTick(StoreView view) {
    byte[] lastDeletedKey = view.get(StoreKeys.forCheckpointTick());
    return lastDeletedKey == null ? 0 : StoreKeys.getNumber(lastDeletedKey);
  }

  /** Visits the records after {@code fromTick} until {@code visitor} returns false. */
  static void scanLog(StoreView view, long fromTick, BiPredicate<byte[], IntBuffer> visitor) {
    view.scanWhile(
        StoreKeys.forChangeLog(Math.max(fromTick, loadCheckpointTick(view)) + 1),
        StoreKeys.forChangeLog(Long.MAX_VALUE),
        (key, value) -> visitor.test(key, ByteBuffer.wrap(value).asIntBuffer()));
  }
}
