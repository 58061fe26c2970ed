package dev.candor.server.store;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The commits of a single copy, for as long as its database stays open. */
final class SingleCopyLog implements CommitLog, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SingleCopyLog.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final int ATTEMPTS_PER_PROBE = 5;

  /** Ends an error that RocksDB keeps until it is closed. Runs on the commit thread. */
  interface Recovery {
    boolean probeDisk();

    /** Closes this log, and begins a leadership with a new one. */
    void reopenStore() throws InterruptedException;
  }

  private final RocksStore store;
  private final TickReservation reservation;
  private final Recovery recovery;
  private volatile @Nullable String failure;
  private volatile boolean isClosed;

  SingleCopyLog(RocksStore store, TickReservation reservation, Recovery recovery) {
    this.store = store;
    this.reservation = reservation;
    this.recovery = recovery;
  }

  /**
   * Retries until the disk takes the commit. A failed sync may have reached the disk and reappear
   * after a crash, so dropping the commit could leave a write without its invalidation. Reopening
   * the store is like that crash: the next epoch announces whatever the disk holds.
   */
  @Override
  public boolean append(Mutations mutations) throws InterruptedException {
    boolean isDiskWritable = false;
    for (long attemptCount = 1; !isClosed; attemptCount++) {
      UncheckedIOException error = writeCommit(mutations);
      if (error == null) {
        return true;
      }
      // A damaged store may not open again, and its intact blocks are still served.
      boolean requiresReopening = StoreFiles.requiresReopening(error) && store.getDamage() == null;
      if (requiresReopening && isDiskWritable) {
        recovery.reopenStore();
        break;
      }
      Thread.sleep(RETRY_INTERVAL);
      isDiskWritable =
          requiresReopening && attemptCount % ATTEMPTS_PER_PROBE == 0 && recovery.probeDisk();
    }
    return false;
  }

  @Override
  public boolean tryAppend(Mutations mutations) throws InterruptedException {
    UncheckedIOException error = writeCommit(mutations);
    if (error != null && error.getCause() instanceof WriteAheadLog.IncompleteWriteException) {
      throw new RejectedException(error);
    }
    return error == null || append(mutations);
  }

  @Override
  public boolean reserveTicks(long tick) {
    if (failure == null || isClosed) {
      return false;
    }
    try {
      reservation.raiseTick(tick);
      return true;
    } catch (IOException e) {
      LOGGER.debug("Reserving tick {} failed", tick, e);
      return false;
    }
  }

  @Override
  public boolean isFailing() {
    return failure != null;
  }

  @Override
  public boolean hasBacklog() {
    return store.isBacklogged();
  }

  @Override
  public StoreSnapshot openSnapshot() {
    if (isClosed) {
      throw new LeadershipException("the store is closed");
    }
    long reservedTick = reservation.getTick();
    return new ForwardingSnapshot(store.openSnapshot()) {
      @Override
      public long getReservedTick() {
        return reservedTick;
      }
    };
  }

  RocksStore getStore() {
    return store;
  }

  /** Returns why the disk does not take writes now, or null if it does. */
  @Nullable String getFailure() {
    DamagedStoreException damage = store.getDamage();
    return damage == null ? failure : damage.getMessage() + "; restore a backup";
  }

  void recordFailure(Exception cause) {
    if (!Objects.equals(failure, cause.getMessage())) {
      LOGGER.error("Refusing writes, because {}", cause.getMessage());
    }
    failure = cause.getMessage();
  }

  @Override
  public void close() {
    isClosed = true;
    store.close();
  }

  /** Returns the disk's error, or null if the commit is durable. */
  private @Nullable UncheckedIOException writeCommit(Mutations mutations) {
    try {
      store.writeDurably(mutations);
      if (failure != null) {
        LOGGER.info("The store takes writes again");
        failure = null;
      }
      return null;
    } catch (UncheckedIOException e) {
      recordFailure(e);
      return e;
    }
  }
}
