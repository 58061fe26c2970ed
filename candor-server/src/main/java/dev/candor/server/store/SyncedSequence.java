package dev.candor.server.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A lower bound on what a single copy has synced, in a file beside its {@link WriteAheadLog}. A
 * replay stops at the first invalid record, and only this bound tells damage from a write that a
 * power cut interrupted. The bound is synced after its record, and before the acknowledgement.
 * Thread-safe.
 */
final class SyncedSequence implements Closeable {
  private static final String FILE_NAME = "synced-sequence";

  /**
   * Each field is 0 if it is not recorded.
   *
   * @param sequenceNumber RocksDB's, which only formats up to 6 record
   * @param batchIndex the index in the {@link WriteChain}
   */
  record Bound(long sequenceNumber, long batchIndex) {
    boolean isEmpty() {
      return sequenceNumber == 0 && batchIndex == 0;
    }
  }

  private final SyncableFile file;

  private long writtenIndex;

  SyncedSequence(Path storeDirectory) throws IOException {
    file = new SyncableFile(storeDirectory.resolve(FILE_NAME));
  }

  synchronized Bound readBound() throws IOException {
    file.seek(0);
    return new Bound(
        file.length() < Long.BYTES ? 0 : file.readLong(),
        file.length() < 2 * Long.BYTES ? 0 : file.readLong());
  }

  synchronized void raiseBound(long batchIndex) throws IOException {
    if (batchIndex > writtenIndex) {
      file.seek(0);
      file.write(ByteBuffer.allocate(2 * Long.BYTES).putLong(0).putLong(batchIndex).array());
      writtenIndex = batchIndex;
    }
    file.syncData();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
