package dev.candor.server.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.wire.WireReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The commits since the last flush: their encoded mutations, and a multi-version hash index over
 * them (journal/write-buffer.md). Both are outside the heap, because snapshots keep the buffers of
 * the last 3 s reachable, however many keys those have.
 *
 * <p>Each mutation is an <em>entry</em>, numbered in commit order, so a snapshot is an entry count.
 * A key's <em>first entry</em> stands for the key: a hash slot points to it, it points to the key's
 * newest entry, and each entry to its predecessor.
 *
 * <p>One thread appends at a time, and readers take no lock. An entry's bytes and fields are
 * written before the release store that links it, and only {@code NEWEST} changes afterwards.
 */
final class WriteBuffer implements AutoCloseable {
  static final int NO_ENTRY = -1;

  /**
   * What an entry counts for in {@link #getByteCount}. Its index takes about 48 B. Sorting it takes
   * as much of the heap, so it counts for more if that is under 1 GiB.
   */
  private static final long ENTRY_BYTES =
      Math.max(48, (48L << 30) / Runtime.getRuntime().maxMemory());

  /** As many independent loads as a processor overlaps, and few enough to stay in its cache. */
  static final int PREFETCH_COUNT = 32;

  static final int CACHE_LINE_BYTES = 64;
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int PAGE_BITS = 12;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final int DELETED = -1;

  // The byte offsets of an entry's fields. Those of a key and a value are within the chunk, and a
  // delete has no value length.
  static final int CHUNK_INDEX = 0;
  static final int KEY_OFFSET = 4;
  static final int KEY_LENGTH = 8;
  static final int VALUE_OFFSET = 12;
  static final int VALUE_LENGTH = 16;
  private static final int PREVIOUS = 20;
  private static final int NEWEST = 24;
  private static final int TABLE_INDEX = 28;
  private static final int FIELDS_BYTES = 32;

  private static final VarHandle INTS =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** An append has failed, so the index may have entries that must never become visible. */
  static final class PartialCommitException extends IOException {
    PartialCommitException(Throwable cause) {
      super("its write buffer holds a part of a commit, after " + cause);
      addSuppressed(cause);
    }
  }

  private final Hasher64 hasher = Hashing.komihash5_0(ThreadLocalRandom.current().nextLong());
  private final Arena arena = Arena.ofShared();
  private final SortedKeys sortedKeys = new SortedKeys(this);
  private volatile ByteBuffer[] chunks = {};
  private volatile ByteBuffer[] pages = {};

  /**
   * Linear probing. A slot is a long: a key's hash and its first entry plus 1, or 0 if it is free.
   * A replaced table stays allocated until {@link #close}, since a reader may be using it.
   */
  private volatile ByteBuffer slots;

  private volatile int visibleCount;
  private volatile long byteCount;
  private int entryCount;
  private int keyCount;
  private int chunkOffset;
  private @Nullable UncheckedIOException appendFailure;

  /** Keeps the compiler from removing the loads that prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  /** The index grows beyond {@code expectedKeyCount}, which delays one commit by a rehash. */
  WriteBuffer(int expectedKeyCount) {
    slots = allocateIndex(4 * Long.BYTES * Integer.highestOneBit(Math.max(expectedKeyCount, 256)));
  }

