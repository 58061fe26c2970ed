package dev.candor.server.store;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's keys: a {@link WriteBuffer} over a RocksDB database (journal/write-buffer.md).
 *
 * <p>A commit is only appended to the buffer, and is durable through the Raft log or the {@link
 * WriteAheadLog}. A flush freezes the buffer between two commits, and ingests it as one table,
 * which holds the log position that it ends at. Only then may the log be purged.
 *
 * <p>Thread-safe: after {@link #close}, every operation, on snapshots too, throws.
 */
public final class RocksStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksStore.class);

  /** An active buffer of this size is flushed even if its log is not due. */
  static final long MAX_ACTIVE_BYTES = 72 << 20;

  /** From this many unflushed bytes, or {@link #BACKLOG_TABLE_COUNT}, batches must wait. */
  static final long BACKLOG_BYTES = 112 << 20;

  private static final int BACKLOG_TABLE_COUNT = 28;

  /** From this many unflushed bytes, every write waits for a flush. */
  static final long MAX_UNFLUSHED_BYTES = 192 << 20;

  /** Exceeds the time for which a serving shard keeps a snapshot. */
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration SNAPSHOT_POLL_INTERVAL = Duration.ofMillis(100);

  private final RocksDatabase database;
  private final StoreLayers layers;
  private final WriteAheadLog log;
  private final FlushSchedule schedule = new FlushSchedule(Long.MAX_VALUE, System.nanoTime());
  private final FlushThread flushThread = new FlushThread();
  private final FoldingThread folding = new FoldingThread();
  private final StoreMaintenance maintenance = new StoreMaintenance();

  /** Guards {@link #linkedIndex}, and is taken before {@link #writeLock}. */
  private final Object flushLock = new Object();

  /** Guards {@link #log} and appends to the active buffer. */
  private final Object writeLock = new Object();

  /** The last index of the {@link WriteChain}, in the frozen buffer or else in the database. */
  private long linkedIndex;

  private volatile @Nullable UncheckedIOException flushFailure;
  private volatile int level0TableCount;
  private boolean isClosed;

  private RocksStore(Path directory, long blockCacheBytes, WriteAheadLog log, WriteBuffer replayed)
      throws IOException {
    this.log = log;
    database =
        RocksDatabase.open(
            directory,
            blockCacheBytes,
            log.readBound(),
            flushedIndex -> {
              linkedIndex = flushedIndex;
              log.replay(flushedIndex, replayed::append);
            });
    layers = new StoreLayers(database, replayed);
  }

  /** Opens or creates the store, and replays its write-ahead log. */
  public static RocksStore open(DataDirectory dataDirectory, long blockCacheBytes)
      throws IOException {
    StoreFiles.loadLibrary(dataDirectory);
    Path directory = dataDirectory.resolve(DataDirectory.STORE_DIRECTORY);
    Files.createDirectories(directory);
    DataDirectory.sync(dataDirectory.getRoot());
    RocksStore store = openDirectory(directory, blockCacheBytes);
    store.flushThread.start(store::flushIfDue);
    store.maintenance.start(store);
    store.folding.start(store, Duration.ofSeconds(10));
    return store;
  }

  /** Like {@link #open}, without background threads. */
  static RocksStore openDirectory(Path directory, long blockCacheBytes) throws IOException {
    WriteAheadLog log = new WriteAheadLog(directory);
    WriteBuffer replayed = new WriteBuffer(0);
    RocksStore store;
    try {
      store = new RocksStore(directory, blockCacheBytes, log, replayed);
    } catch (IOException | RuntimeException e) {
      replayed.close();
      IOUtils.cleanup(LOGGER, log);
      throw e;
    }
    try {
      // The last replayed commit may be in the page cache only. This also begins a missing chain.
      store.flush();
      log.deleteIncompleteSegment();
      return store;
    } catch (IOException | UncheckedIOException e) {
      store.close();
      throw e instanceof UncheckedIOException unchecked ? unchecked.getCause() : (IOException) e;
    }
  }

  /**
   * Applies encoded {@link Mutations} atomically. They are durable only after a flush, so another
   * log must have them, or their loss must be harmless.
   */
  public void write(ByteBuffer... parts) {
    awaitCapacity();
    database.runWhileOpen(
        () -> {
          requireSuccessfulFlush();
          synchronized (writeLock) {
            layers.getActive().append(parts);
          }
          return true;
        });
  }

  /**
   * Syncs {@code mutations} to the write-ahead log, and applies them atomically.
   *
   * @throws UncheckedIOException caused by a {@link WriteAheadLog.IncompleteWriteException} if they
   *     cannot appear after a crash
   */
  void writeDurably(Mutations mutations) {
    awaitCapacity();
    database.runWhileOpen(
        () -> {
          requireSuccessfulFlush();
          ByteBuffer encoded = mutations.getEncoded();
          synchronized (writeLock) {
            layers.getActive().requireCompleteCommits();
            log.append(encoded);
            layers.getActive().append(encoded);
            schedule.recordCommit(encoded.remaining(), System.nanoTime());
          }
          return true;
        });
  }

  /** Returns whether flushes or compactions are behind the writes. Does not block. */
  public boolean isBacklogged() {
    return flushFailure == null
        && (layers.getUnflushedBytes() >= BACKLOG_BYTES || level0TableCount >= BACKLOG_TABLE_COUNT);
  }

  public StoreSnapshot openSnapshot() {
    return database.runWhileOpen(layers::openSnapshot);
  }

  /** Creates a durable copy with every earlier write, from hard links, in a new directory. */
  public void createCheckpoint(Path target) {
    flush();
    database.createCheckpoint(target);
  }

  /** Returns the damage that any operation has found, or null. */
  public @Nullable DamagedStoreException getDamage() {
    return database.getDamage();
  }

  /** Reads every block of every table file. */
  public void verifyChecksums() {
    database.verifyChecksums();
  }

  /** Returns once the database has every earlier write. */
  void flush() {
    synchronized (flushLock) {
      try {
        // A failed flush has left its buffer frozen.
        ingestFrozen();
        database.runWhileOpen(this::freezeActive);
        ingestFrozen();
        database.runWhileOpen(
            () -> {
              log.deleteThrough(linkedIndex);
              return true;
            });
        flushFailure = null;
      } catch (UncheckedIOException e) {
        flushFailure = e;
        throw e;
      } catch (RuntimeException | OutOfMemoryError e) {
        // A failed allocation outside the heap does not end the process.
        var failure = new UncheckedIOException("a flush failed: " + e, new IOException(e));
        flushFailure = failure;
        throw failure;
      }
    }
  }

  /** Frees unused buffers, and flushes if that is due or the last flush has failed. */
  void flushIfDue(long nowNanos) {
    var _ = layers.freeUnused();
    level0TableCount = database.countLevel0Tables();
    if (flushFailure != null
        || schedule.isDue(nowNanos)
        || layers.getActive().getByteCount() >= MAX_ACTIVE_BYTES) {
      flush();
    }
  }

  /** Rewrites every file, without the deleted and replaced values that no open snapshot shows. */
  void compactFully() {
    flush();
    // A snapshot from before the flush holds the values that the buffer has deleted.
    long deadlineNanos = System.nanoTime() + SNAPSHOT_TIMEOUT.toNanos();
    while (!layers.freeUnused() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(SNAPSHOT_POLL_INTERVAL.toNanos());
    }
    database.compactFully();
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      flushThread.close();
      maintenance.close();
      folding.close();
      database.close();
      layers.close();
      IOUtils.cleanup(LOGGER, log);
    }
  }

  private void awaitCapacity() {
    if (flushFailure == null && layers.getUnflushedBytes() >= MAX_UNFLUSHED_BYTES) {
      synchronized (flushLock) {
        if (layers.getUnflushedBytes() >= MAX_UNFLUSHED_BYTES) {
          flush();
        }
      }
    }
  }

  /** The log must not take the disk space that the flush lacks, nor the buffer all memory. */
  private void requireSuccessfulFlush() throws WriteAheadLog.IncompleteWriteException {
    UncheckedIOException failure = flushFailure;
    if (failure != null) {
      throw new WriteAheadLog.IncompleteWriteException(
          "its write buffer cannot be flushed: " + failure.getMessage(), failure);
    }
  }

  private boolean freezeActive() {
    synchronized (writeLock) {
      layers.getActive().requireCompleteCommits();
      log.endSegment();
      schedule.beginInterval();
      if (log.getLastIndex() > linkedIndex) {
        Mutations link = WriteChain.createLink(linkedIndex, log.getLastIndex());
        layers.getActive().append(link.getEncoded());
        linkedIndex = log.getLastIndex();
      }
      boolean hasEntries = layers.getActive().getVisibleCount() > 0;
      if (hasEntries) {
        layers.freezeActive();
      }
      return hasEntries;
    }
  }

  private void ingestFrozen() {
    WriteBuffer frozen = layers.getFrozen();
    if (frozen != null) {
      database.ingest(frozen);
      layers.dropFrozen();
    }
  }
}
