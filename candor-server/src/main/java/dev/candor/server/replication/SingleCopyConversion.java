package dev.candor.server.replication;

import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.RocksStore;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.SingleCopyStore;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.Timestamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a serving single copy into the only voter of a Raft group (journal/replica-changes.md).
 *
 * <p>The Raft server starts and wins its election on the open store, while the single copy takes
 * writes. Commits then wait for one snapshot and for the {@link ShardMembers} to be stored. Until
 * they are, a restart finds {@link #MARKER_FILE} and deletes the Raft directory.
 */
final class SingleCopyConversion {
  private static final Logger LOGGER = LoggerFactory.getLogger(SingleCopyConversion.class);
  static final String MARKER_FILE = "converting";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private SingleCopyConversion() {}

  /** Undoes or completes a conversion that has ended. Must precede the opening of the store. */
  static void removeLeftovers(DataDirectory directory, ShardMembers members) throws IOException {
    if (Files.exists(directory.resolve(MARKER_FILE))) {
      if (!members.isStored()) {
        FileUtils.deleteFully(directory.resolve(DataDirectory.RAFT_DIRECTORY));
        DataDirectory.sync(directory.getRoot());
      }
      Files.delete(directory.resolve(MARKER_FILE));
      DataDirectory.sync(directory.getRoot());
    }
  }

  /**
   * Moves {@code leadership} and the database of {@code source} to {@code target}.
   *
   * @throws IOException if the single copy goes on unchanged
   */
  static void convertStore(
      ReplicaGroup group,
      DataDirectory directory,
      SingleCopyStore source,
      SwitchableLeadership leadership,
      ReplicatedStore target,
      ShardStore.Listener listener)
      throws IOException, InterruptedException {
    removeLeftovers(directory, group.members());
    directory.writeFile(MARKER_FILE, "");
    group.memory().discardState();
    RocksStore database = source.getDatabase();
    RaftReplica replica = null;
    boolean isTakenOver = false;
    try {
      replica = target.startOnBorrowedStore(database);
      long term = awaitTerm(replica);
      if (!leadership.commitLock.tryLock(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new IOException("a commit has not ended for " + TIMEOUT.toSeconds() + " s");
      }
      try {
        if (!database.equals(source.getDatabase())
            || source.getFailure() != null
            || leadership.isFailing()) {
          throw new IOException("the disk has failed");
        }
        Timestamp start = Timestamp.currentTime();
        replica.takeOverStore();
        isTakenOver = true;
        saveMembers(group.members());
        leadership.switchTo(replica.createLog(term), replica.createAuthority(term));
        target.continueLeading(replica, term, listener);
        LOGGER.info(
            "The single copy is now a replica. Its commits waited for {} ms",
            start.elapsedTimeMs());
      } finally {
        leadership.commitLock.unlock();
      }
    } finally {
      if (!isTakenOver) {
        if (replica != null) {
          replica.close();
        }
        removeLeftovers(directory, group.members());
      }
    }
  }

  static long awaitTerm(RaftReplica replica) throws IOException, InterruptedException {
    Timestamp start = Timestamp.currentTime();
    while (start.elapsedTimeMs() < TIMEOUT.toMillis()) {
      replica.checkProgress();
      long term = replica.pollPreparedTerm();
      if (term > 0) {
        return term;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IOException("the Raft server won no election in " + TIMEOUT.toSeconds() + " s");
  }

  /** A failed attempt may have reached the disk, so no commit may go to either log meanwhile. */
  private static void saveMembers(ShardMembers members) {
    while (!members.isStored()) {
      try {
        members.saveFirstVersion();
      } catch (IOException e) {
        LOGGER.error("Refusing writes until the shard's replicas are stored: {}", e.toString());
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }
}
