package dev.candor.core.delta;

import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/** A validated view of one block of a large key set. Its IDs are in {@code [firstId, endId)}. */
sealed interface KeyBlock permits BitmapBlock, EliasFanoBlock, RunBlock {
  /** Throws {@code MalformedMessageException} unless {@code header} starts a valid block. */
  static KeyBlock decode(byte[] bytes, BlockHeader header) {
    return switch (header.kind()) {
      case BlockHeader.BITMAP -> new BitmapBlock(bytes, header);
      case BlockHeader.ELIAS_FANO -> new EliasFanoBlock(bytes, header);
      case BlockHeader.RUNS -> new RunBlock(bytes, header);
      default -> throw header.createException();
    };
  }

  int getEndId();

  /** Returns the offset of the byte after this block. */
  int getEndOffset();

  int getIdCount();

  /** Requires {@code keyId} to be in this block's range. */
  boolean contains(int keyId);

  /** Visits this block's IDs among {@code sortedIds[start, end)}, which are all in its range. */
  void forEachContained(int[] sortedIds, int start, int end, IntConsumer action);

  /** Visits the IDs as prefixes of {@code batch}, of {@link KeySetEncoder#BLOCK_CODES} elements. */
  void forEachBatch(int[] batch, ObjIntConsumer<int[]> action);
}
