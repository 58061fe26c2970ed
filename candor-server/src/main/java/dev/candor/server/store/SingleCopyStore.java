package dev.candor.server.store;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard with one replica, which always leads and syncs each commit to its own disk. */
public final class SingleCopyStore implements ShardStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(SingleCopyStore.class);
  private static final Duration REOPEN_INTERVAL = Duration.ofSeconds(1);

  private final DataDirectory directory;
  private final long blockCacheBytes;
  private final TickReservation reservation;
  private volatile SingleCopyLog log;
  private volatile @Nullable Listener listener;
  private boolean isClosed;

  SingleCopyStore(RocksStore store, DataDirectory directory, long blockCacheBytes)
      throws IOException {
    this.directory = directory;
    this.blockCacheBytes = blockCacheBytes;
    reservation = new TickReservation(directory);
    log = new SingleCopyLog(store, reservation, new Reopener());
  }

  /** Creates an empty database. */
  static void create(DataDirectory directory) throws IOException {
    open(directory, 1 << 20).close();
  }

  /** Opens a store that was initialized or restored, and never creates one. */
  public static SingleCopyStore openExisting(DataDirectory directory, long blockCacheBytes)
      throws IOException {
    if (!Files.exists(directory.resolve(DataDirectory.RAFT_DIRECTORY))) {
      requireDatabase(directory);
    }
    return open(directory, blockCacheBytes);
  }

  public static SingleCopyStore open(DataDirectory directory, long blockCacheBytes)
      throws IOException {
    if (Files.exists(directory.resolve(DataDirectory.RAFT_DIRECTORY))) {
      throw directory.createReplicaCountError(1);
    }
    RocksStore store = RocksStore.open(directory, blockCacheBytes);
    // A restored backup of a replica leaves that group's log with its first commit here.
    Mutations mutations = new Mutations();
    mutations.delete(StoreKeys.forAppliedEntry());
    store.writeDurably(mutations);
    return new SingleCopyStore(store, directory, blockCacheBytes);
  }

  @Override
  public void start(Listener listener) {
    this.listener = listener;
    listener.onLeadershipStarted(log, StampAuthority.SINGLE_COPY);
  }

  /** Blocks until {@code mutations} are durable. Only for a store that has not been started. */
  public void append(Mutations mutations) throws InterruptedException {
    log.append(mutations);
  }

  /** Returns the open database, which a failure of the disk replaces. */
  public RocksStore getDatabase() {
    return log.getStore();
  }

  @Override
  public StoreSnapshot openSnapshot() {
    return log.openSnapshot();
  }

  @Override
  public int getLeaderIndex() {
    return 0;
  }

  @Override
  public @Nullable String getFailure() {
    return log.getFailure();
  }

  @Override
  public void createCheckpoint(Path target) {
    RocksStore store = log.getStore();
    store.verifyChecksums();
    store.createCheckpoint(target);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    log.close();
  }

  private final class Reopener implements SingleCopyLog.Recovery {
    @Override
    public boolean probeDisk() {
      return StoreFiles.probeDisk(directory.resolve(DataDirectory.STORE_DIRECTORY));
    }

    @Override
    public void reopenStore() throws InterruptedException {
      Listener started = Objects.requireNonNull(listener, "the store failed before its start");
      LOGGER.warn("Reopening the store, because its disk takes writes again");
      started.onLeadershipEnded();
      log.close();
      while (!tryOpenStore(started)) {
        Thread.sleep(REOPEN_INTERVAL);
      }
    }

    /** Returns false if another attempt is needed. */
    private boolean tryOpenStore(Listener started) {
      synchronized (SingleCopyStore.this) {
        try {
          if (!isClosed) {
            requireDatabase(directory);
            log = new SingleCopyLog(RocksStore.open(directory, blockCacheBytes), reservation, this);
            start(started);
          }
          return true;
        } catch (IOException e) {
          log.recordFailure(e);
          return false;
        }
      }
    }
  }

  private static void requireDatabase(DataDirectory directory) throws DamagedStoreException {
    if (!Files.exists(directory.resolve(DataDirectory.STORE_DIRECTORY).resolve("CURRENT"))) {
      throw new DamagedStoreException(
          directory.getRoot(),
          "its database is missing. Restore a backup, or run 'candor store init' on an empty data directory");
    }
  }
}
