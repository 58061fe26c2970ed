package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an origin does with the files of a killed process. */
class TemporaryFilesTest {
  @TempDir Path root;

  @Test
  void interruptedRestoreIsNoEmptyShard() throws IOException {
    try (DataDirectory directory = DataDirectory.lock(root)) {
      Files.createDirectories(root.resolve("restore/store"));
      assertThatIOException()
          .isThrownBy(() -> StoreIdentity.open(directory, 0, 1))
          .withMessageContaining("interrupted restore");
      assertThat(root.resolve(DataDirectory.IDENTITY_FILE)).doesNotExist();
    }
  }

  @Test
  void copiesBesideACompleteStoreAreDeleted() throws IOException {
    try (DataDirectory directory = DataDirectory.lock(root)) {
      StoreIdentity.open(directory, 0, 1).saveFields(Map.of());
      Files.createDirectory(root.resolve(DataDirectory.STORE_DIRECTORY));
      Files.createDirectories(root.resolve("restore/store"));
      Files.createDirectories(root.resolve("raft.tmp/group"));
      StoreIdentity.open(directory, 0, 1).saveFields(Map.of());
      BackupArchive.deleteTemporaryFiles(directory);
      assertThat(root.resolve("restore")).doesNotExist();
      assertThat(root.resolve("raft.tmp")).doesNotExist();
    }
  }
}
