package dev.candor.cli.store;

import dev.candor.server.store.BackupArchive;
import dev.candor.server.store.DataDirectory;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens the stores and backups of formats 3 to 8; see {@code create-fixtures}. */
class Format3StoreTest {
  @ParameterizedTest
  @CsvSource({
    "format-3/single-copy.zip, 1",
    "format-3/three-replicas.zip, 3",
    "format-3/single-copy-backup.zip, 3",
    "format-3/three-replicas-backup.zip, 1",
    "format-4/single-copy.zip, 1",
    "format-4/three-replicas.zip, 3",
    "format-4/single-copy-backup.zip, 3",
    "format-4/three-replicas-backup.zip, 1",
    "format-5/single-copy.zip, 1",
    "format-5/three-replicas.zip, 3",
    "format-5/single-copy-backup.zip, 3",
    "format-5/three-replicas-backup.zip, 1",
    "format-6/single-copy.zip, 1",
    "format-6/three-replicas.zip, 3",
    "format-6/single-copy-backup.zip, 3",
    "format-6/three-replicas-backup.zip, 1",
    "format-7/single-copy.zip, 1",
    "format-7/three-replicas.zip, 3",
    "format-7/single-copy-backup.zip, 3",
    "format-7/three-replicas-backup.zip, 1",
    "format-8/single-copy.zip, 1",
    "format-8/three-replicas.zip, 3",
    "format-8/single-copy-backup.zip, 3",
    "format-8/three-replicas-backup.zip, 1"
  })
  void opensStoresAndBackups(String fixtureName, int replicaCount, @TempDir Path root)
      throws Exception {
    Path fixture = Path.of("src/test/resources", fixtureName);
    if (fixtureName.endsWith("-backup.zip")) {
      try (DataDirectory directory = DataDirectory.lock(root.resolve("replica-0"))) {
        BackupArchive.restore(fixture, directory);
      }
    } else {
      Format2StoreTest.extractArchive(fixture, root);
    }
    Format2StoreTest.assertServesEveryWrite(root, replicaCount);
  }
}
