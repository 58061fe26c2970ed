package dev.candor.server.replication;

import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Undoes the start of a single copy's directory as a replica that never had a leader. */
final class UnusedRaftLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnusedRaftLog.class);

  private UnusedRaftLog() {}

  /**
   * Deletes the Raft directory if it holds at most the first snapshot of a store that has served,
   * and no later term. No other replica can then have that store, or a write that it lacks.
   */
  static void deleteIfPresent(DataDirectory directory) throws IOException {
    Path raftDirectory = directory.resolve(DataDirectory.RAFT_DIRECTORY);
    if (Files.notExists(raftDirectory)) {
      return;
    }
    List<Path> groups = listFiles(raftDirectory).stream().filter(Files::isDirectory).toList();
    TermIndex lastEntry = LogSegments.findLastEntry(raftDirectory).position();
    if (groups.size() > 1
        || lastEntry.getTerm() > ShardStateMachine.FIRST_TERM
        || (!groups.isEmpty() && MetadataFiles.hasElectionTerm(groups.getFirst()))) {
      return;
    }
    if (lastEntry.getTerm() == ShardStateMachine.FIRST_TERM) {
      if (lastEntry.getIndex() == 0) {
        return;
      }
      restoreStore(directory, groups.getFirst());
    } else if (Files.notExists(directory.resolve(DataDirectory.STORE_DIRECTORY))) {
      return;
    }
    Path discarded = directory.resolve(DataDirectory.DISCARDED_RAFT_DIRECTORY);
    FileUtils.deleteFully(discarded);
    Files.move(raftDirectory, discarded, StandardCopyOption.ATOMIC_MOVE);
    DataDirectory.sync(directory.getRoot());
    FileUtils.deleteFully(discarded);
    LOGGER.info("Deleted {}, in which no leader was ever elected", raftDirectory);
  }

  private static void restoreStore(DataDirectory directory, Path groupDirectory)
      throws IOException {
    StoreFiles.loadLibrary(directory);
    // A replica rebuilds its store at each start, and does not sync it.
    SnapshotDirectory snapshots = new SnapshotDirectory(groupDirectory.resolve("sm"));
    snapshots.refresh();
    Path store = directory.resolve(DataDirectory.STORE_DIRECTORY);
    snapshots.restoreLatest(store);
    for (Path file : listFiles(store)) {
      DataDirectory.sync(file);
    }
    DataDirectory.sync(store);
    DataDirectory.sync(directory.getRoot());
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
