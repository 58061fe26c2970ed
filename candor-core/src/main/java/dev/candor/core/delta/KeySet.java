package dev.candor.core.delta;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of key IDs, held in its wire encoding (see {@link KeySetEncoder}). A relay
 * therefore forwards it with one copy, and history retains about 2 B per ID.
 */
public final class KeySet {
  public static final KeySet EMPTY = new KeySet(new byte[0]);

  /** The largest set for which {@link #contains} builds a filter. */
  public static final int MAX_FILTERED_SIZE = 4_096;

  private static final int FILTER_IDS_PER_WORD = 6;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final byte[] bytes;
  private final int size;

  /** The IDs of a set of one sparse block, which is therefore decoded only once. */
  private final int @Nullable [] decodedIds;

  /** Null for a set of at most one block. */
  private final @Nullable BlockIndex blockIndex;

  /** A blocked Bloom filter, built by the first membership test. */
  private volatile long @Nullable [] filter;

  /** The first ID and the byte offset of each block. */
  private static final class BlockIndex {
    int[] firstIds = new int[4];
    int[] offsets = new int[4];
    int blockCount;

    void add(int firstId, int offset) {
      if (blockCount == offsets.length) {
        firstIds = Arrays.copyOf(firstIds, 2 * blockCount);
        offsets = Arrays.copyOf(offsets, 2 * blockCount);
      }
      firstIds[blockCount] = firstId;
      offsets[blockCount++] = offset;
    }
  }

  /** Validates and indexes {@code bytes} in one pass. */
  private KeySet(byte[] bytes) {
    KeySetDecoder decoder = new KeySetDecoder(bytes, 0);
    BlockIndex index = null;
    int[] firstBlockIds = new int[0];
    int[] laterBlockIds = null;
    int idCount = 0;
    for (int offset = 0; decoder.nextBlock(); offset = decoder.getOffset()) {
      if (offset == 0 && decoder.isSparseBlock()) {
        firstBlockIds = new int[decoder.getSparseBlockSize()];
        idCount = decoder.readSparseBlock(firstBlockIds);
        continue;
      }
      if (offset > 0) {
        if (index == null) {
          index = new BlockIndex();
          index.add(0, 0);
        }
        index.add(decoder.getRunStart(), offset);
      }
      BitmapBlock bitmap = decoder.getBitmap();
      if (bitmap != null) {
        idCount += bitmap.countIds();
        continue;
      }
      if (decoder.isSparseBlock()) {
        if (laterBlockIds == null) {
          laterBlockIds = new int[KeySetEncoder.BLOCK_CODES];
        }
        idCount += decoder.readSparseBlock(laterBlockIds);
        continue;
      }
      do {
        idCount += decoder.getRunEnd() - decoder.getRunStart();
      } while (decoder.nextRun());
    }
    this.bytes = bytes;
    this.size = idCount;
    this.decodedIds = idCount == firstBlockIds.length ? firstBlockIds : null;
    this.blockIndex = index;
  }

  /** Returns the set of non-negative {@code keyIds}, which may be unsorted and repeated. */
  public static KeySet of(int... keyIds) {
    return ofUnsorted(keyIds.clone());
  }

  public static KeySet of(BitSet keyIds) {
    int[] sortedIds = new int[keyIds.cardinality()];
    int index = 0;
    for (int keyId = keyIds.nextSetBit(0); keyId >= 0; keyId = keyIds.nextSetBit(keyId + 1)) {
      sortedIds[index++] = keyId;
    }
    return ofSorted(sortedIds, sortedIds.length);
  }

  public static KeySet union(List<KeySet> sets) {
    List<KeySet> nonEmptySets = sets.stream().filter(set -> set.size > 0).toList();
    if (nonEmptySets.size() <= 1) {
      return nonEmptySets.isEmpty() ? EMPTY : nonEmptySets.getFirst();
    }
    IntBuffer keyIds = IntBuffer.allocate(nonEmptySets.stream().mapToInt(KeySet::size).sum());
    nonEmptySets.forEach(
        set -> set.forEachBatch((batch, idCount) -> keyIds.put(batch, 0, idCount)));
    return ofUnsorted(keyIds.array());
  }

  /** Overwrites {@code keyIds}. */
  private static KeySet ofUnsorted(int[] keyIds) {
    int highestId = 0;
    for (int keyId : keyIds) {
      if (keyId < 0 || keyId == Integer.MAX_VALUE) {
        throw new IllegalArgumentException("key ID " + keyId + " is outside [0, 2^31 - 1)");
      }
      highestId = Math.max(highestId, keyId);
    }
    // A bitmap sorts faster than comparisons do while it has at most 3 words per ID.
    if (highestId / (3 * Long.SIZE) < keyIds.length) {
      BitSet bitmap = new BitSet(highestId + 1);
      for (int keyId : keyIds) {
        bitmap.set(keyId);
      }
      return of(bitmap);
    }
    Arrays.sort(keyIds);
    int distinctCount = 0;
    for (int keyId : keyIds) {
      if (distinctCount == 0 || keyId != keyIds[distinctCount - 1]) {
        keyIds[distinctCount++] = keyId;
      }
    }
    return ofSorted(keyIds, distinctCount);
  }

