package dev.candor.server.store;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A single copy's commits since its last flush, numbered as in the {@link WriteChain}.
 *
 * <p>A segment {@code commits-INDEX.log} holds those from {@code INDEX} up to the next segment's. A
 * record is a CRC-32C of the commit's index, length and bytes, then the length and the bytes. A new
 * segment begins after each flush and each failure, so no record follows an incomplete one, and no
 * synced record depends on a file whose sync has failed. Zeros can follow a segment's last record.
 *
 * <p>The caller serializes all methods except {@link #deleteThrough}.
 */
final class WriteAheadLog implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);
  private static final String PREFIX = "commits-";
  private static final String SUFFIX = ".log";
  static final String NAME_PATTERN = PREFIX + "[1-9]\\d{0,17}\\" + SUFFIX;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Deleting a larger file would delay the syncs of other files. */
  private static final long SEGMENT_BYTES = 8 << 20;

  /** Extends a segment ahead of its records, so that few syncs change its length. */
  private static final int EXTENSION_BYTES = 256 << 10;

  /** Larger writes would create larger folios in the page cache, which make each sync slower. */
  private static final byte[] ZEROS = new byte[32 << 10];

  /** From this size, a record extends the segment itself, so that a storm is not written twice. */
  private static final int MIN_APPENDED_BYTES = 128 << 10;

  /** The log lacks at least the end of the commit, which therefore cannot appear after a crash. */
  static final class IncompleteWriteException extends IOException {
    IncompleteWriteException(String message, Throwable cause) {
      super(message, cause);
    }
  }

  private final Path directory;
  private final SyncedSequence syncedSequence;

  private @Nullable SyncableFile segment;

  /** The end of the last record in {@link #segment}. */
  private long segmentBytes;

  private long segmentLength;
  private long lastIndex;

  WriteAheadLog(Path directory) throws IOException {
    this.directory = directory;
    syncedSequence = new SyncedSequence(directory);
  }

  SyncedSequence.Bound readBound() throws IOException {
    return syncedSequence.readBound();
  }

  /**
   * Visits the commits after {@code flushedIndex}, and changes no file. An invalid record ends the
   * log only if it is beyond the synced bound and in the last segment, as after a power cut.
   */
  void replay(long flushedIndex, Consumer<ByteBuffer> visitor) throws IOException {
    lastIndex = flushedIndex;
    NavigableSet<Long> firstIndexes = listSegments().tailSet(flushedIndex, false);
    for (long firstIndex : firstIndexes) {
      requireCommits(firstIndex - 1);
      long endIndex = Objects.requireNonNullElse(firstIndexes.higher(firstIndex), Long.MAX_VALUE);
      replaySegment(resolveSegment(firstIndex), endIndex, visitor);
    }
    requireCommits(readBound().batchIndex());
    // A chain begins at index 1, which has no commit.
    lastIndex = Math.max(lastIndex, 1);
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Returns once {@code commit} is synced. After a failure, the next call reuses its index. */
  void append(ByteBuffer commit) throws IOException {
    SyncableFile file = writeRecord(commit);
    try {
      file.syncData();
    } catch (IOException e) {
      discardRecord();
      throw new IOException("cannot sync the write-ahead log: " + e.getMessage(), e);
    }
    lastIndex++;
    segmentBytes += HEADER_BYTES + commit.remaining();
    if (segmentBytes >= SEGMENT_BYTES) {
      endSegment();
    }
    try {
      syncedSequence.raiseBound(lastIndex);
    } catch (IOException e) {
      // The commit is durable, and the previous bound is still a lower bound.
      LOGGER.debug("Raising the synced bound to {} failed", lastIndex, e);
    }
  }

  /** Makes the next commit the first of a segment. */
  void endSegment() {
    IOUtils.cleanup(LOGGER, segment);
    segment = null;
  }

  /** Deletes the segments that begin at or before {@code index}, which the database now has. */
  void deleteThrough(long index) throws IOException {
    NavigableSet<Long> firstIndexes = listSegments().headSet(index, true);
    if (!firstIndexes.isEmpty()) {
      // Only the bound would then show that a damaged MANIFEST lacks these commits.
      syncedSequence.raiseBound(index);
    }
    for (long firstIndex : firstIndexes) {
      Files.delete(resolveSegment(firstIndex));
    }
  }

  /** Deletes a last segment without a complete record, which may hold a part of a refused value. */
  void deleteIncompleteSegment() throws IOException {
    Files.deleteIfExists(resolveSegment(lastIndex + 1));
  }

  @Override
  public void close() throws IOException {
    endSegment();
    syncedSequence.close();
  }

  private SyncableFile writeRecord(ByteBuffer commit) throws IncompleteWriteException {
    try {
      if (segment == null) {
        deleteIncompleteSegment();
        segmentBytes = 0;
        segmentLength = 0;
        segment = new SyncableFile(resolveSegment(lastIndex + 1));
        DataDirectory.sync(directory);
      }
      ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + commit.remaining());
      record.putInt(computeChecksum(commit)).putInt(commit.remaining()).put(commit.duplicate());
      int length = record.capacity();
      long endOffset = segmentBytes + length;
      if (endOffset > segmentLength && length < MIN_APPENDED_BYTES) {
        segment.seek(segmentLength);
        for (int offset = 0; offset < EXTENSION_BYTES; offset += ZEROS.length) {
          segment.write(ZEROS);
        }
        segmentLength += EXTENSION_BYTES;
      }
      // A write that fails must leave the record invalid, so it ends at a byte that the file lacks.
      while (endOffset <= segmentLength && length > 0 && record.get(length - 1) == 0) {
        length--;
      }
      segment.seek(segmentBytes);
      segment.write(record.array(), 0, length);
      segmentLength = Math.max(segmentLength, endOffset);
      return segment;
    } catch (IOException e) {
      discardRecord();
      throw new IncompleteWriteException(
          "cannot append to the write-ahead log: " + e.getMessage(), e);
    }
  }

  /** Frees the disk space of a failed record, if the disk allows that. */
  private void discardRecord() {
    SyncableFile file = segment;
    if (file != null) {
      IOUtils.cleanup(LOGGER, () -> file.setLength(segmentBytes));
    }
    endSegment();
  }

  private void replaySegment(Path file, long endIndex, Consumer<ByteBuffer> visitor)
      throws IOException {
    long remainingBytes = Files.size(file);
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      while (lastIndex + 1 < endIndex && remainingBytes >= HEADER_BYTES) {
        int checksum = input.readInt();
        int length = input.readInt();
        remainingBytes -= HEADER_BYTES + (long) length;
        if (length < 0 || remainingBytes < 0) {
          return;
        }
        ByteBuffer commit = ByteBuffer.wrap(input.readNBytes(length));
        if (computeChecksum(commit) != checksum) {
          return;
        }
        visitor.accept(commit);
        lastIndex++;
      }
    }
  }

  private void requireCommits(long index) throws DamagedStoreException {
    if (lastIndex < index) {
      throw new DamagedStoreException(
          directory,
          "its MANIFEST or its write-ahead log lacks %d saved records. Restore a backup"
              .formatted(index - lastIndex));
    }
  }

  /** Returns the checksum of {@code commit} as the one after {@link #lastIndex}. */
  private int computeChecksum(ByteBuffer commit) {
    CRC32C checksum = new CRC32C();
    ByteBuffer prefix = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
    checksum.update(prefix.putLong(lastIndex + 1).putInt(commit.remaining()).array());
    checksum.update(commit.duplicate());
    return (int) checksum.getValue();
  }

  private NavigableSet<Long> listSegments() throws IOException {
    NavigableSet<Long> firstIndexes = new TreeSet<>();
    for (String name : StoreFiles.listFileNames(directory, NAME_PATTERN)) {
      firstIndexes.add(Long.parseLong(name, PREFIX.length(), name.length() - SUFFIX.length(), 10));
    }
    return firstIndexes;
  }

  private Path resolveSegment(long firstIndex) {
    return directory.resolve(PREFIX + firstIndex + SUFFIX);
  }
}
