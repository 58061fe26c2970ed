package dev.candor.server.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.SyncFailedException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A file with {@code fdatasync}. Unlike a {@code FileChannel}, it is not closed by an interrupt.
 */
final class SyncableFile extends RandomAccessFile {
  private final AsynchronousFileChannel syncChannel;

  /** Opens or creates {@code path}. */
  SyncableFile(Path path) throws IOException {
    super(path.toFile(), "rw");
    try {
      syncChannel = AsynchronousFileChannel.open(path, StandardOpenOption.WRITE);
    } catch (IOException e) {
      super.close();
      throw e;
    }
  }

  /**
   * Syncs the bytes and the length. After an overwrite, that needs no commit of the file system's
   * journal, which {@code fsync} awaits for the modification time (journal/write-latency.md).
   */
  void syncData() throws SyncFailedException {
    try {
      syncChannel.force(false);
    } catch (IOException e) {
      var failure = new SyncFailedException(e.getMessage());
      failure.initCause(e);
      throw failure;
    }
  }

  @Override
  public void close() throws IOException {
    try (syncChannel) {
      super.close();
    }
  }
}
