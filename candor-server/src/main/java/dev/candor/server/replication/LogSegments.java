package dev.candor.server.replication;

import dev.candor.server.store.DamagedStoreException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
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

  /** The entries of {@code file}, from {@code firstIndex} up to but excluding {@code nextIndex}. */
  record Segment(Path file, long firstIndex, long nextIndex) {}

  /**
   * The end of a log. Unless {@code isExact}, unreadable or missing entries may follow {@code
   * position}.
   */
  record LastEntry(TermIndex position, boolean isExact) {}

  private LogSegments() {}

  /**
   * Removes an incomplete last entry, syncs what a killed process had written, and returns the
   * segments in order.
   *
   * @throws DamagedStoreException if an entry that was complete is invalid
   */
  static List<Segment> recover(Path raftDirectory) throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path file : listSegmentFiles(raftDirectory)) {
      segments.add(recoverSegment(file, matchName(file)));
    }
    return segments;
  }

  /**
   * Deletes the segments that do not lead up to the verified snapshot at {@code snapshotIndex}, as
   * an interrupted installation leaves them.
   *
   * @throws DamagedStoreException if an entry after the snapshot is missing
   */
  static void alignWithSnapshot(List<Segment> segments, long snapshotIndex) throws IOException {
    long requiredIndex = snapshotIndex + 1;
    int obsoleteCount = 0;
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      if (segment.firstIndex > requiredIndex) {
        throw new DamagedStoreException(
            segment.file,
            "the entries %d to %d before it are missing"
                .formatted(requiredIndex, segment.firstIndex - 1));
      }
      requiredIndex = Math.max(requiredIndex, segment.nextIndex);
      if (segment.nextIndex
          < (index + 1 < segments.size() ? segments.get(index + 1).firstIndex : requiredIndex)) {
        obsoleteCount = index + 1;
      }
    }
    for (Segment segment : segments.subList(0, obsoleteCount)) {
      LOGGER.info("Deleting {}, which precedes the snapshot", segment.file);
      Files.delete(segment.file);
    }
  }

  /**
   * Returns the last position of a log and snapshot that may be damaged. An unreadable end counts
   * as one more entry.
   */
  static LastEntry findLastEntry(Path raftDirectory) throws IOException {
    List<TermIndex> entries = new ArrayList<>(List.of(LogBounds.NO_ENTRY));
    try (Stream<Path> paths = Files.walk(raftDirectory)) {
      paths
          .filter(path -> path.endsWith("sm/" + path.getFileName()))
          .flatMap(path -> Stream.ofNullable(SnapshotDirectory.parsePosition(path)))
          .forEach(entries::add);
    }
    boolean isEndUnreadable = false;
    List<Path> files = listSegmentFiles(raftDirectory);
    for (Path file : files.reversed()) {
      byte[] bytes = Files.readAllBytes(file);
      int writtenEnd = findWrittenEnd(bytes);
      int lastOffset = -1;
      int lastEnd = SegmentedRaftLogFormat.getHeaderLength();
      for (int offset = lastEnd; offset < writtenEnd; offset = Math.max(offset + 1, lastEnd)) {
        if (isValidEntry(bytes, offset)) {
          lastOffset = offset;
          lastEnd = findEntryEnd(bytes, offset);
        }
      }
      isEndUnreadable |= lastEnd < writtenEnd;
      if (lastOffset >= 0) {
        var input = new ByteArrayInputStream(bytes, lastOffset, lastEnd - lastOffset);
        entries.add(TermIndex.valueOf(LogEntryProto.parseDelimitedFrom(input)));
        break;
      }
    }
    TermIndex last = Collections.max(entries);
    long lastIndex = last.getIndex() + (isEndUnreadable ? 1 : 0);
    return new LastEntry(
        TermIndex.valueOf(last.getTerm(), lastIndex),
        !isEndUnreadable && !files.isEmpty() && isOpenSegmentAt(files.getLast(), lastIndex));
  }

  /** Returns whether Ratis would append the entry after {@code lastIndex} to {@code file}. */
  private static boolean isOpenSegmentAt(Path file, long lastIndex) throws IOException {
    Matcher name = matchName(file);
    return name.group(2) == null
        && Long.parseLong(name.group(1)) <= lastIndex + 1
        && findWrittenEnd(Files.readAllBytes(file)) >= SegmentedRaftLogFormat.getHeaderLength();
  }

  private static List<Path> listSegmentFiles(Path raftDirectory) throws IOException {
    try (Stream<Path> files = Files.walk(raftDirectory)) {
      return files
          .filter(file -> matchName(file).hasMatch())
          .sorted(Comparator.comparingLong(file -> Long.parseLong(matchName(file).group(1))))
          .toList();
    }
  }

  private static Matcher matchName(Path file) {
    Matcher name = NAME.matcher(file.getFileName().toString());
    var _ = name.matches();
    return name;
  }

  private static int findWrittenEnd(byte[] bytes) {
    int writtenEnd = bytes.length;
    while (writtenEnd > 0 && bytes[writtenEnd - 1] == 0) {
      writtenEnd--;
    }
    return writtenEnd;
  }

  private static Segment recoverSegment(Path file, Matcher name) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int writtenEnd = findWrittenEnd(bytes);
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
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      if (offset < writtenEnd) {
        LOGGER.warn("Removing entry {} of {}, which was not completely written", nextIndex, file);
        output.setLength(offset);
      }
      if (isOpen) {
        // After a failed sync, Linux marks the pages as clean, so only a new write saves them.
        output.write(bytes, 0, offset);
      }
      output.getFD().sync();
    }
    return new Segment(file, Long.parseLong(name.group(1)), nextIndex);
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
    int entryEnd = findEntryEnd(bytes, offset);
    // The checksum of a complete entry can end in zeros, which look as if they were not written.
    for (int end = writtenEnd; end < writtenEnd + Integer.BYTES; end++) {
      if (isLengthDamaged(bytes, offset, end)) {
        return false;
      }
    }
    return entryEnd > writtenEnd && matchesChecksum(bytes, offset, entryEnd, writtenEnd);
  }

  /** Compares those bytes of an entry's checksum that precede {@code writtenEnd}. */
  private static boolean matchesChecksum(byte[] bytes, int offset, int entryEnd, int writtenEnd) {
    int checksumOffset = entryEnd - Integer.BYTES;
    if (writtenEnd <= checksumOffset) {
      return true;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, checksumOffset - offset);
    byte[] expected = ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array();
    return Arrays.equals(
        bytes, checksumOffset, writtenEnd, expected, 0, writtenEnd - checksumOffset);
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
    return end > offset && end <= bytes.length && matchesChecksum(bytes, offset, end, end);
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
