package dev.candor.core.origin;

import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Folds the log of a {@link ChangeIndex} into pages of ticks. That changes no answer, so each
 * replica does it for itself, beside the commits and without the replicated log.
 *
 * <p>Log records are deleted after their pages are written. A store that loses a suffix of these
 * writes therefore loses no change, and the next run repeats the work.
 */
public final class ChangeFolder {
  /** The log's size, in IDs, from which a fold is worth rewriting nearly every page. */
  public static final int DEFAULT_MIN_WEIGHT = 1 << 19;

  private static final int RECORD_WEIGHT = 32;
  private static final int DELETES_PER_WRITE = 256;

  private final List<byte[]> logKeys = new ArrayList<>();

  /** For each page, by ID, the index into {@link #logKeys} of its last change. */
  private final Int2ObjectHashMap<Int2IntHashMap> changesByPage = new Int2ObjectHashMap<>();

  private ChangeFolder() {}

  /** Folds the log of {@code view} if it has {@code minWeight}. No other fold may run meanwhile. */
  public static void foldLog(StoreView view, long minWeight, Consumer<Mutations> writer) {
    long[] weight = {0};
    ChangeIndex.scanLog(view, 0, (_, keyIds) -> weight[0] += RECORD_WEIGHT + keyIds.remaining());
    if (weight[0] >= minWeight) {
      ChangeFolder folder = new ChangeFolder();
      ChangeIndex.scanLog(view, 0, folder::addRecord);
      folder.changesByPage.forEach(
          (pageIndex, changes) -> writer.accept(folder.foldPage(view, pageIndex, changes)));
      folder.truncateLog(writer);
    }
  }

  private void addRecord(byte[] logKey, IntBuffer keyIds) {
    while (keyIds.hasRemaining()) {
      int keyId = keyIds.get();
      changesByPage
          .computeIfAbsent(keyId / ChangeIndex.PAGE_ID_COUNT, (int _) -> new Int2IntHashMap(-1))
          .put(keyId, logKeys.size());
    }
    logKeys.add(logKey);
  }

  private Mutations foldPage(StoreView view, int pageIndex, Int2IntHashMap changes) {
    byte[] key = StoreKeys.forTickPage(pageIndex);
    byte[] stored = view.get(key);
    byte[] page =
        stored == null ? new byte[ChangeIndex.PAGE_ID_COUNT * Long.BYTES] : stored.clone();
    LongBuffer ticks = ByteBuffer.wrap(page).asLongBuffer();
    changes.forEachInt(
        (keyId, logIndex) ->
            ticks.put(
                keyId % ChangeIndex.PAGE_ID_COUNT, StoreKeys.getNumber(logKeys.get(logIndex))));
    Mutations mutations = new Mutations();
    mutations.put(key, page);
    return mutations;
  }

  private void truncateLog(Consumer<Mutations> writer) {
    for (int start = 0; start < logKeys.size(); start += DELETES_PER_WRITE) {
      List<byte[]> deleted =
          logKeys.subList(start, Math.min(logKeys.size(), start + DELETES_PER_WRITE));
      Mutations mutations = new Mutations();
      deleted.forEach(mutations::delete);
      mutations.put(StoreKeys.forCheckpointTick(), deleted.getLast());
      writer.accept(mutations);
    }
  }
}
