package dev.candor.core.delta;

import dev.candor.core.node.Topology;
import dev.candor.core.wire.WireWriter;
import java.util.Arrays;

/**
 * The key IDs and dependencies of one row, at fixed widths. Any bits are a valid payload, so a
 * relay checks only its length, and it refers to nothing outside itself, so a merge copies it.
 *
 * <pre>
 * payload    = distances, padded to a byte; dependencies, padded to a byte
 * distance   = an ID minus the previous one; the first ID is in a column
 * dependency = (toTick - tick) << shardBits | shard
 * </pre>
 *
 * <p>A payload's {@code widths} are {@code distanceBits | shardBits << 5 | lagBits << 9}.
 */
final class RowPayload {
  /** A larger set keeps its {@link KeySet} encoding, which an edge can probe without decoding. */
  static final int MAX_ID_COUNT = KeySetEncoder.BLOCK_CODES;

  private static final int MAX_SHARD_BITS = Bits.countBits(Topology.MAX_SHARD_COUNT - 1);

  /** A dependency more than 35 minutes behind its row is rounded up, which is safe. */
  private static final int MAX_LAG_BITS = 21;

  private RowPayload() {}

  /** Writes the payload of {@code delta} with {@code keyIds}, and returns its widths. */
  static int encode(int[] keyIds, Delta delta, WireWriter writer) {
    long[] distances = new long[Math.max(0, keyIds.length - 1)];
    Arrays.setAll(distances, index -> (long) keyIds[index + 1] - keyIds[index]);
    Dependencies dependencies = delta.dependencies();
    long[] codes = new long[dependencies.size()];
    for (int index = 0; index < codes.length; index++) {
      codes[index] =
          Math.clamp(delta.toTick() - dependencies.getTick(index), 0, (1L << MAX_LAG_BITS) - 1);
    }
    int distanceBits = findWidth(distances);
    int lagBits = findWidth(codes);
    int shardBits = Bits.countBits(Math.max(0, dependencies.getHighestShard()));
    for (int index = 0; index < codes.length; index++) {
      codes[index] = codes[index] << shardBits | dependencies.getShard(index);
    }
    writePacked(distances, distanceBits, writer);
    writePacked(codes, shardBits + lagBits, writer);
    return distanceBits | shardBits << 5 | lagBits << 9;
  }

  /** Returns whether a payload of {@code byteCount} can have these counts and widths. */
  static boolean isValid(long idCount, long dependencyCount, long widths, long byteCount) {
    return Long.compareUnsigned(idCount, MAX_ID_COUNT) <= 0
        && Long.compareUnsigned(dependencyCount, Topology.MAX_SHARD_COUNT) <= 0
        && widths >>> 9 <= MAX_LAG_BITS
        && getShardBits((int) widths) <= MAX_SHARD_BITS
        && byteCount
            == countIdBytes((int) idCount, (int) widths)
                + Math.ceilDiv(dependencyCount * getDependencyBits((int) widths), Byte.SIZE);
  }

  /** Completes {@code keyIds[0, idCount)}, of which the first is set. */
  static void readIds(byte[] bytes, int offset, int idCount, int widths, int[] keyIds) {
    int width = getDistanceBits(widths);
    int mask = (int) ((1L << width) - 1);
    int keyId = keyIds[0];
    for (int index = 1, bit = offset * Byte.SIZE; index < idCount; index++, bit += width) {
      keyId += (int) Bits.readPaddedWindow(bytes, bit) & mask;
      keyIds[index] = keyId & Integer.MAX_VALUE;
    }
  }

  /** Stores each dependency as {@code (toTick - tick) << 32 | shard}. */
  static void readDependencies(
      byte[] bytes, int offset, int idCount, int count, int widths, long[] dependencies) {
    int width = getDependencyBits(widths);
    int shardBits = getShardBits(widths);
    int bit = (offset + countIdBytes(idCount, widths)) * Byte.SIZE;
    for (int index = 0; index < count; index++, bit += width) {
      long code = Bits.readPaddedWindow(bytes, bit) & ((1L << width) - 1);
      dependencies[index] = code >>> shardBits << Integer.SIZE | (code & ((1L << shardBits) - 1));
    }
  }

  /** Returns a number above the shard of every dependency. */
  static int getShardLimit(int widths) {
    return 1 << getShardBits(widths);
  }

  private static int countIdBytes(int idCount, int widths) {
    return Math.ceilDiv(Math.max(0, idCount - 1) * getDistanceBits(widths), Byte.SIZE);
  }

  private static int getDistanceBits(int widths) {
    return widths & 31;
  }

  private static int getShardBits(int widths) {
    return widths >>> 5 & 15;
  }

  private static int getDependencyBits(int widths) {
    return getShardBits(widths) + (widths >>> 9);
  }

  private static int findWidth(long[] values) {
    long usedBits = 0;
    for (long value : values) {
      usedBits |= value;
    }
    return Bits.countBits(usedBits);
  }

  private static void writePacked(long[] values, int width, WireWriter writer) {
    long pendingBits = 0;
    int bitCount = 0;
    for (long value : values) {
      pendingBits |= value << bitCount;
      bitCount += width;
      for (; bitCount >= Byte.SIZE; bitCount -= Byte.SIZE, pendingBits >>>= Byte.SIZE) {
        writer.writeByte((int) pendingBits);
      }
    }
    if (bitCount > 0) {
      writer.writeByte((int) pendingBits);
    }
  }
}
