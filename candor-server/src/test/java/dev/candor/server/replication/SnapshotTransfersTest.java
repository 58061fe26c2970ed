package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTransfersTest {
  @Test
  void transferIsDeletedOnceAnotherOrTheLogHasSupersededIt(@TempDir Path groupDirectory)
      throws IOException {
    SnapshotTransfers transfers = new SnapshotTransfers(groupDirectory);
    Path first = Files.createDirectories(groupDirectory.resolve("tmp/snapshot-first/2_10"));
    Path second = Files.createDirectories(groupDirectory.resolve("tmp/snapshot-second/2_20"));

    transfers.recordChunk(
        SnapshotChunkProto.newBuilder()
            .setRequestId("second")
            .setTermIndex(TermIndex.valueOf(2, 20).toProto())
            .build());
    transfers.recordCommitIndex(19);
    assertThat(first).doesNotExist();
    assertThat(second).exists();

    transfers.recordCommitIndex(20);
    assertThat(second).doesNotExist();
  }
}
