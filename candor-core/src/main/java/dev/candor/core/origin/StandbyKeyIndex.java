package dev.candor.core.origin;

import dev.candor.core.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link KeyIndex} equal to a follower's store, so that its first writes as the leader read
 * nothing. Thread-safe.
 */
public final class StandbyKeyIndex {
  /** About 2 ms of work for each applied commit. */
  private static final long LOAD_WEIGHT = 1 << 20;

  /**
   * No load follows a commit of this size, which is part of a storm. The load's scan would sort the
   * commit's keys into the write buffer's order, at five times the cost of applying them.
   */
  static final int STORM_COMMIT_BYTES = 64 << 10;

  private final LongSupplier seeds;
  private final long maxBytes;
  private @Nullable KeyIndex index;

  public StandbyKeyIndex(LongSupplier seeds, long maxBytes) {
    this.seeds = seeds;
    this.maxBytes = maxBytes;
  }

  /**
   * Must follow each write to the store.
   *
   * @param mutations the encoded {@link Mutations} of that write, on the heap
   * @param view the store after it; null to neither begin nor load an index, as on a leader
   */
  public synchronized void applyCommit(ByteBuffer mutations, @Nullable StoreView view) {
    if (index == null && view != null) {
      index = new KeyIndex(seeds.getAsLong(), maxBytes);
    }
    KeyIndex current = index;
    if (current == null) {
      return;
    }
    // An exception leaves no index that is partly updated.
    index = null;
    applyMutations(mutations, current);
    if (view != null && mutations.remaining() < STORM_COMMIT_BYTES) {
      current.loadRecords(view, LOAD_WEIGHT);
    }
    index = current;
  }

  /** Gives up the index, for a new leadership or because the store is replaced. */
  public synchronized @Nullable KeyIndex takeIndex() {
    KeyIndex taken = index;
    index = null;
    return taken;
  }

  /** Hashes all keys first, so that the index can prefetch their slots. */
  private static void applyMutations(ByteBuffer mutations, KeyIndex target) {
    byte[] bytes = mutations.array();
    WireReader reader =
        new WireReader(
            bytes, mutations.arrayOffset() + mutations.position(), mutations.remaining());
    int expectedCount = mutations.remaining() / 128;
    KeyIndex.Lookups lookups = target.createLookups(expectedCount);
    IntArrayList keyIds = new IntArrayList(expectedCount, IntArrayList.DEFAULT_NULL_VALUE);
    while (reader.getRemainingBytes() > 0) {
      boolean isPut = reader.readBoolean();
      int keyLength = reader.readVarInt(reader.getRemainingBytes());
      int keyOffset = reader.advance(keyLength);
      int valueLength = isPut ? reader.readVarInt(reader.getRemainingBytes()) : 0;
      int bytesAfterValue = reader.getRemainingBytes() - valueLength;
      if (StoreKeys.isRecord(bytes, keyOffset)) {
        lookups.addKey(bytes, keyOffset, keyLength);
        keyIds.addInt(isPut ? KeyRecord.decodeKeyId(reader) : KeyIndex.ABSENT);
      }
      reader.advance(reader.getRemainingBytes() - bytesAfterValue);
    }
    for (int keyIndex = 0; keyIndex < keyIds.size(); keyIndex++) {
      if (keyIds.getInt(keyIndex) == KeyIndex.ABSENT) {
        lookups.remove(keyIndex);
      } else {
        lookups.put(keyIndex, keyIds.getInt(keyIndex));
      }
    }
  }
}
