package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.server.store.DamagedStoreException;
import dev.candor.server.store.FileDamage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogSegmentsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastEntryMayEndAtAnyByte(boolean isPreallocated) throws IOException {
    int intactLength = writeSegment(2).length;
    byte[] segment = writeSegment(3);
    for (int length = intactLength + 1;
        length < segment.length;
        length += length < intactLength + 8 || length > segment.length - 120 ? 1 : 100) {
      byte[] written = Arrays.copyOf(segment, length);
      Files.write(getFile(), isPreallocated ? Arrays.copyOf(written, 1 << 14) : written);

      LogSegments.recover(directory);

      assertThat(getFile()).as("length %d", length).hasSize(intactLength);
    }
  }

  @Test
  void lastEntryMayLackASector() throws IOException {
    int intactLength = writeSegment(2).length;
    byte[] segment = writeSegment(3);
    int sectorOffset = (intactLength / 512 + 1) * 512;
    Arrays.fill(segment, sectorOffset, sectorOffset + 512, (byte) 0);
    Files.write(getFile(), segment);

    LogSegments.recover(directory);

    assertThat(getFile()).hasSize(intactLength);
  }

  /** The offsets are in the header, the first entry's length and data, and the last entry. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8, 9, 100, -100, -1})
  void flippedBitIsDamage(int offset) throws IOException {
    int length = writeSegment(3).length;
    FileDamage.flipBit(getFile(), Math.floorMod(offset, length));

    assertThatThrownBy(() -> LogSegments.recover(directory))
        .isInstanceOf(DamagedStoreException.class);
    assertThat(getFile()).hasSize(length);
  }

  @Test
  void raisedLengthOfTheLastEntryIsDamage() throws IOException {
    int lastOffset = writeSegment(2).length;
    writeSegment(3);
    FileDamage.flipBit(getFile(), lastOffset + 1L);

    assertThatThrownBy(() -> LogSegments.recover(directory))
        .isInstanceOf(DamagedStoreException.class);
  }

  @Test
  void shortClosedSegmentIsDamage() throws IOException {
    writeSegment(2);
    Files.move(getFile(), directory.resolve("log_1-3"));

    assertThatThrownBy(() -> LogSegments.recover(directory)).hasMessageContaining("entry 3");
  }

  @Test
  void openSegmentIsWrittenAgainBeforeItIsSynced() throws IOException {
    byte[] segment = writeSegment(3);
    Files.setLastModifiedTime(getFile(), FileTime.fromMillis(0));

    LogSegments.recover(directory);

    assertThat(Files.getLastModifiedTime(getFile()).toMillis()).isPositive();
    assertThat(getFile()).hasBinaryContent(segment);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 100, -100})
  void lastEntryIsFoundBehindDamage(int offset) throws IOException {
    FileDamage.flipBit(getFile(), Math.floorMod(offset, writeSegment(3).length));

    assertThat(LogSegments.findLastEntry(directory))
        .isEqualTo(new LogSegments.LastEntry(TermIndex.valueOf(2, 3), offset >= 0));
  }

  @Test
  void logThatLacksItsOpenSegmentHasNoExactEnd() throws IOException {
    writeSegment(3);
    Path closedFile = Files.move(getFile(), directory.resolve("log_1-3"));
    assertThat(LogSegments.findLastEntry(directory).isExact()).as("none").isFalse();

    Path openFile = Files.createFile(directory.resolve("log_inprogress_4"));
    assertThat(LogSegments.findLastEntry(directory).isExact()).as("truncated").isFalse();

    Files.write(openFile, writeSegment(0));
    Files.delete(getFile());
    assertThat(LogSegments.findLastEntry(directory).isExact()).as("empty").isTrue();

    Files.delete(closedFile);
    assertThat(LogSegments.findLastEntry(directory).isExact()).as("after a gap").isFalse();
  }

  /** The offsets are in the last entry's length and data. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void flippedBitIsDamageAlthoughTheChecksumEndsInZero(int entryOffset) throws IOException {
    int entryCount = 1;
    byte[] segment = writeSegment(entryCount);
    int lastOffset = 0;
    while (entryCount == 1 || segment[segment.length - 1] != 0) {
      lastOffset = segment.length;
      segment = writeSegment(++entryCount);
    }
    FileDamage.flipBit(getFile(), (long) lastOffset + entryOffset);

    assertThatThrownBy(() -> LogSegments.recover(directory))
        .isInstanceOf(DamagedStoreException.class);
  }

  private Path getFile() {
    return directory.resolve("log_inprogress_1");
  }

  private byte[] writeSegment(int entryCount) throws IOException {
    try (var output =
        new SegmentedRaftLogOutputStream(
            getFile().toFile(), false, 1 << 20, 1 << 14, ByteBuffer.allocate(1 << 16))) {
      var body =
          StateMachineLogEntryProto.newBuilder()
              .setLogData(ByteString.copyFromUtf8("x".repeat(1_500)));
      for (int index = 1; index <= entryCount; index++) {
        output.write(
            LogEntryProto.newBuilder()
                .setTerm(2)
                .setIndex(index)
                .setStateMachineLogEntry(body)
                .build());
      }
    }
    return Files.readAllBytes(getFile());
  }
}
