package dev.candor.server.replication;

import dev.candor.core.replication.BranchList;
import dev.candor.core.replication.ForkDetector;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the {@link ForkDetector} to the calls of one {@link ReplicaLinks}, and reports their
 * forks to the operator. Thread-safe.
 */
final class ForkGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForkGuard.class);

  private final BranchFile file;
  private final ForkDetector detector;
  private final ForkDetector.@Nullable Log log;
  private final Map<Integer, String> forksByPeer = new ConcurrentSkipListMap<>();

  /** Creates a guard; {@code log} is null for a replica whose files are damaged. */
  ForkGuard(int ownIndex, BranchFile file, ForkDetector.@Nullable Log log) {
    this.file = file;
    this.log = log;
    detector = new ForkDetector(ownIndex, file::getList);
  }

  BranchList getList() {
    return file.getList();
  }

  /** See {@link ForkDetector#findFork}. */
  @Nullable String findFork(int peerIndex, BranchList peerList) {
    return detector.findFork(peerIndex, peerList, log);
  }

  /** Records the fork that either end found in a call to a peer; null if there was none. */
  void recordOutcome(int peerIndex, @Nullable String fork) {
    if (fork == null) {
      forksByPeer.remove(peerIndex);
    } else if (!fork.equals(forksByPeer.put(peerIndex, fork))) {
      LOGGER.error("Refusing replica {}, because {}", peerIndex, formatProblem(fork));
    }
  }

  /** Describes a fork with a peer that has not answered on another directory since. */
  @Nullable String findProblem() {
    return forksByPeer.values().stream().findFirst().map(ForkGuard::formatProblem).orElse(null);
  }

  private static String formatProblem(String fork) {
    return "the shard's data directories have forked: "
        + fork
        + ". Each side may hold acknowledged writes that the other lacks, so neither replaces the"
        + " other. Decide which side to keep, stop all replicas of the other, and start each of"
        + " those on its current directory or on an empty one";
  }
}
