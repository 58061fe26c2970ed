package dev.candor.core.delta;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/** The blocks of a large key set, whose ranges of IDs ascend and do not overlap. */
final class BlockIndex {
  private int[] firstIds = new int[4];
  private KeyBlock[] blocks = new KeyBlock[4];
  private int blockCount;
  private int idCount;

  /** Validates and indexes {@code bytes[start, end)} in one pass. */
  BlockIndex(byte[] bytes, int start, int end) {
    for (int offset = start, endId = 0; offset < end; ) {
      BlockHeader header = BlockHeader.decode(bytes, offset);
      if (header.firstId() < endId) {
        throw header.createException();
      }
      KeyBlock block = KeyBlock.decode(bytes, header);
      if (blockCount == blocks.length) {
        firstIds = Arrays.copyOf(firstIds, 2 * blockCount);
        blocks = Arrays.copyOf(blocks, 2 * blockCount);
      }
      firstIds[blockCount] = header.firstId();
      blocks[blockCount++] = block;
      if (block.getEndOffset() > end || block.getIdCount() > Integer.MAX_VALUE - idCount) {
        throw header.createException();
      }
      idCount += block.getIdCount();
      offset = block.getEndOffset();
      endId = block.getEndId();
    }
  }

  int getBlockCount() {
    return blockCount;
  }

  int getIdCount() {
    return idCount;
  }

  boolean contains(int keyId) {
    int index = findBlock(keyId);
    return index >= 0 && blocks[index].contains(keyId);
  }

  /** Passes each ascending sequence of {@code keyIds} in the range of one block to that block. */
  void forEachContained(int[] keyIds, int keyIdCount, IntConsumer action) {
    for (int start = 0, end; start < keyIdCount; start = end) {
      end = start + 1;
      int index = findBlock(keyIds[start]);
      if (index >= 0) {
        int endId = blocks[index].getEndId();
        while (end < keyIdCount && keyIds[end] >= keyIds[end - 1] && keyIds[end] < endId) {
          end++;
        }
        blocks[index].forEachContained(keyIds, start, end, action);
      }
    }
  }

  void forEachBatch(ObjIntConsumer<int[]> action) {
    int[] batch = new int[KeySetEncoder.BLOCK_CODES];
    for (int index = 0; index < blockCount; index++) {
      blocks[index].forEachBatch(batch, action);
    }
  }

  /** Returns the index of the block whose range has {@code keyId}, or -1. */
  private int findBlock(int keyId) {
    int position = Arrays.binarySearch(firstIds, 0, blockCount, keyId);
    int index = position >= 0 ? position : -position - 2;
    return index >= 0 && keyId < blocks[index].getEndId() ? index : -1;
  }
}
