package dev.candor.server.replication;

import static dev.candor.server.replication.MetadataFiles.hasElectionTerm;

import dev.candor.server.store.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Converts the Raft directory of store formats 2 to 7, which stored no replica set and named the
 * group after its replica count (journal/store-migration.md).
 */
final class RaftDirectoryMigration {
  private RaftDirectoryMigration() {}

  /** Throws instead if the settings list other replicas than the directory last ran with. */
  static void renameGroupDirectory(ReplicaGroup group, DataDirectory directory) throws IOException {
    Path raftDirectory = Files.createDirectories(directory.resolve(DataDirectory.RAFT_DIRECTORY));
    Path groupDirectory = raftDirectory.resolve(group.getGroupId().getUuid().toString());
    int replicaCount = group.members().getSet().replicas().size();
    Path formerDirectory =
        raftDirectory.resolve(new UUID(replicaCount, group.getShard()).toString());
    try (Stream<Path> files = Files.list(raftDirectory)) {
      if (files.anyMatch(
          file ->
              Files.isDirectory(file)
                  && !file.equals(groupDirectory)
                  && !file.equals(formerDirectory))) {
        throw directory.createReplicaCountError(replicaCount);
      }
    }
    if (!group.members().isStored()
        && (hasElectionTerm(formerDirectory) || hasElectionTerm(groupDirectory))) {
      group.bootstrap().requireUnchangedReplicas();
    }
    if (!formerDirectory.equals(groupDirectory) && Files.exists(formerDirectory)) {
      Files.move(formerDirectory, groupDirectory, StandardCopyOption.ATOMIC_MOVE);
      DataDirectory.sync(raftDirectory);
    }
  }
}
