package dev.candor.core.cache;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A blocked Bloom filter that rules out most key IDs of a delta before an index is probed.
 *
 * <p>Nearly every ID in the stream belongs to a key that this edge does not hold, and probing a
 * hash table for each stalls on one cache miss after another. Testing a block of IDs without an
 * unpredictable branch lets those misses overlap (journal/stream-cost.md). All shards share one
 * array, so a frame touches nothing else of the cache (journal/frames.md). An ID sets four bits of
 * one word, and there are 21 to 43 bits per entry.
 *
 * <p>Bits are never cleared, so the filter may admit an ID but never misses one. Once it is full,
 * each further {@link #add} copies some of the tables to {@code nextWords}, which then replaces it.
 */
final class ResidencyFilter {
  private static final int MAX_IDS_PER_WORD = 3;
  private static final int MIN_WORD_COUNT = 256;
  private static final int WORDS_PER_CACHE_LINE = 8;

  /** A row of the reference stream has 39 IDs, each of which loads a line. */
  private static final int PREFETCHED_LINES_PER_ROW = 48;

  /** A step of a rebuild copies whole tables until it has this many IDs. */
  private static final int REBUILD_STEP_SIZE = 1_024;

  private static final int MASK_INDEX_BITS = 11;

  /** The sets of four bits. One load from the CPU's first cache replaces eight shifts. */
  private static final long[] MASKS = createMasks();

  private record Table(int shard, Int2ObjectHashMap<?> entriesById) {}

  private final List<Table> tables = new ArrayList<>();
  private long[] words = new long[MIN_WORD_COUNT];
  private long idCount;

  /** During a rebuild, it has every ID of {@code tables[0, copiedTableCount)}. */
  private long @Nullable [] nextWords;

  private long nextIdCount;
  private int copiedTableCount;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  /** Registers a table of {@code shard}. Each ID that enters it must then be added here. */
  void addTable(int shard, Int2ObjectHashMap<?> entriesById) {
    tables.add(new Table(shard, entriesById));
  }

  /** Adds an ID that one of the tables has. */
  void add(int shard, int keyId) {
    long hash = computeHash(shard, keyId);
    idCount += setBits(words, hash);
    long[] rebuilt = nextWords;
    if (rebuilt == null && idCount > (long) MAX_IDS_PER_WORD * words.length) {
      long tableIdCount = tables.stream().mapToLong(table -> table.entriesById.size()).sum();
      rebuilt = new long[(int) (MIN_WORD_COUNT + 2 * tableIdCount / MAX_IDS_PER_WORD)];
      nextWords = rebuilt;
      nextIdCount = 0;
      copiedTableCount = 0;
    }
    if (rebuilt != null) {
      nextIdCount += setBits(rebuilt, hash);
      runRebuildStep(rebuilt);
    }
  }

  /** Loads the filter in order if {@code rowCount} rows would load most of it at random. */
  void prefetchWords(int rowCount) {
    if (words.length <= rowCount * PREFETCHED_LINES_PER_ROW * WORDS_PER_CACHE_LINE) {
      long sum = 0;
      for (int index = 0; index < words.length; index += WORDS_PER_CACHE_LINE) {
        sum += words[index];
      }
      prefetchedSum = sum;
    }
  }

  /** Visits the IDs in {@code keyIds[start, end)} that may have been added for {@code shard}. */
  void forEachCandidate(int shard, int[] keyIds, int start, int end, IntConsumer action) {
    for (int offset = start; offset < end && idCount > 0; offset += Long.SIZE) {
      long candidates = testBlock(shard, keyIds, offset, Math.min(Long.SIZE, end - offset));
      for (; candidates != 0; candidates &= candidates - 1) {
        action.accept(keyIds[offset + Long.numberOfTrailingZeros(candidates)]);
      }
    }
  }

  private long testBlock(int shard, int[] keyIds, int offset, int count) {
    long[] filterWords = words;
    long candidates = 0;
    for (int index = 0; index < count; index++) {
      long hash = computeHash(shard, keyIds[offset + index]);
      // Under 1% of absent IDs pass, so the branch is predicted and the next loads start early.
      if ((computeMask(hash) & ~filterWords[getWordIndex(filterWords, hash)]) == 0) {
        candidates |= 1L << index;
      }
    }
    return candidates;
  }

  private void runRebuildStep(long[] rebuilt) {
    for (int count = 0; count < REBUILD_STEP_SIZE && copiedTableCount < tables.size(); ) {
      Table table = tables.get(copiedTableCount++);
      table.entriesById.forEachInt(
          (keyId, _) -> nextIdCount += setBits(rebuilt, computeHash(table.shard, keyId)));
      count += 1 + table.entriesById.size();
    }
    if (copiedTableCount == tables.size()) {
      words = rebuilt;
      idCount = nextIdCount;
      nextWords = null;
    }
  }

  /** Returns 1 if that changed {@code filterWords}, and otherwise 0. */
  private static int setBits(long[] filterWords, long hash) {
    int index = getWordIndex(filterWords, hash);
    long previous = filterWords[index];
    filterWords[index] |= computeMask(hash);
    return filterWords[index] == previous ? 0 : 1;
  }

  private static long computeHash(int shard, int keyId) {
    return (keyId + shard * 0x632BE59BD9B4E019L) * 0x9E3779B97F4A7C15L;
  }

  private static int getWordIndex(long[] filterWords, long hash) {
    return (int) (((hash >>> Integer.SIZE) * filterWords.length) >>> Integer.SIZE);
  }

  private static long computeMask(long hash) {
    return MASKS[(int) hash >>> (Integer.SIZE - MASK_INDEX_BITS)];
  }

  private static long[] createMasks() {
    SplittableRandom random = new SplittableRandom(0);
    long[] masks = new long[1 << MASK_INDEX_BITS];
    for (int index = 0; index < masks.length; index++) {
      while (Long.bitCount(masks[index]) < 4) {
        masks[index] |= 1L << random.nextInt(Long.SIZE);
      }
    }
    return masks;
  }
}
