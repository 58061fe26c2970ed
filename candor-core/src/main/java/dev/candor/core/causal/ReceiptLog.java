package dev.candor.core.causal;

import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.KeySet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The stamps and key IDs of recent in-order deltas of many shards, in arrival order. Appending
 * therefore writes consecutive memory, where a log per shard misses the CPU's cache several times
 * for each delta (journal/stream-cost.md). Each receipt links to the previous one of its shard.
 */
final class ReceiptLog {
  /** An address at which there is no receipt. */
  static final long NO_ADDRESS = -1;

  // The fields of a receipt. A long takes two words, and the IDs follow the header.
  private static final int PREVIOUS_ADDRESS = 0;
  private static final int PREVIOUS_TICK = 2;
  private static final int STAMP = 4;

  /**
   * The number of IDs, or the complement of an index into {@link Chunk#largeFrames}. In that case,
   * one word with the row follows the header.
   */
  private static final int ID_COUNT = 6;

  private static final int HEADER_LENGTH = 7;
  private static final int CHUNK_LENGTH = 4_096;

  /** A view of one receipt, which is valid until the next {@link #add}. */
  static final class Receipt {
    private final Chunk chunk;
    private final int offset;

    private Receipt(Chunk chunk, int offset) {
      this.chunk = chunk;
      this.offset = offset;
    }

    long getPreviousAddress() {
      return chunk.getLong(offset + PREVIOUS_ADDRESS);
    }

    long getPreviousTick() {
      return chunk.getLong(offset + PREVIOUS_TICK);
    }

    long getStampNanos() {
      return chunk.getLong(offset + STAMP);
    }

    boolean contains(int keyId) {
      int idCount = chunk.words[offset + ID_COUNT];
      for (int index = 0; index < idCount; index++) {
        if (chunk.words[offset + HEADER_LENGTH + index] == keyId) {
          return true;
        }
      }
      return idCount < 0 && chunk.getLargeKeySet(offset).contains(keyId);
    }

    KeySet getKeySet() {
      int idCount = chunk.words[offset + ID_COUNT];
      int start = offset + HEADER_LENGTH;
      return idCount < 0
          ? chunk.getLargeKeySet(offset)
          : KeySet.of(Arrays.copyOfRange(chunk.words, start, start + idCount));
    }
  }

  /** Consecutive receipts that expire together. */
  private static final class Chunk {
    final int[] words = new int[CHUNK_LENGTH];
    final List<DeltaFrame> largeFrames = new ArrayList<>();

    /**
     * The large sets that a lookup has needed, by their receipt's offset. A holder tests each set
     * once for every pushed value, while most edges test few sets (journal/storm-lookups.md).
     */
    final Int2ObjectHashMap<KeySet> parsedSets = new Int2ObjectHashMap<>();

    long lastArrivalNanos;

    KeySet getLargeKeySet(int offset) {
      KeySet keySet = parsedSets.get(offset);
      if (keySet == null) {
        DeltaFrame frame = largeFrames.get(~words[offset + ID_COUNT]);
        keySet = frame.getRow(words[offset + HEADER_LENGTH]).getLargeKeySet();
        parsedSets.put(offset, keySet);
      }
      return keySet;
    }

    long getLong(int index) {
      return (long) words[index] << Integer.SIZE | Integer.toUnsignedLong(words[index + 1]);
    }

    void setLong(int index, long value) {
      words[index] = (int) (value >> Integer.SIZE);
      words[index + 1] = (int) value;
    }
  }

  private final long retentionNanos;
  private final List<Chunk> chunks = new ArrayList<>();
  private long firstAddress;
  private int lastChunkLength = CHUNK_LENGTH;
  private long lastChunkStartNanos;

  /** Creates a log whose addresses start at {@code firstAddress} and are never reused. */
  ReceiptLog(long firstAddress, long retentionNanos) {
    this.firstAddress = firstAddress;
    this.retentionNanos = retentionNanos;
  }

  /** Adds a receipt of {@code largeRow} or else {@code keyIds}, and returns its address. */
  @SuppressWarnings("ReferenceEquality")
  long add(
      long previousAddress,
      long previousTick,
      @Nullable DeltaRow largeRow,
      int[] keyIds,
      int idCount,
      long stampNanos,
      long nowNanos) {
    int length = HEADER_LENGTH + (largeRow == null ? idCount : 1);
    if (lastChunkLength + length > CHUNK_LENGTH
        || nowNanos - lastChunkStartNanos > retentionNanos / 2) {
      startChunk(nowNanos);
    }
    Chunk chunk = chunks.getLast();
    int offset = lastChunkLength;
    lastChunkLength += length;
    chunk.lastArrivalNanos = nowNanos;
    chunk.setLong(offset + PREVIOUS_ADDRESS, previousAddress);
    chunk.setLong(offset + PREVIOUS_TICK, previousTick);
    chunk.setLong(offset + STAMP, stampNanos);
    if (largeRow == null) {
      chunk.words[offset + ID_COUNT] = idCount;
      System.arraycopy(keyIds, 0, chunk.words, offset + HEADER_LENGTH, idCount);
    } else {
      if (chunk.largeFrames.isEmpty() || chunk.largeFrames.getLast() != largeRow.frame()) {
        chunk.largeFrames.add(largeRow.frame());
      }
      chunk.words[offset + ID_COUNT] = ~(chunk.largeFrames.size() - 1);
      chunk.words[offset + HEADER_LENGTH] = largeRow.index();
    }
    return firstAddress + (chunks.size() - 1L) * CHUNK_LENGTH + offset;
  }

  /** Returns the receipt at {@code address}, or null if it expired or belongs to another log. */
  @Nullable Receipt findReceipt(long address) {
    long chunkIndex = Math.floorDiv(address - firstAddress, CHUNK_LENGTH);
    return chunkIndex < 0 || chunkIndex >= chunks.size()
        ? null
        : new Receipt(
            chunks.get((int) chunkIndex), Math.floorMod(address - firstAddress, CHUNK_LENGTH));
  }

  /** Removes the expired chunks, and reuses one of them. */
  private void startChunk(long nowNanos) {
    Chunk expired = null;
    while (!chunks.isEmpty() && nowNanos - chunks.getFirst().lastArrivalNanos > retentionNanos) {
      expired = chunks.removeFirst();
      expired.largeFrames.clear();
      expired.parsedSets.clear();
      firstAddress += CHUNK_LENGTH;
    }
    chunks.add(expired == null ? new Chunk() : expired);
    lastChunkLength = 0;
    lastChunkStartNanos = nowNanos;
  }
}
