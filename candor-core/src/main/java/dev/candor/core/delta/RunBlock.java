package dev.candor.core.delta;

import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/** A block of Rice-coded lengths of runs of IDs. One absent ID follows each run. */
final class RunBlock implements KeyBlock {
  private final byte[] bytes;
  private final BlockHeader header;
  private final int endId;
  private final int endOffset;

  RunBlock(byte[] bytes, BlockHeader header) {
    this.bytes = bytes;
    this.header = header;
    RiceDecoder decoder = createDecoder();
    long runEnd = header.firstId() - 1L;
    for (int index = 0; index < header.elementCount(); index++) {
      long runLength = decoder.readCode();
      runEnd += 1 + runLength;
      if (runLength > KeySetEncoder.MAX_RUN_LENGTH || runEnd > Integer.MAX_VALUE) {
        throw header.createException();
      }
    }
    endId = (int) runEnd;
    endOffset = decoder.getOffset();
    if (header.elementCount() == 0 || endOffset > bytes.length) {
      throw header.createException();
    }
  }

  @Override
  public int getEndId() {
    return endId;
  }

  @Override
  public int getEndOffset() {
    return endOffset;
  }

  @Override
  public int getIdCount() {
    return endId - header.firstId() - (header.elementCount() - 1);
  }

  @Override
  public boolean contains(int keyId) {
    return findAbsentId(createDecoder(), header.firstId() - 1, keyId) != keyId;
  }

  @Override
  public void forEachContained(int[] sortedIds, int start, int end, IntConsumer action) {
    RiceDecoder decoder = createDecoder();
    int absentId = header.firstId() - 1;
    for (int index = start; index < end; index++) {
      absentId = findAbsentId(decoder, absentId, sortedIds[index]);
      if (absentId != sortedIds[index]) {
        action.accept(sortedIds[index]);
      }
    }
  }

  @Override
  public void forEachBatch(int[] batch, ObjIntConsumer<int[]> action) {
    RiceDecoder decoder = createDecoder();
    int idCount = 0;
    for (int absentId = header.firstId() - 1; absentId < endId; ) {
      int keyId = absentId + 1;
      for (absentId = keyId + (int) decoder.readCode(); keyId < absentId; keyId++) {
        if (idCount == batch.length) {
          action.accept(batch, idCount);
          idCount = 0;
        }
        batch[idCount++] = keyId;
      }
    }
    action.accept(batch, idCount);
  }

  /**
   * Returns the first absent ID from {@code minId} on, reading on from the absent {@code fromId}.
   */
  private static int findAbsentId(RiceDecoder decoder, int fromId, int minId) {
    int absentId = fromId;
    while (absentId < minId) {
      absentId += 1 + (int) decoder.readCode();
    }
    return absentId;
  }

  private RiceDecoder createDecoder() {
    return new RiceDecoder(bytes, header.bodyOffset(), header.parameter());
  }
}
