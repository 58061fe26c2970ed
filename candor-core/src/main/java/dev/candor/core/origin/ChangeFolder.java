package dev.candor.core.origin;

import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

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

  /** One fold ends at this weight, so it has under 2^19 records, and a change fits an int. */
  static final int MAX_WEIGHT = 1 << 24;

  private final List<byte[]> logKeys = new ArrayList<>();
  private final LongArrayList logTicks = new LongArrayList();

  /**
   * For each page, its changes in the order of the log. An element is an index into {@link
   * #logKeys} times {@link ChangeIndex#PAGE_ID_COUNT}, plus the ID's offset in the page.
   */
  private final Int2ObjectHashMap<IntArrayList> changesByPage = new Int2ObjectHashMap<>();

  private long foldedWeight;

  private ChangeFolder() {}

  /**
   * Folds the start of the log of {@code view} if that has {@code minWeight}. No other fold may run
   * meanwhile.
   */
  public static void foldLog(StoreView view, long minWeight, Consumer<Mutations> writer) {
    long[] weight = {0};
    ChangeIndex.scanLog(view, 0, (_, keyIds) -> (weight[0] += computeWeight(keyIds)) < minWeight);
    if (weight[0] >= minWeight) {
      ChangeFolder folder = new ChangeFolder();
      ChangeIndex.scanLog(view, 0, folder::addRecord);
      folder.changesByPage.forEach(
          (pageIndex, changes) -> writer.accept(folder.foldPage(view, pageIndex, changes)));
      folder.truncateLog(writer);
    }
  }

  private static int computeWeight(IntBuffer keyIds) {
    return RECORD_WEIGHT + keyIds.remaining();
  }

  /** Returns whether this fold takes another record. */
  private boolean addRecord(byte[] logKey, IntBuffer keyIds) {
    foldedWeight += computeWeight(keyIds);
    while (keyIds.hasRemaining()) {
      int keyId = keyIds.get();
      changesByPage
          .computeIfAbsent(keyId / ChangeIndex.PAGE_ID_COUNT, (int _) -> new IntArrayList())
          .addInt(logKeys.size() * ChangeIndex.PAGE_ID_COUNT + keyId % ChangeIndex.PAGE_ID_COUNT);
    }
    logKeys.add(logKey);
    logTicks.addLong(StoreKeys.getNumber(logKey));
    return foldedWeight < MAX_WEIGHT;
  }

  private Mutations foldPage(StoreView view, int pageIndex, IntArrayList changes) {
    byte[] key = StoreKeys.forTickPage(pageIndex);
    byte[] stored = view.get(key);
    byte[] page =
        stored == null ? new byte[ChangeIndex.PAGE_ID_COUNT * Long.BYTES] : stored.clone();
    LongBuffer ticks = ByteBuffer.wrap(page).asLongBuffer();
    for (int index = 0; index < changes.size(); index++) {
      int change = changes.getInt(index);
      ticks.put(
          change % ChangeIndex.PAGE_ID_COUNT, logTicks.getLong(change / ChangeIndex.PAGE_ID_COUNT));
    }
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
