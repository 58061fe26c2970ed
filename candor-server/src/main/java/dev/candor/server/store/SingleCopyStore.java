package dev.candor.server.store;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.StoreSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard with one replica, which always leads and syncs each commit to its own disk. */
public final class SingleCopyStore implements ShardStore, CommitLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SingleCopyStore.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final RocksStore store;
  private volatile @Nullable String failure;

  SingleCopyStore(RocksStore store) {
    this.store = store;
  }

  /** Opens the store of {@code identity}, or creates it with a new history. */
  public static SingleCopyStore open(
      DataDirectory directory, StoreIdentity identity, long blockCacheBytes) throws IOException {
    boolean isNew = identity.getId(StoreIdentity.Field.HISTORY_ID) == 0;
    if (!isNew
        && !Files.exists(directory.resolve(DataDirectory.RAFT_DIRECTORY))
        && !Files.exists(directory.resolve(DataDirectory.STORE_DIRECTORY).resolve("CURRENT"))) {
      throw new DamagedStoreException(
          directory.getRoot(),
          "its database is missing. Restore a backup, or start on an empty data directory");
    }
    SingleCopyStore store = open(directory, blockCacheBytes);
    if (isNew) {
      identity.startHistory();
    }
    return store;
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
    store.write(mutations.getCount(), true, mutations.getEncoded());
    return new SingleCopyStore(store);
  }

  @Override
  public void start(Listener listener) {
    listener.onLeadershipStarted(this, StampAuthority.SINGLE_COPY);
  }

  /**
   * Retries until the disk takes the commit. A failed sync may have reached the disk and reappear
   * after a crash, so dropping the commit could leave a write without its invalidation.
   */
  @Override
  public boolean append(Mutations mutations) throws InterruptedException {
    while (writeCommit(mutations) != null) {
      Thread.sleep(RETRY_INTERVAL);
    }
    return true;
  }

  @Override
  public boolean tryAppend(Mutations mutations) throws InterruptedException {
    UncheckedIOException error = writeCommit(mutations);
    if (error != null && StoreFiles.isIncompleteWrite(error)) {
      throw new RejectedException(error);
    }
    return error == null || append(mutations);
  }

  @Override
  public StoreSnapshot openSnapshot() {
    return store.openSnapshot();
  }

  @Override
  public int getLeaderIndex() {
    return 0;
  }

  @Override
  public @Nullable String getFailure() {
    DamagedStoreException damage = store.getDamage();
    return damage == null ? failure : damage.getMessage() + "; restore a backup";
  }

  @Override
  public void createCheckpoint(Path target) {
    store.verifyChecksums();
    store.createCheckpoint(target);
  }

  @Override
  public void close() {
    store.close();
  }

  /** Returns the disk's error, or null if the commit is durable. */
  private @Nullable UncheckedIOException writeCommit(Mutations mutations) {
    try {
      store.write(mutations.getCount(), true, mutations.getEncoded());
      if (failure != null) {
        LOGGER.info("The store takes writes again");
        failure = null;
      }
      return null;
    } catch (UncheckedIOException e) {
      if (failure == null) {
        LOGGER.error("Refusing writes, because {}", e.getMessage());
      }
      failure = e.getMessage();
      return e;
    }
  }
}
