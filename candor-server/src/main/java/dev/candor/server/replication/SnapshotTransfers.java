package dev.candor.server.replication;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;

/**
 * Deletes what Ratis leaves of interrupted snapshot transfers, which would keep deleted values. Not
 * thread-safe.
 */
final class SnapshotTransfers {
  private final Path groupDirectory;
  private final Path temporaryDirectory;
  private long lastSnapshotIndex = Long.MAX_VALUE;

  SnapshotTransfers(Path groupDirectory) {
    this.groupDirectory = groupDirectory;
    temporaryDirectory = groupDirectory.resolve("tmp");
  }

  /** Deletes the transfers of earlier runs, and the snapshots that they were replacing. */
  void deleteAll() throws IOException {
    deleteChildren(groupDirectory, path -> path.getFileName().toString().matches("tmp|sm\\.tmp.*"));
  }

  /** Deletes the transfers that the accepted {@code chunk} has superseded. */
  void recordChunk(SnapshotChunkProto chunk) throws IOException {
    lastSnapshotIndex = chunk.getTermIndex().getIndex();
    deleteChildren(
        Files.createDirectories(temporaryDirectory), path -> !path.equals(resolveTransfer(chunk)));
  }

  /** Returns the directory in which Ratis assembles the checkpoint of {@code chunk}. */
  Path resolveCheckpoint(SnapshotChunkProto chunk) {
    return resolveTransfer(chunk)
        .resolve(SnapshotDirectory.formatName(TermIndex.valueOf(chunk.getTermIndex())));
  }

  /** Deletes the last transfer if {@code commitIndex} has reached its snapshot. */
  void recordCommitIndex(long commitIndex) throws IOException {
    if (commitIndex >= lastSnapshotIndex) {
      lastSnapshotIndex = Long.MAX_VALUE;
      deleteAll();
    }
  }

  private Path resolveTransfer(SnapshotChunkProto chunk) {
    return temporaryDirectory.resolve("snapshot-" + chunk.getRequestId());
  }

  private static void deleteChildren(Path directory, DirectoryStream.Filter<Path> filter)
      throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, filter)) {
      for (Path path : paths) {
        FileUtils.deleteFully(path);
      }
    }
  }
}
