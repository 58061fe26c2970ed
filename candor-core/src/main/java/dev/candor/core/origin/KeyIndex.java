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

  /** Where a key is, or would be, in the index. Valid until the index changes. */
  record Slot(int tableIndex, int offset, long firstHash, long secondHash) {}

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
          put(findSlot(recordKey), KeyRecord.decode(new WireReader(encoded)).keyId());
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

  Slot findSlot(byte[] recordKey) {
    long firstHash = firstHasher.hashBytesToLong(recordKey);
    long secondHash = secondHasher.hashBytesToLong(recordKey) << Integer.SIZE;
    int tableIndex = (int) (firstHash >>> (Long.SIZE - TABLE_BITS));
    return new Slot(
        tableIndex, findOffset(tables[tableIndex], firstHash, secondHash), firstHash, secondHash);
  }

  /** Returns the key's ID, {@link #ABSENT} or {@link #UNKNOWN}. */
  int getKeyId(Slot slot) {
    int keyId = (int) tables[slot.tableIndex][slot.offset + 1];
    if (keyId != 0) {
      return keyId;
    }
    return isLoaded() && !overflowedTables.get(slot.tableIndex) ? ABSENT : UNKNOWN;
  }

  void put(Slot slot, int keyId) {
    long[] table = tables[slot.tableIndex];
    boolean isFull = keyCounts[slot.tableIndex] >= table.length / 2 * 3 / 4;
    boolean isNew = table[slot.offset + 1] == 0;
    if (isNew && isFull && 2L * table.length > maxTableLength) {
      overflowedTables.set(slot.tableIndex);
      return;
    }
    table[slot.offset] = slot.firstHash;
    table[slot.offset + 1] = slot.secondHash | keyId;
    if (isNew) {
      keyCounts[slot.tableIndex]++;
      if (isFull) {
        tables[slot.tableIndex] = doubleTable(table);
      }
    }
  }

  void remove(Slot slot) {
    long[] table = tables[slot.tableIndex];
    if (table[slot.offset + 1] == 0) {
      return;
    }
    table[slot.offset + 1] = 0;
    keyCounts[slot.tableIndex]--;
    // The rest of the cluster is reinserted, so that the free slot ends no probe sequence early.
    int mask = table.length - 2;
    for (int offset = (slot.offset + 2) & mask;
        table[offset + 1] != 0;
        offset = (offset + 2) & mask) {
      long second = table[offset + 1];
      table[offset + 1] = 0;
      insert(table, table[offset], second);
    }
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
