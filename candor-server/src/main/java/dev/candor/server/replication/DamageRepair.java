package dev.candor.server.replication;

import dev.candor.core.node.Replica;
import dev.candor.core.replication.Quorum;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.server.store.DamagedStoreException;
import dev.candor.server.store.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties a stopped replica whose files are damaged, so that it copies the others'. It first asks
 * them, because the damaged files may hold the only copy of a write.
 */
final class DamageRepair {
  static final String DAMAGED_DIRECTORY = "damaged";

  private static final Logger LOGGER = LoggerFactory.getLogger(DamageRepair.class);

  /** See {@link RaftReplica#replayLog}. */
  private static final int MAX_UNCOMMITTED_COUNT = 2;

  enum Decision {
    /** The others may lack an acknowledged write. */
    REFUSE,
    /** The others lack only the last entries, and none of them is known to have lost those. */
    REBUILD_AND_KEEP_FILES,
    /** The others hold every acknowledged write of this replica. */
    REBUILD
  }

  private DamageRepair() {}

  /**
   * Decides whether the senders of {@code reports} can replace a disk.
   *
   * @param diskEntry the last entry on that disk
   * @param remembered the bounds of the {@link VolatileReplicaState}
   */
  static Decision decideRepair(
      Quorum quorum,
      LogSegments.LastEntry diskEntry,
      @Nullable LogBounds remembered,
      List<ReplicaReport> reports) {
    int majority = quorum.getMajority();
    if (reports.stream().filter(report -> report.state() == RecoveryGate.State.CURRENT).count()
        >= majority) {
      return Decision.REBUILD;
    }
    LogBounds required = new LogBounds(0, diskEntry.position());
    required = remembered == null ? required : required.max(remembered);
    TermIndex peerEntry =
        reports.stream()
            .map(report -> report.bounds().lastEntry())
            .max(Comparator.naturalOrder())
            .orElse(LogBounds.NO_ENTRY);
    boolean hasAllReports = reports.size() == quorum.votingPeerIds().size();
    boolean hasIntactMajority =
        hasAllReports
            && reports.stream().filter(report -> !report.hasLostEntries()).count() >= majority;
    if (required.isReachedBy(peerEntry)) {
      boolean isProven =
          remembered != null || hasIntactMajority || (hasAllReports && diskEntry.isExact());
      return peerEntry.getIndex() > 0 && isProven ? Decision.REBUILD : Decision.REFUSE;
    }
    return hasIntactMajority
            && required.lastEntry().getIndex() - peerEntry.getIndex() <= MAX_UNCOMMITTED_COUNT
        ? Decision.REBUILD_AND_KEEP_FILES
        : Decision.REFUSE;
  }

  /**
   * Moves the store and the log to {@link #DAMAGED_DIRECTORY}, whose contents they replace. Files
   * that must be kept go to a directory that is named after their last entry.
   *
   * @throws IOException if the other replicas cannot replace them now
   */
  static void discardFiles(
      ReplicaGroup group, DataDirectory directory, DamagedStoreException damage)
      throws IOException {
    VolatileReplicaState memory = group.memory();
    RecoveryGate gate = new RecoveryGate(group.members()::getQuorum, memory);
    ShardMembers.View view = group.members().getView();
    List<ReplicaReport> reports = new ArrayList<>();
    var forks = new ForkGuard(group.ownIndex(), new BranchFile(directory), null);
    try (ReplicaLinks links = new ReplicaLinks(group, forks)) {
      for (Replica voter : view.set().listVoters()) {
        try {
          reports.add(
              QuorumProber.callPeer(
                  links, voter.index(), gate.createProbe(group.ownIndex(), LeaderView.NONE)));
        } catch (IOException | MalformedMessageException e) {
          LOGGER.debug("Replica {} gave no report", voter.id(), e);
        }
      }
    }
    String fork = forks.findProblem();
    if (fork != null) {
      throw new IOException(damage.getMessage() + "; and " + fork, damage);
    }
    LogSegments.LastEntry diskEntry =
        LogSegments.findLastEntry(directory.resolve(DataDirectory.RAFT_DIRECTORY));
    Decision decision = decideRepair(view.quorum(), diskEntry, memory.getBounds(), reports);
    if (decision == Decision.REFUSE || !view.equals(group.members().getView())) {
      throw new IOException(
          damage.getMessage()
              + "; the replica is rebuilt once others that hold all of its writes answer. If none"
              + " does, restore a backup",
          damage);
    }
    Path target =
        directory.resolve(
            decision == Decision.REBUILD
                ? DAMAGED_DIRECTORY
                : "%s-%d_%d"
                    .formatted(
                        DAMAGED_DIRECTORY,
                        diskEntry.position().getTerm(),
                        diskEntry.position().getIndex()));
    FileUtils.deleteFully(target);
    Files.createDirectory(target);
    // The store goes first: without a log it would be taken for a restored backup.
    for (String name : List.of(DataDirectory.STORE_DIRECTORY, DataDirectory.RAFT_DIRECTORY)) {
      if (Files.exists(directory.resolve(name))) {
        Files.move(directory.resolve(name), target.resolve(name));
        DataDirectory.sync(directory.getRoot());
      }
    }
    LOGGER.warn("Rebuilding this replica from the others; its damaged files are in {}", target);
  }
}
