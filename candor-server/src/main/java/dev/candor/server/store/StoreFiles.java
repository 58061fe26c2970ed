package dev.candor.server.store;

import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;

/** Operations on the files of a RocksDB database that is not open, such as a checkpoint. */
public final class StoreFiles {
  private static final Pattern TABLE_NAME = Pattern.compile("\\d+\\.sst(?=: )");

  private StoreFiles() {}

  /** Reads one key of a complete checkpoint, without changing any file. */
  public static byte @Nullable [] readKey(Path checkpoint, byte[] key) throws IOException {
    return readKeys(checkpoint, List.of(key)).get(key);
  }

  /** Returns a view in memory that holds only {@code keys} of a complete checkpoint. */
  public static StoreView readKeys(Path checkpoint, List<byte[]> keys) throws IOException {
    try (Options options = new Options();
        RocksDB database = openReadOnly(checkpoint, options)) {
      requireAllTables(database, checkpoint);
      Mutations mutations = new Mutations();
      for (byte[] key : keys) {
        byte[] value = database.get(key);
        if (value != null) {
          mutations.put(key, value);
        }
      }
      MemoryStore store = new MemoryStore();
      store.apply(mutations);
      return store.openSnapshot();
    } catch (RocksDBException e) {
      throw convertFailure(checkpoint, e);
    }
  }

  /**
   * Reads every block, and throws a {@link DamagedStoreException} if {@code checkpoint} is
   * incomplete or a checksum is wrong.
   */
  public static void verifyChecksums(Path checkpoint) throws IOException {
    try (Options options =
            new Options().setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords);
        RocksDB database = openReadOnly(checkpoint, options)) {
      requireAllTables(database, checkpoint);
      database.verifyChecksum();
    } catch (RocksDBException e) {
      throw convertFailure(checkpoint, e);
    }
  }

  /** Throws a {@link DamagedStoreException} if {@code checkpoint} is incomplete. */
  static void verifyManifest(Path checkpoint) throws IOException {
    var _ = readKey(checkpoint, new byte[0]);
  }

  public static void loadLibrary(DataDirectory directory) throws IOException {
    // By default the library is extracted to a new temporary file, which each crash would leak.
    NativeLibraryLoader.getInstance().loadLibrary(directory.getRoot().toString());
    RocksDB.loadLibrary();
  }

  /** Returns false if no database was created in {@code directory}, or its creation did not end. */
  static boolean hasDatabase(Path directory) throws IOException {
    return !listFileNames(directory, "CURRENT|.*\\d\\.(sst|log)").isEmpty();
  }

  /**
   * Verifies that a database has reached the sequence number of {@code bound}, and returns the last
   * index of its {@link WriteChain}. Changes and deletes no file, whereas opening for writing
   * deletes the unlisted tables and the log after an invalid record.
   */
  static long verifyBatches(Path directory, Options options, SyncedSequence.Bound bound)
      throws RocksDBException, IOException {
    try (RocksDB database = openAfterIngestion(directory, options)) {
      long lastIndex = WriteChain.readLastIndex(database, directory);
      DirectoryMigration.requireLoggedCommits(database, directory, bound);
      return lastIndex;
    }
  }

  static IOException convertFailure(Path directory, RocksDBException failure) {
    return isCorruption(failure)
        ? new DamagedStoreException(directory, String.valueOf(failure.getMessage()))
        : new IOException("the store " + directory + " failed: " + failure.getMessage(), failure);
  }

  /** Returns whether {@code failure} lasts until the store is closed, even on a working disk. */
  static boolean requiresReopening(UncheckedIOException failure) {
    Throwable root = Throwables.getRootCause(failure);
    return root instanceof RocksDBException cause
        ? cause.getStatus() == null || cause.getStatus().getSubCode() != Status.SubCode.NoSpace
        : root instanceof WriteBuffer.PartialCommitException;
  }

  /**
   * Returns whether the disk now syncs as many bytes as opening the database writes, which copies
   * the write-ahead log into a table.
   */
  static boolean probeDisk(Path directory) {
    try (FileChannel probe =
        FileChannel.open(
            directory.resolve("disk-probe"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      ByteBuffer block = ByteBuffer.allocate(1 << 20);
      long remainingBytes = block.capacity();
      for (String name : listFileNames(directory, WriteAheadLog.NAME_PATTERN)) {
        remainingBytes += Files.size(directory.resolve(name));
      }
      // A compressing file system stores zeros without any space.
      ThreadLocalRandom.current().nextBytes(block.array());
      while (remainingBytes > 0) {
        remainingBytes -= probe.write(block.clear());
      }
      probe.force(true);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isCorruption(RocksDBException failure) {
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption;
  }

  /**
   * Restores the name of a table that a failed {@link RocksDatabase#ingest} has unlinked. Only
   * RocksDB's error names it. RocksDB refuses any other table by the unique ID in its MANIFEST.
   */
  private static RocksDB openAfterIngestion(Path directory, Options options)
      throws RocksDBException, IOException {
    try {
      return openReadOnly(directory, options);
    } catch (RocksDBException failure) {
      Path newTable = directory.resolve(RocksDatabase.NEW_TABLE_FILE);
      Matcher name = TABLE_NAME.matcher(String.valueOf(failure.getMessage()));
      if (!name.find()
          || !Files.exists(newTable)
          || Files.exists(directory.resolve(name.group()))) {
        throw failure;
      }
      Path listedTable = Files.createLink(directory.resolve(name.group()), newTable);
      DataDirectory.sync(directory);
      try {
        return openReadOnly(directory, options);
      } catch (RocksDBException e) {
        Files.delete(listedTable);
        throw isCorruption(e) ? failure : e;
      }
    }
  }

  /** RocksDB reports a missing CURRENT or MANIFEST as it reports a transient I/O error. */
  private static RocksDB openReadOnly(Path directory, Options options)
      throws RocksDBException, IOException {
    if (listFileNames(directory, "CURRENT").isEmpty()) {
      throw new DamagedStoreException(directory, "its file CURRENT is missing");
    }
    String current = Files.readString(directory.resolve("CURRENT"), StandardCharsets.ISO_8859_1);
    if (!listFileNames(directory, "MANIFEST-\\d+").contains(current.strip())) {
      throw new DamagedStoreException(directory, "its file CURRENT names no existing MANIFEST");
    }
    return RocksDB.openReadOnly(options, directory.toString());
  }

  /**
   * RocksDB takes a MANIFEST record with a damaged length for the end of the file. A checkpoint has
   * only live tables, so the lost records leave a table that the MANIFEST does not list.
   */
  private static void requireAllTables(RocksDB database, Path checkpoint) throws IOException {
    Set<String> unlistedNames = listFileNames(checkpoint, "\\d+\\.sst");
    database
        .getLiveFilesMetaData()
        .forEach(table -> unlistedNames.remove(Path.of(table.fileName()).getFileName().toString()));
    if (!unlistedNames.isEmpty()) {
      throw new DamagedStoreException(checkpoint, "its MANIFEST lacks the tables " + unlistedNames);
    }
  }

  static Set<String> listFileNames(Path directory, String pattern) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches(pattern))
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }
}
