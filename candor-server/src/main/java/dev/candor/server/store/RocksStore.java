package dev.candor.server.store;

import dev.candor.core.origin.StoreSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BiPredicate;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.FlushOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's RocksDB database. Thread-safe: after {@link #close}, every operation, on snapshots too,
 * throws instead of touching freed native memory.
 */
public final class RocksStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksStore.class);
  private static final int BATCH_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private interface Operation<T extends @Nullable Object> {
    T run() throws RocksDBException, IOException;
  }

  private final Path directory;
  private final RocksDB database;
  private final Set<RocksSnapshot> snapshots = ConcurrentHashMap.newKeySet();
  private final Queue<RocksSnapshot> closedSnapshots = new ConcurrentLinkedQueue<>();
  private final StampedLock closeLock = new StampedLock();
  private final SyncedSequence syncedSequence;
  private final FoldingThread folding = new FoldingThread();
  private final StoreMaintenance maintenance = new StoreMaintenance();
  private final CompactRangeOptions compaction =
      new CompactRangeOptions()
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
  private volatile @Nullable DamagedStoreException damage;
  private boolean isClosed;

  /** The last index of the {@link WriteChain}. Guarded by {@link #syncedSequence}. */
  private long batchIndex;

  private RocksStore(
      Path directory, RocksDB database, SyncedSequence syncedSequence, long batchIndex) {
    this.batchIndex = batchIndex;
    this.directory = directory;
    this.database = database;
    this.syncedSequence = syncedSequence;
  }

  /** Opens or creates the database, and replays its write-ahead log. */
  public static RocksStore open(DataDirectory dataDirectory, long blockCacheBytes)
      throws IOException {
    StoreFiles.loadLibrary(dataDirectory);
    Path directory = dataDirectory.resolve(DataDirectory.STORE_DIRECTORY);
    Files.createDirectories(directory);
    DataDirectory.sync(dataDirectory.getRoot());
    RocksStore store = openDirectory(directory, blockCacheBytes);
    store.maintenance.start(store);
    store.folding.start(store, Duration.ofSeconds(10));
    return store;
  }

  static RocksStore openDirectory(Path directory, long blockCacheBytes) throws IOException {
    SyncedSequence syncedSequence = new SyncedSequence(directory);
    // Shards fill at the same rate. With equal sizes, those of a host would all compact at once.
    long memtableBytes = ThreadLocalRandom.current().nextLong(6 << 20, 10 << 20);
    try (LRUCache cache = new LRUCache(blockCacheBytes);
        BloomFilter filter = new BloomFilter(10);
        DBOptions databaseOptions = new DBOptions();
        ColumnFamilyOptions familyOptions = createFamilyOptions();
        Options options = new Options(databaseOptions, familyOptions)) {
      options
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
          .setAllowFAllocate(false)
          .setAvoidFlushDuringShutdown(true)

          // A small skip list stays in the CPU caches, and eight make a flush of about 64 MB.
          .setWriteBufferSize(memtableBytes)
          // The default would round the larger sizes to whole MiB.
          .setArenaBlockSize(memtableBytes / 8)
          .setMinWriteBufferNumberToMerge(8)
          .setMaxWriteBufferNumber(17)
          // A compaction rewrites nearly the whole shard, so it waits for twice the default input.
          .setLevel0FileNumCompactionTrigger(8)
          .setMaxBytesForLevelBase(512 << 20)
          .setMemtablePrefixBloomSizeRatio(0.02)
          .setMemtableWholeKeyFiltering(true)
          // A flush would otherwise leave 64 MB for one sync, which the log's syncs wait behind.
          .setBytesPerSync(1 << 20)
          .setKeepLogFileNum(4)
          .setMaxLogFileSize(8 << 20)
          .setTableFormatConfig(
              new BlockBasedTableConfig()
                  .setBlockCache(cache)
                  .setFilterPolicy(filter)
                  .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
      options.getEnv().lowerThreadPoolCPUPriority(Priority.LOW);
      SyncedSequence.Bound bound = syncedSequence.readBound();
      options.setWalRecoveryMode(
          bound.sequenceNumber() == 0
              ? WALRecoveryMode.TolerateCorruptedTailRecords
              : WALRecoveryMode.PointInTimeRecovery);
      boolean isNew = bound.sequenceNumber() == 0 && !StoreFiles.hasDatabase(directory);
      long batchIndex = isNew ? 0 : StoreFiles.verifyBatches(directory, options, bound);
      RocksDB database = RocksDB.open(options.setCreateIfMissing(isNew), directory.toString());
      return new RocksStore(directory, database, syncedSequence, batchIndex);
    } catch (RocksDBException e) {
      syncedSequence.close();
      throw StoreFiles.convertFailure(directory, e);
    } catch (IOException e) {
      syncedSequence.close();
      throw e;
    }
  }

  /**
   * Applies encoded {@link Mutations} atomically. Their encoding is that of the records in a
   * RocksDB write batch, which its log format fixes, so a commit crosses JNI once and not for each
   * key.
   *
   * @param isDurable true to sync the write-ahead log; false to bypass it, if another log has the
   *     commit
   */
  public void write(int mutationCount, boolean isDurable, ByteBuffer... parts) {
    int byteCount = Arrays.stream(parts).mapToInt(ByteBuffer::remaining).sum();
    ByteBuffer encoded = ByteBuffer.allocate(BATCH_HEADER_BYTES + byteCount);
    encoded.order(ByteOrder.LITTLE_ENDIAN).putLong(0).putInt(mutationCount);
    for (ByteBuffer part : parts) {
      encoded.put(part);
    }
    run(
        () -> {
          releaseClosedSnapshots();
          try (WriteBatch batch = new WriteBatch(encoded.array());
              WriteOptions options = new WriteOptions()) {
            if (isDurable) {
              writeDurably(batch, options.setSync(true));
            } else {
              database.write(options.setDisableWAL(true), batch);
            }
          }
          return true;
        });
  }

  private void writeDurably(WriteBatch batch, WriteOptions options)
      throws RocksDBException, IOException {
    synchronized (syncedSequence) {
      if (batchIndex == 0) {
        // The chain covers the existing tables only if it begins in a later MANIFEST record.
        try (WriteBatch firstBatch = new WriteBatch();
            FlushOptions flushOptions = new FlushOptions()) {
          WriteChain.addLink(firstBatch, 1);
          database.write(options, firstBatch);
          database.flush(flushOptions.setWaitForFlush(true));
        }
        batchIndex = 1;
      }
      WriteChain.addLink(batch, batchIndex + 1);
      database.write(options, batch);
      batchIndex++;
      syncedSequence.raiseBound(
          new SyncedSequence.Bound(database.getLatestSequenceNumber(), batchIndex));
    }
  }

  public StoreSnapshot openSnapshot() {
    return run(
        () -> {
          RocksSnapshot snapshot = new RocksSnapshot(database.getSnapshot());
          snapshots.add(snapshot);
          return snapshot;
        });
  }

  /** Creates a consistent, durable copy from hard links in the new directory {@code target}. */
  public void createCheckpoint(Path target) {
    run(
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
  public @Nullable DamagedStoreException getDamage() {
    return damage;
  }

  /** Reads every block of every table file. */
  public void verifyChecksums() {
    run(
        () -> {
          database.verifyChecksum();
          return true;
        });
  }

  /** Rewrites every file, without the deleted and replaced values that no open snapshot shows. */
  void compactFully() {
    run(
        () -> {
          releaseClosedSnapshots();
          database.compactRange(database.getDefaultColumnFamily(), null, null, compaction);
          return true;
        });
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    maintenance.close();
    folding.close();
    compaction.setCanceled(true);
    long stamp = closeLock.writeLock();
    try {
      isClosed = true;
      closedSnapshots.addAll(snapshots);
      releaseClosedSnapshots();
      database.close();
      compaction.close();
      IOUtils.cleanup(LOGGER, syncedSequence);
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

  private void releaseClosedSnapshots() {
    for (RocksSnapshot closed; (closed = closedSnapshots.poll()) != null; ) {
      if (snapshots.remove(closed)) {
        closed.options.close();
        database.releaseSnapshot(closed.snapshot);
      }
    }
  }

  private <T extends @Nullable Object> T run(Operation<T> operation) {
    long stamp = closeLock.readLock();
    try {
      if (isClosed) {
        throw new RocksDBException("it is closed");
      }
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
      return RocksStore.this.<byte @Nullable []>run(() -> database.get(options, key));
    }

    @Override
    public void scanWhile(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
      run(
          () -> {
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
            }
            return true;
          });
    }

    /** Leaves the release, which takes the database's mutex, to the next write. */
    @Override
    public void close() {
      closedSnapshots.add(this);
    }
  }
}