  private static KeySet ofSorted(int[] sortedIds, int idCount) {
    return idCount == 0 ? EMPTY : new KeySet(KeySetEncoder.encode(sortedIds, idCount));
  }

  public static KeySet decode(WireReader reader) {
    byte[] bytes = reader.readBytes();
    return bytes.length == 0 ? EMPTY : new KeySet(bytes);
  }

  public void encode(WireWriter writer) {
    writer.writeBytes(bytes);
  }

  public int size() {
    return size;
  }

  public int getEncodedBytes() {
    return bytes.length;
  }

  /** Returns whether {@link #copyIds} is available, as it is for the deltas of a steady stream. */
  public boolean isSmall() {
    return decodedIds != null;
  }

  /** Copies the IDs of a small set to {@code destination}, from {@code offset} on. */
  public void copyIds(int[] destination, int offset) {
    System.arraycopy(Objects.requireNonNull(decodedIds), 0, destination, offset, size);
  }

  /** Returns an estimate of the heap in the set's arrays. */
  int estimateHeapBytes() {
    return bytes.length + (decodedIds != null ? Integer.BYTES * size : 0);
  }

  /** Decodes at most one block, and for most absent IDs none. */
  public boolean contains(int keyId) {
    if (decodedIds != null) {
      return Arrays.binarySearch(decodedIds, keyId) >= 0;
    }
    if (size <= MAX_FILTERED_SIZE) {
      long[] words = getFilter();
      long mask = computeFilterMask(keyId);
      if ((words[computeFilterIndex(keyId, words.length)] & mask) != mask) {
        return false;
      }
    }
    int offset = 0;
    if (blockIndex != null) {
      int index = Arrays.binarySearch(blockIndex.firstIds, 1, blockIndex.blockCount, keyId);
      offset = blockIndex.offsets[index >= 0 ? index : -index - 2];
    }
    KeySetDecoder decoder = new KeySetDecoder(bytes, offset);
    boolean hasRun = decoder.nextBlock();
    BitmapBlock bitmap = decoder.getBitmap();
    if (bitmap != null) {
      return bitmap.contains(keyId);
    }
    while (hasRun && decoder.getRunEnd() <= keyId) {
      hasRun = decoder.nextRun();
    }
    return hasRun && decoder.getRunStart() <= keyId;
  }

  private long[] getFilter() {
    long[] cached = filter;
    if (cached != null) {
      return cached;
    }
    long[] words = new long[1 + size / FILTER_IDS_PER_WORD];
    forEach(keyId -> words[computeFilterIndex(keyId, words.length)] |= computeFilterMask(keyId));
    filter = words;
    return words;
  }

  private static int computeFilterIndex(int keyId, int wordCount) {
    return (int) Math.unsignedMultiplyHigh(keyId * HASH_MULTIPLIER, wordCount);
  }

  private static long computeFilterMask(int keyId) {
    long hash = keyId * HASH_MULTIPLIER;
    return 1L << (hash >>> 40) | 1L << (hash >>> 34) | 1L << (hash >>> 28);
  }

  /** Visits the IDs in ascending order. */
  public void forEach(IntConsumer action) {
    forEachBatch(
        (keyIds, idCount) -> {
          for (int index = 0; index < idCount; index++) {
            action.accept(keyIds[index]);
          }
        });
  }

  /**
   * Visits the IDs in ascending order, as prefixes of an array that {@code action} must neither
   * change nor keep.
   */
  public void forEachBatch(ObjIntConsumer<int[]> action) {
    if (decodedIds != null) {
      action.accept(decodedIds, size);
      return;
    }
    int[] batch = new int[KeySetEncoder.BLOCK_CODES];
    KeySetDecoder decoder = new KeySetDecoder(bytes, 0);
    while (decoder.nextBlock()) {
      if (decoder.isSparseBlock()) {
        action.accept(batch, decoder.readSparseBlock(batch));
        continue;
      }
      BitmapBlock bitmap = decoder.getBitmap();
      if (bitmap != null) {
        bitmap.forEachBatch(batch, action);
        continue;
      }
      int idCount = 0;
      do {
        for (int keyId = decoder.getRunStart(); keyId < decoder.getRunEnd(); keyId++) {
          if (idCount == batch.length) {
            action.accept(batch, idCount);
            idCount = 0;
          }
          batch[idCount++] = keyId;
        }
      } while (decoder.nextRun());
      action.accept(batch, idCount);
    }
  }

  /** Compares encodings. The encoder is deterministic, so equal sets have equal encodings. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeySet set && Arrays.equals(bytes, set.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    if (size > 16) {
      return "[" + size + " IDs]";
    }
    IntArrayList keyIds = new IntArrayList();
    forEach(keyIds::addInt);
    return keyIds.toString();
  }
}
