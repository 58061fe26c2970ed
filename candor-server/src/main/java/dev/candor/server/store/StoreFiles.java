package dev.candor.server.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;

/** Operations on the files of a RocksDB database that is not open, such as a checkpoint. */
public final class StoreFiles {
  private StoreFiles() {}

  /** Reads one key without changing any file. */
  public static byte @Nullable [] readKey(Path directory, byte[] key) throws IOException {
    try (Options options = new Options();
        RocksDB database = RocksDB.openReadOnly(options, directory.toString())) {
      return database.get(key);
    } catch (RocksDBException e) {
      throw convertFailure(directory, e);
    }
  }

  /** Reads every block, and throws a {@link DamagedStoreException} if a checksum is wrong. */
  public static void verifyChecksums(Path directory) throws IOException {
    try (Options options =
            new Options().setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords);
        RocksDB database = RocksDB.openReadOnly(options, directory.toString())) {
      database.verifyChecksum();
    } catch (RocksDBException e) {
      throw convertFailure(directory, e);
    }
  }

  static void loadLibrary(DataDirectory directory) throws IOException {
    // By default the library is extracted to a new temporary file, which each crash would leak.
    NativeLibraryLoader.getInstance().loadLibrary(directory.getRoot().toString());
    RocksDB.loadLibrary();
  }

  /**
   * Opens a database whose write-ahead log may end in an incomplete record, unless it lacks a
   * sequence number up to {@code syncedSequence}. Opening discards the rest of the log, so an
   * irregular log is first replayed read-only.
   */
  static RocksDB openDatabase(Path directory, Options options, long syncedSequence)
      throws RocksDBException, DamagedStoreException {
    String path = directory.toString();
    try {
      options.setWalRecoveryMode(WALRecoveryMode.AbsoluteConsistency);
      return requireSequence(RocksDB.open(options, path), directory, syncedSequence);
    } catch (RocksDBException e) {
      if (!isCorruption(e)) {
        throw e;
      }
      options.setWalRecoveryMode(
          syncedSequence == 0
              ? WALRecoveryMode.TolerateCorruptedTailRecords
              : WALRecoveryMode.PointInTimeRecovery);
      requireSequence(RocksDB.openReadOnly(options, path), directory, syncedSequence).close();
      return RocksDB.open(options, path);
    }
  }

  static IOException convertFailure(Path directory, RocksDBException failure) {
    return isCorruption(failure)
        ? new DamagedStoreException(directory, String.valueOf(failure.getMessage()))
        : new IOException("the store " + directory + " failed: " + failure.getMessage(), failure);
  }

  /**
   * Returns whether {@code failure} came from opening or extending a file, as on a full disk. The
   * write-ahead log then lacks the end of the batch, which is not so after a failed sync. RocksDB
   * tells these apart only in its message.
   */
  static boolean isIncompleteWrite(UncheckedIOException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains("While appending to file")
        || message.contains("While open a file for appending");
  }

  private static boolean isCorruption(RocksDBException failure) {
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption;
  }

  private static RocksDB requireSequence(RocksDB database, Path directory, long syncedSequence)
      throws DamagedStoreException {
    long missingCount = syncedSequence - database.getLatestSequenceNumber();
    if (missingCount > 0) {
      database.close();
      throw new DamagedStoreException(
          directory,
          "its write-ahead log lacks %d saved records. Restore a backup".formatted(missingCount));
    }
    return database;
  }
}
