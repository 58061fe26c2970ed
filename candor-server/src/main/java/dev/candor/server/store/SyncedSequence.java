package dev.candor.server.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * A lower bound on what RocksDB has synced, in a file beside its write-ahead log. RocksDB stops
 * replaying at the first invalid record, and only this bound tells damage from a write that a power
 * cut interrupted. The file is synced once a second, which keeps a second sync out of most commits.
 */
final class SyncedSequence implements Closeable {
  private static final String FILE_NAME = "synced-sequence";
  private static final long SYNC_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** RocksDB's sequence number and the index in the {@link WriteChain}; 0 if not recorded. */
  record Bound(long sequenceNumber, long batchIndex) {}

  /** An interrupt would close a {@code FileChannel}. */
  private final RandomAccessFile file;

  private long syncNanos = System.nanoTime();

  SyncedSequence(Path storeDirectory) throws IOException {
    file = new RandomAccessFile(storeDirectory.resolve(FILE_NAME).toFile(), "rw");
  }

  Bound readBound() throws IOException {
    file.seek(0);
    return new Bound(
        file.length() < Long.BYTES ? 0 : file.readLong(),
        file.length() < 2 * Long.BYTES ? 0 : file.readLong());
  }

  synchronized void raiseBound(Bound bound) throws IOException {
    ByteBuffer encoded = ByteBuffer.allocate(2 * Long.BYTES);
    file.seek(0);
    file.write(encoded.putLong(bound.sequenceNumber).putLong(bound.batchIndex).array());
    if (System.nanoTime() - syncNanos > SYNC_INTERVAL_NANOS) {
      file.getFD().sync();
      syncNanos = System.nanoTime();
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      file.getFD().sync();
    }
  }
}
