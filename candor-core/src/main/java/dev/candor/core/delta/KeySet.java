package dev.candor.core.delta;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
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
  public static final KeySet EMPTY = new KeySet(new byte[0], 0, 0, new int[0]);

  /** The approximate heap cost of a block's view and its elements in the arrays. */
  private static final int BLOCK_HEAP_BYTES = 56;

  /** The encoding is {@code bytes[offset, offset + byteCount)}. */
  final byte[] bytes;

  final int offset;
  private final int byteCount;
  private final int size;

  /** The IDs of a small set, which is therefore decoded only once. */
  private final int @Nullable [] decodedIds;

  /** Null exactly for a small set. */
  private final @Nullable BlockIndex blockIndex;

  private KeySet(byte[] bytes, int offset, int byteCount, int[] decodedIds) {
    this.offset = offset;
    this.byteCount = byteCount;
    this.bytes = bytes;
    this.size = decodedIds.length;
    this.decodedIds = decodedIds;
    this.blockIndex = null;
  }

  private KeySet(byte[] bytes, int offset, int byteCount, BlockIndex blockIndex) {
    this.offset = offset;
    this.byteCount = byteCount;
    this.bytes = bytes;
    this.size = blockIndex.getIdCount();
    this.decodedIds = null;
    this.blockIndex = blockIndex;
  }

  /** Validates a range of {@code bytes}, and returns a set that shares them. */
  static KeySet parseBytes(byte[] bytes, int offset, int byteCount) {
    if (byteCount == 0) {
      return EMPTY;
    }
    BlockHeader header = BlockHeader.decode(bytes, offset);
    if (header.kind() != BlockHeader.DISTANCES
        || header.elementCount() >= KeySetEncoder.BLOCK_CODES) {
      return new KeySet(
          bytes, offset, byteCount, new BlockIndex(bytes, offset, offset + byteCount));
    }
    RiceDecoder decoder = new RiceDecoder(bytes, header.bodyOffset(), header.parameter());
    int[] keyIds = decoder.readIds(header.firstId(), header.elementCount());
    if (decoder.getOffset() != offset + byteCount) {
      throw header.createException();
    }
    return new KeySet(bytes, offset, byteCount, keyIds);
  }

  /** Returns the set of non-negative {@code keyIds}, which may be unsorted and repeated. */
  public static KeySet of(int... keyIds) {
    return ofUnsorted(keyIds.clone());
  }

  public static KeySet of(BitSet keyIds) {
    return ofBitmap(keyIds, new int[keyIds.cardinality()]);
  }

  /** Overwrites {@code sortedIds}, which must have room for every ID. */
  private static KeySet ofBitmap(BitSet keyIds, int[] sortedIds) {
    int index = 0;
    for (int keyId = keyIds.nextSetBit(0); keyId >= 0; keyId = keyIds.nextSetBit(keyId + 1)) {
      sortedIds[index++] = keyId;
    }
    return ofSorted(sortedIds, index);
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

  /** Like {@link #of(int...)}, but overwrites {@code keyIds}. */
  public static KeySet ofUnsorted(int[] keyIds) {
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
      return ofBitmap(bitmap, keyIds);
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
    byte[] bytes = KeySetEncoder.encode(sortedIds, idCount);
    return parseBytes(bytes, 0, bytes.length);
  }

  public static KeySet decode(WireReader reader) {
    byte[] bytes = reader.readBytes();
    return parseBytes(bytes, 0, bytes.length);
  }

  public void encode(WireWriter writer) {
    writer.writeVarLong(byteCount);
    writer.writeRawBytes(bytes, offset, byteCount);
  }

  public int size() {
    return size;
  }

  public int getEncodedBytes() {
    return byteCount;
  }

  /** Returns whether the set is held decoded, so that visiting it is as cheap as probing it. */
  public boolean isSmall() {
    return decodedIds != null;
  }

  /** Returns the lowest ID of a set that is not empty. */
  int getFirstId() {
    return BlockHeader.decode(bytes, offset).firstId();
  }

  /** Returns the IDs in ascending order. */
  public int[] toArray() {
    IntBuffer keyIds = IntBuffer.allocate(size);
    forEachBatch((batch, idCount) -> keyIds.put(batch, 0, idCount));
    return keyIds.array();
  }

  /** Returns an estimate of the heap in the set's arrays. */
  int estimateHeapBytes() {
    return byteCount
        + (blockIndex == null
            ? Integer.BYTES * size
            : BLOCK_HEAP_BYTES * blockIndex.getBlockCount());
  }

  public boolean contains(int keyId) {
    return blockIndex == null
        ? Arrays.binarySearch(Objects.requireNonNull(decodedIds), keyId) >= 0
        : blockIndex.contains(keyId);
  }

  /**
   * Visits each of {@code keyIds[0, idCount)} that is in this set. They may be in any order, but
   * ascending ones take a fraction of the time of {@link #contains}.
   */
  public void forEachContained(int[] keyIds, int idCount, IntConsumer action) {
    if (blockIndex == null) {
      Arrays.stream(keyIds, 0, idCount).filter(this::contains).forEach(action);
    } else {
      blockIndex.forEachContained(keyIds, idCount, action);
    }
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
    if (blockIndex == null) {
      action.accept(Objects.requireNonNull(decodedIds), size);
    } else {
      blockIndex.forEachBatch(action);
    }
  }

  /** Compares encodings. The encoder is deterministic, so equal sets have equal encodings. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeySet set && wrapBytes().equals(set.wrapBytes());
  }

  @Override
  public int hashCode() {
    return wrapBytes().hashCode();
  }

  private ByteBuffer wrapBytes() {
    return ByteBuffer.wrap(bytes, offset, byteCount);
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
