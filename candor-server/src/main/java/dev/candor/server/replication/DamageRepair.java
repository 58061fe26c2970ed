package dev.candor.server.replication;

import dev.candor.core.wire.MalformedMessageException;
import dev.candor.server.store.DamagedStoreException;
import dev.candor.server.store.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties a stopped replica whose files are damaged, so that it copies the others'. It first asks
 * them, because the damaged files may hold the only copy of a write.
 */
final class DamageRepair {
  static final String DAMAGED_DIRECTORY = "damaged";

  private static final Logger LOGGER = LoggerFactory.getLogger(DamageRepair.class);

  private DamageRepair() {}

  /**
   * Moves the store and the log to {@link #DAMAGED_DIRECTORY}, whose contents they replace.
   *
   * @throws IOException if the other replicas cannot replace them now
   */
  static void discardFiles(
      ReplicaGroup group, DataDirectory directory, DamagedStoreException damage)
      throws IOException {
    RecoveryGate gate =
        new RecoveryGate(
            group.getReplicaCount(), VolatileReplicaState.openInTmpfs(group.getMemoryFile()));
    List<ReplicaReport> reports = new ArrayList<>();
    try (ReplicaLinks links = new ReplicaLinks(group)) {
      for (int peerIndex : group.getPeerIndexes()) {
        try {
          reports.add(
              QuorumProber.callPeer(
                  links, peerIndex, gate.createProbe(group.getOwnIndex(), LeaderView.NONE)));
        } catch (IOException | MalformedMessageException e) {
          LOGGER.debug("Replica {} gave no report", peerIndex, e);
        }
      }
    }
    if (!gate.allowsDiscard(reports)) {
      throw new IOException(
          damage.getMessage()
              + "; the replica is rebuilt once others that hold all of its writes answer. If none"
              + " does, restore a backup",
          damage);
    }
    Path target = directory.resolve(DAMAGED_DIRECTORY);
    FileUtils.deleteFully(target);
    Files.createDirectory(target);
    // The store goes first: without a log it would be taken for a restored backup.
    for (String name : List.of(DataDirectory.STORE_DIRECTORY, DataDirectory.RAFT_DIRECTORY)) {
      if (Files.exists(directory.resolve(name))) {
        Files.move(directory.resolve(name), target.resolve(name));
        DataDirectory.sync(directory.getRoot());
      }
    }
    LOGGER.warn("Rebuilding this replica from the others; until then its files are in {}", target);
  }
}
