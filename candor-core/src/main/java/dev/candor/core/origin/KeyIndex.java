package dev.candor.core.origin;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.wire.WireReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to their IDs in memory, so that an unconditional write reads nothing from the store. An
 * instance belongs to the commit tasks of one epoch, or before that to a {@link StandbyKeyIndex}.
 *
 * <p>A key is represented by 96 bits from two randomly seeded universal hash functions. A slot is
 * two longs: the first hash, then half of the second with the ID. IDs are positive, so 0 marks a
 * free slot. The slots form many small linear-probing tables, so no resize delays a commit.
 *
 * <p>The index starts empty and loads the store a little in and between commits. Until that ends,
 * and for keys beyond the memory limit, a miss is {@link #UNKNOWN}.
 */
public final class KeyIndex {
  static final int ABSENT = -1;
  static final int UNKNOWN = -2;

  private static final int TABLE_BITS = 10;
  private static final int INITIAL_TABLE_LENGTH = 8;

  /** The cost of visiting a record, as the number of value bytes that cost as much to read. */
  private static final int RECORD_WEIGHT = 512;

  /** The slots of this many keys are loaded together, so that their cache misses overlap. */
  private static final int PREFETCH_KEY_COUNT = 64;

  /** The hashes of a list of keys. Accesses are fastest in ascending order of their indexes. */
  final class Lookups {
    /** For each key, its first hash, and its second in the upper half. */
    private long[] hashes;

    private int keyCount;
    private int prefetchEndIndex;

    /** Keeps the compiler from removing the loads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    private Lookups(int initialCapacity) {
      hashes = new long[2 * Math.max(1, initialCapacity)];
    }

    /** Appends the record key in a range of {@code bytes}, and returns its index. */
    int addKey(byte[] bytes, int offset, int length) {
      if (2 * keyCount == hashes.length) {
        hashes = Arrays.copyOf(hashes, 2 * hashes.length);
      }
      hashes[2 * keyCount] = firstHasher.hashBytesToLong(bytes, offset, length);
      hashes[2 * keyCount + 1] =
          secondHasher.hashBytesToLong(bytes, offset, length) << Integer.SIZE;
      return keyCount++;
    }

    /** Returns 64 bits of the key's hash, which a writer cannot predict. */
    long getHash(int index) {
      return hashes[2 * index];
    }

    /** Returns the key's ID, {@link #ABSENT} or {@link #UNKNOWN}. */
    int getKeyId(int index) {
      prefetchSlots(index);
      return KeyIndex.this.getKeyId(hashes[2 * index], hashes[2 * index + 1]);
    }

    void put(int index, int keyId) {
      prefetchSlots(index);
      KeyIndex.this.put(hashes[2 * index], hashes[2 * index + 1], keyId);
    }

    void remove(int index) {
      prefetchSlots(index);
      KeyIndex.this.remove(hashes[2 * index], hashes[2 * index + 1]);
    }

    private void prefetchSlots(int fromIndex) {
      if (fromIndex >= prefetchEndIndex) {
        prefetchEndIndex = Math.min(keyCount, fromIndex + PREFETCH_KEY_COUNT);
        long sum = 0;
        for (int index = fromIndex; index < prefetchEndIndex; index++) {
          long[] table = tables[getTableIndex(hashes[2 * index])];
          sum += table[(int) hashes[2 * index] & (table.length - 2)];
        }
        prefetchedSum = sum;
      }
    }
  }

  private final Hasher64 firstHasher;
  private final Hasher64 secondHasher;
  private final long maxTableLength;
  private final long[][] tables = new long[1 << TABLE_BITS][INITIAL_TABLE_LENGTH];
  private final int[] keyCounts = new int[1 << TABLE_BITS];
  private final BitSet overflowedTables = new BitSet();
  private byte @Nullable [] nextLoadKey = StoreKeys.forRecord("");

  KeyIndex(long seed, long maxBytes) {
    SplittableRandom random = new SplittableRandom(seed);
    firstHasher = Hashing.polymurHash2_0(0, random.nextLong());
    secondHasher = Hashing.polymurHash2_0(0, random.nextLong());
    maxTableLength = maxBytes / Long.BYTES / tables.length;
  }

  /** Loads further records of {@code view}, until their weights add up to {@code maxWeight}. */
  void loadRecords(StoreView view, long maxWeight) {
    byte[] fromKey = nextLoadKey;
    if (fromKey == null) {
      return;
    }
    long[] remainingWeight = {maxWeight};
    view.scanWhile(
        fromKey,
        StoreKeys.forEndOfRecords(),
        (recordKey, encoded) -> {
          lookUp(recordKey).put(0, KeyRecord.decodeKeyId(new WireReader(encoded)));
          remainingWeight[0] -= RECORD_WEIGHT + encoded.length;
          if (remainingWeight[0] <= 0) {
            nextLoadKey = Arrays.copyOf(recordKey, recordKey.length + 1);
          }
          return remainingWeight[0] > 0;
        });
    if (remainingWeight[0] > 0) {
      nextLoadKey = null;
    }
  }

  boolean isLoaded() {
    return nextLoadKey == null;
  }

  Lookups createLookups(int initialCapacity) {
    return new Lookups(initialCapacity);
  }

  /** Returns lookups that have {@code recordKey} at index 0. */
  Lookups lookUp(byte[] recordKey) {
    Lookups lookups = new Lookups(1);
    lookups.addKey(recordKey, 0, recordKey.length);
    return lookups;
  }

  private int getKeyId(long first, long second) {
    int tableIndex = getTableIndex(first);
    long[] table = tables[tableIndex];
    int keyId = (int) table[findOffset(table, first, second) + 1];
    if (keyId != 0) {
      return keyId;
    }
    return isLoaded() && !overflowedTables.get(tableIndex) ? ABSENT : UNKNOWN;
  }

  private void put(long first, long second, int keyId) {
    int tableIndex = getTableIndex(first);
    long[] table = tables[tableIndex];
    int offset = findOffset(table, first, second);
    boolean isFull = keyCounts[tableIndex] >= table.length / 2 * 3 / 4;
    boolean isNew = table[offset + 1] == 0;
    if (isNew && isFull && 2L * table.length > maxTableLength) {
      overflowedTables.set(tableIndex);
      return;
    }
    table[offset] = first;
    table[offset + 1] = second | keyId;
    if (isNew) {
      keyCounts[tableIndex]++;
      if (isFull) {
        tables[tableIndex] = doubleTable(table);
      }
    }
  }

  private void remove(long first, long second) {
    int tableIndex = getTableIndex(first);
    long[] table = tables[tableIndex];
    int removedOffset = findOffset(table, first, second);
    if (table[removedOffset + 1] == 0) {
      return;
    }
    table[removedOffset + 1] = 0;
    keyCounts[tableIndex]--;
    // The rest of the cluster is reinserted, so that the free slot ends no probe sequence early.
    int mask = table.length - 2;
    for (int offset = (removedOffset + 2) & mask;
        table[offset + 1] != 0;
        offset = (offset + 2) & mask) {
      long moved = table[offset + 1];
      table[offset + 1] = 0;
      insert(table, table[offset], moved);
    }
  }

  private static int getTableIndex(long first) {
    return (int) (first >>> (Long.SIZE - TABLE_BITS));
  }

  private static long[] doubleTable(long[] table) {
    long[] doubled = new long[2 * table.length];
    for (int offset = 0; offset < table.length; offset += 2) {
      if (table[offset + 1] != 0) {
        insert(doubled, table[offset], table[offset + 1]);
      }
    }
    return doubled;
  }

  private static void insert(long[] table, long first, long second) {
    int offset = findOffset(table, first, second);
    table[offset] = first;
    table[offset + 1] = second;
  }

  private static int findOffset(long[] table, long first, long second) {
    int mask = table.length - 2;
    int offset = (int) first & mask;
    while (table[offset + 1] != 0
        && (table[offset] != first || (table[offset + 1] ^ second) >>> Integer.SIZE != 0)) {
      offset = (offset + 2) & mask;
    }
    return offset;
  }
}
