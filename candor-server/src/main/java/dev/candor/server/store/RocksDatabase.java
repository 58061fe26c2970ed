package dev.candor.server.store;

import dev.candor.core.origin.StoreSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileWriter;

/**
 * A shard's RocksDB database. It takes data only as whole tables, so its own memtable and
 * write-ahead log stay empty. Thread-safe: after {@link #close}, every operation, on snapshots too,
 * throws instead of touching freed native memory.
 */
final class RocksDatabase implements AutoCloseable {
  /** The table that is being written or ingested. RocksDB ignores this name. */
  static final String NEW_TABLE_FILE = "new-table.tmp";

  private static final int BLOOM_BITS_PER_KEY = 10;

  /** A table would otherwise leave 48 MB for one sync, which the log's syncs wait behind. */
  private static final int BYTES_PER_SYNC = 1 << 20;

  interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException, IOException;
  }

  /** Runs before any file changes, with the last index of the database's {@link WriteChain}. */
  interface Verifier {
    void verify(long flushedIndex) throws IOException;
  }

  private final Path directory;
  private final RocksDB database;
  private final Set<RocksSnapshot> snapshots = ConcurrentHashMap.newKeySet();
  private final StampedLock closeLock = new StampedLock();
  private final CompactRangeOptions compaction =
      new CompactRangeOptions()
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);

  /** The buffer whose complete table is in {@link #NEW_TABLE_FILE}. Only ingestions use it. */
  private @Nullable WriteBuffer writtenBuffer;

  private volatile @Nullable DamagedStoreException damage;
  private volatile boolean isClosed;

  private RocksDatabase(Path directory, RocksDB database) {
    this.directory = directory;
    this.database = database;
  }

  /** Opens the database, or creates it if there is none and {@code bound} is empty. */
  static RocksDatabase open(
      Path directory, long blockCacheBytes, SyncedSequence.Bound bound, Verifier verifier)
      throws IOException {
    try (LRUCache cache = new LRUCache(blockCacheBytes);
        BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
        DBOptions databaseOptions = new DBOptions();
        ColumnFamilyOptions familyOptions = createFamilyOptions();
        Options options = new Options(databaseOptions, familyOptions)) {
      options
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
          .setAllowFAllocate(false)
          // After a full disk, RocksDB resumes once this much is free.
          .setWriteBufferSize(8 << 20)
          // A compaction rewrites nearly the whole shard, so it waits for about 360 MB of input.
          .setLevel0FileNumCompactionTrigger(12)
          .setMaxBytesForLevelBase(512 << 20)
          .setBytesPerSync(BYTES_PER_SYNC)
          .setKeepLogFileNum(4)
          .setMaxLogFileSize(8 << 20)
          .setTableFormatConfig(createTableFormat(filter).setBlockCache(cache));
      options.getEnv().lowerThreadPoolCPUPriority(Priority.LOW);
      options.setWalRecoveryMode(DirectoryMigration.selectRecoveryMode(bound));
      boolean isNew = bound.isEmpty() && !StoreFiles.hasDatabase(directory);
      verifier.verify(isNew ? 0 : StoreFiles.verifyBatches(directory, options, bound));
      Files.deleteIfExists(directory.resolve(NEW_TABLE_FILE));
      return new RocksDatabase(
          directory, RocksDB.open(options.setCreateIfMissing(isNew), directory.toString()));
    } catch (RocksDBException e) {
      throw StoreFiles.convertFailure(directory, e);
    }
  }

  /**
   * Adds the newest version of each key in {@code buffer}, atomically and durably. One call may run
   * at a time, and after a failure the next must have the same buffer.
   *
   * <p>A failed ingestion unlinks its table even if the MANIFEST lists it. {@link #NEW_TABLE_FILE}
   * therefore stays unchanged until one succeeds, and {@link StoreFiles} links it again at a start.
   */
  void ingest(WriteBuffer buffer) {
    Path table = directory.resolve(NEW_TABLE_FILE);
    runWhileOpen(
        () -> {
          if (!buffer.equals(writtenBuffer)) {
            createTable(buffer, table);
            writtenBuffer = buffer;
          }
          try (IngestExternalFileOptions ingestion = new IngestExternalFileOptions()) {
            database.ingestExternalFile(
                List.of(table.toString()), ingestion.setMoveFiles(true).setWriteGlobalSeqno(false));
          }
          writtenBuffer = null;
          return true;
        });
  }

  /** Returns the number of tables that wait for their first compaction. A read may test each. */
  int countLevel0Tables() {
    return runWhileOpen(
        () -> Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0")));
  }

  /** Its reads must be inside {@link #runWhileOpen}, and closing it may block. */
  StoreSnapshot openSnapshot() {
    return runWhileOpen(
        () -> {
          RocksSnapshot snapshot = new RocksSnapshot(database.getSnapshot());
          snapshots.add(snapshot);
          return snapshot;
        });
  }

  /** Creates a consistent, durable copy from hard links in the new directory {@code target}. */
  void createCheckpoint(Path target) {
    runWhileOpen(
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(target.toString());
          }
          // An open database never reads its MANIFEST, which the checkpoint has copied.
          StoreFiles.verifyManifest(target);
          return true;
        });
  }

  /** Returns the damage that any operation has found, or null. */
  @Nullable DamagedStoreException getDamage() {
    return damage;
  }

  /** Reads every block of every table file. */
  void verifyChecksums() {
    runWhileOpen(
        () -> {
          database.verifyChecksum();
          return true;
        });
  }

  /** Rewrites every file, without the deleted and replaced values that no open snapshot shows. */
  void compactFully() {
    runWhileOpen(
        () -> {
          database.compactRange(database.getDefaultColumnFamily(), null, null, compaction);
          return true;
        });
  }

  @Override
  public void close() {
    isClosed = true;
    compaction.setCanceled(true);
    long stamp = closeLock.writeLock();
    try {
      snapshots.forEach(RocksSnapshot::release);
      database.close();
      compaction.close();
    } finally {
      closeLock.unlockWrite(stamp);
    }
  }

  /**
   * A shard always holds snapshots, so a compaction keeps a few replaced versions. By default
   * RocksDB rewrites all of its output as soon as those snapshots close. The option that delays
   * this, in seconds, has no Java setter.
   */
  private static ColumnFamilyOptions createFamilyOptions() {
    Properties properties = new Properties();
    properties.setProperty("bottommost_file_compaction_delay", "3600");
    return ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties);
  }

  private static BlockBasedTableConfig createTableFormat(BloomFilter filter) {
    return new BlockBasedTableConfig()
        .setFilterPolicy(filter)
        .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
  }

  private void createTable(WriteBuffer buffer, Path table) throws RocksDBException, IOException {
    // A leftover can be a hard link to a live table, which must not be overwritten.
    Files.deleteIfExists(table);
    try (BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
        Options options = new Options()) {
      options
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setTableFormatConfig(createTableFormat(filter));
      writeTable(buffer, options, table);
      // The writer evicts the table from the page cache, and its keys are the likeliest reads.
      try (SstFileReader reader = new SstFileReader(options)) {
        reader.open(table.toString());
        reader.verifyChecksum();
      }
    } catch (RocksDBException | RuntimeException e) {
      Files.deleteIfExists(table);
      throw e;
    }
  }

  private void writeTable(WriteBuffer buffer, Options options, Path table) throws RocksDBException {
    try (EnvOptions environment = new EnvOptions().setBytesPerSync(BYTES_PER_SYNC);
        SstFileWriter writer = new SstFileWriter(environment, options)) {
      writer.open(table.toString());
      TableWriter entryWriter = new TableWriter(buffer, writer);
      for (int tableIndex = 0; tableIndex < SortedKeys.TABLE_COUNT; tableIndex++) {
        IntBuffer firstEntries = buffer.getSortedKeys().sortFrozenTable(tableIndex).duplicate();
        while (firstEntries.hasRemaining()) {
          requireOpen();
          entryWriter.writeGroup(firstEntries);
        }
      }
      writer.finish();
    }
  }

  private void requireOpen() throws RocksDBException {
    if (isClosed) {
      throw new RocksDBException("it is closed");
    }
  }

  /** Runs {@code operation}, which {@link #close} waits for. Throws if the database is closed. */
  <T extends @Nullable Object> T runWhileOpen(Operation<T> operation) {
    long stamp = closeLock.readLock();
    try {
      requireOpen();
      return operation.run();
    } catch (RocksDBException e) {
      throw recordFailure(StoreFiles.convertFailure(directory, e));
    } catch (DamagedStoreException e) {
      throw recordFailure(e);
    } catch (IOException e) {
      throw new UncheckedIOException("the store " + directory + " failed: " + e.getMessage(), e);
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  private UncheckedIOException recordFailure(IOException failure) {
    if (failure instanceof DamagedStoreException found) {
      damage = found;
    }
    return new UncheckedIOException(failure.getMessage(), failure);
  }

  private final class RocksSnapshot implements StoreSnapshot {
    final Snapshot snapshot;
    final ReadOptions options;

    RocksSnapshot(Snapshot snapshot) {
      this.snapshot = snapshot;
      this.options = new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      try {
        return database.get(options, key);
      } catch (RocksDBException e) {
        throw recordFailure(StoreFiles.convertFailure(directory, e));
      }
    }

    @Override
    public void scanWhile(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
      try (Slice upperBound = new Slice(toKey);
          ReadOptions scanOptions = new ReadOptions(options);
          RocksIterator iterator =
              database.newIterator(
                  scanOptions.setFillCache(false).setIterateUpperBound(upperBound))) {
        iterator.seek(fromKey);
        while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
          iterator.next();
        }
        iterator.status();
      } catch (RocksDBException e) {
        throw recordFailure(StoreFiles.convertFailure(directory, e));
      }
    }

    @Override
    public void close() {
      runWhileOpen(this::release);
    }

    private boolean release() {
      boolean isOpen = snapshots.remove(this);
      if (isOpen) {
        options.close();
        database.releaseSnapshot(snapshot);
      }
      return isOpen;
    }
  }
}
