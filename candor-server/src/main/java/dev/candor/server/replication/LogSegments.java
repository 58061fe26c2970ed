package dev.candor.server.replication;

import dev.candor.server.store.DamagedStoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the files of the Raft log before Ratis opens them. Ratis refuses an entry that a power cut
 * left incomplete, and takes a damaged length for the end of the log.
 *
 * <p>A segment is a header, entries, and zeros that were written in advance. An entry is a varint
 * length, a protobuf message, and the CRC-32C of both. An invalid entry is incomplete if it is the
 * last of the open segment, and either its end or a whole sector was never written. Anything else
 * is damage.
 */
final class LogSegments {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogSegments.class);
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
  private static final int SECTOR_BYTES = 512;

  /** The protobuf tag of an entry's first field, its term. */
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

  private LogSegments() {}

  /**
   * Removes an incomplete last entry, and syncs what a killed process had written.
   *
   * @throws DamagedStoreException if an entry that was complete is invalid
   */
  static void recover(Path raftDirectory) throws IOException {
    try (Stream<Path> files = Files.walk(raftDirectory)) {
      for (Path file : files.toList()) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (name.matches()) {
          recoverSegment(file, name);
        }
      }
    }
  }

  private static void recoverSegment(Path file, Matcher name) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int writtenEnd = bytes.length;
    while (writtenEnd > 0 && bytes[writtenEnd - 1] == 0) {
      writtenEnd--;
    }
    int offset = Math.min(writtenEnd, SegmentedRaftLogFormat.getHeaderLength());
    if (SegmentedRaftLogFormat.matchHeader(bytes, 0, offset) < offset) {
      throw new DamagedStoreException(file, "its header is invalid");
    }
    long nextIndex = Long.parseLong(name.group(1));
    for (; isValidEntry(bytes, offset); nextIndex++) {
      offset = findEntryEnd(bytes, offset);
    }
    boolean isOpen = name.group(2) == null;
    boolean isIntact =
        isOpen
            ? offset >= writtenEnd || isIncompleteEntry(bytes, offset, writtenEnd)
            : offset >= writtenEnd && nextIndex > Long.parseLong(name.group(2));
    if (!isIntact) {
      throw new DamagedStoreException(
          file, "entry " + nextIndex + " at offset " + offset + " fails its checksum");
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      if (offset < writtenEnd) {
        LOGGER.warn("Removing entry {} of {}, which was not completely written", nextIndex, file);
        channel.truncate(offset);
      }
      channel.force(true);
    }
  }

  private static boolean isIncompleteEntry(byte[] bytes, int offset, int writtenEnd)
      throws IOException {
    if (IntStream.range(offset + 1, writtenEnd).anyMatch(later -> isValidEntry(bytes, later))) {
      return false;
    }
    for (int start = offset, end; start < writtenEnd; start = end) {
      end = Math.min(writtenEnd, (start / SECTOR_BYTES + 1) * SECTOR_BYTES);
      if (IntStream.range(start, end).allMatch(index -> bytes[index] == 0)) {
        return true;
      }
    }
    return findEntryEnd(bytes, offset) > writtenEnd && !isLengthDamaged(bytes, offset, writtenEnd);
  }

  /**
   * Returns whether the entry would be valid with the length that ends it at {@code writtenEnd}.
   */
  private static boolean isLengthDamaged(byte[] bytes, int offset, int writtenEnd)
      throws IOException {
    byte[] entry = Arrays.copyOfRange(bytes, offset, writtenEnd);
    int prefixedLength = entry.length - Integer.BYTES;
    int length = prefixedLength - CodedOutputStream.computeUInt32SizeNoTag(prefixedLength - 1);
    if (length <= 0) {
      return false;
    }
    CodedOutputStream.newInstance(entry).writeUInt32NoTag(length);
    return isValidEntry(entry, 0);
  }

  private static boolean isValidEntry(byte[] bytes, int offset) {
    int end = findEntryEnd(bytes, offset);
    if (end <= offset || end > bytes.length) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, end - Integer.BYTES - offset);
    return (int) checksum.getValue() == ByteBuffer.wrap(bytes).getInt(end - Integer.BYTES);
  }

  /** Returns the offset after the entry at {@code offset}, or -1 if no entry can begin there. */
  private static int findEntryEnd(byte[] bytes, int offset) {
    CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
    try {
      int length = input.readRawVarint32();
      int end = offset + input.getTotalBytesRead() + length + Integer.BYTES;
      int tag = input.readRawByte();
      // A zero in place of the tag is plausible only if nothing follows it.
      boolean isTagValid =
          tag == TERM_TAG
              || IntStream.range(offset + input.getTotalBytesRead() - 1, bytes.length)
                  .limit(length > 0 ? SECTOR_BYTES : 0)
                  .allMatch(index -> bytes[index] == 0);
      return length > 0 && length <= 2 * CommitFragment.MAX_DATA_BYTES && isTagValid ? end : -1;
    } catch (IOException e) {
      return input.getTotalBytesRead() == bytes.length - offset ? Integer.MAX_VALUE : -1;
    }
  }
}
