package dev.candor.core.origin;

import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Stores the last tick of every key ID, which answers "what changed since tick t" for any t.
 *
 * <p>One store key for each ID would double the inserts of a write, and a query would iterate over
 * millions of them. Instead, a commit appends one log record with all its IDs. Once the log is
 * long, a checkpoint folds it into pages of ticks, one page with each commit, and then deletes it.
 * Folding is idempotent, so an interrupted checkpoint starts again in the next epoch.
 *
 * <p>An instance belongs to the commit tasks of one epoch.
 */
final class ChangeIndex {
  private static final int PAGE_ID_COUNT = 4_096;
  private static final int CHECKPOINT_WEIGHT = 1 << 18;
  private static final int RECORD_WEIGHT = 32;
  private static final int DELETES_PER_COMMIT = 512;

  /** For each page that awaits folding: pairs of ID and tick, in ascending order of ticks. */
  private final NavigableMap<Integer, LongArrayList> pendingPages = new TreeMap<>();

  private final Queue<byte[]> pendingLogKeys = new ArrayDeque<>();

  /** The length of an earlier epoch's log is unknown, so a checkpoint is due soon. */
  private long logWeight = CHECKPOINT_WEIGHT - 100 * RECORD_WEIGHT;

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
    scanLog(
        view,
        fromTick,
        (key, loggedIds) -> {
          while (loggedIds.hasRemaining()) {
            keyIds.set(loggedIds.get());
          }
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

  /** Records that {@code keyIds} changed in {@code tick}, and performs one step of a checkpoint. */
  void append(StoreView view, long tick, int[] keyIds, Mutations mutations) {
    if (!pendingPages.isEmpty()) {
      foldPage(view, mutations);
    } else if (!pendingLogKeys.isEmpty()) {
      truncateLog(mutations);
    } else if (logWeight >= CHECKPOINT_WEIGHT) {
      startCheckpoint(view);
    }
    if (keyIds.length > 0) {
      epochChanges.recordChanges(tick, keyIds);
      ByteBuffer encoded = ByteBuffer.allocate(keyIds.length * Integer.BYTES);
      encoded.asIntBuffer().put(keyIds);
      mutations.put(StoreKeys.forChangeLog(tick), encoded.array());
      logWeight += RECORD_WEIGHT + keyIds.length;
    }
  }

  private void startCheckpoint(StoreView view) {
    logWeight = 0;
    Int2ObjectHashMap<LongArrayList> pages = new Int2ObjectHashMap<>();
    scanLog(
        view,
        0,
        (key, keyIds) -> {
          pendingLogKeys.add(key);
          long tick = StoreKeys.getNumber(key);
          while (keyIds.hasRemaining()) {
            int keyId = keyIds.get();
            LongArrayList pairs =
                pages.computeIfAbsent(keyId / PAGE_ID_COUNT, (int _) -> new LongArrayList());
            pairs.addLong(keyId);
            pairs.addLong(tick);
          }
        });
    pages.forEach(pendingPages::put);
  }

  private void foldPage(StoreView view, Mutations mutations) {
    Map.Entry<Integer, LongArrayList> entry = pendingPages.pollFirstEntry();
    byte[] key = StoreKeys.forTickPage(entry.getKey());
    byte[] stored = view.get(key);
    byte[] page = stored == null ? new byte[PAGE_ID_COUNT * Long.BYTES] : stored.clone();
    LongBuffer ticks = ByteBuffer.wrap(page).asLongBuffer();
    LongArrayList pairs = entry.getValue();
    for (int index = 0; index < pairs.size(); index += 2) {
      ticks.put((int) pairs.getLong(index) % PAGE_ID_COUNT, pairs.getLong(index + 1));
    }
    mutations.put(key, page);
  }

  private void truncateLog(Mutations mutations) {
    byte[] key = pendingLogKeys.element();
    for (int count = 0; count < DELETES_PER_COMMIT && !pendingLogKeys.isEmpty(); count++) {
      key = pendingLogKeys.remove();
      mutations.delete(key);
    }
    mutations.put(StoreKeys.forCheckpointTick(), key);
  }

  private static long loadCheckpointTick(StoreView view) {
    byte[] lastDeletedKey = view.get(StoreKeys.forCheckpointTick());
    return lastDeletedKey == null ? 0 : StoreKeys.getNumber(lastDeletedKey);
  }

  private static void scanLog(
      StoreView view, long fromTick, BiConsumer<byte[], IntBuffer> visitor) {
    view.scan(
        StoreKeys.forChangeLog(Math.max(fromTick, loadCheckpointTick(view)) + 1),
        StoreKeys.forChangeLog(Long.MAX_VALUE),
        (key, value) -> visitor.accept(key, ByteBuffer.wrap(value).asIntBuffer()));
  }
}