  /**
   * Copies encoded mutations from heap buffers, and then makes all of them visible at once. After a
   * failure, the buffer only serves reads.
   */
  void append(ByteBuffer... parts) {
    requireCompleteCommits();
    long newByteCount = byteCount;
    try {
      for (ByteBuffer part : parts) {
        if (part.hasRemaining()) {
          appendPart(part.array(), part.arrayOffset() + part.position(), part.remaining());
          newByteCount += part.remaining();
        }
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      var cause = new PartialCommitException(e);
      appendFailure = new UncheckedIOException("the store failed: " + cause.getMessage(), cause);
      throw appendFailure;
    }
    byteCount = newByteCount + (entryCount - visibleCount) * ENTRY_BYTES;
    visibleCount = entryCount;
  }

  /** Throws if an append has failed. Only for the appending thread. */
  void requireCompleteCommits() {
    if (appendFailure != null) {
      throw appendFailure;
    }
  }

  /** Returns the number of entries in complete commits. */
  int getVisibleCount() {
    return visibleCount;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Only for the appending thread. */
  int getKeyCount() {
    return keyCount;
  }

  SortedKeys getSortedKeys() {
    return sortedKeys;
  }

  /** Returns the first entry of {@code key}, or {@link #NO_ENTRY}. */
  int findFirstEntry(byte[] key) {
    ByteBuffer table = slots;
    int hash = (int) hasher.hashBytesToLong(key);
    for (int index = hash; ; index++) {
      long slot = (long) LONGS.getAcquire(table, getSlotOffset(table, index));
      if (slot == 0 || isSlotOf(slot, hash, key, 0, key.length)) {
        return (int) slot - 1;
      }
    }
  }

  /** Returns the last entry below {@code endEntry} with the key of {@code firstEntry}, if any. */
  int findVersion(int firstEntry, int endEntry) {
    if (firstEntry == NO_ENTRY || firstEntry >= endEntry) {
      return NO_ENTRY;
    }
    int entry = (int) INTS.getAcquire(getPage(firstEntry), getBase(firstEntry) + NEWEST);
    while (entry >= endEntry) {
      entry = getField(entry, PREVIOUS);
    }
    return entry;
  }

  /** In a frozen buffer, replaces each first entry in {@code entries[0, count)} by the newest. */
  void findNewest(int[] entries, int count) {
    for (int index = 0; index < count; index++) {
      entries[index] = getField(entries[index], NEWEST);
    }
  }

  /** Returns a direct buffer for each chunk, which is valid until {@link #close}. */
  ByteBuffer[] duplicateChunks() {
    return Arrays.stream(chunks).map(ByteBuffer::duplicate).toArray(ByteBuffer[]::new);
  }

  int getField(int entry, int field) {
    return getPage(entry).getInt(getBase(entry) + field);
  }

  boolean isFirstEntry(int entry) {
    return getField(entry, PREVIOUS) == NO_ENTRY;
  }

  int getTableIndex(int entry) {
    return getField(entry, TABLE_INDEX);
  }

  boolean isDelete(int entry) {
    return getField(entry, VALUE_LENGTH) == DELETED;
  }

  byte[] copyKey(int entry) {
    return copyBytes(entry, KEY_OFFSET, KEY_LENGTH);
  }

  /** Returns null for a delete. */
  byte @Nullable [] copyValue(int entry) {
    return isDelete(entry) ? null : copyBytes(entry, VALUE_OFFSET, VALUE_LENGTH);
  }

  /**
   * Copies up to {@code maxBytes} of a key, from its byte {@code depth} on, and returns the key's
   * length.
   */
  int copyKeyPart(int entry, int depth, byte[] target, int targetOffset, int maxBytes) {
    ByteBuffer page = getPage(entry);
    int base = getBase(entry);
    int keyLength = page.getInt(base + KEY_LENGTH);
    chunks[page.getInt(base + CHUNK_INDEX)].get(
        page.getInt(base + KEY_OFFSET) + depth,
        target,
        targetOffset,
        Math.min(maxBytes, keyLength - depth));
    return keyLength;
  }

  /**
   * Returns {@code byteCount} zeros in the native byte order, which are valid until {@link #close}.
   */
  ByteBuffer allocateIndex(int byteCount) {
    return arena
        .allocate(byteCount, CACHE_LINE_BYTES)
        .asByteBuffer()
        .order(ByteOrder.nativeOrder());
  }

  /** Frees the memory outside the heap. A later read of it throws. */
  @Override
  public synchronized void close() {
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }

  private void appendPart(byte[] bytes, int start, int length) {
    int offsetShift = copyToChunk(bytes, start, length) - start;
    WireReader reader = new WireReader(bytes, start, length);
    int[] hashes = new int[PREFETCH_COUNT];
    while (reader.getRemainingBytes() > 0) {
      int count = 0;
      for (; count < PREFETCH_COUNT && reader.getRemainingBytes() > 0; count++) {
        hashes[count] = parseEntry(entryCount + count, reader, bytes, offsetShift);
      }
      ByteBuffer table = slots;
      long sum = 0;
      for (int index = 0; index < count; index++) {
        sum += table.getLong(getSlotOffset(table, hashes[index]));
      }
      prefetchedSum = sum;
      for (int index = 0; index < count; index++, entryCount++) {
        linkEntry(entryCount, hashes[index], bytes, getField(entryCount, KEY_OFFSET) - offsetShift);
      }
    }
  }

  /** Sets the fields of {@code entry} from the next mutation, and returns the hash of its key. */
  private int parseEntry(int entry, WireReader reader, byte[] bytes, int offsetShift) {
    if (entry >> PAGE_BITS == pages.length) {
      pages = appendElement(pages, allocateIndex(FIELDS_BYTES << PAGE_BITS));
    }
    boolean isPut = reader.readBoolean();
    int keyLength = reader.readVarInt(bytes.length);
    int keyStart = reader.advance(keyLength);
    int valueLength = isPut ? reader.readVarInt(bytes.length) : 0;
    ByteBuffer page = getPage(entry);
    int base = getBase(entry);
    page.putInt(base + CHUNK_INDEX, chunks.length - 1);
    page.putInt(base + KEY_OFFSET, keyStart + offsetShift);
    page.putInt(base + KEY_LENGTH, keyLength);
    page.putInt(base + VALUE_OFFSET, reader.advance(valueLength) + offsetShift);
    page.putInt(base + VALUE_LENGTH, isPut ? valueLength : DELETED);
    page.putInt(base + TABLE_INDEX, SortedKeys.getTableIndex(bytes, keyStart, keyLength));
    return (int) hasher.hashBytesToLong(bytes, keyStart, keyLength);
  }

  /** Returns the offset in the last chunk at which the copy begins. */
  private int copyToChunk(byte[] bytes, int start, int length) {
    if (chunks.length == 0 || chunks[chunks.length - 1].capacity() - chunkOffset < length) {
      // A large commit gets a chunk of its own size, so that little memory stays unused.
      int chunkBytes = length > CHUNK_BYTES / 8 ? length : CHUNK_BYTES;
      chunks = appendElement(chunks, arena.allocate(chunkBytes).asByteBuffer());
      chunkOffset = 0;
    }
    chunks[chunks.length - 1].put(chunkOffset, bytes, start, length);
    chunkOffset += length;
    return chunkOffset - length;
  }

  private void linkEntry(int entry, int hash, byte[] bytes, int keyStart) {
    ByteBuffer table = slots;
    int keyLength = getField(entry, KEY_LENGTH);
    int index = hash;
    long slot = table.getLong(getSlotOffset(table, index));
    while (slot != 0 && !isSlotOf(slot, hash, bytes, keyStart, keyLength)) {
      slot = table.getLong(getSlotOffset(table, ++index));
    }
    ByteBuffer page = getPage(entry);
    if (slot != 0) {
      int firstEntry = (int) slot - 1;
      page.putInt(getBase(entry) + PREVIOUS, getField(firstEntry, NEWEST));
      INTS.setRelease(getPage(firstEntry), getBase(firstEntry) + NEWEST, entry);
      return;
    }
    page.putInt(getBase(entry) + PREVIOUS, NO_ENTRY);
    page.putInt(getBase(entry) + NEWEST, entry);
    LONGS.setRelease(
        table, getSlotOffset(table, index), (long) hash << Integer.SIZE | (entry + 1L));
    if (++keyCount > table.capacity() / Long.BYTES / 8 * 5) {
      slots = doubleTable(table);
    }
  }

  private boolean isSlotOf(long slot, int hash, byte[] bytes, int keyStart, int keyLength) {
    int entry = (int) slot - 1;
    if ((int) (slot >>> Integer.SIZE) != hash || getField(entry, KEY_LENGTH) != keyLength) {
      return false;
    }
    ByteBuffer chunk = getChunk(entry);
    int keyOffset = getField(entry, KEY_OFFSET);
    for (int index = 0; index < keyLength; index++) {
      if (chunk.get(keyOffset + index) != bytes[keyStart + index]) {
        return false;
      }
    }
    return true;
  }

  private byte[] copyBytes(int entry, int offsetField, int lengthField) {
    byte[] bytes = new byte[getField(entry, lengthField)];
    getChunk(entry).get(getField(entry, offsetField), bytes);
    return bytes;
  }

  private ByteBuffer getChunk(int entry) {
    return chunks[getField(entry, CHUNK_INDEX)];
  }

  private ByteBuffer getPage(int entry) {
    return pages[entry >> PAGE_BITS];
  }

  private static int getBase(int entry) {
    return (entry & PAGE_MASK) * FIELDS_BYTES;
  }

  /** Returns the byte offset of slot {@code index}, modulo the slot count of {@code table}. */
  private static int getSlotOffset(ByteBuffer table, int index) {
    return (index * Long.BYTES) & (table.capacity() - 1);
  }

  private ByteBuffer doubleTable(ByteBuffer table) {
    ByteBuffer doubled = allocateIndex(2 * table.capacity());
    for (int offset = 0; offset < table.capacity(); offset += Long.BYTES) {
      long slot = table.getLong(offset);
      if (slot != 0) {
        int index = (int) (slot >>> Integer.SIZE);
        while (doubled.getLong(getSlotOffset(doubled, index)) != 0) {
          index++;
        }
        doubled.putLong(getSlotOffset(doubled, index), slot);
      }
    }
    return doubled;
  }

  private static <T> T[] appendElement(T[] array, T element) {
    T[] extended = Arrays.copyOf(array, array.length + 1);
    extended[array.length] = element;
    return extended;
  }
}
