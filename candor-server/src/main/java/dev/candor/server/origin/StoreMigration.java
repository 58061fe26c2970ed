package dev.candor.server.origin;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.RecordMigration;
import dev.candor.core.origin.StoreView;
import dev.candor.server.postgres.CheckpointMigration;
import java.util.List;

/**
 * Brings a store of any released format to the current one (journal/store-migration.md).
 *
 * <p>Each replica converts its own files when it opens them: see {@code DirectoryMigration}, {@code
 * RaftDirectoryMigration} and {@link #parsePositionChecksums}. The records are converted by a
 * leader's commits before its first epoch, because the entries of an old Raft log rewrite them in
 * their old encoding until then. The migration is idempotent, so the next leader continues an
 * interrupted one.
 */
final class StoreMigration {
  private StoreMigration() {}

  static boolean isDue(StoreView view) {
    return RecordMigration.isDue(view) || CheckpointMigration.isDue(view);
  }

  /** Returns the next commit. Further ones follow while the migration {@link #isDue}. */
  static Mutations createStep(StoreView view) {
    Mutations mutations = new Mutations();
    RecordMigration.addStep(view, mutations);
    CheckpointMigration.addStep(view, mutations);
    return mutations;
  }

  /**
   * Returns the checksums in the first line of the {@link SeenPositionFile}. Formats 4 and 5 have a
   * second one if the cluster has moved, until the file is next saved.
   */
  static List<String> parsePositionChecksums(String line) {
    return List.of(line.split(" ", -1));
  }
}
